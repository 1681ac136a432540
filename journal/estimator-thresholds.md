# The estimator's caps, tolerances and fallbacks

**Problem.** Several wrong answers came from code that silently did something else at a limit. This is a model's audit of `simulation/estimation/`.
A run is unbiased for any choice of its pilot, so most constants change only the variance. The risk is a kind of failure that no run sees.
Tests are in `tests/estimation/`, and without a file name in `test_thresholds.py`.

## They leave the rate unchanged

| Threshold | Beyond it | Test |
|---|---|---|
| A code of distance 13, 36, 47 or 63 | Another of the three methods counts its failures | `test_code_just_longer_than_a_limit_...`, `test_hidden_modes.py` |
| Searched edges, arcs and sources of planted paths | Splitting counts the omitted paths | `test_exhausted_work_limit_...` |
| 1,024 moves from a planted path | A weaker check of splitting | The same |
| Faults or words in a batch | More batches | The same |
| 384 likely faults | Moves of whole shots | `test_moves_of_whole_shots_...` |
| `MatchingRangeError` | The splitting restarts with moves of whole shots | `test_abandoned_incremental_matching_...` |
| More observables than label bits | Random parities, which the weights correct | `test_more_observables_...` |
| The factoring of a channel, to 1e-13 of its total | **Dropped a rarer case.** Such a channel is now exclusive, which is exact | `test_case_below_the_rounding_error_...` |
| Saturation of raised noise | **Hid erasures.** [Fixed](bugs/estimates/estimate-erasure.md) | `test_erasures.py` |
| A code that fails at no scale is skipped | Saturation divides the logarithm of its rate by over 30, so it is far below 1e-15 | `test_erasures.py` |
| The pilot of a small code is refused | Planted paths count it. **With erasures they do not,** so that is now a refusal | `test_erasures.py` |
| Intensity 20 of a wait, and 41.6 of a hazard | The probability is equal to double precision | `test_runs.py`, `test_erasures.py` |
| A stratum or code with under 0.1% of the rate, or a bound of 1% | No splitting of its own | `test_rare_timelines.py` |
| One cause for each stratum | **Missed two causes.** [Fixed](bugs/estimates/estimate-combined-causes.md) | `test_combined_causes.py` |
| Listed chains take up to 5% of splitting's shots | **Lost that share under postselection.** [Fixed](bugs/estimates/postselected-estimate-interval.md) | `test_hidden_modes.py` |
| Sizes of populations, levels, moves and weight limits | Another variance, which the interval shows | `test_splitting.py` |

## They refuse, or withhold the figures

| Threshold | Test |
|---|---|
| No failing shot at saturation. **It claimed a rate of 0 without a proof.** | `test_erasures.py` |
| 60 s for a run, 600 s for single faults, 3,600 s of counted work | `test_runs.py`, `test_too_many_single_faults_...` |
| 32,768 shots or 2e8 faults of a postselected pilot | `test_runs.py` |
| 16 s of the search for chains, and 40 s or 1,024 of their moves | `test_chains.py` |
| 64 steps of the search for waits, 16,384 kept draws, 5 surviving populations | `test_rare_timelines.py`, `test_hidden_modes.py` |
| 512 runs | `tests/spec/test_estimates.py` |
| A tenth of the faults are hyperedges: no prediction | `test_prediction.py` |

## They can still change a figure

- Draws end at 42, which omits timelines with a probability of 6e-19 for each request. It takes over 100 requests whose longest wait fails by itself to reach a tenth of 1e-15.
- The searches for chains and waits are samples, and two kinds of logical error on the same detectors share one splitting.
- `predicted_error_rate` is rough at every size. A large class gets a looser union bound (`test_prediction_beyond_the_work_limit_...`),
  and a large torus a sample of its cycles. `lowered_distance` [no longer](bugs/estimates/lowered-distance.md) uses that sample.
