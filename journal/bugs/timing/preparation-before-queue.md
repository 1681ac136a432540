# A qubit was reset before the whole queue of its own request

**Found.** By a tester (a model). The last of 50 independent remote gates on one communication qubit had 5,044 errors
in 100,000 shots, and the first 119. The last now has 320.

**Cause.** A preparation was timed by the other qubits of its gate, and not by the wait for slots.

**Fix.** The preparation of a request that is expected to queue follows an earlier request, with a margin of 1.5
standard deviations. It is 4 if the other qubit is in use: 1.5 there made a distance-21 memory 1.2% slower, for 3 to 4%
more predicted errors.

**Test.** `test_qubit_is_not_reset_before_the_queue_of_its_own_request`.

**Cost.** Slots can stay idle. On fixed tiled plans of distances 11 to 21, shots of 11 to 40 rounds are up to 0.6%
longer, and their predicted rates change by under 2%. One round is 6% longer, with 14% fewer predicted errors.
