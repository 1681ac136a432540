# The libraries' decoders took other heralds for erasures

**Symptom.** `bposd`, `bplsd`, `relay-bp` and `tesseract` mispredicted single faults. On a distance-3 repetition code with one flag for three faults, each made 39 errors in 3,000 shots, where
a lookup table makes none. `HERALDED_PAULI_CHANNEL_1(0, p, 0, p)` and one detector for three heralded flips failed likewise. No release had this bug.

**Cause.** [Elimination](../../library-heralds.md) took every fault with 24% to 51% of its herald's probability for a free fair bit. That holds for the Pauli errors of an erased qubit,
which are a group. For other heralds it forgets that exactly one of the faults occurred, or that none is likelier than one.

**Fix.** A herald is eliminated only if its faults are a group with equal probabilities. Any other stays a detector, as in 0.4.0.
In 28 cuts with erased pairs, deadlines and failing QPUs, that still eliminates every herald.

**Test.** `tests/decoding/test_erasure_elimination.py`.
