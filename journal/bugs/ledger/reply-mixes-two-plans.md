# A reply mixed a configuration's old and new plan

**Found by** a tester (a model), by reading. If a replacement ended during a long read, a result had the old counts with the new
plan, or the new counts with the old status. A list of batches had the old indices and sizes with the new digests.

**Cause.** Both replies yield to other tasks while they are built. They assumed that plans, digests and an ended configuration's
sums never change.

**Fix.** A status counts its replaced plans. A reply starts again if that count changes before it has read the configuration.

**Test.** `tests/server/test_views.py`.

**Cost.** One more lookup for each result that is not cached.
