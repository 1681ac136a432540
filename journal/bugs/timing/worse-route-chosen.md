# Of two shortest routes, pairs took the worse

**Found.** By a tester, a model. On a ring of 4, pairs took a link on which 99% were late: an error rate of 0.49 for 0.046. Erasure was ignored, and so was speed if memory was ideal.
Load balancing also sent every second pair over a link below `min_pair_fidelity`, which refused the configuration.

**Cause.** A hop's cost had only infidelity and the pair's own ageing. A deadline shortened the mean time, and so looked better.

**Fix.** The cost adds erasure, lateness, the waiting of data qubits, attempt dephasing, reconfiguration and the repeater's swap, and uses the time without a deadline.
A hop also pays 0.001 for each multiple of the fastest hop's time. A fixed price for a second was rejected, since routes would then depend on the unit of time.
If the chosen route could miss the budget, a second search ranks by fresh fidelity.

**Cost.** Equal links still have equal costs. The second search runs only under a budget.

**Test.** `tests/physics/test_route_choice.py`.
