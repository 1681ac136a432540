# An estimate stayed refused after its decoder was installed

**Found by** a tester (a model).

**Cause.** A missing decoder ended an estimate as `refused`. The ledger repeats only `failed` and `cancelled` estimates, since a
refusal depends on the input alone.

**Fix.** Such an estimate ends as `failed`.

**Test.** `test_estimate_without_its_decoder_can_be_requested_again`.
