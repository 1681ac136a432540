# From a submission to its first shot

## Problem

One new reference configuration of 262,144 shots took 11.6 s on 32 idle cores, and 9.2 s of them passed before the
first result. Twenty times sinter's rate would be 4.5 s. The work after the search is also repeated for each
configuration of a sweep.

Unless stated, the figures are CPU seconds on a 32-vCPU machine under a load of 40 to 110, where one run varies by 30%
and takes about 1.5 times as long as on the idle machine. The circuit is the X memory of distance 31 on 52 QPUs.

The sections up to the result describe 07e0bb3, which 0.4 did not include. [The port](#the-port-onto-the-exact-schedule) says what holds now.

## The critical path at 70e37eb

| Stage | CPU | Threads that it can use |
|---|---|---|
| Parsing, renumbering and the planning circuit | 0.7 | 1 |
| Two Mt-KaHyPar cuts, and the planner's fault model | 2.1 | 1: the library holds the GIL |
| Starting candidates, and the first trial | 1.3 | Little more than 1 |
| Four rungs of annealing, a third of it linearisation | 8.0 | 8, 3, 2 and 2 |
| The trials after each rung | 2.2 | 2, 2, 2 and 1 |
| In a second process: parsing, planning circuit and fault model again | 0.9 | 1 |
| The finalists' trials at the real fidelity | 1.1 | 2 |
| Routing, scheduling and piloting the whole circuit | 1.0 | 1 |
| Verification | 0.25 | 1 |
| Programs 1.6, summary 1.1 and decoder model 0.7 | 3.4 | 3 |
| Files and the decoder's tables | 0.6 | 1 |

## Changes

| Change | Its own gain |
|---|---|
| The search and the compilation are one task, which leaves the search's result in a file for the agent to share | The 0.9 s of the second process |
| Mt-KaHyPar gets up to 8 threads; its deterministic preset gives the same cut | One cut takes 0.25 s of wall time with 4 threads, instead of 0.80 s |
| The error model caches the decomposition of each shape of site, and inlines the trivial sums of sets | 0.51 and 0.70 s to 0.22 and 0.26 s, the best of five in two alternations |
| Walk sums hold both parities in one vector, and store their history by node instead of transposing it | A gradient takes 1.2 ms instead of 1.7 ms at best; a search computes about 900 |
| The summary predicts from the decoder's error model | About 0.4 s |
| The distances of the uncut circuit go through `call_cached` | About 0.2 s for each further fidelity |
| Verification, programs, tables and summary run side by side, as do a trial's two prefetch values | Not isolated |
| One malloc arena, with a trim threshold of 256 MiB | With 8 threads, 215,000 page faults become 76,000, and 890 MiB become 660. System time was 1.42, 2.28 and 1.30 s, against 0.97, 1.46 and 0.70 s |
| The decoder's tables use the task's threads, and a rebuild fills them while it schedules | Not isolated |
| Kernels for the verifier's lookups and the expected faults | About 0.05 and 0.1 s |

The programs' and the decoder model's digests were equal before and after. Only `predicted_error_rate` changes, slightly:
the decoder's model writes a channel as independent errors, where the planner's keeps them exclusive.

## What failed

- A profiler that traces every call blamed the planning circuit's Gaussian elimination for 1.4 s. A sampling profiler
  showed 0.19 s, so it was left in Python.
- Joining the walks of eight edges in one vector was no faster than scalar code, 0.94 ms against 0.75 to 0.87 ms. Gathering
  each edge's sums into lanes cost all that the arithmetic saved. The pair version is bound by the latency of its recurrence.
- Building the tables beside the rest of a rebuild first let the estimation file, which reads them, be written too early. With one
  thread no estimate ever ran. The fault campaign found it, and a test now covers one and four threads.
- A shorter GIL switch interval showed no gain.
- The first attempt at Mt-KaHyPar's threads did nothing after an installation's first start. The library is initialized once
  in a process, and the fork server's example plans had done so with one thread. They now use tiles.

Evaluating the whole circuit for the likely finalist during the last trials was not built. It would hide about 0.2 s,
and cost a second evaluation whenever the guess is wrong. Periodicity cannot shorten the stages after the search with equal results:
the pilot gives every round its own waits, so no two rounds have the same probabilities.

## Result

`python -m benchmarks.throughput.preparation` gives these CPU seconds on one thread. Both versions ran at the same time, three times.
The later one also has that day's changes to the planner, the lowering and the matcher, so its plans differ.

| Task | 70e37eb | d4135ca |
|---|---|---|
| Imports and kernels | 3.27, 2.77, 2.73 | 1.23, 0.84, 1.07 |
| A new plan, with its search in the same process | 15.9, 13.1, 13.1 | 13.7, 12.1, 14.1 |
| A plan at another fidelity | 3.91, 4.32, 4.43 | 2.73, 2.93, 2.85 |
| The first rebuild of a committed plan | 1.99, 2.08, 2.14 | 2.10, 2.18, 1.89 |
| A rebuild at another fidelity | 1.27, 1.17, 1.03 | 1.65, 1.39, 1.55 |

Rebuilding gained nothing, and the last row is slower. With one and the same plan, six such rebuilds took 1.30 to 1.57 s before
and 1.28 to 1.76 s after, so the cause of that row was not isolated. The decoder's tables are a third of it.

In one alternation on the otherwise idle machine, `python -m benchmarks.throughput.sweeps single` took 15.1 s at 70e37eb and 9.1 s at
86d4a7b. Its first result came after 12.3 and 7.3 s. That is 1.66 times as fast, where the target needs 2.6, so it is **missed**.
About 5 s remain in the search, over half of them in the four rungs of annealing, and about 2 s in the stages after it.

## The port onto the exact schedule

Exact schedules added the choice of a policy, which simulates two orders and samples about four schedules. With it, a new reference plan
took 18.8 CPU s where 0.4 took 14.5, and `schedule_circuit` was a third of that, in 12 calls. All figures are CPU seconds on 32 vCPUs under
a load of 20 to 100, where one run varies by 30%.

Every change above was ported except the planner's, and the prediction from the decoder's model, which would have changed the summary.
Plans, programs, models, summaries and exports had equal digests before and after, on nine circuits: surface, color and repetition codes and a random circuit.

| Further change | Its own gain |
|---|---|
| `is_matchable` of the input circuit goes through `call_cached` | About 0.2 s for each further fidelity, by its share of a profile |
| The trials' policies go through `call_cached`, and so do those of `plan` | Not isolated. Choosing them was 1.0 s of a further fidelity |
| The clocks' kernels are inlined, and `select_clocks` is a kernel | 0.159 to 0.111 s a schedule |
| One kernel merges and sorts the dependencies | `find_tasks` takes 0.083 s instead of 0.135 |
| The two orders, and the trials that compare them, run in threads | No CPU time. The wall time was not measured on idle cores |
| The dataflow's small kernels are inlined | Not isolated |

### What failed

- The order simulation slices arrays for each task, so the guess was that reference counting dominates it. With the tasks in a kernel
  without reference counts, both orders took 0.461 s instead of 0.465. Even without pools a dependency takes 180 ns, which suggests cache misses.
- The policy can travel with the decoder's model, so that a rebuild chooses nothing: see the commit "Send the policy with the decoder model, and choose it in threads".
  It was removed unmeasured, because built-in decoders' models are no longer transferred. In the ledger's plan, the order alone would add 56 KB to 5 KB.
- The malloc settings showed no gain with one thread: 19.3 s against 19.2.
- 1,000 communication qubits were reported to plan 2.8 times slower than in 0.4. At distance 11 they took 2.3 s against 2.1, and at distance 21
  10.5 s against 11.0, so that was not reproduced.

### Result

`python -m benchmarks.throughput.preparation`, with both versions running at the same time. The later one has the new planner, so its plans differ.

| Task, CPU s | 0.4 | The port |
|---|---|---|
| A new plan at fidelity 0.97 | 17.9, 18.8, 18.7, 15.9 | 17.9, 19.9, 18.6, 15.7 |
| Then 0.96 and 0.98, one run | 6.3 and 5.3 | 4.0 and 3.3 |
| Then 0.99 | 7.4, 7.1, 7.5 | 6.6, 6.9, 6.5 |
| The first rebuild | 3.4, 3.2, 3.6, 3.1 | 4.8, 4.4, 4.3, 4.2 |
| Rebuilds at 0.96 and 0.98, one run | 2.7 and 2.0 | 2.1 and 1.6 |
| A rebuild at 0.99 | 3.2, 2.8, 2.9 | 4.0, 4.4, 4.6 |

Every target of half the time is **missed**, and a rebuild that misses the cache is slower than in 0.4. The search is about 60% of a new plan.
The rest has no single hot spot: the largest kernels, those of the decoder's tables, the clocks, the orders and the error model, take 7 to 8% each.

The next step for rebuilds is to store which order and which postponements won, which takes a few bytes. By the profile it saves one
simulation and two sampled schedules, about 0.7 s. Halving a rebuild needs the whole policy in a file that travels by digest.

Other inputs, in CPU seconds of one run each, before the new planner:

| Circuit | `plan`, 0.4 | `plan` | Then `export`, 0.4 | Then `export` |
|---|---|---|---|---|
| Random, 600 qubits and 150 layers | 36.0 | 49.0 | 4.4 | 3.0 |
| Color code, distance 9 | 35.3 | 32.3 | 2.8 | 1.5 |
| Lattice surgery, distance 13 | 21.0 | 21.6 | 3.9 | 2.5 |
| Repetition code, distance 101 and 3,000 rounds | 19.9 | 15.2 | 14.5 | 9.1 |
| OpenQASM 2, 100,000 gates | 12.9 | 12.6 | 5.0 | 4.2 |
| OpenQASM 3, 20,000 gates | 10.7 | 10.6 | 4.3 | 2.4 |

The search is most of each `plan` but the repetition code's.

On a running cluster under a load of 80, one run each: `solve` at distance 5 took 8.9 s against 0.4's 6.0, `samples` of 100,000 shots at distance 15
took 8.2 s against 8.8, and `report` 1.7 s against 2.2.

Distance 101 with 50 rounds on 1,000 QPUs ran once at each state. Neither run had idle cores, so the second says nothing about its wall time on eight.

| State | A new plan | A rebuild |
|---|---|---|
| Before the threads and the new planner, one thread | 301 CPU s, 5,043 MiB | 72 CPU s, 4,630 MiB |
| The port, eight threads | 324 CPU s, 6,420 MiB | 81 CPU s, 4,730 MiB |

The target of 6 GiB is **missed** with eight threads; the stage that peaks was not identified. In the first run the search took about 185 s, and the
whole circuit's policy about 38 s, of which threads can overlap only the two orders and their two trials.
