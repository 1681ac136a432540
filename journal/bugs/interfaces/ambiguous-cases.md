# `cases.json` was silently misread

**Found by** a tester (a model). A repeated key took its last value, and `"100.000"` shots were 100.

**Cause.** Python's JSON reader and pydantic's conversion of texts accept both.

**Fix.** A repeated key is invalid, as in TOML, and so is a text with a decimal point for a count of shots, errors or rounds.

**Cost.** None.

**Test.** `test_ambiguous_cases_file_is_invalid`
