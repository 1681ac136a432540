# Suspected stalls and unbounded growth

Earlier measurements left these suspicions. Each figure below is from one run, on 18 of the 32 cores of a machine whose load was
30 to 94.

| Suspicion | Run | Result |
|---|---|---|
| `busy-user` misses `liveness`. | `python -m faults run busy-user` | Not reproduced: no violation in 8,280 requests. The 32 replays took 64 s of the 120 s allowed, and the other user's slowest took 1.5 s. |
| 1% of small jobs take 3 to 10 s. | The soak below, with 184 guest jobs of distance 5 | Not reproduced: 2.0 s in the median and 3.3 s at worst. The six slowest were `queued`, which includes planning, for 85% to 89% of their time. |
| Users' shares differ. | The same soak | The two backlogged users got 580 and 575 CPU seconds. |
| Nodes grow without bound. | The same soak | See below. |
| PyMatching has no time limit. | Surface code memories, 3 shots each | Real. See below. |
| Outcomes of keyed changes fill memory. | Reading | `request_outcomes` is not a resident table. It grows only on disk. |

The wait of 35 to 65 s after the loss of 897 workers was not run again.

A second attempt used fewer cores, which other work shared at a load of 30 to 70. It reproduced nothing either.

| Run | Result |
|---|---|
| `busy-user` on 4 cores | No violation in 11,233 requests. The 32 replays took 76 s of the 120 s allowed. |
| Two users at reference size on 2 cores, twice | 183 and 169 CPU seconds after 231 s, and 117 and 110 after 148 s. No sample differed by over 16. |
| A third user's 71 small jobs in the second run | 1.1 s in the median and 2.8 s at worst. That is too few to exclude 1%. |
| `test_users_with_unequal_sweeps_get_equal_cpu_time`: one sweep against four with larger batches | 19.8 and 20.7 CPU seconds by the nodes' costs. With shares by sweep planted, it fails with 7.9 and 32.1. |

## Nodes' memory

Three hosts shared 3 cores for 9 minutes. Two users ran 1,376 new configurations of distance 7 to 13 and 200,000 shots.

| Seconds | 0 | 20 | 120 | 265 | 407 | 447 | 528 | 40 after the end |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| PSS of the nodes and their fork server, MiB | 324 | 596 | 603 | 645 | 641 | 685 | 686 | 363 |

It grows in steps, and idle nodes return nine tenths of the growth. That fits the allocator's settings, which keep a busy node at
its high-water mark, better than a leak of objects. The program cache has a limit. A slow growth by fragmentation is not ruled out,
and the reference circuit was not run.

## The matcher's fallback

No shot fell back at distances 3, 15 and 31 with as many rounds and noise up to 0.4, nor at distance 5 with 2,000 rounds and noise
up to 0.1. At noise 0.4 that circuit fell back from 1,000 rounds: 1 s a shot, and 7 s with 2,000 rounds. A 3 x 4 lattice at p = 1/2
took 1.5 s a shot with 1,000 layers. With 4,000 layers, three shots had not ended when the run was stopped at 150 s.

Beside the 1,000-round sweep on a cluster of 2 cores, another user's small jobs took 2.8 and 5.1 s instead of 0.2 s, and a
cancellation freed the nodes.

A time limit would make counts depend on the machine, and an approximate answer would not be exact matching.
The cause was [edges of weight 0](bugs/decoders/matching-zero-weights.md).
