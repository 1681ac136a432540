# Former hosts that started after a restore acknowledged sweeps before they stopped

**Found by** a tester (a model). The restored host had the address of a removed host. The former hosts started later, and for up to
2 s acknowledged sweeps that the restored cluster lacked.

**Cause.** Only the leader probed the addresses of removed hosts, and first after 2 s.

**Fix.** Every host probes all members and removed hosts before it opens its client port. Followers also probe periodically.

**Test.** `tests/deployment/test_later_hosts.py`:
`test_host_that_starts_after_the_restore_never_opens_its_client_port`.

**Cost.** If a known address drops packets or its host is paused, a host opens its client port 2 s later. Every host tries one
connection to each removed host every 2 s.
