# The caps, tolerances and fallbacks of the decoders

Three silent limits changed answers in large circuits, so every limit in `simulation/decoding/` and `simulation/error_model/` was listed. The list comes from reading the code. Only the rows that name a test were run beyond their threshold for it.

| Limit | Beyond it | Verdict |
|---|---|---|
| Steps of the search for redundant detectors | Was silent | Removed (`test_large_models.py`) |
| 1% of all faults, in `auto` | Grew with the circuit | Now local (`test_large_models.py`) |
| Messages of `bp-ensemble` | The widest column limited all | Now by column (`test_large_models.py`) |
| Conditional probabilities of heralds, at most 1/2 | A certain flip became an erasure | Flips are applied (`test_heralded_faults.py`) |
| Entries of an error model, and of a hypergraph | Refusal with the number | Holds |
| The matcher's candidates, radii and table depth | The shot goes to PyMatching, or takes longer | The weight is the same, and only ties can differ |
| Syndrome cache, chunk sizes, decomposition cache | Only the time changes | Holds |
| 64 detectors and 100,000 steps to split one fault | A matcher refuses with the fault, and `auto` names `bp-ensemble` | Not silent, but a split may exist |
| Y-biased model above the hypergraph limit | `auto` names `matching-correlated` | Documented |
| Weights of at most 64 nats | Faults below 1e-28 count as equally likely | Documented |
| Sizes at which `detectors = "auto"` splits or drops sectors, `stop_nconv`, OSD-CS or OSD-E | Another heuristic | Documented options, which a sweep can set |
| Depth and steps of the ensemble's exact search, and 2^22 entries for it | Belief propagation takes the shot | Part of a heuristic decoder, which the result names |
| 128 paired hyperedges in `auto` | Only the widest are tried | The result names the decoder |
| A logical error of at most 3 edges, in `pymatching-correlated` | Stim's split is kept | Documented |
| 16 measurements for `outcome_counts` | `measurement_counts` instead | Documented |
| 3 s of the search for a distance | An upper bound | Documented as one |
