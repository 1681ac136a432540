# A small host refused a plan file that a larger host could give

**Found by** a tester (a model). A host with a memory limit of 200 MiB answered `/plan-file` with 409, so the client did not try the larger host.

**Cause.** Only the compilation for `/samples` turned a lack of memory into 503. The export of a plan and the sampling itself did not.

**Fix.** All three do, in a cluster of several machines.

**Test.** `tests/worker/test_program_mismatch.py`: `test_a_host_without_the_memory_leaves_plan_files_and_samples_to_another`.

**Cost.** If no host has the memory, the client reports that only after its retry timeout.
