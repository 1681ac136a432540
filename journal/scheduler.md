# Scheduling pairs

The blocks and the order of requests described here are superseded by [exact-timing.md](exact-timing.md) and [request-order.md](request-order.md).

The first sections describe the waves of engine version 1 (commit 21da57e). Version 2 follows them.

## Problem

With a greedy gate order and fixed slots the reference circuit on 48 QPUs took 21.3 s a shot. Data qubits
dephase for all of that time.

## Design

Remote tasks run in as few waves as their dependencies allow, regardless of layers and rounds: two a round
on that cut. A wave is one step per QPU, so pairs are consumed as they herald and their slots are reused
at once. Requests are ordered by greedy edge colouring. This alone gives 12.9 s on the graph partition,
against a bound of 7.6 s for the busiest QPU.

Slots are locks in the dependency graph. A dynamic count of free slots would allow more orders, but a
list scheduler with held cat copies can then reach a state with no feasible request.

## What was tried

Duration divided by the busiest QPU's bound. Surface codes have distance 31 and 20 rounds; `random` is 64
qubits and 64 layers on 4 nearly full QPUs.

| Change | gate, 48 | gate, 64 | state, 48 | state, 40 | packed, 48 | random, state | Kept |
|---|---|---|---|---|---|---|---|
| Earliest waves, colouring, prefetch | 1.718 | 2.248 | 1.627 | 2.464 | 2.030 | 3.539 | |
| No prefetch | 1.910 | 2.589 | 1.861 | 3.194 | 2.210 | 4.276 | as an option |
| Order by a 32-sample simulation, best of 11 settings | 1.671 | 2.176 | 1.592 | 2.410 | 2.033 | 3.509 | no |
| Balance waves, 1 round | 1.700 | 2.171 | 1.589 | 2.385 | 1.907 | 3.374 | |
| Balance waves, 3 rounds | 1.697 | 2.139 | 1.581 | 2.280 | 1.961 | 3.275 | yes |
| Balance waves by squared load, 8 rounds | 1.694 | 2.103 | 1.576 | 2.269 | 1.966 | 3.233 | no |
| 3 rounds, and both halves of an exchange in one wave | 1.697 | 2.139 | 1.715 | 3.208 | 1.961 | 2.914 | no |

- The order inside a wave was expected to matter most, and it hardly does. The simulated order gains up to
  3% and ages pairs 14% more. Its code is `experiments/sampled_request_order.py` in commit 21da57e. What remains above the
  bound is inherent in reserving both ends at once: a request holds the earlier slot until the later one
  is free.
- Running both teleports of an exchange at once keeps two qubits in communication slots until the next
  step. That helps a deep random circuit and costs a full surface code 40%.
- Balancing made a grid slower (2.76 to 2.87) until relays were counted in the load.

## Prefetch

Expected faults from pair ageing / data waiting, gate teleportation on 48 QPUs, T2 = 60 s:

| Requests that prefetch | Duration / bound | Faults |
|---|---|---|
| All | 1.718 | 30.1 / 58.5 |
| Those with a mean age below one generation time | 1.827 | 11.4 / 62.1 |
| Below half of one | 1.896 | 4.9 / 64.4 |
| None | 1.910 | 3.8 / 64.9 |

Selecting by the pilot's ages only interpolates between the two ends, so prefetch is one switch, which the
planner sets by the objective. It pays when data qubits decohere quickly.

# Version 2: dependencies and borrowed slots

## Problem

A wave ends with its slowest pair, so even the busiest QPU's communication qubits were idle 40% of the time.
The replacement must be *causal* (no decision uses a later draw), and it must run in vectors of shots:
one shot at a time costs milliseconds.

## Best fit is not causal

Best fit serves requests in a fixed order and gives each the latest slot that is free at its start. That
leaves an earlier slot to the next request, which starts there at once. But whether the earlier slot is
spare depends on another slot becoming free before the first request is ready, and that lies in the
future. No controller could run it.

With depth 0 below, prefetching ages a pair by 0.3 ms on average. So requests hardly wait for their gates.
The loss is a slot that is reserved at one end while the other end is busy.

## Borrowing

Attempts have no memory, so an interrupted request loses almost nothing. A later request may therefore use
a reserved slot until its owner starts. The owner never notices, so requests can still be computed in a
fixed order. A borrower needs 0.7 ms of notice to finish its gates. Nothing may follow a consumption by
less than that, so every start is known that early.

