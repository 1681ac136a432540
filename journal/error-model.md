# Building the error model natively

## Problem

The distributed reference circuit is flat, with 1.58 million operations and about 180,000 distinct
waiting channels. Stim takes 8.5 to 15 s for its error model, depending on the machine's load, and a
sweep pays that 300 times. Mean waits are not periodic, so Stim's loop folding cannot help.

All times below are single runs on a machine that other jobs kept between 10% and 100% busy. Treat
differences under about 20% as noise.

## Design

Sets of targets are interned, so a set is an integer and equal sets merge by indexing an array. One
backward pass gives every operation its sensitivities, which the planner reuses. A second pass visits
the fault sites. It counts each case's detectors from membership patterns without forming the set,
splits cases by those counts, and forms only the parts.

## What was tried

| Change | Effect at reference size |
|---|---|
| First version: intern each mechanism (its tuple of parts) in a second pool, as Stim lists them | 1.44 s for the uncut circuit, of which 1.05 s in 3 million lookups and 0.19 s in rehashing. 18 s to compile. |
| Accumulate probabilities by part, and select sites with NumPy | 0.42 s uncut, 0.8 s distributed; 7.5 s to compile |
| Branch-free minimum in the search for a case's first part | No gain: two-qubit sites 0.33 s before, 0.36 s after. The branches were a wrong guess. |
| First probe in a bucket of the set's smallest detector, 32-bit slots | Backward pass 0.16 s to 0.09 s in the better runs, 0.15 s in the worse; sites unchanged within noise |
| Search 105 pairs of cases in place of 225 (case, part) combinations | Two-qubit sites 0.30-0.40 s to 0.20-0.25 s |
| Final, `benchmarks/decoding/readout.py` | 0.40 to 0.54 s against Stim's 8.5 to 9.5 s; 0.80 to 0.92 s against 12.8 to 15.4 s with all cores busy |

The first version is the commit "Add readout, tallying, the native error model and the decoders".
Only correlated matching and plug-ins need whole mechanisms. They now get Stim's model, which is also
what they get from sinter, and their decoding costs far more than Stim's analysis.

Compile time: Numba passes an array as seven words, so forced inlining of subroutines that take tuples of
arrays multiplies the code. On the first version, dropping their Python wrappers took 18.5 s to
15.1 s, and then not forcing inlining to 10.9 s. The final kernels compile in 3.9 s.

Ten times the reference size (distance 99, uncut) took 5.8 s and 0.85 GB. A mirrored random circuit of
1,000 qubits and 200 layers, whose faults flip hundreds of detectors, took 38 s and 4.3 GB and gave a
matrix that no decoder node could hold. That led to the limits on entries.

## Following Stim's decomposition

A global rule was considered and not built: keep a two-detector fault whole if any channel cannot
split it. It might decode slightly better, but users compare rates with sinter's, and an equal graph
is a much stronger test than a similar rate. The graph equals PyMatching's edge by edge on Stim's
repetition and surface codes.

On 400 random circuits with strong noise, 8 that Stim decomposes are refused. In each, Stim's output
has a part such as `D0 ^ D1 ^ D2 ^ L0`, whose last term PyMatching drops. Where both decode, the native
model gave 10,740 errors and Stim's 11,034. Two differences may explain that, and were not separated:
parallel edges keep the likeliest observables, and exclusive cases that share an edge are added.

A lenient mode for explicitly named matchers was built and removed: it was a truncation. A stricter
`auto` that detects any cheaper cover with the wrong observables was rejected, because it could
switch decoders between two cuts of one small surface code and spoil their comparison.

## Weight resolution

Distance 5 on 3 QPUs, 400,000 equal shots. Stim's model in PyMatching gave 9,564 errors.

| Steps per unit of log-odds | 2 | 4 | 16 | 128 | 4,096 |
|---|---|---|---|---|---|
| Errors | 9,655 | 9,540 | 9,553 | 9,576 | 9,564 |

16 costs nothing measurable and keeps the matcher's distances in 12 bits.
