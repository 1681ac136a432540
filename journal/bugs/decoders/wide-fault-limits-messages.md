# One wide fault crippled `bp-ensemble`

**Found by** a tester (a model). A fault of probability 1e-12 on 1,500 detectors raised 0 errors in 600 shots to 170.

**Cause.** All messages were limited to 20,000 over the widest column, to keep marginals within int16.

**Fix.** Each column has its own limit.

**Cost.** On a bicycle code and a color code, the decoder took 1.03 to 1.2 times the CPU time of 0.5.0 (three alternating runs on a busy machine, medians 1.06 and 1.1), with equal errors.

**Test.** `test_wide_fault_does_not_limit_the_messages_of_the_others`
