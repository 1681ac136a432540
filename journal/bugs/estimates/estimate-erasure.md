# Estimates missed the failures of erased qubits

**Found by** a tester (a model). A repetition code of 45 qubits with erasure 0.6, beside a small code, was `completed` at 1.3e-13 for 5.2e-11.
A cut surface code with erased pairs, at 4.7e-10, was refused because "the rate is probably 0".

**Cause.** Four, each enough to hide an erasure code:

1. Only the first case of an exclusive site acts, and raised noise added up to 1 to every case's intensity. The herald without a flip then masked the others.
2. Above an erasure probability of 2/3, cases were relative to an erased qubit, so raised noise *removed* erasures.
3. A code of under 47 detectors was left to planted paths and listed chains. Neither erases the qubits that do not flip.
4. The level size came from the slope where splitting starts. An erasure code's slope is several times steeper at the real noise, so runs were very skewed.

**Fix.** Each case has its own saturation, so that raised noise divides 98% of the site's remaining probability equally between its cases.
An erasure is always relative to no erasure, and a code with such sites can always get its own splitting. The pilot follows the slope down to the real noise.
A refusal claims a rate of 0 only if Gaussian elimination finds no logical error.

**Not chosen.** Keeping the cases' shares, as the tester suggested, never raises a rare flip under a common herald. Refusing every circuit in which one code
never fails also refused a code of 201 qubits with erasure 0.1, whose rate is 1e-201.

**Checked** with one new seed each, as the mean of the runs over the optimal decoder's exact rate:

| Codes (distance, erasure, flip) | Exact | Without fix 4 | With it |
|---|---|---|---|
| (21, 0.3, 0) and (9, 0, 1e-3) | 5.4e-12 | 1.00, 90 runs | 0.89, 12 runs |
| (41, 0.5, 1e-4) | 2.7e-13 | 1.05, unfinished after 87 | 0.89, 18 runs |
| (101, 0.8, 0) | 8.2e-11 | 0.95, unfinished after 46 | 1.02, the first 8 runs |
| (7, 0.03, 0) and (61, 0, 0.1) | 1.1e-11 | 1.02, 12 runs | 1.02, 12 runs |

All nine estimates that completed without fix 4, of 15 circuits, had the exact rate in their interval.

**Test.** `tests/estimation/test_erasures.py`.

**Cost.** Runs of models with exclusive sites have other bits (estimator 7). A run of a long erasure code takes 2 to 6 s, against 0.2 to 1.7 s without fix 4.
