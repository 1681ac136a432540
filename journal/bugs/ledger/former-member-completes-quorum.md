# A removed host counted as its replacement

**Found by** a tester (a model), on real processes.

**Symptom.** Of five hosts, c was removed while b was down, and another machine joined as c. When a, b and the former c ran together, they started an epoch.
An acknowledged sweep was then lost, or, if the majority had kept serving, no host served again.

**Cause.** A poll keyed reports by name. b called the address that its own ledger had for c, and counted the answer under the membership of a's ledger.
Revocation did not help: it is checked against the caller's own ledger, and b's was behind.

**Fix.** A report carries its certificate's serial number. It counts only if its address is the member's, and if the furthest log has not revoked that
certificate, also by a removal that is still pending. Polls, promises, a leader's acknowledgements and reads that peers confirm all use
`ReplicaReport.is_from_member`. A poll then calls the member's real address. [The design](../../member-identity-and-histories.md) has the alternatives.

Two more places trusted a name. Two hosts of one name on one machine shared a
high-water mark. A host that skipped a replacement by a snapshot did not record it as a change of members.

**Limit.** A host that last ran a release without registered certificates, and whose replacement has its address and port, cannot be told from it.

**Tests.** `replication/test_replaced_host.py`, the simulation's bugs `member-is-a-name` and `member-is-an-address`, and the scenario `replacement`.

**Cost.** About 150 bytes in each answer to a heartbeat, and the hosts' protocol `qpunet/6`, so hosts of 0.5 and this version do not mix.
