# The policy in plan files

## Problem

The order of requests, overtaking, prefetching and the start of preparations decide the error rate. Up to release 0.4 a plan file
had one switch, `prefetch`, and results said nothing about the rest. Nobody could see why a qubit waited, or try another policy.

A plan file has two uses that conflict. It must give the shots of its configuration, and it should apply to other links, bases and round counts.
Timers and the order come from the links' mean times, so a file that lists them does the first job only.

## Decision

By default the `schedule` table has rules (`"ready"`, `"auto"`), and the compiler derives the same policy from them again. `--resolve-policy` lists everything.
Each key can be set by itself, and the planner fills in the others. Stored plans hold the same `ScheduleOptions`, so they stay small unless a file lists entries.

Reference circuit on 40 QPUs at fidelity 0.95, default plan at `prefetch_depth = 2`: 28,188 pairs, 28,040 prefetch timers and 482 other timers.
The times are those of the whole command, in three alternating runs on 3 cores of a heavily loaded machine. The first search took 21.5 s, and was cached for these.

| | Rules | Resolved |
|---|---|---|
| File size | 2.4 MB | 4.5 MB |
| `plan --write-plan`, seconds | 10.2, 10.6, 10.0 | 10.0, 10.8, 11.3 |
| `plan` with that file, seconds | 9.6, 10.7, 9.5 | 9.9, 9.9, 9.6 |

At depth 0, which `auto` chose there, the stored plan has 5 kB with rules and 71 kB resolved. Compiling took 4.8 to 5.5 s from rules, and 3.2 to 4.5 s from
the resolved file, which needs no simulation of the order.

## Options

- **Pairs by index.** The first version numbered pairs in the order of the routing's actions. One edited gate entry then shifts every later number, and the
  order still looks valid. Names from gates and qubits either keep their meaning or fail. Only stored plans use indices.
- **Checking an order by sorting with it.** The first version ran the planner's ordering kernel with the user's ranks, and demanded the same order back.
  That kernel's rule for kept qubits is sufficient, but not necessary, and it cannot blame a timer. A listed order now gets an exact check: the highest rank that each task waits for,
  and the kept qubits at each request. A further timer never removes a conflict, so a bisection over the list finds the entry to name.
- **A timer in a preparation as a timer of its use.** Not built: a gate has two preparations but one timer, and a remote gate's timer would hold communication qubits
  beyond their fixed time. Instead, a preparation with a timer becomes ordinary operations, which start exactly at the timer.
- **Timers on gates that directly follow their pair.** That communication qubit would have to become a kept one, which changes who may borrow. Such a timer is invalid, and the error points to the request's timer.
- **The planner's order, then the user's timers.** Not built: whether a file is valid would depend on the links' speed. The timers are dependencies in the order's simulation instead.
  That simulation keeps the conservative rule, so with `"ready"` it can reject timers that some listed order satisfies.
- **`prefetch` beside `prefetch_depth` as an error.** Scripts for 0.4 save a plan and set `schedule.prefetch`, so it overrides the depth instead.

## What fuzzing found

The fuzzer edits resolved files: it moves pairs, adds timers of up to 100,000 s, and changes depths and limits. Of 2,680 edits on 135 circuits, 1,344 ran, 1,333 were invalid and 3 were refused,
each with its entry. Every file that ran kept each qubit's order, the communication qubits and its timers. The event simulator gave equal times for 908 of them.
It differed in 9, all on one circuit and also without the edit: the simulator took a reset for the preparation of a transfer into the same slot. The others have too coarse a tick for it.
On 1,124 random routings, 322 with timers, the resolved table gave the same timeline.

- No deadlock, but unbounded work. A pair that is prefetched 10,000 s early expires 900,000 times, and the pilot alone took 14 s for one gate. One fuzzed file took 77 s.
  A listed prefetch timer may now cause 10,000 expiries, by mean times without prefetching.
- A prefetch timer after the end of the shot has no effect, but its ticks can overflow a 32-bit clock. Reading the lowering showed this, and it now clamps them.
- msgspec's lax mode rejects the string `"inf"` for `int | Literal["inf"]`, so the parser converts it first.
