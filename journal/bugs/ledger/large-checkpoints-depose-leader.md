# Simultaneous large sweeps made a leader take its disk for stalled

**Found by** the benchmark `large_requests`, with 40 users who each submit 10,000 configurations at once. A tester (a model) traced it.

**Symptom.** One to three elections, and 6 to 9 replies of 503. Garbage collection was blamed, but took at most 0.46 s in these runs.
In both runs whose logs were kept, every term ended with "the disk does not complete writes".

**Cause.** The leader admitted a sweep of 20,000 rows every 1.5 s. Its busy loop needed longer to encode and store one, so each checkpoint collected more sweeps than the last:
20,000, 40,000, 80,000 and 100,000 rows. A checkpoint holds up the log, and a write that is open for 4 s counts as a stalled disk.

**Fix.** A large submission or cancellation also waits while over 12,500 new configurations await a checkpoint. Other rows do not count, since many workers keep thousands of them buffered. The wait ends after 8 s, since a cancellation must pass on a full disk.
A submission's timeout grows by 5 ms for each configuration.

| On 4 shared vCPUs | Runs | Elections | 503 | Slowest read, s | Longest checkpoint, s | All answered after, s |
|---|--:|--:|--:|--:|--:|--:|
| Before | 3 | 1, 2, 3 | 7, 9, 6 | 1.2, 3.6, 3.0 | 6.2 in the third | 75, 74, 79 |
| With a limit of 25,000 rows of any table | 1 | 0 | 0 | 0.56 | 2.7 | 122 |
| With this fix | 1 | 0 | 0 | 0.65 | | 118 |

**Cost.** Such a burst takes about 3 s a sweep instead of 2.3.

**Test.** `test_a_large_entry_waits_for_the_checkpoint_of_earlier_ones`.
