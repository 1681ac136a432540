# Long circuits with QPU failures had 7 times the errors a round

**Found.** By a tester, a model. A distance-5 memory had 2.3e-6 errors a round at 120 rounds, and 1.6e-5 at 1,500.

**Cause.** Beyond 65,536 waits, consecutive waits of a qubit shared a herald, so the decoder lost the time of a failure.
[The check of that design](../../hardware-heralds.md) had too few errors to show the loss.

**Fix.** Every wait has its own herald. The two rates are now 1.8e-6 and 2.2e-6, from 42 and 52 errors. The default batch is halved until its heralds take at most 512 MiB.
Sparse records, or decoding from each failure's QPU and time, would be cheaper, but change the formats of records and samples. They were not built.

**Cost.** The reference circuit on 52 QPUs at 0.01 failures a second, on a busy machine. It costs nothing without `failure_rate`.

| | Before | After |
|---|---|---|
| Heralds | 61,040 | 662,785 |
| Records of 4,096 shots | 55 MiB | 349 MiB |
| Default batch | 16,384 | 1,024 |
| Compilation, one run | 22 s | 28 s |
| Sampling, three runs of 4,096 shots | 698 to 724 us a shot | 503 to 768 us |
| Decoding, 128 shots | 0.8 ms a shot | 1.2 and 2.1 ms |

**Test.** `test_each_wait_of_a_long_circuit_has_its_own_herald`.
