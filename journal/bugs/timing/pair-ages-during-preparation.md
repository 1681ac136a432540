# A pair aged past its limits while it waited for a preparation

**Found.** By a tester, a model. With a reset of 50 ms before a remote gate, a `cutoff` of 10 ms and `min_pair_fidelity = 0.98`,
the pair's error rate was 0.097. The result gave a fidelity of 0.99 and an age of 0.

**Cause.** A preparation starts only once its operation's time is known, which is the consumption. No limit covered the wait after it.

**Fix.** Each request has a `preparation_time`. Its pair is consumed only if it lasts that much longer, and otherwise expires as usual.
The figures of age and fidelity include that time. `preparation_limit` is lowered to the age that a fresh pair may reach, so a new pair always qualifies.

| Other option | Why not |
|---|---|
| No preparation before a pair's first operation | Each such ancilla would wait for the whole pair, 20 ms by default. |
| The same, only under a budget | A budget that every pair meets would change the result. |
| Shorten the link's cutoff by its longest preparation | It moves expiries and recalls of requests that have no preparation. |

**Cost.** None beyond the noise of a busy machine. The reference circuit on 52 QPUs, without prefetching, took 238 to 299 us a shot before and 242 to 476 us after,
in two alternations of three runs. The medians are 266 and 257 us.

**Test.** `tests/physics/test_pair_limits.py` compares the reported fidelity with the sampled one on both sides of each limit. The event simulator follows the new rule.
