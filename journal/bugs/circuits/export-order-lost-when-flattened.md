# Stim's command line undid the order of an export's parallel edges

**Found by** a tester (a model). Through `stim analyze_errors`, PyMatching had an error rate of 0.20 on an export, where the best decoder has 0.01.

**Cause.** The [earlier fix](export-parallel-faults.md) relied on a folded loop, and that command flattens loops by default.

**What is possible.** A flattened model is sorted by targets, so it depends only on the faults' symptoms. `D0` precedes every other line, `D0 L0` too.
No circuit with the same detectors, observables and noise can therefore be right, and something must be added or redefined.

| Option | Verdict |
|---|---|
| Name `--fold_loops` in the header | A note is no fix. |
| Multiply observables by detectors, so that the likeliest edge has none | It changes what an observable means. It has no solution if such edges form an odd cycle, and a decomposed fault can still list the other edge earlier. |
| Append observables that are parities of detectors, and so sort `D0 L0 L1` before `D0 L1` | The same two limits. |
| Give each unlikely fault a flag qubit, masked by a random bit | It rewrites the channels, and adds detectors that fire in half of the shots. |
| Two new first detectors, and a negligible fault that Stim decomposes as `D0 D1 ^ EDGE` | Chosen, and the only one built. |

One new detector is not enough, since Stim writes a channel's pairs before its single detectors. The probability is 1e-14, so that `1 - p` stays below 1 for each of `DEPOLARIZE2`'s 15 faults.
The tester's circuit now gives 0.0102 in 200,000 shots.

**Tests.** `tests/compiler/test_export.py` reads exports through the command with and without `--fold_loops`, `flatten_loops`, `Circuit.flattened` and sinter.

**Cost.** The detectors of such an export move up by two, so the engine's samples need two more columns. Other exports are unchanged.

**The limit.** A model that is flattened but not decomposed keeps Stim's order. That is not an error of the export: its distribution and Stim's model of it are exact,
and the same reader gives 0.200 on the tester's circuit without any cut. PyMatching documents that it keeps the first edge's observables, and it also ignores the hyperedges of such a model,
so no export with two-qubit noise can be right for that reader. Three more ways were worked out on paper:

| Option | Why it fails |
|---|---|
| Enough extra observables that every real parallel edge has one, and a negligible edge without any | The merged edge then mispredicts the extra observables. |
| A detector that is the observable plus a random bit | Every inner edge that flips the observable becomes a hyperedge. |
| A flag qubit that is entangled across the unchanged channel | It flags 8 of 15 faults, and not only the unlikely one. |

Only rewriting the noise channels remains, which would make the export differ from the circuit that was simulated. The case stays an expected failure and a known issue.
