# Long preparations were timed by rough times that missed the real ones

**Found by** a tester (a model). A preparation of 4 s ended 4.1 s early with prefetching and a very short `cutoff`, and 1.4 s late with one
communication qubit. A reset beside such a preparation was as early, for up to 500 times the errors.

**Cause.** A preparation goes back from its use by rough times, less a guess of what prefetching saves. Expired pairs save nothing, one
slot's rough times are too long, and parallel pairs' are too short. Each guess had moved the error to another case. Separately, a block
moved as a whole, so a late reset in it shared the error of its longest task, and a task without predecessors did not count as delaying the use.

**Fix.** Measure instead of guessing. A circuit with a preparation of over four remote gates' time is first scheduled as if pairs took no time,
so that no preparation delays anything. Its pilot gives each request's mean time, and the second schedule goes back by those. A block whose
states begin at very different distances from its end is timed in parts.

**Test.** `test_long_preparation_ends_near_its_use`, `test_long_preparation_ends_near_its_use_after_parallel_pairs` and
`test_reset_beside_a_long_preparation_runs_just_in_time`.

**Still open.** A remote gate that begins such a preparation keeps its rank among the requests, which counts layers and not delays. With all
slots busy it was 1.6 s late for a delay of 2 s. A rank that counts delays would make it as early instead, because a postponed request
can only move to an earlier time than its rough one. That was not built.

**Cost.** Such a circuit has two schedules and two pilots for each candidate plan. Other circuits have one more pass over their tasks.
