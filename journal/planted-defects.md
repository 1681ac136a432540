# Planted defects

**Problem.** Five wrong lines in release 0.2 passed their packages' tests. A passing suite therefore said little about
estimation, decoding, analysis and reuse.

**Method.** Each defect is one edit, chosen from the source by a model that had written neither the code nor its tests,
and had not read the tests. It was planted alone in commit ad88d0b, and `pytest -x` ran on:

| Area | Tests |
|---|---|
| Estimation | `tests/estimation` and `tests/spec/test_estimates.py`. For `spec/estimates.py`, the latter and `tests/ledger/test_estimates.py`. |
| Decoding | `tests/decoding` without `matching/` |
| Analysis | `tests/analysis` without the browser tests |
| Reuse | `test_reuse.py`, `test_reuse_keys.py` and the ledger's `test_estimates.py` |

A survivor may fail a test outside these. Each got a test, and was planted again to see that test fail.

## The five known defects

| Defect | Now fails |
|---|---|
| Splitting drops the 1 / P weight | `test_splitting_matches_closed_form[ties-matching]` |
| Splitting counts its whole last draw | `test_start_counts_the_shots_before_its_surplus_failure` |
| The reuse key omits the source digest | `test_keys_follow_the_installation` |
| `<=` against `max_errors` | `test_a_source_that_reaches_max_errors_before_its_last_batch_is_not_copied_whole` |
| The objective drops undetectable faults | `test_undetectable_fault_adds_its_probability_to_objective_and_estimate` |

## Thirty more: 14 caught, 16 survived

| Area | Caught | Survived |
|---|---|---|
| Estimation, 6 of 7 | Chains without the postselection factor. Splitting keeps the chains' share. No single-fault bound. No unlisted cores. The chain limit is one band low. A one-sided conflict test. | The interval ignores the variance within runs. |
| Decoding, 2 of 7 | The search's faults are unsorted. Parallel edges keep the least likely observables. | An unconfirmed search result stays in the prediction. Sectors ignore a logical fault that only the other basis detects. No search for triples. Two-qubit channels add no Y bias. `connected` drops heralds. |
| Analysis, 3 of 10 | A plan's identity omits its noise. Seeds of random partitions pool. Pooled means are unweighted. | The widest estimate is kept. Only the first pooled seed's timeline counts. X plus Z with one estimate counts as sampled. Ties use the outer halves of the intervals. No interpolation error. The wrong sign for a key such as T2. Impossible shots ignore discards. |
| Reuse, 3 of 6 | A prefix with a gap is offered. The key omits library versions, or `decoding/`. | The key omits `batch_size`. The runs key omits the estimator version. A top-up lists its source's short batch. |

Tests against exact rates caught nearly everything in estimation, because any wrong weight moves the rate. Most survivors are
branches that no test input reached: a threshold always rose with noise, and no merge had two estimates. The property tests of
analysis compare one arrangement of results with another, so a figure that is equally wrong in both passes.

With half of a sample surviving, more such gaps are likely in decoding and analysis.
