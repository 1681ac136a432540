# `to_dataframe("links")` raised `KeyError`

**Found by** a tester (a model), on the last value of `stream_results`.

**Cause.** Streamed results have no QPUs or links by default.

**Fix.** An `InvalidInputError` names `is_detailed`.

**Test.** `tests/analysis/test_conversions.py`: `test_frame_of_results_without_details_names_the_option`.
