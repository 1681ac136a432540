# The fault harness had no partial failures, backups or `cutoff`

**Found by** testers (models), whose stalled disks, blocked ports and emptied caches stopped clusters that passed every scenario.

**Cause.** Every fault stopped a process or dropped all packets of a link. No rule read a backup or a pair's age.

**Fix.** The scenario `partial-failures` has the three faults. It then restores a backup as another cluster, whose replies must
include everything shown before the backup began. The rule `budget` covers `cutoff`. The stall wraps `os.fsync` and SQLite's commits
in Python, so it needs no compiler, but it does not reach etcd.

**Test.** `tests/faults/test_scenarios.py`: `test_promises_hold_on_a_network`, and `tests/faults/test_checker.py`.
