# Switches and deadlines

## Problem

A switch has K analyzers, and a request holds one until its herald. The engine evaluates requests in a static order for 64 shots at once,
so a request may depend only on earlier ones. A real controller must also be able to follow the rule, so no decision may use a later draw.
Counting free analyzers fits both. Which analyzer a request gets does not, and that decides whether it pays a reconfiguration.

## Which analyzer

Only the last was built. The others were rejected on paper.

| Rule | Verdict |
|---|---|
| At its start, a request takes its link's analyzer if that is free, else the longest idle | Not causal. A later request that starts sooner must know whether the earlier one will take its analyzer. |
| The same, with starts in order | Causal, but every request waits for all earlier ones to start, even with 1,000 analyzers. |
| The plan assigns an analyzer to each request | Constant cost, but three gates on two analyzers no longer take the first that is free. |
| Each free analyzer goes to the first request that has none | Causal, but analyzers rotate: with many of them, nearly every request reconfigures. |
| **That, except that a link with its `analyzer_share` waits for one of those** | Causal, since the count is known when the earlier reservations are. The planner samples a few shares. |

If the switch has every link's share, no analyzer ever changes its link, and each link gets a small pool of its own.

An expired pair needs its analyzer again, when a later request may have it. Holding it until the consumption would forbid a buffer behind one source.
Exact preemption needs an unbounded list of intervals for each analyzer. A *recall* instead lasts from the first expiry until all earlier requests of that analyzer
are consumed, which is two numbers. At first an expired request always reconfigured, because whether a later request changed the link is not known in order.
That broke the rule that an analyzer which last served the same link needs no reconfiguration. Only the last of these remedies was built:

| Remedy | Verdict |
|---|---|
| An analyzer keeps its link until its stored pairs are consumed | Exact, but one analyzer could buffer pairs of only one link, although expiries are rare. |
| Guess, and run the lanes again after a wrong guess | Exact, but up to one run for each expiry. |
| **The recall starts one reconfiguration time before the expiry** | The analyzer is then configured at the expiry, whoever used it. Later requests see the recall's link, a third number. |

Its cost is that a pair which is consumed in that last interval interrupts the later requests needlessly. The simulator now keeps each analyzer's configured link, and has no formula for the wait.

A borrower must know an owner's start one `notice` ahead, and an analyzer becomes free without notice. So a request waits for its analyzer after its start, not before.

The order simulation treats analyzers as slots. A variant lets requests of a configured link go first for one reconfiguration time.
Total wait could not choose the share or that variant on circuits in which no state waits, so the duration breaks its ties.

Reference circuit, baseline plan on 52 QPUs, 30,456 pairs of 20 ms on 129 links, reconfigurations of 1 ms:

| Analyzers | Seconds a shot | Lower bound | Share | Links grouped |
|---|---|---|---|---|
| No switch | 9.16 | | | |
| 1 | 625.1 | 609.1 | 1 | yes |
| 8 | 79.9 | 76.1 | 1 | no |
| 64 | 11.57 | 9.52 | 4 | no |
| 300 | 9.37 | 9.16 | 4 | no |
| 1,000 | 9.16 | 9.16 | 4 | no |

## Deadline

A direct request's attempts are one geometric draw, so a deadline is a minimum with `deadline / attempt_time`. That may be a fraction, which cuts the last attempt short,
so a deadline below one attempt needs no special case. A late pair is timed like any other, and can expire. The alternative, in which only the first pair has a deadline,
keeps the closed form exact under expiry, but no longer bounds the wait.

A route's hops are simulated to their ends at once. Every draw and count is therefore masked by its time, and a hop that misses the deadline reports one tick after it.
A deadline for each hop would have been shorter to write, but bounds nothing under purification.

## Digests

The random streams are keyed by the bytes of the link program. The new fields of a hop are dropped from the file where all are 0, so other plans keep their bits.

## Against the event simulator

The rules were written on the page first. The same model wrote the simulator's part and the engine's, so a shared misreading is possible. The simulator
also checks, apart from the rules, that no analyzer serves two links less than a reconfiguration apart. Three differences showed in the first 2,800 circuits:

| Symptom | Wrong side |
|---|---|
| A link's own pool ignored a share below the two analyzers of a purified hop | Lowering |
| An attempt that a deadline cut short was one tick of 100 ps too long, from float32 | Compiler: with a deadline, the tick is no longer refined that far |
| A route that `min_pair_fidelity` restarted had already freed its analyzers | Simulator and page |

`python -m tests.physics.compare_timing --cases switches` then found no difference in 4,260 compared circuits, of seeds 0 to 4,499. Late pairs are compared too.

## Cost

Link program alone, microseconds a shot, medians of seven on a Xeon with AVX-512 at a load of 35 to 70 on 32 threads. No switch takes 187 to 202.

