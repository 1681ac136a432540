# Exact timing

This replaces the blocks of [scheduler.md](scheduler.md), and the repairs in the `bug-block-*` and `bug-preparation-*` entries.
The order of requests has its own entry, [request-order.md](request-order.md).

## Problem

Release 0.4 ran connected local operations as blocks on one clock, and repaired the resulting delays with deadlines and rough times.
Four scripts showed wrong answers at default settings: a gate that waited 8.6 s instead of 0.02 s, a small code with three times its
errors beside a long one, and shots that were 10% and 26% too long. In 136 of 1,270 random circuits, a qubit waited over twice as long as under
a dynamic arbiter. Each earlier fix had added a threshold to 1,100 lines that no rule in the manual described.

## Design

Physics and policy are now apart. `tasks.py` builds the dependency graph, `policy_choice.py` chooses a `Policy`, and `clocks.py` turns both into
max-plus steps without any choice. A task shares a clock only if one input provably dominates, so no time is approximate.

Three things needed a rule that a controller could follow:

- **Notice.** A borrower has to stop one remote gate's time before the owner starts, so that start must be known that early. Release 0.4 got this by
  holding every data qubit for the whole protocol, which is not rule 1 of the physics. Now a time is *known* from its last consumption, and only requests
  are delayed, and only where a pool exists. The last consumption is a second max-plus quantity. It gets clocks only within the notice, and unused ones
  are removed: 52 remain in the reference circuit. A backward search from each request was rejected on paper, since a notice of 8 ms spans 40 layers of gates.
- **Preparations.** The same *known* time makes a reset end exactly when its gate starts. Only single-qubit operations are fused, so a preparation
  has one use. Longer ones get timers from 64 sampled shots of the engine itself. Fusing several qubits would need the earliest of several uses, which is not max-plus.
- **Attempt slots.** A slot that is free at the herald is needed again if the pair expires, and by then a later request has it. Waiting for that request would
  make an earlier request depend on a later one. So attempt slots are preemptive, and a request has at most two claims, which bounds the pool's history.

A kept qubit no longer has an infinite end in its pool. It shifts a static index instead, which makes the pool's counts exact. The locks in circuit order are gone too; see the other entry.

## Against a dynamic arbiter

`python -m experiments.link_policies --qpus 52 --shots 32`: the reference circuit's baseline plan at T2 = 10 s, one run on a busy Zen 3.

| Policy | Seconds a shot | Predicted errors | CPU time a shot |
|---|---|---|---|
| Static order, no borrowing | 10.56 | 0.215 | vectors |
| Static order, depth 2 | 9.42 | 0.104 | 0.17 ms |
| Dynamic arbiter | 8.48 | 0.062 | 104 ms, untuned |

The arbiter is the better policy, and costs hundreds of times more, because every shot has its own order of events. Sharing one of its timelines among
many shots would hide rare late pairs. So the order stays static.

In 8 of the 1,270 random circuits a qubit waits over twice as long as under the arbiter, plus one pair's time, by up to 18.7 times. All 8 vanish if preparations
that hold remote gates are not postponed. With an earlier version of the timers there were none, and the worst ratio was 1.21.

## What it costs

One unshared timeline of the reference baseline plan, best of five runs, three alternations on a busy Zen 3 with AVX2, in us a shot:

| | Steps | Requests and draws | Waiting errors | Total |
|---|---|---|---|---|
| Release 0.4 | 22 | 53 | 11 | 84 to 89 |
| Exact | 47 to 52 | 98 to 105 | 21 to 23 | 173 to 175 |

That is twice the time, against a target of 1.3. The steps grew only from 152,000 to 223,000. The cause is the width: an H gate takes 10 us, so exact times
need a tick of 10 us, and a pair can take 460 ms. That no longer fits 16 bits, so every vector operation covers half the shots. The window of half-width registers was deleted.

