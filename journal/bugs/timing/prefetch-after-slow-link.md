# A prefetched pair started 1,000 pair times early

**Found.** By a tester, a model. After a link with 1 s a pair, the pairs of a 1 ms link expired 94 times a shot.

**Cause.** A prefetch started when the preceding request's qubits were ready, however long that request took. A long
queue at its other QPU had the same effect.

**Fix.** It starts after that request if that one's pair takes over twice, or its expected queue over four times, the
prefetched pair's time.

**Test.** `test_prefetch_does_not_overlap_a_much_slower_pair` and
`test_prefetch_does_not_overlap_a_long_queue_at_another_qpu`.

**Cost.** Such requests no longer overlap.
