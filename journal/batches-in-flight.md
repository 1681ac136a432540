# Idle cores in a sweep on one machine

## Problem

With the faster matcher and frames, 60 reference configurations of 196,608 shots took 126.3, 120.2 and 119.9 s on 32 idle cores, alternating with 144.5, 129.8 and 124.4 s for release 0.4.
Decoders had fallen from 164 to 120 us a shot and QPUs from 56 to 32, but links had risen from 34 to 58, and only 20 cores ran shots.

A trace of each batch's stages, for 20 configurations, showed three causes.

| Cause | Evidence | Change |
|---|---|---|
| A family had two timelines | Four of six searches chose another finalist at fidelity 0.99, three of them for under 3% of the objective. Links took 50 us in groups of eight, and 140 in groups of two. | The planner keeps its first finalist unless another is 5% better. |
| Each new program started with 8 batches in flight | That is one group, whose links run on 4 cores for 1.6 s. Each of three agents measured each program anew, and 45 to 75% of the cores idled meanwhile. | The limit holds only if the decoder's cost is unknown. A new program assumes the size of the latest group. |
| Groups end their stages in bursts | Up to 56 batches were in their link stage together, and 30% of the cores idled. | Four times the batches that fill the cores are in flight, instead of three. |

Five times that number, with 60% of the memory instead of 25%, took 62.7, 60.6 and 58.2 s against 67.2, 60.5 and 63.4 s. That does not pay for the memory.

Cutting a link task below one tile of 4,096 shots would shorten the link stage itself. It was not built, because each QPU gets one buffer for each tile.

## Result

The 60 configurations then took [90 to 97 s](measurements-0.3.md#against-release-04), with 23.6 cores on shots instead of 20.3, and about 8% of the cores idle after the start.
That comparison also includes a faster matcher (111 us instead of 120) and new cuts, so the three changes were not measured apart.

Links still take 50 us. In the trace, a timeline cost about 245 us with all cores busy and each member 18, against 180 and 10 on one core. The likely cause is the 19 MB of tables
that every 64 shots stream through the caches. The first 11 s, in which most cores idle during the searches, are 12% of this run and would be 3% with 1,000,000 shots.
