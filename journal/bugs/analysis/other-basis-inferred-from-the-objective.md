# The applied objective decided whether a circuit has another basis

**Found by** a tester (a model). A Z memory as a file had a winner with plan files or `objective = "ebits"`. `color_code:memory_xyz` had none, with advice to set a basis that it refuses.

**Cause.** [The earlier fix](winner-without-a-declared-basis.md) read a property of the circuit from the way in which it was planned.

**Fix.** The summary of a file's plan has `has_other_basis`, from the planner's analysis of the logical classes. A generator has another basis only if its name has one. Results without the field keep the former rule.

**Cost.** A file whose applied objective is not `accuracy` needs that analysis: 0.4 CPU seconds at distance 31, which configurations share through the cache.

**Test.** `test_other_basis_is_found_whatever_the_objective`, `test_generator_without_bases_has_a_winner`
