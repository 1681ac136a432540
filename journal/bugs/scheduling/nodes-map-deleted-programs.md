# Workers with a small disk returned leases, although they had nothing open

**Found by** the developer, on rerunning a tester's (a model's) script for full workers: 26, 95 and 74 leases were returned in three runs.

**Cause.** Nodes keep a program mapped for 20 to 40 s after its last batch, so its deletion frees nothing until then. The budget fell with each release, which caused the next one.
With nothing left open, the minimum budget admitted a build on a full disk. A fix of the same day had let programs close sooner, which exposed this.

**Fix.** For 45 s, a closed program's space still counts in the budget, and a build then also needs its own space to be really free.
Unmapping at once was not built: links, QPUs and decoders each hold their programs in their own way.

**Cost.** On a disk that holds only a few programs, a build waits for up to 40 s.

**Test.** `test_a_build_waits_for_the_space_of_deleted_programs_that_nodes_map` in `tests/worker/test_prepared_programs.py`.
