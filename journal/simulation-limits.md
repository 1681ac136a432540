# Caps, tolerances and fallbacks of the compiler and the engine

## Problem

Testers found results that changed silently at a size: pools capped at four times a demand, and heralds shared beyond 65,536 waits.
So a model read every constant, clip and `except` in `simulation/{compiler,engine,circuit,kernels}`, without the importers, against one rule:
it leaves the result unchanged, or refuses with a reason. Rows without a test were only read. The tests are in `tests/physics/test_thresholds.py` unless a row says otherwise.

## Broke the rule

| Limit | What happened beyond it | Now |
|---|---|---|
| Pools of 4 times the demand | Fewer communication qubits | [Removed](bugs/timing/comm-qubits-capped.md); tested |
| 65,536 heralds of failures | More logical errors | [Removed](bugs/timing/shared-heralds.md); tested in `test_erasures.py` |
| 400 times a route's draws | Counted expiries, and refused wrongly | [For one delivery](bugs/timing/prefetch-refuses-route.md); tested in `test_pair_limits.py` |
| 63 bits of picoseconds in a policy | A crash, or a wrapped timer | [500,000 s](bugs/timing/slow-link-overflows.md); tested |
| float32 sums of a shot's attempts, ages and infidelities | Biased means | Flushed every 16,384 requests, for a relative error below 5e-4; tested at 150,000 pairs |
| 63 bits of a batch's sums | Wrapped | Refused, with the largest `batch_size`; tested |
| int32 addresses of registers | Wrapped | Refused; tested for pools, but not for the 33,554,432 clocks, which need over 8 GB |

## Refuse with a reason

| Limit | Where |
|---|---|
| `success_probability` below 2e-8 | `routes.py` |
| 4e6 s of operations or delays | `evaluation.py` |
| 10^17 ticks a shot | `link_timeline.py` |
| 16,384 failures and erased qubits a shot | `erasure_sites.py` |
| 10,000 expiries after a plan file's timer | `user_policy.py` |
| A budget that 1,048,576 shots, or 2^25 steps, cannot confirm | `budget.py` |
| The frame bits of one QPU | `frame_instructions.py` |
| 2^27 entries of an error model | `set_pool.py` |
| Text, lines, blocks, nesting, qubits, observables, expanded size and generators' distances | `circuit/limits.py`, `generators.py` |

## Choose a method, not a distribution

| Threshold | Choice |
|---|---|
| 2^30 ticks | 32-bit or 64-bit clocks |
| 0.25 candidates, probability 1/32, 0.1 candidates, 32 repeats (`link_sites.py`) | Packed or sparse draws |
| Density digits (`frame_channels.py`), 4,096 sites a block | Bit-sliced or sparse noise |
| Capacities of events, failures, the attempt log and the writer's buffers | The run is repeated with more |
| 16 scanned inputs, regions of 64 QPUs, 7 measured inputs | The number and order of clocks |
| 64 analyzers, scanned analyzers, 8,192 logged runs, 32 mask lanes | Data structures |
| 128 outcome rows | Later purification rounds use the request's stream |
| Cache sizes | A stage is computed again |
| Batch work, decoding time, 512 MiB of heralds | The default batch size, which the plan reports |

## Choose a policy, which the plan holds

An eighth of a pair's time for preparations, an eighth of a route's usable age, 100 planned expiries, the timers' margins, the factor 4 of slow requests, and the routes' penalties.
The engine simulates whichever policy results exactly.

## Stated precision

The physical model gives these: ticks (0.1%), aligned cutoffs (0.2%, denominators up to 4,096), the tolerance of an age's rounding, 31-bit draws, the margin of 1e-6 on fidelities,
16 turns of queued hops, the pilot's 256 to 4,096 shots, and the sample of stored pairs behind `mean_pair_fidelity`.
Hazards above 32 and decay rates above 100 a tick are saturated in float32 anyway.
The floor of 1e-12 and the pooled late fraction affect only decoders' weights and exports.

## Fallbacks

An export without an error model lists no leading faults, which order edges and add no noise of consequence. `_ClockRangeError` repeats the pilot with a coarser unit of sums.
Without an error model, a summary counts every observable that has terms. Every `except` in `circuit/` reports invalid input, or tries the next exact construction.
