# An excluded worker's results had no flag until their repetition

**Found by** the developers (models), as a known limit. A tester (a model) then showed that it could last for long: 16 results that no machine could repeat
took every slot for 10 minutes, while a wrong count behind them was shown and reused.

**Cause.** Replies only knew `disputed`, which is final. Repetitions that waited for a machine counted as running.

**Fix.** Replies derive `unconfirmed` and a `reason` from the suspect machines' stored results, for their configurations, their copies and their estimates.
Waiting repetitions take no slot. Setting `disputed` for the interval was rejected: it is promised never to be cleared, and it fails running configurations.
Storing the flag was rejected too, since one entry would have to rewrite thousands of rows.

**Test.** `tests/scheduler/test_repetitions.py`: `test_results_are_unconfirmed_from_the_exclusion_until_their_repetition` and
`test_unrepeatable_results_delay_no_other_repetition`; `tests/host/test_views.py`: `test_a_suspect_workers_result_is_flagged_until_its_repetition`.

**Cost.** While repetitions run, a read that follows a change of them scans the remaining ones.
