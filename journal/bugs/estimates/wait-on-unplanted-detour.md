# An estimate ignored a rare wait on a detour from the planted paths

**Found by** a developer (a model), who tried variants of [the unplanted branch](wait-on-unplanted-branch.md) in process.

| The waiting faults | A run before | A run after | Reference |
|---|---|---|---|
| are on no planted path, but each shares a detector with one | 6.2e-21 | 2.9e-8 | 2.9e-8 |
| are each on a different planted path, and together form an unplanted one | 1.5e-10 | 2.0e-8 | 2.1e-8 |

**Cause.** The search dropped a wait if the bounds of the planted paths hardly rose. Those paths form an acyclic graph, so they are only
some of the logical paths.

**Fix.** The path bounds no longer dismiss a retry, early pair or expiry that raises an unplanted edge of an observable's graph, or that adds
over 0.01 to a fault's intensity. Such waits are judged like those of a code without planted paths. Where a sample at the longest waits has
enough failures, it also takes precedence over the path bounds in deciding that a stratum is minor; no case was seen to need that.
The limit of 0.01 is a judgement, not a proven bound.

**Test.** `tests/estimation/test_unplanted_waits.py`, against a closed form and PyMatching.

**Cost.** The pilot follows more waits, and can sample up to 4,096 more shots for each.
