# Forecasts were too late on a machine with spare cores

**Found by** a tester (a model), with `--cores 2` on 8 shared CPUs, where the cluster got 3 to 5 cores.

**Cause.** The measured speed was capped at the stated cores, but `--cores` pins nothing.

**Fix.** No cap. An adopted lease's earlier CPU time is not counted, so an election cannot inflate the speed.

Six sweeps of two users, with forecasts read each second, in alternate runs of 37 to 48 s. The machine's load average was about 60.

| Cluster | Within 1.5 | Median of forecast over actual |
|---|--:|--:|
| With the cap, after earlier work | 1%, 2% | 2.44, 2.84 |
| Without it, new | 47% | 1.53 |
| Without it, its second run | 95% | 1.16 |

**Test.** `tests/forecasts/test_capacity.py`.
