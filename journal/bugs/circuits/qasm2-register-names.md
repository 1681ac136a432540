# `creg sx[1]` was rejected

**Found by** a tester (a model). The message was "'sx' is already defined".

**Cause.** All of Qiskit's legacy gates were declared.

**Fix.** A name that the program gives to a register is not declared.

**Cost.** None.

**Test.** `test_openqasm_2_register_may_have_the_name_of_a_gate_that_only_qiskit_has`
