# Batches within the memory limit failed beside each other

**Found by** two testers (models). With `--memory-limit-mib 600`, 5 of 12 configurations of 148 MiB a batch failed, and one user's
batches failed another's.

**Cause.** The limit is documented for one batch, but was each node's `RLIMIT_DATA`, and a node holds many batches. Whichever
allocated last was blamed.

**Fix.** A node sets the limit around each step: its present size plus what that batch has left. The node as a whole may reach the
limit times two more than its peak number of batches, which bounds a plug-in's leak. Admitting fewer batches instead would not
cover the loaded programs, or several hosts on one machine's nodes.

**Cost.** Four system calls a step. A node can use more than the limit; running batches together still get a quarter of the
machine's memory.

**Test.** `tests/gangs/test_gang_faults.py`: `test_the_memory_limit_is_for_each_batch_of_a_node`.
