# A long preparation was late for prefetched pairs

**Found by** a tester (a model), who reviewed [the timing in parts](preparations-with-other-uses.md). A qubit in use waited 337
ms instead of 13 for a preparation of 1 s. Compiling 40,000 remote gates before a long preparation took 68 s instead of 3.

**Cause.** A preparation goes back from its use by rough times, in which no pairs overlap. With prefetching, they take as little as
half of that. Each part also went back by itself, one clock at a time.

**Fix.** A preparation of over one pair's time subtracts the overlap, so such a circuit is scheduled for each value of `prefetch`.
The parts share one stored path and bisect it.

**Test.** `test_long_preparation_is_in_time_for_prefetched_pairs`. The compile time has only the tester's script, since tests are
not timed.

**Cost.** A second schedule for each candidate of such a circuit.
