# A damaged plan cache changed a plan's figures

**Found by** a tester (a model). One flipped bit made `qpunet plan` print 70 ebits instead of 60.

**Cause.** Entries had no checksum, and were mapped.

**Fix.** An entry ends with an XXH3 of its content and name. It is read into private memory, verified, and built again on a
mismatch. That also makes its `fsync` needless.

**Test.** `tests/compiler/test_stage_cache.py` flips every bit of an entry.
