# One more communication qubit gave 5 to 10 times the errors

**Found by** a tester (a model). One plan of a toric code had 127 errors on 5 communication qubits and 642 on 6.

**Cause.** From 6 on, fresh requests were postponed. That reordered the first round, so data qubits were used earlier and waited
longer. Nothing checked that postponing achieves its purpose.

**Fix.** Both orders get their clocks, and the one that stores qubits for less time is kept. The case has 112 and 133 errors, and
its waits fall with each further communication qubit.

**Test.** `test_requests_are_not_postponed_if_qubits_then_wait_longer`.

**Cost.** Engine 5. Clocks are assigned twice where requests can be postponed.
