# A pair that expired before its purification was not generated again

**Found by** a tester (a model). With one round and a short cutoff, a pair took 11.0 s instead of the closed form's 6.2 s. With a
cutoff below `attempt_time`, a request never ended once its first two attempts differed, which refused or failed a feasible
configuration.

**Cause.** Expiry was noticed only when the next pair arrived and took its slot. From then on, only one of the two communication
qubits attempted.

**Fix.** `_replace_expired_pairs` restarts the earlier pair after the other's last attempt that could have been in time. That uses
no later draw, and keeps both on one cycle of attempts. Restarting at the expiry itself would let two reliable links miss each other
for ever.

**Test.** `test_pair_that_expires_before_its_purification_is_generated_again`, against a Markov chain's closed form.

**Cost.** Engine 5.
