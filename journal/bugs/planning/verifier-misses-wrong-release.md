# The verifier could not see a wrong release

**Found.** It was a gap noted in [the checks](../../physics-checks.md). No compiled plan is known to have had one.

**Cause.** A release leaves no operation, so the verifier only counted overwritten qubits.

**Fix.** It follows each state through the protocols, and checks that every input operation finds that of its own qubit.

**Test.** `test_release_of_a_qubit_that_is_still_needed`.

**Cost.** One more pass over the operations.
