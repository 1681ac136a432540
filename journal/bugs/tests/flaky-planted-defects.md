# The tests of planted defects passed by chance

**Found by** CI, which refused a commit. `test_checker_finds_planted_defect[stale-read-stale_read]` then failed 13 of 44 runs.

**Cause.** The test ran the random workload for 2 s and expected a violation. The planted stale read shows only if one
client sees a sweep advance through another route, or the old reply arrives after a newer one, and nothing forced that. Two
other defects had the same weakness: `repeated-change` needs four account steps within the run, and `lost-acknowledgement`
dropped only the host's very first sweep, whose reply may time out unseen.

**Fix.** The scenario `healthy` ends with one sequential client (`faults/forced_requests.py`). It drains the host, submits 12
batches, reads them as queued, undoes the drain, follows `/progress` to the end and reads the results again. It then repeats an
old revocation. `lost-acknowledgement` now drops each user's first sweep, so that client meets it too. The workload, its seed
and its duration are unchanged.

**Test.** `test_checker_finds_planted_defect` requires the rule in the whole history, as before, and also in that client's
calls alone. `test_the_same_run_without_a_defect_has_no_violation` is the control.

The load generator's test of the same defect had the same weakness, and failed one full run under load. The generator now ends by
reading an endless sweep before and after its cancellation.
