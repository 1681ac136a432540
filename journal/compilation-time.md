# Six cuts in the time of a compilation

Figures are CPU seconds on one core of a Xeon under a load of 70 to 100, for the X memory of distance 31 on 52 QPUs.

## Problem

On 1,000 cores, a search and then a plan take the first 25 s of a 120 s sweep, and rebuilds take 8% of its CPU time ([where-the-time-goes.md](where-the-time-goes.md)).
A sampling profile and a timer around every kernel gave this:

| Task | Total | Parts |
|---|--:|---|
| A new plan | 21.7 | Annealing 2.9, walk sums 2.6, Mt-KaHyPar 2.2, annealing its cuts 0.9, five trials 3.2, the whole circuit's policy 3.0, outputs 3.9 |
| Another fidelity | 5.6 | Decoder tables 1.2, the whole circuit's schedule and pilot 0.9, two trials 0.85, prediction 0.7, decoder model 0.55, programs 0.5, verification 0.3 |
| A first rebuild | 4.3 | Policy 1.85, programs 1.2, schedule and pilot 0.8, tables 0.5 |

No Python loop runs over the gates. Kernels are 62% of a new plan, and no NumPy line takes over 0.1 s. The benchmark's rebuild gets the decoder's model;
a real one of a built-in decoder also builds it.

## Kept

| Change | Its own gain | Results |
|---|---|---|
| From 1,000 qubits, `auto` starts from Mt-KaHyPar's cuts with 3 initial partitions instead of 20 | Both cuts: 2.03 to 0.54 | Other cuts, as good after annealing: 565 and 416 pairs a round against 563 and 417, over five sizes |
| The gradient joins walks two lengths at a time. Its recurrence has stride 2, and both filters can apply to one factor | A gradient of one class: 1.96 to 1.40 ms, and a search takes 1,270 | Equal within 3e-15 |
| The prediction uses the decoder's error model | About 0.35 for each plan, by its share of a profile | The last digits of `predicted_error_rate` |
| The order simulation has a task's state in one cache line, and its dependencies as contiguous floats | Two simulations: 0.49 to 0.36 | Equal |
| `assign_clocks` prefetches its tasks, and a stored variant computes no later postponement | A rebuild: 0.25 to 0.16, and 0.27 to 0.17 | Equal |
| Equal QPUs are found by their bytes | 0.78 to 0.05 in each refinement on 1,000 QPUs, nothing on 52 | Equal |

## Rejected

| Option | Why |
|---|---|
| The quick cuts for every circuit, and for a named `graph` | With `state` on nearly full QPUs, a test of the scatter failed: see [planner-ranges.md](planner-ranges.md#what-remains). A named cut is the result and no start, and a small one costs little, so both keep the preset. |
| The whole policy in the stored plan, which would save a first rebuild about 1.3 s | The order compresses to 50 KB and the timers to 85 KB, against 5 KB for the plan. Sampled means choose them, so they do not repeat from round to round. Only a machine's first rebuild of a family would gain. |
| Inlining the order simulation's helpers | No gain |
| Huge pages for `malloc` | 3.10 against 3.27 s in a rebuild, within the noise |

Replaying a net's stored charges in the annealer was not built: on paper, logging them takes back most of the gain.

## Result

`throughput.preparation --fidelities 0.97 0.96`, with all three versions at once on the same core, three times.

| Task | 0.4 | Before | After | Target |
|---|---|---|---|---|
| A new plan | 21.9, 22.1, 21.5 | 19.8, 19.8, 19.5 | 16.3, 16.2, 15.9 | **Missed**: 1.35 times as fast as 0.4, not 2 |
| Another fidelity | 7.0, 6.8, 7.0 | 4.5, 4.8, 5.1 | 4.1, 4.5, 4.6 | **Missed**: 1.55 times |
| A first rebuild | 3.0, 3.4, 3.4 | 3.6, 3.7, 3.8 | 3.2, 3.4, 3.3 | **Missed**: 1.03 times |
| A rebuild at another fidelity | 2.1, 2.1, 1.9 | 2.5, 2.4, 2.4 | 2.3, 2.5, 2.6 | **Missed**: 0.84 times |

What remains is flat. Annealing and its walk sums are a third of a new plan, and less of them costs accuracy ([planner-time.md](planner-time.md)).
The policy is a serial chain of two order simulations and three sampled schedules. No further stage was moved to threads.
