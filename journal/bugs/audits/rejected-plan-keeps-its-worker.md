# A rejected plan or a refuting replay did not exclude its worker

**Found by** a tester (a model). The worker went on computing, and its cancelled configurations, which have no audit, kept their wrong counts.

**Cause.** Only the audit of a batch or run refuted a worker. The ledger did not know who had computed a batch that had no audit.

**Fix.**

- The table `batch_workers` names the worker of each batch by stream key, index and shot digest, so reused copies need no row.
  A replay or a host's repetition refutes that worker. A replay that began before the plan was replaced refutes none.
- If a replay confirms a committed batch, the worker whose repetition differed is refuted.
- A host that computes other values than a plan's refutes its planner.

**Rejected.** Refuting the planner at every verdict of a host is one line. But a host also fails a configuration whose plug-in raises, so one
user's sweep would stop every worker that planned for it. A worker may also have its cut from another worker's search, and one faulty search would
stop all workers of its sweep. So only a differing value counts, and a differing cut only with `Plan.has_own_cut`. A serialized plan that no host can parse
is not told from other failures. It is replaced, and its worker stays.

**Tests.** `test_a_rejected_plan_or_a_replay_refutes_its_worker` and the four after it in `tests/ledger/test_audits.py`, and
`test_a_replay_decides_which_of_two_workers_is_refuted`. The tests of wrong plans and of a replay in `tests/worker/test_audits.py` now require the
faulty process to exit with code 3, and finish on a second worker.

**Cost.** One more page write for each batch of a worker, which was not timed. A faulty host that replays or rebuilds now excludes correct workers, as its
audits already did. Ledger format 8. One flipped bit turns 8 into 0, which meant a new file, so a file with tables now takes its format from its metadata.