`python -m experiments.link_policies`: the reference circuit's baseline plan at T2 = 10 s, without
prefetching. Errors are the predicted X rates at mean waits. CPU is per shot on a busy 2.1 GHz Xeon.

| Policy | Causal | 48 QPUs: seconds, errors | 64 QPUs | CPU |
|---|---|---|---|---|
| Waves (with prefetching) | yes | 12.7 | 13.3 | vectors |
| First free slot (depth 0) | yes | 10.35, 0.102 | 9.29, 0.116 | vectors |
| Best fit | no | 9.63, 0.059 | 8.59, 0.068 | 4 to 7 ms as scalars; would vectorise |
| First free, 8 spare data slots as buffers | yes | 9.89, 0.097 | 8.65, 0.100 | 9 to 12 ms; would vectorise |
| Best fit, the same buffers | no | 9.35, 0.065 | 8.20, 0.071 | 10 to 12 ms; would vectorise |
| Borrowing, depth 1 | yes | 9.77, 0.066 | 8.74, 0.077 | vectors |
| **Borrowing, depth 2** | yes | 9.52, 0.054 | 8.49, 0.064 | vectors |
| Borrowing, depth 3 | yes | 9.39, 0.049 | 8.38, 0.058 | vectors |
| Borrowing, depth 8 | yes | 9.36, 0.049 | 8.38, 0.057 | vectors |
| Dynamic dispatch | yes | 8.62, 0.027 | 7.77, 0.032 | 120 ms, untuned |

- Dynamic dispatch halves the errors again, but every shot has its own order of events. Even at a guessed
  15 ns a pair it would cost more than the whole main job, and kept slots can deadlock it.
- Buffers shorten a shot by 3 to 7%, and their two noisy transfers take that gain back.
- Each level of depth adds 10 to 15% to the link kernel. Depth 2 is the default, and `link.borrow_depth` sweeps it.

A model of the requests alone (48 QPUs) rejected these before they reached the product:

| Idea | Seconds | Why it lost |
|---|---|---|
| A fixed share of attempts for each link | 15.7, or 12.0 with prefetching | Five pairs a round do not average out. |
| A fixed slot for each request, chosen from 32 samples | 12.9 | It loses the pooling of four slots. The guess was 9.4. |
| Keeping a pair of slots on one link | 10.5 to 51 | Small links starve. |
| Overtaking only the last 2 or 3 requests of a QPU | 10.0, 9.6 | The latest starts serve better than the last requests. |
| Borrowing again after an interruption, depth 2, 3, 8 | 9.3, 9.1, 8.6 | One try gives 9.4, 9.2, 9.2 and needs no merge of intervals. |

Swapped and purified requests lend their slots but do not borrow: an interruption would discard stored pairs.

## Order of requests

List scheduling ranks a request by its expected start, less a weight times its remaining depth in the circuit.
With every pair at its mean time, purified requests came out slower than under waves. 64 samples of the slots'
free times fixed that. Seconds a shot:

| Ranking, weight | Distance 15, one purification round | Two rounds | Reference, 48 QPUs | State plan, 40 QPUs |
|---|---|---|---|---|
| Waves | 8.05 | 31.9 | 13.46 | 45.4 |
| Mean times, 0.25 | 7.69 | 34.5 | 8.95 | 23.9 |
| Mean times, 2 | 8.21 | 36.1 | 8.78 | 22.9 |
| Samples, 0.1 | 7.24 | 31.2 | 8.95 | 24.3 |
| Samples, 0.25 | 7.47 | 32.3 | 8.80 | 23.6 |
| Samples, 0.5 | 7.61 | 32.7 | 8.78 | 22.9 |
| Samples, 2 | 8.00 | 34.1 | 8.77 | 22.8 |

The weight is 1/3. With two rounds a QPU serves one request at a time, and the result stays 2% behind waves.

## Waits in the input

Operations were first postponed across a barrier like any other wait. `H 0`, a barrier with a qubit that
idles for 5 s, and `H 0` then gave no error at all. The last operation before a barrier now runs as early as it can.

## Result

The cuts that commit 21da57e chose take 8.8 s on 48 QPUs and 7.8 s on 64, against 12.0 and 10.9. With the new
planner's cuts, a local cluster gave 8.00 s and 253 X plus Z errors in 131,072 shots of each basis on 48 QPUs, and
7.20 s and 338 on 64. The X rates alone were 0.060 and 0.072 before.
