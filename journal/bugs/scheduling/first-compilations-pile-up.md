# First compilations buried small machines

**Found by** a model that gave 40 users' reference sweeps to two workers with 2 cores, an enforced 4 GiB and 1.2 GB of disk.
Each worker reached 100 leases. Nothing was committed from 120 s to the end at 350 s, both were idle from 320 s, and none of ten small jobs started.
With 6 GB of disk the leases grew alike. A 3-core `cluster up` on 3 GB kept 52 MiB free, and was idle from 220 s to the end at 400 s.

**Cause.** Admission by bytes made leases wait on their machine, and nothing else knew about that queue.

- The leader added a first compilation every 0.5 s. It took a waiting one for stalled, and leased it again.
- Waiting compilations counted as load, so open programs got no batches.
- Every build of a new circuit reserved an eighth of the budget, a third of its size on those hosts, long before it ran.
- A program stayed open for four times its build time, which included the wait for memory.
- Only the user with the very largest sum lost programs. With one each, that is mostly the newest, which may not be closed yet.

**Fix.** A machine with one waiting first compilation for each slot gets no further one, except for a sweep with half of the shots.
A compilation that has not begun shares its machine's progress, and one that waits has no load while there are programs to run.
Only the first build of a new circuit counts as small, the open time follows the CPU time, and any user with over half of the largest sum may lose a program.

Two things failed first, in `test_only_the_first_sweeps_wait_for_a_hung_workers_timeout`. Without load, a hung machine counted as idle.
And a trickle of new leases kept it from being marked as hung, so leases that have not begun no longer prevent that.

**Result.** One run each, on a machine with a load of about 70 on 32 vCPUs. The workers had at most 11 leases, and all 40 users had a result after 340 s.
The first small job took 78 s, and 14 later ones 1 to 10 s. The hosts kept 1,296 MiB free, and their small job took 47 s.

**Cost.** The leader does not know a circuit's size, so a small circuit with as many shots as the waiting sweeps waits for its turn.
The first small job still waits while compilations of a circuit that the machine has never seen count as small.

**Tests.** `tests/scheduler/test_waiting_compilations.py`, and three in `tests/worker/test_prepared_programs.py`.
