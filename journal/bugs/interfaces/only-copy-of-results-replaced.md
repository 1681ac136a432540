# `estimate DIR` replaced complete results by superseded ones

**Found by** a tester (a model). After the deletion of a successor, 100,000 shots in `results.json` became 512.

**Cause.** Every command took the cluster's answer to be at least what the directory had. That is false after a deletion or a restore, and for `merge` into a directory that is not among its sources.

**Fix.** `cli/stored_results.py` asks the cluster for each row's source. `estimate` keeps the rows that the cluster lacks. `run` and `merge` write other results, so they first copy the file. Copying on every change was rejected: each edit of a sweep file would leave a file that the cluster can give again.

**Cost.** One request without details for each source sweep.

**Test.** `tests/cli/test_only_copies.py`

**A second tester** (a model) noticed that a `results.json` that cannot be read was replaced without a copy. It is now copied.
