# The planner removed raw pairs from a given seam

**Found by** a tester (a model). The distance-5 seam circuit of arXiv:2503.04968 has 45 raw pairs. With its own cut as `plan.partition` and all
defaults, the plan had 2 remote gates in place of 2 of them. With `objective = "ebits"` it used 31 pairs, 25 remote gates and 2 moves.
In a repeated parity check, the default plan kept 1 of 4 raw pairs. The rates were right for those plans, but not the seam's that the user wrote.

**Cause.** A qubit changes QPU for free at its reset, and every raw pair follows resets. The router gave a qubit its half where its next
gate needed it, so both qubits could be on one QPU. On an ideal network that gains nothing, so the first check did not see it.

**Fix.** The router assigns both qubits of a raw pair to their first QPUs. All 24 combinations of distance 3 and 5, fidelity 0.97 and 0.85,
`remote_gate` and two objectives then use exactly the seam's pairs. With a free partition, six predicted rates changed by -3% to +1%.

**Rejected.** Teleporting the qubit back if its first QPU is full at the reset. That pair's errors would reach the raw pair, which must have only its own.

**Test.** `tests/physics/test_raw_pairs.py`: `test_planner_keeps_the_raw_pairs_that_the_partition_cuts`.
