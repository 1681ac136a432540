# A queue of other requests delayed a measurement

**Found by** a tester (a model). Forty queued gates between two unconnected QPUs made a qubit wait 209 ms instead of 1.1 ms, for
10,331 errors instead of 54.

**Cause.** To keep steps few, a block could delay any measurement by four times the mean wait of all requests for their slots.

**Fix.** That allowance is removed. One for each QPU would still have let a queue delay a qubit that has no part in it.

**Test.** `test_queue_of_other_requests_does_not_delay_a_measurement`.

**Cost.** The `graph` and `gate` plan of the reference circuit on 52 QPUs has 151,456 steps instead of 95,574. Its shot takes 9.37 s
instead of 9.44 s, and its predicted rate is 3% higher.

A distance-15 code on 16 QPUs has 10,625 steps instead of 8,178, and misses its target of four for each pair. That check is now a test of
its own, with the same bound, and expected to fail. Allowing up to 3/8 of a pair's time after a measurement's own queue saved only 1% of the steps.
A qubit whose partner is measured early can now wait one pair's time longer, since that measurement no longer waits with it.
