# Communication qubits were silently capped

**Found.** By a tester, a model. 100 prefetched gates took 1.528 s with 8 to 99 communication qubits, and 1.021 s with 100.

**Cause.** To save CPU time, a pool had at most four times the slots that ready requests can use. Prefetching uses more.

**Fix.** A pool has `comm_qubits` slots, or as many as all of its requests need together. That gave 1.071 s, not the expected 1.03 s: any pool switched on borrowing,
whose notice delayed each gate by 0.5 ms. A chain of requests cannot borrow, so it now has no notice. Pools of over 4,194,304 registers are refused.

**Cost.** A request's CPU time grows with its pools' sizes. The default of 4 qubits was never capped.

**Test.** `test_every_communication_qubit_stores_a_pair` and `test_one_qubit_too_few_delays_only_the_last_pair`.
`test_schedule_has_the_pair_time_that_shots_have` had counted that notice for each gate, and now counts only the last measurement.

## Large pools were slow

A second tester (a model) measured that cost: with `comm_qubits = 1000`, a shot took 5 to 11 times as long, because `replace_earliest` shifted the whole pool for each request.

**Fix.** A pool of 64 or more communication qubits has a spare register for each claim, and slides up by one with each end. The addresses are static, and an insertion stops at the first earlier end.

| CPU us a shot, 1,690 prefetched pairs on two QPUs, three runs on a busy machine | 4 qubits | 64 | 1,000 |
|---|---|---|---|
| Before | 32 to 34 | 38 to 39 | 295 to 306 |
| After | 23 to 24 | 27 to 33 | 33 to 47 |
| After, repeated | 40 to 43 | 39 to 43 | 48 to 52 |

The first column's code is the same, so it shows the machine's noise.

**Cost.** Up to 64 MiB of registers. Pools beyond 262,144 claims in all, attempt pools and prefetch permits still shift in place.

**Test.** `test_sliding_pools_give_the_times_of_pools_in_place` and `test_end_in_a_large_pool_does_not_shift_the_pool`.
