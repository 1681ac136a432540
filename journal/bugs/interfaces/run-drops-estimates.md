# After an upgrade, `run` dropped estimates if an import had changed or one was cancelled

**Found by** a tester (a model), by reading.

**Cause.** `run` repeated a directory's estimates only if all parameters were equal, although a corrected importer changes `circuit.digest`.
One cancelled estimate stopped it from repeating any.

**Fix.** The digest of an earlier engine's result is not compared. A cancelled estimate counts with the precision that it had reached, or not at
all without figures. If the sweep has changed, `run` says that the estimates are not repeated.

**Test.** `tests/cli/test_repeated_run.py`: `test_an_earlier_releases_estimates_are_repeated`.

**Cost.** A request has one precision for the whole sweep, so a cancelled estimate runs again to that of the completed ones.
