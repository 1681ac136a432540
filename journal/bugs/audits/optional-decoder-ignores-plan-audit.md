# With an optional decoder, a host's rejection of a plan was ignored

**Found by** a tester (a model). With `tesseract`, a worker's wrong cut completed with 46 errors instead of 83.

**Cause.** A host reports both a mismatch and a missing decoder as `unsupported`. With an optional decoder the scheduler assumed the
latter, excluded the host, and let the worker audit itself.

**Fix.** The failure is a verdict on the plan if the host has the decoder. An estimate's other decoder model is excepted, since an
upgrade can cause that.

**Test.** `tests/scheduler/test_audit_leases.py`: `test_a_host_with_the_optional_decoder_rejects_a_plan`.

**Cost.** If only some hosts of one machine have the decoder, a correct plan can be rejected, and its shots run again.
