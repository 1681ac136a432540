# A damaged key, certificate or settings file stopped a host

**Found by** a tester (a model), who zeroed and deleted each small file of a member's data directory in turn.

**Symptom.** `cluster up` failed with messages such as `[SSL] PEM lib`, although it repairs the loss of all of `identity/` or of `machine.json`.
A damaged `ca.pem` also made it move the valid `client.toml` aside.

**Cause.** An identity counted as complete if `host.json` existed, and settings if their file did.

**Fix.** A start moves `machine.json` or `host.json` aside if it does not decode, and `host.json` also if the key or a certificate fails verification. The existing repair then runs.
Of 4,818 single flipped bits in the three PEM files, 4,812 were detected, and a handshake worked with the other 6. A flip that leaves the JSON valid is not detected.

**Test.** `test_start_rewrites_damaged_identity_files_and_settings`.

**Cost.** Two signature checks and one TLS context for each host, at each start.
