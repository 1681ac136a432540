# Decoders misread heralds that are no erasures

**Found by** a tester (a model). With `HERALDED_PAULI_CHANNEL_1(0, 0.3, 0, 0)`, `bp-ensemble` had 1,712 errors where the others had 4. With `(0.6, 0.2, 0, 0)`, it and `tesseract` had 2 to 3 times the optimum. `auto` failed half of the shots of a herald of "X or Z".

**Cause.** Three. The ensemble clipped conditional probabilities at 1/2. Exclusive cases became independent faults, whose odds are wrong at high probabilities, and a case above 1/2 inverted its herald. The correlated matcher takes the bases for independent given a herald.

**Fix.** `heralded_faults.py` scales the faults of a herald of one channel down to 1% in all. The herald is observed, so only their ratios matter, and no library needs a matrix for each shot. For the ensemble, the targets that most of a herald's faults flip are moved out of the model and applied to the shot, which is an exact linear map. Negative weights were rejected, since the merging and the matching of edges need positive ones. `auto` takes `bp-ensemble` if a herald's faults are ambiguous without the other basis but not with it. Choosing it for every herald that is no Pauli group was rejected, because the correlated matcher is right for biased ones.

**Cost.** Two more error models when `auto` judges a circuit with heralds.

**Test.** `tests/decoding/test_heralded_faults.py`, against maximum likelihood, and `test_auto_corrects_a_herald_of_x_or_z`
