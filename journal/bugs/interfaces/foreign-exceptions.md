# The Python client raised `TypeError` and `OSError`

**Found by** a tester (a model). NumPy texts, a UUID as the key of `rerun`, and unusable paths showed it.

**Cause.** msgspec encodes no subclass of `str`, and nothing wrapped errors of files.

**Fix.** Texts are converted. `convert_file_errors` raises a class that is both the original one and a `QpunetError`, so `except PermissionError` still works.

**Cost.** None.

**Test.** `tests/client/test_argument_types.py`

**A second tester** (a model) showed that `str` turned a member of a `(str, Enum)` into its name. Its value is used again.
