# Decoders misread heralds that are no erasures

**Found by** a tester (a model). With `HERALDED_PAULI_CHANNEL_1(0, 0.3, 0, 0)`, `bp-ensemble` had 1,712 errors where the others had 4. With `(0.6, 0.2, 0, 0)`, it and `tesseract` had 2 to 3 times the optimum. `auto` failed half of the shots of a herald of "X or Z".

**Cause.** Three. The ensemble clipped conditional probabilities at 1/2. Exclusive cases became independent faults, whose odds are wrong at high probabilities, and a case above 1/2 inverted its herald. The correlated matcher takes the bases for independent given a herald.

**Fix.** `heralded_faults.py` scales the faults of a herald of one channel down to 1% in all. The herald is observed, so only their ratios matter, and no library needs a matrix for each shot. For the ensemble, the targets that most of a herald's faults flip are moved out of the model and applied to the shot, which is an exact linear map. Negative weights were rejected, since the merging and the matching of edges need positive ones. `auto` takes `bp-ensemble` if a herald's faults are ambiguous without the other basis but not with it. Choosing it for every herald that is no Pauli group was rejected, because the correlated matcher is right for biased ones.

**Cost.** Two more error models when `auto` judges a circuit with heralds.

**Test.** `tests/decoding/test_heralded_faults.py`, against maximum likelihood, and `test_auto_corrects_a_herald_of_x_or_z`

## What a second tester found

A model that compared the fix with maximum likelihood found three more cases, and proposed the fixes.

- **A regression.** With `(0.2, 0, 0.2, 0.002)`, Z is in 50.5% of the cases, so the majority was the rarest case, and the ensemble had 2,956 errors for 69 in 0.5.0. The likeliest case now replaces a majority with under half of its probability: 50 errors, for an optimum of 51.
- The exact search of `matching-correlated` still had independent cases: 2,159 errors for 1,120. It uses the same scaling.
- `auto` did not count heralded Y errors as a bias: 3,130 errors for 21. It does.

Several heralds of "X or Z" in one shot have [their own entry](heralds-of-dependent-edges.md).
