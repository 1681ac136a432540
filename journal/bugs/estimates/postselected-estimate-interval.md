# An estimate with postselection had the interval 4e-56 to 1

**Found by** a tester (a model), on 8 qubits with `decoder = "none"`, every detector postselected, and one rare error on three qubits.
The estimate used all 512 runs and ended as `limited`, at 4.80e-16 against an exact 4.95e-16.

**Cause.** In every run, `missed_rate` cancels all but 0.1% of `rate`. That candidate has the variance of `rate` as its floor, so its
relative error is huge, and the final interval reaches as high as its interval does.
Listed chains took up to 5% of every failing shot, and 64 times that in the check. Their moves must earn that share back, but cannot cross the discarded
shots between two logical errors. So the check lost everything, and the rate itself up to 5%.

**A failed attempt.** Scaling the floor by the share of `rate` that remains completed the estimate after 12 runs. But in 4 of 4 seeds its
interval, about 4.7e-16 to 4.9e-16, excluded the exact rate. A useless interval is better than a false one, so the change was undone.

**Fix.** Under postselection, listed chains take at most 1/512 of splitting's shots. With 8 pilots, 12 runs each gave intervals within 1.6%, all around the exact rate.

**Cost.** Under postselection, splitting and planted paths count more of the failures near listed chains.

**Test.** `test_postselected_code_with_a_rare_hyperedge_has_a_useful_interval`.
