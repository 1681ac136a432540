# Requests waited behind 1,000 workers' TLS handshakes

**Found by** a model, in `many_workers`: a submission timed out while the workers connected.

**Cause.** A host starts 125 handshakes a second, the newest first. Workers that time out connect again, so they kept passing a user's connection.

**Fix.** Workers offer the ALPN protocol `qpunet-background`. The listener peeks at the ClientHello, and starts such handshakes only while no other one waits.

**Test.** `test_a_users_handshake_goes_before_those_of_earlier_and_later_workers`

**Cost.** Other clients that open 125 connections a second keep new workers out for that long.
