# An output directory did not survive the loss of one host's directory

**Found by** a tester (a model).

**Symptom.** After `DIR/cluster/host-0` was deleted, the next `run` asked for `cluster recover`, which failed with "No such file or directory".

**Cause.** High-water marks are named after the authority, which such a cluster replaces at each start, so every start was cold. Commands loaded the deleted keys before they checked for a running host.

**Fix.** The marks are renamed with the authority, unless they belong to the original of a copied directory. Commands check for a running host first.

**Test.** `test_cluster_with_temporary_keys_survives_the_loss_of_a_host_directory`. **Cost.** None.
