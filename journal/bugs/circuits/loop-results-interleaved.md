# Results of separate loops were interleaved

**Found by** a tester (a model). `REPEAT 3 { M 0 } X 0 REPEAT 3 { M 0 }` gave `010101` after stimcirq's conversion.

**Cause.** Adjacent bits shared rounds whenever they were measured equally often.

**Fix.** Bits that take their results from the same qubits in separate spans share no round. Comparing the spans of different
qubits was rejected, because a transpiler can change those. A circuit with stimcirq's loops and keys keeps its order of execution.

**Test.** `tests/circuit/test_result_order.py`: `test_stimcirq_loops_give_the_outcome_of_their_source` and
`test_bits_of_consecutive_loops_share_no_round`.

**Cost.** None.
