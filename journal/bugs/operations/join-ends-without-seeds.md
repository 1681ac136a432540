# A joining host ignored a newer join file

**Found by** a tester (a model). A host at the address of its file's only seed did not join after it got a current file.

**Cause.** It drops that seed, and stopped asking for good without any.

**Fix.** It keeps reading the file until its replica is intact.

**Test.** `test_host_at_the_only_seeds_address_adopts_a_newer_join_file`.
