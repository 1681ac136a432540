# A flipped bit in the index hid rows from a deletion

**Found by** a tester (a model), by reading.

**Symptom.** After a bit flipped in the index of a running host's replica, a listing of keys lacked some without an error. A purge then left rows on that host alone.

**Cause.** Listed keys were compared with the checksums in memory, but nothing noticed a key that was not listed. A key that is raised ends the scan, and one that is lowered misleads the search for its start.

**Fix.** In both cases the damaged entry is next to what the scan returns. A listing now verifies the row before its range and the one after its last key, and that its keys ascend.
Those rows are compared with their own stored checksums, since another thread may be writing them.

**Open.** Damage that drops whole entries is still found only by the next write of such a row, or the next start.
A later tester (a model) flipped single bits in the structure of an index of 1,200 rows. Of 1,920 listings, 554 raised and 57 were wrong: 46 after a flip in a page's cell count, 8 in a cell pointer and 3 in a child pointer.
A page with a lower count is consistent by itself, so no further lookup can reveal it. Two checks could, and neither was built:

- A count of keys for each listed prefix, in memory. That is an entry for each sweep, table and reuse key, which a listing must compare while a checkpoint changes it. A mistake there would make every host report corruption at once.
- A count of the whole index for each purge step, which reads all of its pages on the event loop.

`test_a_damaged_cell_count_in_the_index_gives_no_wrong_list_of_keys` is expected to fail.

**Cost.** Two more lookups for each listing.

**Test.** `test_damage_to_the_index_gives_no_wrong_list_of_keys`, with 50 kinds of damage instead of 2.
