# Two requests held one communication qubit

**Found.** By a tester, a model. Remote `MZZ` from one qubit, with one communication qubit and no prefetching, gave an
occupancy of 1.275.

**Cause.** A pool was left out of the timeline if one request for each source qubit fitted it. But a source is free
after a protocol time, while a product measurement holds the slot longer.

**Fix.** A source counts once for each protocol time of its requests' longest hold.

**Test.** `test_slot_that_outlasts_its_source_gate_is_not_shared`.

**Cost.** Such pools are now simulated.
