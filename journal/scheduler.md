# Scheduling pairs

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
  3% and ages pairs 14% more. Its code is `experiments/sampled_request_order.py`. What remains above the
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
