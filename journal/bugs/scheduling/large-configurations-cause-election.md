# A sweep of large configurations cost the leader its term

**Found by** a tester (a model). The submission of 300 configurations with 2,016 link overrides each caused an election in 5 of 5 runs,
and in one run of release 0.4. Another user's writes stopped for 2.3 to 5.1 s on a busy machine. The script that shows it passes up to 5 s,
so only its printed count of elections gave the bug away.

**Cause.** `LedgerFeed.handle_change` added up to 1,000 configurations to the queue in one step, whatever their size. Samples of the leader's
stack showed 3 s in `derive_traits`, which parses and hashes each configuration's JSON.

**Fix.** The step also ends after 2 MiB of JSON, and the rest joins the backlog that is loaded in time slices. A limit in time would be
simpler, but would make the seeded simulations depend on the machine. Two runs then had no election, and gaps of 0.6 and 0.5 s.

**Test.** `tests/scheduler/test_ledger_feed.py`: `test_few_large_configurations_are_added_in_several_steps`.
