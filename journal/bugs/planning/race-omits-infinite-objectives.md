# The default plan had 44 times the errors of a restricted one

**Found by** a tester (a model), in one of about 590 random configurations: a mirror circuit of 8 qubits on four QPUs, with 0.0845 against 0.0019 in 0.5.0.

**Cause.** Without a matching graph, a finalist for which the search finds no logical error has an infinite objective, and could not race. Here those were the five best. In 0.5.0 all were infinite, and the tie went to the fewest ebits. The balanced search added two finite, bad ones.

**Fix.** They race too, with the prior of the first. A plan that only loses the circuit's matching graph still ranks last, since a matcher would refuse it.

**Cost.** More finalists are sampled for such circuits.

**Test.** `test_finalists_without_a_known_logical_error_take_part_in_the_race`
