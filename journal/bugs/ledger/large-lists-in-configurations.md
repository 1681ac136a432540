# Per-link values exceeded an unstated limit, or stopped every leader

**Found by** a tester (a model). 300 configurations with 2,016 link overrides were refused as an entry of 68 MB. One configuration
with 582,660 overrides was accepted, and then caused 21 elections a minute.

**Cause.** Each configuration stored its own copy of every list, and hosts decode a configuration on their event loop: 1.7 s for
62 MB.

**Fix.** A list over 1 KiB is stored once, by digest, and reads restore the text exactly. A configuration may have 4 MiB of JSON,
and a sweep 32 MiB with each list counted once. Supporting 62 MB would need every reader of a configuration, leases and results
included, to leave the event loop.

**Cost.** A configuration holds about 35,000 overrides at most, which is every link of 260 QPUs.

**Test.** `tests/server/test_open_requests.py`:
`test_a_sweep_with_values_for_every_link_is_accepted_and_a_huge_configuration_is_not`.
