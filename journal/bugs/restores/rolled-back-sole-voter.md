# A data directory from a sole voter ran as a second cluster

**Found by** an earlier fault test; `forks.md` has the history.

**Symptom.** A host whose whole data directory went back to when it was the only voter acknowledged sweeps alone.

**Cause.** The index of the last change of members was kept beside the identity, and so was rolled back with it.

**Fix.** The high-water mark in the machine's memory holds that index too, under a name that depends only on the authority and the host. Such a
host now says that its disk is rolled back, and waits for the others.

**Test.** `test_data_directory_from_a_sole_voter_does_not_serve_alone`. [A reboot](rebooted-sole-voter.md) needed more.
