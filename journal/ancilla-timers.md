# Ancillas start late

## Problem

A dynamic arbiter makes a reference shot 10% shorter than the static order, and has 1.3 times fewer errors ([exact-timing.md](exact-timing.md)).
At least half of that was to be recovered without giving each shot its own order of events.

## What did not help

Two plans of the reference circuit on 52 QPUs, X memory, fidelity 0.97, T2 = 60 s. Each cell has the seconds a shot, the waiting faults and the predicted error rate.

| Policy | Baseline plan | Default plan |
|---|---|---|
| As before | 9.33, 123.1, 7.30e-6 | 9.18, 123.1, 2.18e-7 |
| `borrow_depth` 3 | 9.25, 121.9, 7.10e-6 | 9.09, 122.1, 2.12e-7 |
| `borrow_depth` 8 | 9.33, 123.0, 7.35e-6 | 9.26, 124.1, 2.28e-7 |
| Prefetching | 9.38, 124.0, 8.35e-6 | 9.21, 123.8, 2.41e-7 |
| Prefetching of depth 1 | 9.36, 123.6, 7.99e-6 | 9.20, 123.7, 2.35e-7 |

Sorting the requests again by their sampled ready times, consumptions or a mix, up to three times, never gained 1% of the waits. Neither did 36 priorities for the busiest QPUs.
The guess that a better static order exists was wrong. The busiest QPU needs 8.38 s for its own pairs, so the arbiter's 8.48 s is the bound, and the rest is the price of any fixed order.

## What helped

Two fifths of the waits are those of ancillas. One that meets a free data qubit first and a delayed one next holds its state in between. The data qubit waits equally long either way.
So a timer starts the first gate as late as no measurement and no request notices on average.

| Variant | Baseline plan | Default plan |
|---|---|---|
| Every ancilla | 9.43, 107.6, 6.91e-6 | 9.23, 105.3, 1.73e-7 |
| **Only delays above one pair's time** | 9.42, 108.0, 6.88e-6 | 9.24, 106.0, 1.73e-7 |
| Requests may move too | 9.45, 107.6, 6.94e-6 | 9.25, 105.4, 1.74e-7 |
| Measurements may move too | 9.58, 111.5, 6.82e-6 | 9.41, 110.6, 1.93e-7 |
| 70% of each delay | 9.37, 115.2, 7.35e-6 | 9.17, 114.0, 2.01e-7 |

That is 1.06 and 1.26 times fewer predicted errors. The timers' lateness and margin had no effect, since nearly every timer counts from a pair that is consumed before its time.

On small codes the timers lengthen a shot by up to 13%, and the predicted errors rose by up to 9%, although the total wait fell. A data qubit's wait thus weighs more than an ancilla's.
The timers are kept if they lower the total wait times the square of the duration. On 15 smaller workloads, with and without prefetching, no predicted rate then rose by over 1%. It fell by
10% at distance 11, by 19% with two communication qubits and by 31% with purification. A further option for the planner's objective would have cost a trial for each candidate.

## Cost

The reference plan gets 7% more inputs of steps, and its compilation samples one more policy. To pay for that, no policy is sampled twice, and configurations that differ only in errors share the whole choice.
The choice always runs on hardware without errors, so that a cached result equals a fresh one by construction.
