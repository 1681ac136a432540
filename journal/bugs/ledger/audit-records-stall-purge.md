# One purge step removed all audit records of a configuration

**Found by** a tester (a model), whose case still failed after [the first fix](shared-batches-stall-purge.md).

**Symptom.** Deleting a cancelled sweep of 90,000 small batches stopped all replies for 5 to 11 s, and deposed the leader.

**Cause.** A step ended only between configurations, and each batch that no audit has repeated has a row in `unaudited_results`. Three further costs had no bound:
each step listed all remaining keys, each record visited every other holder of its reuse key, and a record without a copy deleted all shared batches of that key at once.

**Fix.** A step can end after any record, visits count as rows, and listings have a limit. Nothing may be offered for reuse once its record is gone.
So the configuration is withdrawn in its first step, and a record that no holder takes over waits until the shared batches of its key have gone, 4,000 in a step.
An entry of release 0.5.0 has no limit, and replays as it did.

| 90,000 batches | Steps | Longest step, CPU seconds | Its checkpoint |
|---|--:|--:|--:|
| No other holder | 113 | 0.14 | 0.11 |
| A holder of 5 batches | 203 | 0.15 | 0.09 |
| A holder of all | 181 | 0.06 | 0.04 |

On three real hosts, the case had 2 elections and a pause of 4.8 s before, and none and 0.3 s after, in one run each.
Steps without a limit gave the same rows as the former code in 8 random histories of 1,000 entries.

**Cost.** Such a deletion takes at least 6 to 10 s to free its space, since steps are 50 ms apart.

**Tests.** `test_one_step_deletes_a_bounded_number_of_unaudited_results`, `test_every_batch_that_is_copied_during_a_purge_keeps_a_record` and
`test_no_run_is_offered_after_a_step_that_ends_within_its_configuration`. The random deletions now mix both kinds of step.
