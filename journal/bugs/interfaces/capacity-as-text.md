# `solve` could not vary `data_qubits` with `qpu_count = "auto"`

**Found by** a tester (a model). The command exited with 2.

**Cause.** The count of QPUs was computed before validation converts the text to a number.

**Fix.** It converts the value as validation does.

**Cost.** None.

**Test.** `test_qpu_count_follows_a_capacity_that_is_given_as_text`
