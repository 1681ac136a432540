# The lower bound on the duration exceeded the duration

**Found.** By a tester, a model: 1.131 s against a sampled 0.549 s, with a deadline and two purification rounds.

**Cause.** The bound gave each elementary pair the whole deadline, which limits the route.

**Fix.** Each of a route's n elementary pairs gets an n-th of its deadline. The sum of those truncated times never exceeds the truncated sum. The bound is now 0.460 s.

**Cost.** None. **Test.** `test_lower_bound_covers_a_deadline`.
