# Tests that had been weakened, or changed after a failure

**Found by** earlier reviews, and checked by a model that wrote none of these tests. It read each change in the history, and planted a defect for the test to catch.

**Cause.** New plans, timings and fits removed the premises of several tests. Their inputs or assertions then followed the product, and nobody checked that they could still fail.

## Repaired

| Test | Weakness | Now | Planted defect that fails it |
|---|---|---|---|
| `test_budget_that_a_restricted_option_meets_keeps_its_accuracy` | The default plan met the budget on durations, so that case tested nothing. The 300,000 shots are no weakening: the bound is the same, and the `ebits` plan has 12 times the errors. | 3 QPUs: the default takes 0.75 s, and the limit is 0.65 s | A budget replaces the objective. That case passed it before. |
| `test_prediction_orders_cuts_whose_rates_differ_by_a_factor_of_two` | d75f5266 tested the order again, but on cuts that a count of faults orders too | The original cuts, at 5.1e-8 and 8.8e-9 | The prediction counts faults |
| `test_plan_orders_or_ties_cuts_with_and_without_shared_copies` | Predictions within 3 times tie, so any order passed | Also the original assertion, which holds | An inverted prediction |
| `test_prediction_of_a_wide_code_of_few_rounds_is_within_a_factor_of_ten` | `null` passed at distance 31 | `null` is an expected failure, and a wrong figure fails | None |
| `test_no_pair_is_below_the_budget_with_attempts_of_its_own_and_other_routes` | Only its count of refusals limited the bound from above | The worst pair must use half of its allowance, in the median | 0.7 times the bound uses pairs below the budget. 1.4 times gives a median of 0.49. |
| `test_no_pair_is_used_below_min_pair_fidelity` | It lost its purified case, whose one hop now gives perfect pairs | Two purified hops | Purified routes ignore the bound |
| `solve` with `plan.file` | Missing | `test_ends_are_joined_if_a_plan_file_gives_both_one_routing` | The file is ignored; the routing is ignored |
| `test_corrects_the_pairs_that_matching_corrects_at_distance_3` | The case of one QPU was left out | It is an expected failure too | None |
| The checker, on an endless sweep | It compared 48 batches | All that a reply shows. Progress with `max_errors` must be a prefix. | One more ebit in the later results of a real history with 1,663 batches. It passed before. |
| The checker, on a disputed or deleted result | Every rule but the order was off, for the whole history | Only counts, digests and estimates are excused, from the first miscounting worker on | Histories in `test_checker.py` |
| `test_a_host_repeats_its_state_only_for_another_leader` | A change of leader had to be seen within 0.2 s | The call waits for it | A late leader loses its stream |

## Confirmed

| Test | Planted defect that fails it |
|---|---|
| [The fault tests' deadline](deadlines-excuse-an-idle-cluster.md) | Each run of an estimate sleeps for 3 s, on a real cluster. The wait ended after 150 s, with 27 s of computing and 20 steps. Those steps allowed up to 320 s before. Without the defect, it passed on two busy cores. |
| Another user's `DELETE` | Read only. A success still needs an earlier accepted deletion by the owner, which two histories test. |
| Forecasts | `max_errors` is ignored; measurements are ignored; a speed never expires; a forecast never expires. One old case has no successor, since the product now forecasts a queued configuration with `max_errors`. |
| `test_a_smaller_sweep_finishes_between_larger_older_and_newer_ones` | The oldest sweep runs alone; the newest shares its turn; no first results |
| `test_corrects_the_few_faults_that_matching_corrects` | No exact search. Its dropped inputs are expected failures. |
| `test_late_pairs_of_a_route_do_not_raise_its_fidelity`, with 15% | Late pairs count in the pilot's mean errors, or in its attempts |
| `test_boundary_of_both_bases_resumes_and_is_drawn` | Only one basis counts |
| `test_explain_suggests_alternating_rounds` | No such suggestion |
| `test_all_work_ends_right_despite_faults_cancellations_and_elections` | A refuted result commits. Two workers with one fault have their own expected failures. |
| The fault workload's estimate | Read only. Its 38 to 40 runs are pinned, and it had 38 originally. |
| `test_archives.py` | Read only. Each earlier assertion stands for the earlier engines. No archive has the current engine until a release stores one, so no stored sample is replayed. |
| `test_a_stored_sweep_is_not_validated_on_the_event_loop` | A rerun is rebuilt on the event loop |
| `check_deletions_free_a_follower_that_missed_new_sweeps`, with 3 attempts for 10 | Its fix is undone (one run) |
| The planted defect `stale-read`, after its repair | The checker finds it |

## Two unexplained failures

**The `hyperedges` benchmark's enumerator** decoded every syndrome, but a toric code's odd ones have no matching. It now skips those of probability 0, and case 2 of seed 81004 is covered: 2.553e-10 for 2.551e-10.
The test is `test_enumeration_skips_the_impossible_syndromes_of_a_ring`.

**`test_leader_drains_and_leaves_but_no_change_gives_up_the_majority`** showed no race. The refused removal counts only answers to a new round, which a killed host cannot give.
Six variants passed at a load of 70, with a follower removed instead of the leader, or with other hosts killed. The one failure stays unexplained.

## Runs of the stricter checker

The three runs shared two or four cores, at a load of about 75. None broke a rule on results.

- `churn-mixed-3` (35 faults, 13,606 replies) timed out by a race in the harness. It awaited two truncated reports of a worker that an audit had rightly excluded after the first.
  That exclusion now ends the wait (`test_no_second_report_is_awaited_from_a_rightly_excluded_worker`). The scenario was not run again.
- `disputes-3` (11 faults) timed out after 120 s, at the moment when the miscounting worker was excluded. It had miscounted only one batch by then. That deadline is unchanged.
- Six miscounting workers without other faults caused no wrong result and no dispute. So only constructed histories have tested the narrower exemption.

**Cost.** Checking the 1,663 batches took 42 s of CPU time. The test suite no longer computes 48 batches in advance.
