# Estimates ignored rare waits of a color code's bulk qubits

**Found by** a tester (a model). A `completed` estimate was 4,000 to 400,000 times too low when the bulk qubits waited only after a reliable link's retry.
One of a distance-71 code was 7,000 times too low when such a wait raised each fault only 6 times.

**Cause.** A fault that shares a detector with a planted path was judged by the path bounds. They sum only edges, so a raised hyperedge changed none.
Faults outside the paths counted only if a single one became 100 times likelier.

**Fix.** Hyperedges and their neighbours are outside the paths, and such faults are judged by the product of their largest gains.
A fault that is one edge in each sector, such as a Y error of a surface code, is no hyperedge.

**Test.** `tests/estimation/test_rare_timelines.py`: `test_retry_that_only_the_bulk_of_a_color_code_waits_for_is_found` and
`test_retry_that_raises_many_faults_slightly_gets_a_stratum`.
