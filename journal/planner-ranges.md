# Three ranges of fidelity, and rival searches

Rates are X plus Z from the engine, each good to 2 to 8% unless stated. Means are geometric. Cases are those of `planning.planner regimes --seed 81001`,
which served only for diagnosis, and of `threshold`.

## Problem

The default plan had 1.07 times the errors of the best restricted option. In 18 new cases, every loss above 1.1 times had a fidelity below 0.9: 1.33 times to
`auto` with `state`, and 1.45 and 1.54 times to `auto` with `gate`. In the first, the winner's objective was 4.8 times the default's, so the search had dropped
such plans before the race. The other two were the search's scatter.

## Rivals below 0.9

A circuit that can be raced now also gets the finalists of the searches for `gate` and for `state`. That takes three searches, which a sweep of `remote_gate` shares.

**The first version gained almost nothing.** In 19 noisy cases `state` had 0.31, 0.72 and 0.82 times the default's errors, and the default with its finalists
followed only the second. One finalist had an objective of 0.025 under `state` and 1.5 under `auto`: where a QPU is full, a router that may copy replaces
a move by a copy, and so breaks the pattern that annealing had found. A candidate now keeps the router of its own search.

| Further searches, on `threshold` | Distance 11 at fidelity 0.76, 0.8 and 0.84 | Highest rate over its neighbours' mean |
|---|---|---|
| None | 9.8e-3, 6.8e-3, 3.4e-3 | 1.39 |
| `state` | The same | 1.39 |
| **`state` and `gate`** | 4.3e-3, 3.4e-3, 2.0e-3 | 1.43 |

The other distances moved by 10% at most. A better plan at one distance thus raises the measure of scatter.
These runs started from [quick cuts](compilation-time.md), which small circuits no longer use.

## The range from 0.9 to 0.95

That table had a larger fault, which no comparison with restricted options can show, because they all share it: distance 5 had 1.9e-3 at fidelity 0.88 and
3.2e-3 at 0.92. From 0.9 up, the search ran at 0.97, and a large circuit never got its last rung at 0.9.

| Search for a fidelity from 0.9 to 0.95 | 17 small cases | 9 surface codes of distance 15 to 31, each within 20% |
|---|---|---|
| At 0.97 | 1 | 1 |
| At 0.92 | 0.88 | 0.75 |
| At 0.92, with the searches for `gate` and `state` | 0.88 | |
| At 0.92, with the linear weights of noisy links | 0.74 | 1.04, from 0.45 to 2.8 |
| At 0.84 with linear weights | 0.99 times the row above, from 0.56 to 1.4 | |
| **At 0.92, and for a race also at 0.84** | 0.84 times the second row, and never above it | As the second row |

The means leave out an eighteenth small case, in which every new search had 17 to 25 times fewer errors. Linear weights win on a single seam and lose
on many QPUs, so the race decides where it can run.

**A wrong guess:** that linear weights would then also gain from 0.95 up. In 21 cases they had 1.03 times the errors when searching at 0.97, and 1.16 times at 0.92.

**Another:** that fidelities above 0.99 need a range too. Searching at 0.997 gave 1.04 times the errors in 15 such cases, from 0.87 to 1.39.

The main job's plans are unchanged by all this. A search at 0.95 would probably lower its rates there too, since distance 25 gained 0.78 at fidelity 0.945.
It would double its searches and its timelines, and was not tried.

The variants differ only in `SEARCH_FIDELITIES`, `has_noisy_links` and `_list_rival_configurations`, which the experiments replaced.

## Results

These are single runs of `planning.planner`. The random cases and shuffles were drawn after the last change of plans.

| Benchmark | Measured | Target |
|---|---|---|
| `regimes --seed 90417 --case-count 100 --max-seconds 1 --max-errors 400` | 1.04 ±0.02 times the best of 17 restricted options. **Missed** in one case, with 1.87 at fidelity 0.998. Three more are above 1.3, but not significantly: 1.44, and two bicycle codes with under 5 errors | 1.05, and never significantly above 1.3 |
| The cases of `shuffle` and `state-shuffle` with seed 90417, by `predicted_error_rate` | 1.11 for the default. **Missed** for `graph` with `state`: 2.24. The planner before these changes gives the same two extremes | 1.2 |
| `sweep --cases 0 5 10 15 20 --max-seconds 50 --max-errors 200`, with 0.4 as `--earlier` | **Missed**: 0.4 has 0.71, 1.38, 1.25, 0.94 and 0.93 times the errors on 40 to 64 QPUs, each ±8 to 20%, or 1.01 in the mean. An export favours it by up to 1.2 | 1.3 |
| `threshold --max-seconds 2 --max-errors 1000` | **Missed**: 1.69, for distance 7 at fidelity 0.84 | 1.5 |

In five of the 100 cases, the default or the best option has under 100 errors and no estimate. The third row was 1.15 before. The quick cuts raise the objective
by 1.09 on those five sizes, but by 0.96 ±0.04 on fourteen from 40 to 66 QPUs, so that is the search's scatter.

## What remains

`graph` with `state` on full QPUs still scatters. Six orders of the gates span 1.3 to 1.8 times in four small cases. With another start from Mt-KaHyPar, twelve seeds of the case in
[planner-slots.md](planner-slots.md#the-port) spanned 2.2 times instead of 1.3. That case is steady only because its unrefined cut is good.
