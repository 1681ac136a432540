# The advertised CPU time ignored attempt dephasing

**Found by** a tester (a model). At distance 15 on 16 QPUs, `plan` gave 10 to 15 us of sampling at every `attempt_dephasing`.

| q | Errors a shot | Measured us a shot, on a loaded machine |
|---|---|---|
| 0 | 0 | 15 |
| 1e-6 | 1.6 | 25 |
| 1e-5 | 16 | 38 |
| 1e-4 | 159 | 158 |
| 1e-3 | 1,320 | 1,336 |
| 0.1 | 7,100 | 1,314 |

**Cause.** The model counted only operations.

**Fix.** Each expected error adds 1 us, up to 0.07 us for each site, which is the cost of counting every wait.

**Test.** `tests/physics/test_attempt_dephasing.py`: `test_advertised_cpu_time_grows_with_the_errors`.
