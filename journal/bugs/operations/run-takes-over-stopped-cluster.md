# `run` replaced the keys of a stopped shared cluster

**Found by** a tester (a model). `run --output DIR` gave temporary keys to a cluster that `cluster up` had created in
`DIR/cluster`, which revoked the administrator's token.

**Cause.** `run` took every stopped cluster there for its own.

**Fix.** It takes only a new directory, or one that was last started attached and lies beside earlier output, as version 0.3 left
it. It stores a contrary decision as `permanent-keys`, because its own run creates that very evidence.

**Test.** `tests/deployment/test_temporary_keys.py`: `test_runs_leave_the_keys_of_a_stopped_shared_cluster`.

**Cost.** An output directory of version 0.3 keeps its keys if `cluster up` started it last.
