# Of two shortest routes, pairs took the worse

**Found.** By a tester, a model. On a ring of 4, pairs took a link on which 99% were late: an error rate of 0.49 for 0.046. Erasure was ignored, and so was speed if memory was ideal.
Load balancing also sent every second pair over a link below `min_pair_fidelity`, which refused the configuration.

**Cause.** A hop's cost had only infidelity and the pair's own ageing. A deadline shortened the mean time, and so looked better.

**Fix.** The cost adds erasure, lateness, the waiting of data qubits, attempt dephasing, reconfiguration and the repeater's swap, and uses the time without a deadline.
A hop also pays 0.001 for each multiple of the fastest hop's time. A fixed price for a second was rejected, since routes would then depend on the unit of time.
If the chosen route could miss the budget, a second search ranks by fresh fidelity.

**Cost.** Equal links still have equal costs. The second search runs only under a budget.

**Test.** `tests/physics/test_route_choice.py`.

**A second tester** (a model) found two regressions, and proposed their fixes. The charge for slowness was relative to the network's fastest hop and had no bound, so an unused fast link sent pairs over a route of fidelity 0.8. It is now relative to `[link]`, and capped. And `min_pair_fidelity` gave up a fast route that met it for one that never delivered. The first route now stays unless the other's waits use less of its margin. `tests/physics/test_route_choice.py` has both.
