# The 95% intervals of estimates covered 84 to 93%

The 92 to 93% for skewed runs were a known limit. A tester (a model) found that 15 of 96 intervals missed, all too low, for a code that waits for
a swapped pair with a short `cutoff`.

**Cause.** There were two. The stopping rule favours a short prefix without a large run. And a long wait for such a pair consists of hundreds of
expired pairs, while a shot kept only 8 draws, so only rare runs reached it.

**Fix.** A shot keeps draws for 32 times the mean number of expired pairs, and most moves redraw them from a random position on. Student's half-width
is multiplied by 1 + v (2 / sqrt(n) + 10 / n) for n runs of relative variance v, instead of 1 + 1.25 v / sqrt(n).

**Test.** `tests/spec/test_estimates.py`: `test_intervals_of_skewed_runs_have_the_stated_coverage`, and
`tests/estimation/test_splitting.py`: `test_timeline_moves_reach_waits_that_consist_of_many_expired_pairs`.
