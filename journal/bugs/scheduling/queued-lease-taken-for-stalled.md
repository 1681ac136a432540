# A queued lease was taken for stalled

**Found by** the traces of a real backlog on 40 workers, before any release had it. From 412 s on, 17% of the batches of the costliest family ran without sharing a timeline,
where 0.5.0 ran nearly all of them in groups of ten. Those families' links took 68 us a shot instead of 0.5.0's 45.

**Cause.** A member with a slow decoder falls behind the other nine, so a worker has up to nine leases that each await only that member's batch, in order. 151 leases thus had no progress
for about 30 s, against 12 in 0.5.0. The leader repeated them, took the family from its machine, and offered each member to another machine by itself.

**Fix.** A lease's progress counts for the later leases of its sweep on that executor. A blocked lease is soon the earliest, so it is still repeated.

**Not fixed.** A truly stalled lease still splits its family. Keeping the members together could strand one that the next machine cannot run.
The real backlog was not run again after this fix.

**Test.** `tests/scheduler/test_blocked_leases.py`: `test_a_lease_without_progress_is_repeated_unless_an_earlier_one_progresses`.
