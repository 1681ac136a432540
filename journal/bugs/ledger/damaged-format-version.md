# One bit in the format version stopped a host for good

**Found by** a model's review, and shown by a tester (a model).

**Symptom.** The agent exited at every start with "has format 12, expected 4".

**Cause.** The version was only in SQLite's header, which has no checksum, so damage looked like a later release.

**Fix.** From format 5 on, the checksummed metadata holds the version too, and decides. A header that disagrees is rewritten, and nothing is lost.
A later format must therefore raise both in one transaction.

**Tests.** `test_a_flipped_bit_in_the_format_version_loses_nothing` and `test_a_later_format_is_refused_and_kept`.
