# Audits of outliers

**Problem.** An audit repeats about 4 of a configuration's 61 batches. A machine that miscounted one of the others could move the rate by any amount.

**Choice.** Audits also repeat each batch whose errors or discards differ from the configuration's other batches with a G statistic above 10.83
(p = 0.001), and each run that is an estimate's largest so far. The reference is the window itself and what this leader has released, so a new leader needs no stored state.
An outlier is repeated and never dropped, since dropping would bias the rate.

Exact binomial tails were not used. With a pooled rate they miss outliers in windows of two or three batches, and they need SciPy on the leader's event loop.
The G statistic of the 2 by 2 table covers both small and large windows in five lines. Where errors are rare it flags a few more than 0.1%; a test bounds that by 0.5%.

## Measured

This is a simulation: the real scheduler and ledger, with simulated machines (`python -m benchmarks.cluster.miscounts --trials 60`).
A worker miscounts one of 61 batches of 100 shots, at a random index. "Worst" is the largest committed miscount, in errors and in standard errors of the total.

| Rate | Wrong count | Caught before | Worst before | Caught now | Worst now |
|---|---|---|---|---|---|
| 0.001 | Uniform in 0 to 100 | 5 of 57 | 100 (40.5) | 56 of 57 | 2 (0.81) |
| 0.02 | The same | 5 of 60 | 99 (9.1) | 55 of 60 | 4 (0.37) |
| 0.2 | The same | 5 of 59 | 84 (2.7) | 49 of 59 | 19 (0.61) |
| 0.001 | 0 | 0 of 7 | 1 (0.41) | 0 of 7 | 1 (0.41) |
| 0.02 | 0 | 3 of 49 | 5 (0.46) | 3 of 49 | 5 (0.46) |
| 0.2 | 0 | 5 of 60 | 28 (0.90) | 60 of 60 | 0 |
| Any of the three | One more | 5 of 60 | 1 | 5 of 60 | 1 |

With a correct worker, the audited batches of a configuration rose from 4.00 to 4.00, 4.02 and 4.03 at the three rates. The cost for estimates was not measured.

## Why the rest has no fix short of `--audit all`

A miscount that passes is one that a correct batch has with a probability above 0.001. No test of the counts can tell the two apart, and a checksum only protects
bytes after they are computed. So only decoding the batch again can, and decoding is about 65% of its time. Repeating a fraction f of the batches finds one such
batch with probability f, however they are chosen. Finding every one needs f = 1.

Many small miscounts add up, but each is another chance for the sample: k of them all pass with a probability of about (1 - f)^k. The first catch repeats all of that machine's results.
Counts other than errors and discards, such as those of single observables, select no audit.
