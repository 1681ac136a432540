# A write through an earlier mapping damaged a program unnoticed

**Found by** a tester (a model), before any release had it. It changed a running sweep's `link.bin` through a mapping that it had written to 4 s before.
The sweep was `completed` and undisputed with 320.0 million detection events instead of 265.5 million. The code that hashed after every batch gave the right rate.

**Cause.** [Skipping the hash](../../shot-overheads.md#hashing) assumes that every write changes the file's times. Through a shared mapping, only the first write to a clean page does.
Later ones went unnoticed until the next full hash, up to a minute later.

**Fix.** A file that any process has open or mapped for writing is hashed after every batch. The kernel refuses a read lease on such a file, so the executor takes and releases one before it
trusts the times. A process that opens the file later changes them with its first write. `fdatasync` would also make the next write visible, but would force every program onto the ledger's disk.

**Cost.** Five system calls for each file whenever it is mapped. Where the system grants no leases, every batch hashes its programs.

**Test.** `tests/worker/test_damaged_cache.py`: `test_write_through_an_earlier_mapping_is_detected`.
