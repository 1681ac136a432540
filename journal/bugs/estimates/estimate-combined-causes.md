# Estimates missed failures that need two rare causes

**Found** as a documented limit, and shown by a tester (a model). A code of nine bits failed if one link's pair was rarely late and another link's pairs
rarely early. The estimate was `completed` at 3e-15 for an exact 5.9e-13.

**Cause.** The pilot followed each kind of wait by itself. A stratum of late pairs has 1,024 timelines, and none of them has early pairs as well.

**Fix.** A *combined* stratum samples the levels of one stratum within the timelines of another, of a different cause. Combined strata are combined again
for a third cause, and count before all others. A pair is skipped if a tenth of one lies in the other, or if the product of their probabilities is too low to
hold 1% of the rate at the longest waits. If no population survives, the causes exclude each other. If a few survive and matter, the estimate is refused.

A late pair could also be dismissed because its logical paths were minor beside another code's. That check is now repeated with the waits of the other causes.

**Not chosen.** A new search for every kind of wait within every stratum would slow each estimate that has a late pair. Refusing is not needed.

**Test.** `tests/estimation/test_combined_causes.py`.

**Cost.** None with one cause. With two, a run has a third stratum with the levels of both, and took 17 s on such a code.
Sampling a stratum now skips the tests and levels that cannot affect it, which gives the same bits in 7 to 11 s.
A code with three causes got 12 strata, and its pilot took about 75 s.

## Three causes, against exact rates

`compile_waiting_groups` of the test built five codes of distance 11, with three groups of two qubits and random new parameters. Any two of the causes give under 0.3% of the rate.
The settings were the defaults. Nothing was refused or missed, so nothing was changed.

| Causes | Exact rate | Pilot, CPU s | Runs, over the exact rate |
|---|---|---|---|
| Early, retry, late | 1.2e-15 | 77 | 0.55, 0.44, 1.24 |
| Late, retry, early | 3.2e-14 | 66 | 0.52, 1.13, 1.03 |
| Late, retry, late | 6.9e-15 | 39 | 1.10, 0.72, 0.88, 1.63, 0.55, 0.47 |
| Late, retry, retry | 5.5e-16 | 54 | 0.98, 1.36, 0.69, 1.33, 0.87, 0.83, 1.12 |
| Early, retry, retry | 1.1e-14 | 112 | 0.79, 1.15 |

The 21 runs have a mean of 0.92 with a standard error of 0.07, and no heavy tail. A run takes 45 to 95 s, so none of these estimates reached the 12 runs of its first interval. **The coverage of the intervals themselves is unchecked.**
