# A merged file of an earlier release dropped independent shots from a merge

**Found by** a tester (a model). With `m` the merge of `a` and `b` by 0.3.0, `merge m a b` gave 504,576 shots and `merge a m b` gave 496,384.
By reading, a `conflict` between the seeds of one sweep had no note.

**Cause.** Old `pooled_from` entries have no batch size, so they may repeat any power of 2, and of equal runs the last was kept.
Notes read only the unpooled results.

**Fix.** Of equal runs, the one with a known batch size is kept. The first pooled run keeps the plan's size, since every release takes the plan
from that run. A conflict of the pool has its own note.

**Test.** `tests/analysis/test_merging.py`: `test_merge_of_an_earlier_release_does_not_hide_a_known_batch_size` and
`test_conflict_between_the_seeds_of_one_sweep_has_a_note`.
