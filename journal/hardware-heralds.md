# Erased pairs, late pairs and failing QPUs

## Problem

Three hardware effects announce their errors: an erased pair, a pair that misses its deadline, and the failure of a QPU.
The last two depend on each shot's own times, so link nodes must draw them. Their heralds must reach the decoder, the export and
downloaded samples without moving the user's detectors. A reference shot may cost at most 1.5 times as much, apart from its decoder.

## One representation

Each site is a `HERALD` operation at its mean probability, and each herald a detector after the input's. The export, every decoder's model
and the estimator already understood that form. A herald is an ordinary record of the QPU that holds the qubit, so digests, replays and audits cover it.

A pair's herald is one packed row from the link node, and the QPU applies a random Pauli under it. Considered and not built:

- QPU nodes draw the erasure, and only lateness comes from the link. That needs two heralds a pair, or an OR instruction.
- Sparse events. A short deadline makes most of 32,000 pairs late, and each event is sorted and sent.

An erased elementary pair could have been discarded before a swap or purification. That would make erasure change times, and is
what a lower `success_probability` already describes. So the erasure shows at the consumption, and any erased input erases the pair.

## Failures

A failure at time t erases the qubits whose wait contains t. The reference circuit has 650,000 waits, on clocks whose registers are
reused after each of 3,550 segments.

| Option | Verdict |
|---|---|
| Apply a failure at the next round boundary | Not built. Circuits need not have rounds, and a qubit measured in between would escape. |
| Compare every wait with its QPU's next failure in all lanes | Not built. It is 650,000 vector comparisons for a few failures. |
| Keep all clocks, and search afterwards | Not built. It writes 58 MB for each 64 shots. |
| Bound each segment's times by lane, and test only the waits of a failure's QPU inside the bounds | Built. |

CPU microseconds a reference shot on 52 QPUs, link and QPU nodes together, on a busy Xeon. Each cell has three runs, which alternate with those of its row's baseline.

| Step | Nothing on | 0.001 failures a second (0.5 a shot) | 0.01 (4.9 a shot) |
|---|---|---|---|
| A binary search for the QPU's waits | 217 to 233 | 288 to 309 | 422 to 438 |
| A table of buckets | 213 to 233 | 267 to 310 | 380 to 390 |
| List a segment's failures first, and prefetch their waits | 225 to 232 | 300 to 313 | 356 to 366 |
| The same, measured later | 202 to 221 | 272 to 293 | 322 to 343 |

That is about 1.3 and 1.55 times. The bounds take some 50 us, and each failure about 12 us, so the limit holds up to about 4 failures a shot.
In the last row's runs, erasure 0.05 took 247 to 255 us, and a deadline of 60 ms 228 to 250 us.

Wrong guess: the bounds are too wide. A failure lies within those of only 110 segments, and the cost was their cache misses.
Leaving out the waits that continue another one of the segment would save only 19% of the bounds' 636,000 loads, and was not built.

### Heralds of failures

Sharing heralds proved [wrong](bugs/timing/shared-heralds.md), and was removed.

A record for each wait would be 12 times the circuit's own. One herald for each QPU and round would be cheap, but no decoder
could use it: all of them take a herald's faults for exclusive cases, and one failure causes 50.
So consecutive waits of one qubit share a herald, as far as needed for 65,536 heralds. The reference circuit has 10 waits in each.
Errors in 20,000 shots at distance 9 on 9 QPUs, with 0.03 failures a second, which are too few to show a loss:

| Decoder | Waits a herald | Errors |
|---|---|---|
| `matching` | | 27 |
| `matching-correlated` | 1, 4, 8 | 2, 2, 4 |
| `bp-ensemble` | 1 | 4 |

The engine takes the OR of a herald's waits. With XOR, two failures in one span would go unannounced, which is an error floor.
Stim has only XOR, and cannot erase many qubits together, so the export has the right marginals to first order and no more.

## Prediction and estimates

An edge that is erased with e, and otherwise flips with p, has the Bhattacharyya parameter of about (sqrt(p) + e/2)^2.
The prediction and the planner use that. Memories at fidelity 0.99 and noise 0.001, 100,000 shots, sampled and predicted rate:

| Distance, erasure | `matching` | `matching-correlated` |
|---|---|---|
| 3, 0.1 | 1.7e-2, 1.1e-2 | 5.0e-3, 3.4e-3 |
| 5, 0.03 | 5.1e-3, 2.9e-3 | 8.2e-4, 7.2e-4 |
| 5, 0.25 | 2.4e-1, 9.6e-2 | 2.7e-2, 1.1e-2 |
| 7, 0.03 | 3.1e-3, 2.3e-3 | 1.8e-4, 2.7e-4 |
| 7, 0.1 | 8.5e-2, 4.9e-2 | 2.1e-3, 2.6e-3 |

Erased pairs are independent faults, so the estimator covers them: at distance 7 and erasure 0.05 it gave 2.8e-4 to 3.5e-4, and
1,000,000 shots had 282 errors. A late pair coincides with the longest wait, and a failure joins many faults, so both are refused.

## Two wrong answers of `matching-correlated`

Both came from comparing decoders on random circuits of up to five qubits, against the best table lookup on the same shots.

**A herald took an observable.** If Z flips only an observable and X only a detector, a heralded Y could split into X, and Z with the herald.
The herald then decided the observable alone: 19% errors where `bp-ensemble` had none. The herald now always splits off by itself.

**A sum of heralds.** Decoders take a silent herald for proof that nothing was erased. If a detector sums two likely channels, silence often means both.
Of 200 such circuits, 20 were over 1.25 times worse than with another built-in decoder, at worst 0.33 against 0.0008.

| Rule | Circuits still worse |
|---|---|
| No herald if its minor channels sum to over 0.1 | 7. With 0.999 and 0.05, silence nearly always means both. |
| No herald if over 1% of its silent shots hide a channel | 5. It then lowered weights as a condition of belief propagation. |
| Also drop the detector | 4. At distance 1 it was the only sign of a likely error: 0.79 against 0.10. |
| Keep it, but never as a condition | 2, which are worse only than `bp-ensemble` |
