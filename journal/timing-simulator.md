# An independent simulator for the timing rules

## Problem

The timing engine was rewritten, with vectorized kernels that evaluate requests in the policy's order and not in time order.
Tests written by its author would share its misreadings. Three claims needed outside evidence: that docs/physical-model.md states the rules
completely, that the engine follows them, and that no rule needs a later draw.

## Method

A model that had not read the engine, the scheduler or the lowering wrote `tests/support/event_simulator/` from the page.
It saw the circuit's data model, the protocol writer and the table of routes. It gets the policy and the draws as plain data.

- **It is a controller.** It advances in time order, in integer picoseconds. It learns whether an attempt succeeded when the attempt ends, and computes
  an operation's time only when the last pair that it depends on is consumed.
- **The yield rule seems to need the future**, because a borrower stops `notice` before an end runs out of idle qubits. Reading that moment from a finished
  schedule would have proved nothing. The simulator instead allocates qubits for `now + notice` while attempts run at `now`, and asserts that every time
  that it allocates with was known that early.
- **It checks the hardware's limits apart from the rules**, from the intervals in which qubits and attempt slots were really used. That also covers QPUs
  for which the policy has no limit. A test removes the policy's limits to see that these checks fire.
- **Plans are random**, because the planner avoids many action sequences. Four kinds: random routings, those with a random order of requests,
  plan files with random timers, and the planner's own.

Each circuit runs 3 shots. The end of every operation and the herald of every consumed pair must be equal. A shot is left out if a purification
or `min_pair_fidelity` is decided within 5e-7, where the engine's single precision may decide either way.

## What disagreed

| Symptom | Wrong side | Resolution |
|---|---|---|
| A prefetch timer of 185,048,095 ps with a tick of 100 ps. 6% of circuits had such a timer. | Scheduler | It rounds timers to the durations' unit, so the policy states what runs. |
| The verifier rejected the scheduler's own plan in 19 of 3,000 circuits: a slot was freed before its last use. | Scheduler | A moved qubit's reset in a communication qubit had a timer. It gets none. |
| After a `TICK`, a request did not borrow if its qubit was used and then stored in an unused slot. | Scheduler | It called the qubit kept, although it waited only for what made the request ready. |
| Prefetch timers with a delay below `notice`. | Page | "Whose delay is at least `notice`" read as a promise about the policy. The delay counts as at least that. |
| Gates after a `TICK` were a preparation on a qubit without earlier operations. | Page | Stated. The first guess, that a leading `TICK` is ignored, came from reduced cases and fixed none of the originals. |
| A barrier on one qubit did not end a preparation, and a barrier after a communication qubit's last gate did not hold it. | Page | Stated. |
| Sign corrections of cat copies had times only in the simulator. | Simulator | They are updates of the Pauli frame. |
| A request was ready too early if a `TICK` lay between it and its gate. | Simulator | An operation waits for the `TICK` and also for its qubits' last operations. |
| A released qubit's reset prepared the store of the slot's next occupant. | Simulator | That qubit had met its end. |
| A timer of a later part of a cut native gate appeared on its preparation, in 3 of 7,000 circuits. | Test support | `describe_policy` names the operation's last row. |

The page also did not define the protocol time, say from when a swapped request claims attempt slots, or say whether queued hops use the due time.
The simulator's first reading of each agreed with the engine, and the page now states it. Swapping and purification never disagreed.

The first generator borrowed in only 8% of circuits. With 55% of them congested (10 to 24 qubits, at most one spare communication qubit), it is 20%.
The kept qubit after a `TICK` showed once in 3,000 circuits, and reduced only to 16 instructions. A generator of small circuits with one `TICK` found it 3 times in 700.

## Result

`python -m tests.physics.compare_timing --count 10600` took 13 minutes of CPU, and found no difference. Of those circuits, 9,999 were compared and 9,869 had a pair.
503 configurations were refused, and 98 random orders or timers were invalid because they would deadlock. 25 circuits had a shot that was left out.
The next 200 seeds, which bring the comparisons above 10,000, showed no difference either.

| Circuits with | Count | Circuits with | Count |
|---|---|---|---|
| A prefetch | 5,046 | A swap | 2,029 |
| A borrow | 1,978 | A purification | 2,445 |
| A yield | 1,238 | A segment's expiry | 726 |
| A preemption | 318 | A delayed hop | 82 |
| A direct pair's expiry by `cutoff` | 980 | A timer of an operation | 5,019 |
| A direct pair's expiry by `min_pair_fidelity` | 141 | A timer of a request | 1,794 |

The command lists all features, and fails if one is missing. Durations that are no whole ticks, and the errors of delivered pairs, are not compared.
