# `join` advised replacing the live cluster

**Found by** a tester (a model). With the `join.json` of a replaced restore, `join` advised another restore, which would have
rolled the live cluster back.

**Cause.** It registered the cluster before it checked whether the cluster was replaced.

**Fix.** It checks for a replacement first, and names the cluster to join.

**Test.** `tests/deployment/test_outdated_restore_inputs.py`:
`test_join_file_of_a_replaced_restore_is_refused_as_replaced`.
