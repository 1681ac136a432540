# An independent check of the simulation's last changes before 0.5.0

A model that wrote none of the code tested the changes to `simulation/` from 2994ad41 to 7d831f46. It found one wrong answer:
[heralds that were eliminated as erasures](bugs/decoders/heralds-eliminated-as-erasures.md). Reading the rule's threshold suggested it, and a lookup table from Stim's samples confirmed it.

## What was tried

| Change | Truth | Result |
|---|---|---|
| Recall of an analyzer | A formula for two requests, in 48 cases, some with `reconfiguration_time` above `cutoff` | Equal in 44. In the others the formula was wrong: it reconfigured an analyzer that had not changed its link. Recomputed, they agree too. |
| Search for an analyzer | The event simulator on 253 new circuits: 60 to 260 gates, up to 24 QPUs and 129 analyzers, with swapping, expiry, 64-bit clocks and random lanes | Equal times |
| Purification with dephasing | The event simulator on 2,283 circuits with new seeds | Equal times |
| The same, and the sampler of waits | The closed form of an idle qubit's coherence, in 120 random networks of 60,000 shots, and 6 configurations on a local cluster | All within 4 standard errors |
| Dephasing of stored pairs | A closed form, for 20 to 4,500 prefetched pairs | Error rates within 2.1 standard errors, mean infidelities within 0.3% |
| Purification, dephasing and `min_pair_fidelity` on a line | Raw pairs measured in three bases, in 81 plans | No reported fidelity is below the limit. The sampled infidelity minus the reported one is -0.07 standard errors on average, with a root mean square of 0.94. |
| Estimates, on a local cluster | Exact rates of 10 repetition codes, from 3e-7 to 2e-12, and sampled rates of 6 cut surface codes | All 10 intervals contain the exact rate, and all 6 overlap the sampled interval. So do 17 of 17 further intervals for two longer repetition codes. |
| Incremental matching | PyMatching, on 12 new graphs with 3,000 changes each | Equal |
| The libraries, after the fix | Heralds as plain detectors, on 47 random circuits with heralded channels | No crash, and never significantly more errors |
| Compilation | 38 codes with up to three irregular instructions, planned with threads, cold and warm caches, a shared search, a serialized plan and plan files | Equal programs. Decoder models and predictions were compared, and equal, for all but the plan files. On an ideal network, detection rates agree with Stim's. |

Most of these ran in one process. No surface code above distance 7 was tested.

## Observations that changed no code

- A shot of hours can get a tick of 100 us. The planner's timers are then rounded to it, so times differ from the event simulator's by tens of microseconds. With a duration that needs 10 us, they are equal.
- With dephasing, `min_pair_fidelity` assumes attempts on all slots. It therefore refuses routes whose true fidelity may be sufficient.
- `matching-correlated` mispredicts a herald of "X or Z", since it takes the bases as independent given a herald.
- With `HERALDED_PAULI_CHANNEL_1(0.6, 0.2, 0, 0)` on a distance-5 repetition code, the hypergraph decoders make 1.8 to 2.6 times the errors of a lookup table.
  The likely cause is the approximation by independent faults.

## Changes to existing tests

None needed restoring. These could look weaker:

| Test | Change | Why it is right |
|---|---|---|
| `test_attempt_dephasing` | An expected failure and a test of the refusal are gone | Other attempts now stop during a purification. A closed form tests that, and the simulator asserts it in every round. |
| The same | Other random cases | The seeds and tolerances stay, and one more feature is required. |
| `event_simulator/dephasing` | Skips late swapped or purified pairs | Such a pair is erased, so a further Z error changes no distribution. |
| `test_search_results` | The fidelities 0.91 and 0.89 became 0.95 and 0.94 | There is a third range, and a new test covers both boundaries. |
| `test_early_searches` | Four searches instead of two | It is still exact. |
| `test_grant_credit` | Other work takes 0.75 instead of 0.9 | The minimum rose to 0.2, which does not fit beside 0.9. The case still depends on that minimum. |
| `test_time_slices` | Merges consecutive turns | A slice is now followed by several turns, which a new test counts. |
| `test_dispatcher` | Ranges of worker limits replace a predicate | The predicate is gone, and `test_worker_balance` tests the limits. |
