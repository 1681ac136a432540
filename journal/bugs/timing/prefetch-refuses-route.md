# Prefetching made an easy route "practically never delivered"

**Found.** By a tester, a model. A swapped pair of 3 ms with a `cutoff` of 10 ms was refused, because its gate waited for two slow links.

**Cause.** The limit of 400 times the minimum draws also counted the pairs that had expired before the request was ready.

**Fix.** The count starts again when such a pair was usable at its herald. **Cost.** None measured.

**Test.** `test_expired_pairs_do_not_make_a_route_undeliverable`.
