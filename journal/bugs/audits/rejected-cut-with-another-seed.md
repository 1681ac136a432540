# A cancelled configuration with another seed kept a rejected cut

**Found by** a tester (a model). A worker planned one wrong cut for two seeds. A host rejected one plan, and the other, cancelled
configuration kept a rate of 0.0161 instead of 0.0254.

**Cause.** Other holders were found by comparing whole plans, which include the stream key, batch size and decoder.

**Fix.** Only the planner and `serialized_plan` are compared.

**Test.** `tests/ledger/test_audits.py`: `test_a_rejected_cut_is_replaced_in_a_cancelled_configuration_with_another_seed`.

**Cost.** If only a decoder model was wrong, that worker's correct cancelled configurations with the same cut run again too.
