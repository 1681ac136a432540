# Communication qubits were silently capped

**Found.** By a tester, a model. 100 prefetched gates took 1.528 s with 8 to 99 communication qubits, and 1.021 s with 100.

**Cause.** To save CPU time, a pool had at most four times the slots that ready requests can use. Prefetching uses more.

**Fix.** A pool has `comm_qubits` slots, or as many as all of its requests need together. That gave 1.071 s, not the expected 1.03 s: any pool switched on borrowing,
whose notice delayed each gate by 0.5 ms. A chain of requests cannot borrow, so it now has no notice. Pools of over 4,194,304 registers are refused.

**Cost.** A request's CPU time grows with its pools' sizes. The default of 4 qubits was never capped.

**Test.** `test_every_communication_qubit_stores_a_pair` and `test_one_qubit_too_few_delays_only_the_last_pair`.
`test_schedule_has_the_pair_time_that_shots_have` had counted that notice for each gate, and now counts only the last measurement.

A second tester (a model) measured the cost once: with `comm_qubits = 1000`, a shot takes 5 to 11 times as long, because `replace_earliest` shifts the whole pool for each request.
