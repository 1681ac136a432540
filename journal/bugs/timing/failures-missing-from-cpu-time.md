# The advertised CPU time ignored failures

**Found by** a tester (a model), near the limit of failures a shot. At distance 7 on 3 QPUs, `plan` gave 1.3 us of sampling at every `failure_rate`.

| Failures a second | Measured us a shot |
|---|---|
| 60 | 220 |
| 300 | 920 |
| 430 | 1,000 |

**Cause.** The model counted only operations.

**Fix.** Each failure of a QPU or of a qubit adds 0.1 us. The batch size does not use this figure. The largest process had 1.4 GB in the last row.

**Test.** `tests/physics/test_erasures.py`: `test_advertised_cpu_time_grows_with_the_failures`.
