# A plug-in's unpacked predictions became discards

**Found by** a tester (a model).

**Cause.** Two observables of one byte each were read as a packed prediction and a discard byte.

**Fix.** A prediction file must have exactly the bit-packed size.

**Test.** `tests/decoding/test_models.py`: `test_unpacked_prediction_file_is_not_read_as_discards`.
