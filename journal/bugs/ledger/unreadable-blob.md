# An unreadable or damaged blob was never repaired

**Found by** two testers (models).

**Symptom.** One file with a read error ended a host's verification of all blobs, and submitting that circuit gave 500. A file with a flipped bit
was served to every backup, which then failed.

**Cause.** Reads caught only `FileNotFoundError`. Other hosts got the raw file, and `put` trusted any file that existed.

**Fix.** A read error makes the blob absent, so the repair replaces it. The file is kept and tried again, since a host may have the only copy and
the error may pass. A lack of descriptors or memory says nothing about the file. A blob is verified before it is served, and before `put` relies on it.

**Tests.** `tests/ledger/test_blobs.py` and `test_damaged_blob_is_not_served_and_is_repaired`.
