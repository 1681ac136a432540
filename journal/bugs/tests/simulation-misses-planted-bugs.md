# The simulation missed three planted safety bugs

**Found by** planting them; see `replication-state-machine.md`.

**Cause.** Each needs several faults within milliseconds of particular writes, which 10,000 random schedules did not draw.

**Fix.** `faults/simulation/scripts.py` drives the same hosts and checker through those faults. `commit-of-earlier-epoch` and `one-round-of-promises`
then break the checker's rule for P1. `admission-below-head` does not: the leader forgets a host's acknowledgement when the new incarnation reports,
and sends the missing records with the admission. Its script checks the admission's position itself. Two more scripts cover the rules for restarts.

**Test.** `test_script_finds_planted_bug_and_passes_without_it`.