| Analyzers | First version | 32-bit clocks, fast path, no access by lane in the search | No search of links without reconfiguration |
|---|---|---|---|
| 8 | 881 | 333 | |
| 16 in each of 5 switches | 596 (32-bit) | 397 | |
| 64 | 1,571 | 668 | |
| 64, no reconfiguration | 1,198 | 467 | 385 |
| 300 | 4,350 | 1,956 | |
| 1,000, so a pool for each link | 858 | 248 | |
| 8, with prefetching | 1,026 | 492 | |

The strict bound on a shot put 23 means of every pair in series, which forced 64-bit clocks. A bound on the sum replaces it. The three changes of the middle column were not timed apart.
Searching 64 lanes at once, and writing back with vectors up to 32 analyzers instead of 8, then took 0.88 of the time at 16 analyzers, 0.92 at 64, and 1.15 at 64 without reconfiguration.
The search is linear in the analyzers. Fixed banks of 16 would cap it, but would leave analyzers idle when the load moves between links, so they were not built.

The final code takes 160 us without a switch, 195 with a deadline, 201 with one analyzer, 260 with 8, 317 with the five switches, 584 with 64, 242 with 1,000, and 490 with 8 and prefetching.
These are medians of five, and the runs with 1 and 8 analyzers have coherence times that grow with the shot. The QPU programs add 16. So the target of 1.5 times holds only below 8 analyzers, or with a pool for each link.
Requests that can be recalled still take the general path. AVX2 code gives the same bits.

## A search that is not linear

With the scan, 20 to 36 vector instructions for each analyzer took 9 ns. Three changes replaced it, and left every sampled bit as it was, with AVX-512 and with AVX2:

- **Lists and a watermark.** An analyzer that changes its link has the least free time of the pool, and returns with a later one. A link's list of its analyzers is therefore stale exactly up to the last such time,
  and the pool needs no column of links. This removes one pass over the pool and one write for each lane.
- **Blocks.** Over 64 analyzers, each lane keeps the minimum of each 16. The update is about 20 instructions for each lane, whatever the size.
- **No list in a pool of one link.** The first version had one, which raised 1,000 analyzers from 227 to 295 us.

Link program alone, microseconds a shot of the baseline plan on 52 QPUs with reconfigurations of 1 ms. Each figure is the median of three alternating runs at a load of 80 on 32 threads,
except in the middle column, which is one run of a version with slower loops and blocks only over 96 analyzers.

| Analyzers | Scan | Lists, and blocks at 128 and 300 | Final | Times the 152 us without a switch |
|---|---|---|---|---|
| 8 | 280 | 286 | 277 | 1.8 |
| 64 | 522 | 487 | 418 | 2.8 |
| 128 | 926 | 443 | 424 | 2.8 |
| 300 | 1,830 | 504 | 460 | 3.0 |
| 1,000, so a pool for each link | 227 | 295 | 225 | 1.5 |
| 8, with prefetching | 526 | 549 | 482 | 2.4 times 200 |

The lists alone thus gain 7% at 64 analyzers, and the blocks most of the factor of 4 at 300. The rest came from searching lists 16 lanes at a time and from a `max` that makes LLVM emit a masked move:
alone, they took the search of 64 analyzers from 214 to 146 us and from 165 to 136 us in a noisy microbenchmark. The sign bit as a mask gained nothing.

**The target of 1.5 is still missed from 8 shared analyzers on.** It leaves 76 us, or about 560 instructions for a request's 64 lanes at this load. One write for each lane takes 250 of them, and the blocks' update about 1,200.
With 8 analyzers, about 50 us are no search at all: the shot is nine times as long, and has eight times the waiting errors. A fixed queue of analyzers would be constant in cost, but leaves free ones idle, and so was not built.

## Where the timeline's time goes

The guess was that streaming 19 MB of tables for each 64 shots had doubled the timeline's cost. It is wrong on this processor. Microseconds a shot of the default plan, best and median of nine:

| Program | Whole | Its first 27th, whose tables fit the second-level cache, times 27 |
|---|---|---|
| Everything | 172, 189 | 190, 198 |
| Without waiting errors | 161, 174 | 152, 191 |
| Requests replaced by joins | 40, 51 | 48, 55 |

A profile puts about 45% in the requests' loop, 7% in their draws, 25% in binary joins and 5% in prefetching sites. The loop is about 230 instructions for 16 lanes, of which
under half are vector operations. All 64 lanes at once take 0.93 of the time with AVX-512, and 1.14 times as much with AVX2, whose registers spill. So that width follows the processor.
32 lanes changed nothing, and prefetching registers at this size was slower. Smaller tables and wider passes were therefore not built.

Against commit 0ec6debd, before switches, deadlines, erasures and attempt dephasing, the median ratio of 31 alternations is 0.94 for the default plan. At distance 15 it is 1.06 on a grid
and 1.12 with purification, although all of those keys are off. Guarding their vector operations by scalar branches brought the grid from about 1.13. The rest was not found.
