# Forecasts, priorities and downloads

## Problem

The time left was a sweep's remaining CPU time over its own recent speed. A waiting sweep had none. One that had just had its
first result divided by a tiny speed: "13 min" ended in 20 s. `max_errors` and estimates gave no figure.

## Design

The leader keeps each sweep's remaining CPU time, and runs the fair-share queue as a fluid: all users' virtual times rise together.
One cumulative sum for each user and one interpolation give every start and finish. A dry run inserts one more sweep.

| Option | Outcome |
|---|---|
| Each host computes from its replica | Rejected on paper: compilations, virtual times and the machines' load are not in the ledger. |
| Simulate the real scheduler | Rejected on paper: a simulated minute of a large backlog takes seconds. |
| Scale one measured configuration by circuit size | The former rule. It cannot price a sweep that has not started, or another decoder. |
| A ridge regression of the logarithm, over a prior | Chosen. One class serves shots, compilations, error rates and estimates. |
| Predict other users' future submissions | Not built. A burst and a steady stream look alike at first. |

The first priors came from single runs on a busy AMD EPYC. A matched shot took 0.5, 1.0, 2.8, 8.5, 23 and 55 us at distances 3, 5, 7, 11, 15
and 21, and a default plan 2.0 to 14 s. `pymatching` cost 3.6 times as much, and `bposd` 6,000 times.

## Accuracy

`benchmarks/traffic/forecasts.py` starts a new cluster, submits every sweep at once and reads all forecasts each second. No run had a steady
cluster: other jobs took a varying part of the cores, at a load average of 25 to 85 on 32 vCPUs. No forecast was missing.

| Seed | Code | Sweeps ended | Cores that it got | Within 1.5 | After the first minute | Median error |
|--:|---|--:|---|--:|--:|--:|
| 1 | First | 12 of 12 | Not recorded | 82% | 86% | 1.29 |
| 3 | Wider prior for a decoder | 8 of 8 | 1.7 to 2.9 | 73% | 73% | 1.31 |
| 4 | The same | 6 of 8 | 1.8 to 2.9 | 74% | 82% | 1.26 |
| 5 | New prior for estimates | 6 of 10 | 2.1 to 4.4 | 26% | 28% | 2.10 |
| 8 | The same | 10 of 10 | 1.4 to 2.5 | 79% | 94% | 1.23 |
| 9 | Final | 10 of 10 | 2.1 to 3.3 | 81% | 87% | 1.27 |

Each seed was new to the code that ran it. Seeds 2 and 6 were stopped for lack of time, without a result. The column for the first minute
was chosen after seeing the data. **The target of 90% is missed.** No change was measured by itself, as each run had another seed.

- In seed 5 the cores halved during the run. Its users also had only about 100 CPU seconds each, and the scheduler lets a user lag by 30.
  The two causes were not separated.
- Only about half of the forecasts of the last 10 s are within 1.5. A fluid has no batches.
- In the first minute the regressions and the capacity have only their priors.
- Seed 10 ran short sweeps one at a time (`--sequential`), so that no submission followed a dry run. Only 2 of 6 dry runs were within 1.5, with a
  median error of 2.3. So were 44% of all forecasts, and 34% of those of estimates.
- With exact costs, the model is within 10% or 4 s of the real scheduler on simulated hosts (`tests/forecasts`).

## Bias on a quiet machine

On a separate AMD machine, commit 476eefff ran pinned to 8 cores with `--cores 6 --timeout 260`. Another benchmark used 4 to 8 of the other
24 vCPUs. The forecasts were too late, which the overloaded machine had hidden.

| Seed | Finishes with over 10 s left, within 1.5 | Their median ratio | Starts within 1.5 |
|--:|--:|--:|--:|
| 11 | 69% | 1.23 | 54% |
| 12 | 53% | 1.33 | 50% |
| 13 | 36% | 1.70 | 33% |

A temporary trace compared each predicted cost and the predicted speed with the later measurements. It showed two causes.

1. **The speed was capped at `--cores`.** The cluster used 7.6 cores and the model assumed 6.0. See [the bug](bugs/scheduling/forecast-capped-at-stated-cores.md).
   Without the cap, seeds 11, 12 and 14 still gave 54%, 65% and 53%, with median ratios of 1.31, 1.29 and 1.42. These and all later runs
   were on 8 CPUs of the shared machine.
