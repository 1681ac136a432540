# A pair with exactly `min_pair_fidelity` was refused

**Found** by a model that looked for the mistake of [the cutoff's ties](cutoff-ties.md) elsewhere. Two hops of fidelity 1 and 0.95 were
refused with `min_pair_fidelity = 0.95`, and ran with 0.96 for both values. 7 of 40 swapped or purified ties were refused.

**Cause.** The engine compared a float32 sum of three errors with the limit, so rounding decided.

**Fix.** If a route's fresh infidelity is within a millionth of the limit, the limit rises by two millionths of itself.
A general tolerance would have let ageing pairs fall below the limit in every configuration.

**Test.** `test_swapped_or_purified_pair_with_exactly_min_pair_fidelity_is_used`.

**Cost.** In such a configuration, a pair's infidelity can exceed the limit by that margin.
