# An estimate with postselection had the interval 4e-56 to 1 (open)

**Found by** a tester (a model), on 8 qubits with `decoder = "none"`, every detector postselected, and one rare error on three qubits.
The estimate used all 512 runs and ended as `limited`, at 4.80e-16 against an exact 4.95e-16.

**Cause.** In every run, `missed_rate` cancels all but 0.1% of `rate`. That candidate has the variance of `rate` as its floor, so its
relative error is huge, and the final interval reaches as high as its interval does. Why the check cancels was not traced.

**A failed attempt.** Scaling the floor by the share of `rate` that remains completed the estimate after 12 runs. But in 4 of 4 seeds its
interval, about 4.7e-16 to 4.9e-16, excluded the exact rate. A useless interval is better than a false one, so the change was undone.

**Test.** `test_postselected_code_with_a_rare_hyperedge_has_a_useful_interval` is expected to fail.