| Tried | Total |
|---|---|
| The first version, in which each pair's last measurement kept a register until the end | 264 to 280 |
| Without those implied dependencies: 2,400 registers instead of 30,000 | 226 to 267 |
| Every join of two inputs in one tight loop, and requests in vectors of 16 lanes | 173 |
| Regions of 13 or 7 QPUs for the cache | 182, 177 |
| Prefetching the registers of upcoming joins | no change |

A second attempt started from a profile of the default plan, at 190 us. Serving requests is 45% of it and their draws 8%. Joins are 31%, mostly in loads from a register file of 700 KB.
The request's loop has a chain of about 65 dependent cycles for 16 lanes, and runs at about 70. On the busy machine, alternating every 0.25 s, none of these changed the time by more than the noise of 5%:

- Constant pool sizes, so that every loop unrolls, with the request in a function of its own, and in vectors of 16 or 32 lanes.
- A tight loop for joins of three inputs. It also raised the candidates for waiting errors from 694 to 766.
- Prefetching registers, and prefetching sites without keeping them in the second-level cache.

So twice the time of release 0.4 is the measured limit of exact 32-bit times. Ten configurations share a timeline in the reference sweep, which makes it 27 to 29 us for each.

A third attempt split the request's loop into three passes, so that the chains of its four vectors could overlap (`experiments/engine/request_passes.patch`, for 3addae11). As AVX2 code on a busy Xeon,
with the versions sharing one core, the default plan took 317 and 327 us as it is, 327 and 344 with three passes of 16 lanes, and 322 and 320 with the middle pass on 64 lanes. With both hardware threads busy
only the number of instructions counts, and that is about a million a shot: three quarters in requests and their draws, counted from the disassembly.
So a configuration that shares its timeline with no other stays slower than in release 0.4.

The profile did find two faults away from the default values. Both fixes leave the bits equal. Microseconds a shot, best of five:

| Case | Before | Masks of 64 lanes in two halves, which LLVM had moved lane by lane | Short vectors for every pool size |
|---|---|---|---|
| Distance 11, 2 communication qubits | 6.2 | 5.3 | 3.5 |
| Distance 11, 8 communication qubits with prefetching | 8.5 | 7.6 | 5.1 |
| Distance 11, one attempt at a time | 9.5 | 8.4 | 8.3 |
| Distance 15 on a grid | 36.7 | 30.8 | 30.7 |
| Distance 15, purified | 132 | 111 | 107 |

Not built: requests that start on a grid of 100 us could keep their pools in 16 bits, for an estimated 125 us. Rounding every join to 100 us would lengthen a local round by 2%.
Evaluating only the waits of candidate errors would make the shared part cheaper and each configuration's own part dearer.

A sweep of 12 reference configurations at fidelity 0.95, which share no timeline, took 104.1, 102.0 and 101.6 s on 32 idle cores, alternating with 96.8, 85.8 and 86.0 s for release 0.4.

Compilation samples three to six more groups of 64 shots, to compare orders and timers.

## Timers

- A prefetch lead of the request's mean wait lost to release 0.4 with `tick_barrier`: 1.93 s against 1.71 s. Leads of 1.5 and 2.5 times that gave 1.85 and 1.73 s,
  and no more errors on six other circuits. The lead is now the wait plus 1.5 standard deviations.
- Without random times, fused preparations only delay. They made 40 deterministic gates take 165 ms instead of 164, by calculation, so the limit is then 0 and timers do everything.
- Timing the first gate of *every* ancilla as late as its measurement allows cut the waits by 6 to 14%. The predicted errors fell by 9% at distance 11, by 18% with two communication
  qubits and by 30% with purification, but rose by 3 to 8% on small codes, whose shots got 6 to 8% longer. The total wait cannot tell those apart, so it is used only for waits far
  above every queue. The planner's objective could choose it.
- A timer on a reset in an occupied communication qubit outlasted that qubit's hold time. The verifier caught it in 3 of 600 random circuits.
