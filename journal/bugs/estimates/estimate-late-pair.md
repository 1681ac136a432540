# An estimate was `completed` and 100,000 times too low if the rate came from a rarely late pair

**Found by** a tester (a model). A code that waits only for a pair 15 times later than its mean gave 3.8e-13 for an exact 3.65e-8.

**Cause.** A timeline moves by the likelihood of its shot's faults. That is flat until the pair is late, so no move led there.

**Fix.** The pilot simulates the timelines with link times stretched 32-fold, and marks the faults that then grow unusually. Subset simulation
shortens the link times in levels, which gives the probability of a late timeline and a sample of them. They get their own splitting. If the
levels die out while that probability may still matter, the estimate is refused. Draws may now reach 42 instead of 21.5, or a probability of 6e-19.

The planted paths and listed chains of the usual timelines count no late shot. While they did, chains took the share of such a mode and never reached it, which gave 3e-17 for 8e-14.

Tilting the draws was rejected without a trial: it cannot produce a wait that consists of many expired pairs.

| Late pair, 9-qubit code | Exact rate | Runs | Mean / exact |
|---|---|---|---|
| One direct pair | 2.6e-8 | 12 | 0.97 |
| The same, without other noise | 3.2e-13 | 12 | 1.02 |
| The sum of 10 pairs | 1.8e-8 | 40 | 1.01 (the first 12 gave 0.84 to 0.96) |
| The sum of 40 pairs | 2.1e-9 | 12 | 0.97 |
| A swapped pair | 3.9e-9 | 12 | 1.10 |
| A swapped pair with a cutoff of one attempt | 3.1e-9 | 6 | 1.01 |

**Test.** `tests/estimation/test_hidden_modes.py`: `test_rarely_late_pair_is_found` and `test_late_pair_that_cannot_be_sampled_is_refused`.

**Cost.** Such a circuit's pilot takes 4 to 13 s, and a run 1 to 4 s instead of 0.3 s.
