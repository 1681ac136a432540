# The order of requests

## Problem

Release 0.4 ranked a request by its expected start, less a weight times its remaining depth. That bonus has no bound, so one gate lost to all 600 gates of an unrelated chain.
Kept qubits were locks that were assigned in circuit order, which could order a whole code behind another.

## Options

Seconds a shot for three plans of release 0.4 on the reference circuit, on 52 QPUs, all under exact timing:

| Order | Baseline | Default | `state` |
|---|---|---|---|
| (Release 0.4 itself) | 9.37 | 9.40 | 11.97 |
| A ready request starts when its slots are free; ties by depth | 10.76 | 10.13 | 13.20 |
| The same, by the mean of the latest of its times | 10.98 | 10.62 | 13.55 |
| The unbounded bonus, by layers of gates | 9.33 | 9.24 | 11.98 |
| Circuit order | 9.29 | 9.20 | 11.87 |
| A penalty on the start, of at most 20 or 100 ms | 10.78, 11.12 | 10.12, 11.30 | 13.22, 13.73 |
| A deferral of readiness, of at most 20, 80 or 200 ms | 10.16, 9.38, 9.33 | 9.75, 9.21, 9.16 | 12.63, 12.01, 11.93 |
| A deferral by half, all or twice the lag, of at most four times the queue's time | 9.40, 9.29, 9.98 | 9.35, 9.21, 9.59 | 12.06, 11.94, 12.20 |

The wrong guess was that the arbiter's order would lose 3%. It loses 8 to 15%. With borrowing, the order is a priority: a request that runs ahead of the circuit should
borrow idle qubits, not own them. A fixed deferral of 80 ms would slow an unrelated chain fivefold. Bounding it by the queue leaves QPUs without a queue to the plain arbiter, so it starves nothing there.

On 16 smaller workloads no variant won everywhere. Against release 0.4, the total wait with the deferral was 1.27 on a circuit with phases, where the arbiter with ties by remaining time had 0.97.
On a grid they had 1.06 and 1.15. So both run, with 0.75 of the lag, and 64 sampled shots choose. The result is between 0.95 and 1.07 times the waits of release 0.4, the worst being purified links.

Circuit order as a third candidate was tried twice. A guard on each qubit's total wait rejected it on the reference circuit, where about 90 ancillas wait over twice as long.
A guard on each single wait let 8 of 1,270 random circuits starve, by up to 19 times, and it was dropped. That was probably the wrong cause: the final version without it has the same count and ratio, from its timers.

## Deadlock

A request that keeps a qubit may overtake earlier requests of the circuit only if each of them still has its qubits in circuit order. One monotone cursor for each number of kept qubits checks that.
The first remaining request of the circuit can then always start. The verifier checks the result independently.

## Open

Four ready requests of 1 s take both qubits of a QPU, and a code on a fast link then ends after 2.3 s instead of 0.8 s. A dynamic arbiter does the same, and all qubits together wait
3% longer than in circuit order (19% with prefetching). Release 0.4 happened to get this case right.

Circuit order as a further candidate for links of unequal speed did not fix it. Its total wait is 21.08 s against 20.80 s, and its shots take 3.25 s instead of 2.69 s,
because the slow gates' qubits then wait. The code's gain is their loss, so only the planner's objective could prefer it.

That conclusion was wrong, because neither order is the best. With one slow request first and the other three after the code, the code ends after 0.81 s, and waiting causes 0.82 errors a shot,
against 0.96 with the arbiter's order and 0.93 in circuit order. With prefetching the figures are 0.78, 0.94 and 0.79. A further run of the order simulation finds that order:
a request that is over four times slower than another of its pool waits for one more free slot. It runs only where such requests exist, so the reference plans are unchanged.
On 48 surface-code memories with two fast or slow links (distances 5 and 9, three topologies), it changed no plan's waiting errors, and planning took a median of 1.06 times as long.
