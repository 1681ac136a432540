# `si1000` ignored barriers

**Found by** a tester (a model). A distance-5 surface code had 4,279 errors with a barrier in place of each `TICK`, instead of
1,221.

**Cause.** The layers were computed from gates, measurements and resets alone, so a measurement moved past a barrier into a layer
of gates.

**Fix.** A barrier is an operation of zero layers on its qubits. Their idle noise is written before it, so that alternation treats
it like a `TICK`.

**Test.** `test_si1000_barrier_on_all_qubits_ends_a_layer_like_a_tick` and
`test_si1000_qubit_idles_until_the_others_reach_its_barrier`.

**Cost.** Such circuits get another digest.
