# One schema for results, and one for plan summaries

**Problem.** Both were built as untyped dictionaries. The reader of `results.json` and the check of a worker's plan each had a partial copy of the fields.

| Option | Result |
|---|---|
| `msgspec.Struct` | Not built. Documents of four releases must pass through with their own fields, and hosts splice undecoded JSON into them |
| `TypedDict` for the writers, and for msgspec at both inputs | Chosen. The values and their JSON are unchanged |
| `TypedDict` for the analysis too | Tried: 79 errors of mypy in 18 files. Most are computed keys, as in pooling by suffix, or a plan that an earlier test showed to exist. None was seen to be a bug, and each needs a cast, so the analysis still reads mappings |

The last option is the one-line change `Result = ConfigurationResult` in `analysis/identity.py`.
