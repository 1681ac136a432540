# The 95% intervals of estimates covered 84 to 93%

The 92 to 93% for skewed runs were a known limit. A tester (a model) found that 15 of 96 intervals missed, all too low, for a code that waits for
a swapped pair with a short `cutoff`.

**Cause.** There were two. The stopping rule favours a short prefix without a large run. And a long wait for such a pair consists of hundreds of
expired pairs, while a shot kept only 8 draws, so only rare runs reached it.

**Fix.** A shot keeps draws for 32 times the mean number of expired pairs, and most moves redraw them from a random position on. Student's half-width
is multiplied by 1 + v (2 / sqrt(n) + 10 / n) for n runs of relative variance v, instead of 1 + 1.25 v / sqrt(n).

**Test.** `tests/spec/test_estimates.py`: `test_intervals_of_skewed_runs_have_the_stated_coverage`, and
`tests/estimation/test_splitting.py`: `test_timeline_moves_reach_waits_that_consist_of_many_expired_pairs`.

**Fresh seeds**, with references that were fixed beforehand:

| Case | Intervals that cover |
|---|---|
| The tester's script, with its own seeds | 95 of 96 |
| The same code with ideal operations, stream keys 90,000 to 90,095 | 94 of 96 |
| `exact`, `pairs` and `hyperedges` | 66 of 68, 12 of 12 and 15 of 16 |
| `chains` | 8 of 11 |

One miss of `chains` is within its reference's error of 37%. In the other two, the reference leaves out numbers of faults that rarely fail. I examined them
after seeing the result, and did not change the references.

- Index 10 has 6.5e-10 against 3.6e-14. One of its 11 bursts, added to the estimator's ordinary shots, failed 21 of 47 million. If all bursts are alike, that is 5.7e-10.
- Index 31 has 3.1e-9 against 1.2e-9. Direct samples of five and more faults give 1.4e-9, and splitting 1.1e-9. Splitting's other 1.8e-9 is in shots of
  four faults, which I did not check independently.

No interval of 12 runs allows for rare large runs: if 4% of simulated runs are four times the others, every widening that I tried covered at most 80%.
So the cause of such runs has to be removed.

**Cost.** Skewed runs need more repetitions. In the tester's case a run takes about 1 s, and an estimate 14 runs.
