# A flipped bit in the index hid rows from a deletion

**Found by** a tester (a model), by reading.

**Symptom.** After a bit flipped in the index of a running host's replica, a listing of keys lacked some without an error. A purge then left rows on that host alone.

**Cause.** Listed keys were compared with the checksums in memory, but nothing noticed a key that was not listed. A key that is raised ends the scan, and one that is lowered misleads the search for its start.

**Fix.** In both cases the damaged entry is next to what the scan returns. A listing now verifies the row before its range and the one after its last key, and that its keys ascend.
Those rows are compared with their own stored checksums, since another thread may be writing them.
Damage to a page's pointers that drops whole entries is still found only by the next write of such a row, or the next start.

**Cost.** Two more lookups for each listing.

**Test.** `test_damage_to_the_index_gives_no_wrong_list_of_keys`, with 50 kinds of damage instead of 2.
