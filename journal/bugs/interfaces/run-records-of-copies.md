# `run` cancelled another command's sweep, and missed its own after a move

**Found by** a tester (a model). A copy of the output directory cancelled the sweep for which the original waited. After a move of the project, the interrupted version kept running.

**Cause.** The record had only the absolute path of the sweep file, and a copy has no lock.

**Fix.** The record (version 2) also has the relative path and its own inode number. On a shared cluster only the original record cancels.

**Cost.** A move to another file system counts as a copy: `run` then only names the interrupted sweep.

**Test.** `test_a_copied_directory_does_not_own_the_sweeps_of_a_shared_cluster` and the next one
