# Estimates missed waits that follow rarely early pairs, or a race between links

**Found by** a tester (a model). A code that waits only if one pair arrives after 20 pairs of another link was `completed` at 3.8e-13 for an exact 7.0e-8.
One that waits only if 10 pairs take under 30 ms instead of 200 ms gave the same figure for 9.7e-10.

**Cause.** The search for [late pairs](estimate-late-pair.md) stretches all links alike. That changes no race, and makes no pair early.

**Fix.** A second search subtracts a constant from every exponential draw, down to 0. Many consecutive pairs then take almost no time, while one slow pair
and local work remain. Subset simulation lowers the constant from 4 to 0, and the timelines that it reaches form a stratum. Its moves also redraw
remainders of the draws, which keeps their sum small.

Stretching single links was rejected without a trial: it needs a search for each link, and misses races within one.

The first version marked faults by the rule for late pairs. That gave ordinary circuits up to three needless strata, refused two of them, and added
20 s to the pilots of reference configurations. Now a shifted timeline must raise the Bhattacharyya sum over the paths of some length 100-fold.
In 70 small cases of the `sampled` benchmark, the largest such factor was 19.

| 9-qubit code | Exact rate | Runs | Interval / exact |
|---|---|---|---|
| One pair after 20 (first version) | 7.0e-8 | 16 | 0.80 to 1.32 |
| One pair after 26 | 9.3e-10 | 30 | 0.80 to 1.34 |
| One pair after 32 (first version) | 1.3e-11 | 56 | 0.75 to 1.26 |
| 10 pairs within 30 ms (first version) | 9.7e-10 | 12 | 0.97 to 1.19 |
| 60 pairs within 500 ms (first version) | 3.6e-11 | 12 | 0.82 to 1.18 |

**Test.** `tests/estimation/test_hidden_modes.py`: `test_pair_that_is_later_than_many_pairs_of_another_link_is_found` and
`test_wait_after_rarely_early_pairs_is_found`.

**Cost.** Such a circuit's pilot takes about 10 s, and a run 1 to 3 s. The pilot of a reference configuration takes up to 4 s more.