2. **The prior overruled the measured exponents.** Small configurations are measured first, and large ones take the time. The prior was linear in
   the size, and the exponents of the size and the QPU count had a deviation of 0.1. A shot's cost really grew with about the size to the power 0.75.

The traces of seeds 11, 12 and 14 were replayed with each option. The figures are the predicted over the actual CPU time of the remaining shots.

| Option | First 16 s | Next 16 s | Outcome |
|---|---|---|---|
| Before | 1.38, 1.73, 1.44 | 1.35, 1.37, 1.26 | |
| A deviation of 0.3 for the exponents | 1.25, 1.68, 1.41 | 1.14, 1.30, 1.22 | Rejected |
| A deviation of 0.5 | 1.19, 1.67, 1.32 | 1.08, 1.28, 1.21 | |
| A prior of the cuts' area plus the faults | 1.08, 1.49, 1.25 | 1.16, 1.35, 1.24 | Its two constants were read off the traces of seeds 11 to 13. |
| Both | 0.93, 1.46, 1.11 | 0.98, 1.32, 1.21 | Chosen |
| The compiler's prediction alone for a planned configuration | 1.38, 1.70, not run | 1.31, 1.36, not run | Rejected: it gains little, and omits some decoders. |

The final code then ran two unused seeds with `--rounds 2 --timeout 260`. The second round has new sweeps on the same cluster.

| Seed, round | Sweeps ended | Cores that it got | All finishes within 1.5 | With over 10 s left | Their median ratio | Starts | Dry runs |
|---|--:|---|--:|--:|--:|--:|--:|
| 21, 1 | 16 of 16 | 3.9 to 6.7 | 72% | 74% | 1.01 | 63% | 31% |
| 21, 2 | 16 of 16 | 6.9 to 7.2 | 71% | 72% | 1.36 | 67% | 50% |
| 22, 1 | 15 of 16 | 6.0 to 7.5 | 82% | 85% | 1.08 | 81% | 33% |
| 22, 2 | 16 of 16 | 5.8 to 7.5 | 92% | 94% | 1.16 | 92% | 50% |

**The target is met in one round of four**, and some bias remains. The old code did not run these seeds.

- Seed 21's second round got about 1.3 times the cores of the minute before it. That may explain its ratio, but it was not traced.
- Some small sweeps end long before their turn in the model, probably on cores that earlier sweeps leave idle. One was forecast at 200 s and ended in 20.
- A transversal CNOT's shot costs about 100 times its prior until one is measured.
- A dry run of 300 configurations at distances 3 and 5, on a new cluster of 2 cores, gave 886 s and now gives 587 s. With the old code, measurements had
  corrected it to 328 s after 10 s. Its shots cost a quarter of their prior, partly as they share timelines, and its searches half. Searches were
  not counted for every configuration.

## Wrong guesses

- Equal priors for the decoder's and the sweep's effect gave a sweep part of an offset that all shared. Another sweep was then 2.8 times too cheap in a test.
- An estimate's run did not grow with the size, but with the decades of its rate: 0.2 s to 3.5 s. Forecasts of estimates were up to 8.6 times off.
  The new prior did not cure that: in seed 10 they were up to 9.2 times off.
- A new sweep with under 2 s of shots was expected to end at once. Its compilation uses up that allowance, and one waited for 270 s instead of 4.

## Cost

`benchmarks/traffic/forecast_costs.py`, with 40 users and 12,000 queued configurations, in CPU time of the leader:

| Sweeps | One update of the costs | One run of the model |
|---|--:|--:|
| 40 | 109 ms, spread over 5.5 s | 5 ms |
| 12,000 | 59 ms for 200 of them | 58 ms |

Each is paced to 2% of a core. Among 500,000 stored sweeps, a list's filter takes 3 to 6 ms, or 42 to 51 ms with a name or tag.

## Order

A sweep used to pass its user's oldest at under a quarter of its size. That is now a fiftieth, so that uneven sweeps finish in order.
A machine that holds a later sweep's programs from its first result now copies an earlier sweep at a ratio of 4 instead of 40.
Five equal sweeps on a real cluster ended after 21, 25, 33, 37 and 41 s.

## Downloads

A file of resolved configurations would be exact, but nobody could edit it. The export instead factors the configurations into axes again, and new label
keys keep the names that a path cannot. A sweep of 10,000 configurations gave the same submission from 2.4 kB, in 9 s on the busy machine.
