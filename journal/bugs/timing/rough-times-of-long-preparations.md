# Long preparations were timed by rough times that missed the real ones

**Found by** a tester (a model). A preparation of 4 s ended 4.1 s early with prefetching and a very short `cutoff`, and 1.4 s late with one
communication qubit. A reset beside such a preparation was as early, for up to 500 times the errors.

**Cause.** A preparation goes back from its use by rough times, less a guess of what prefetching saves. Expired pairs save nothing, one
slot's rough times are too long, and parallel pairs' are too short. Each guess had moved the error to another case. Separately, a block
moved as a whole, so a late reset in it shared the error of its longest task, and a task without predecessors did not count as delaying the use.

**Fix.** Measure instead of guessing. A circuit with a preparation of over four remote gates' time is first scheduled with its long preparations as early as possible,
so that none delays anything. Its pilot gives each request's mean time, and the second schedule goes back by those. A block whose
states begin at very different distances from its end is timed in parts.

**Test.** `test_long_preparation_ends_near_its_use`, `test_long_preparation_ends_near_its_use_after_parallel_pairs` and
`test_reset_beside_a_long_preparation_runs_just_in_time`.

**Still open.** A remote gate that begins such a preparation keeps its rank among the requests, which counts layers and not delays. Beside other
requests at its QPU it is 1.6 s late for a delay of 2 s; see [starvation](request-starves-beside-chain.md). A rank that counts delays would make it as early instead, because a postponed request
can only move to an earlier time than its rough one. That was not built.

**Cost.** Such a circuit has two schedules and two pilots for each candidate plan. Other circuits have one more pass over their tasks.

**Review.** A new tester (a model) found two regressions and a gap, now fixed. A preparation longer than all earlier pairs started 1.3 s late,
because a negative rough time became a negative lead. Going back with pairs of no time made 8,000 preparations compile in 29 s, so the first schedule now starts
them at once. A preparation could not start within a long delay that precedes pairs. `test_preparation_longer_than_preceding_pairs_starts_with_the_shot` and
`test_long_preparation_counts_the_pairs_after_a_long_delay` show the first and the last. A remote preparation is still up to 1.3 s early after parallel pairs.
A second tester found that the start within a delay lengthened a code with a delay in each round by up to 15%, since it assumed the next pair's mean time.
It now keeps a margin of 1.5 standard deviations: `test_delay_in_each_round_adds_only_its_own_duration`.

A third tester found a regression that remains. Of 64 codes with a long delay in each round, one takes 9% longer than before, with 9% more faults from waiting, and two
are 5% shorter. It has prefetching and one link that is 20 times slower. The bug that mean times fix is larger, so they stay.
`test_data_delay_beside_a_slow_link_does_not_lengthen_rounds` is expected to fail.
