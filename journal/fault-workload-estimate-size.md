# The size of the fault workload's estimate

## The problem

With engine 8, `tests/faults/test_workers.py` failed with `liveness` ("a sweep does not end") in its `expire` step, and so did three runs of the worker
scenarios by an independent checker (a model). That step pauses one of two one-core workers. The other must end every open sweep in 120 s, while it serves three users.

## The cause

The first guess was the audits: a lone worker audits itself, and windows delay commits. That was wrong. Side by side, at load 33:

| | Runs that `estimated` needs at precision 1.03 | CPU s a run | Runs a second in the step | Step |
|---|---|---|---|---|
| 0.4.0 | 38 | 0.63 | 0.56 | 76 s |
| Engine 8 | 98 (101 after later timing fixes) | 0.62 | 0.70 | timeout at 67 runs |

The rates agree (0.00891 and 0.00894). The run count depends on the random stream, because the interval reaches as high as that of the noisier candidate, whose
mean gain is 0 but has a random sign. With the new bits, precision 1.05 needs 14 runs, 1.045 needs 33, 1.042 needs 73 and 1.03 needs 101. So a change of bits had made the
test's workload 2.6 times as large, under the same timeout.

## Options

- **Make runs faster.** The profile is flat: 10,000 kernel calls a run, and no function above 10%. There was no factor of 2 to take.
- **A longer timeout, or one that restarts on progress.** Both are weaker.
- **Retune the precision.** Precision 1.045 gave 33 runs, fewer than 0.4.0's 38, and a test allowed 30 to 40. Every later change of the engine, matcher, planner or
  estimator would have needed it again. The requested estimate of `few_shots` had also drifted from 12 to 20 runs, unnoticed.
- **Derive the precision from measured runs.** An early prefix can have a narrower interval than the 38th, so no precision need give 38.
- **The limit of 512 runs** is fixed, but 13 times too heavy.
- **Let the least deviation decide (chosen).** A run whose rate comes from listed chains counts with a deviation of at least 15%. Both estimated configurations
  now have a low-noise memory and one measurement error of probability 0.009 that fails by itself. Their runs agree within 0.1%, so the run count follows from the precision alone.

| Configuration | Precision | Runs, by seed | CPU s a run | 0.4.0 |
|---|---|---|---|---|
| `estimated` | 1.051 | 39, 39, 39 | 0.69 | 38 runs of 0.61 s |
| `few_shots` | 1.1 | 13, 13 | 0.7 | 12 runs |

A run still has splitting, planted paths and listed chains. With a probability of 0.001 the count was as steady, but half of the runs took 3 s instead of 0.2 s,
because a planted shot walked for 1,024 steps. The timeout, seeds, faults and assertions are unchanged, and a test pins both counts.

This changes the workload of a fault test after a failure. The model that chose the last option had written neither the test nor the retuning.
