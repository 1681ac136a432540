# Large submissions or cancellations that arrived together deposed the leader

**Found by** a developer (a model), who timed each kind of entry at its limit after [a purge](audit-records-stall-purge.md) had stalled hosts.

**Symptom.** Eight users each submitted 10,000 configurations with estimates at once, and later cancelled them at once. That caused 2 and 5 elections, and reads of 4.7 and 11 s.

**Cause.** One such submission took 0.25 s of CPU time to apply, a cancellation 0.5 s, and each of their checkpoints held the log for another 0.5 s.
Cancellations counted as tiny, so all fitted one record. Hosts also apply all durable records in one step, and store them in one checkpoint.

**Fix.** The leader admits the submissions and cancellations of over 64 KiB at 8 MiB a second, the smallest first. A cancelled configuration counts 1 KiB, or 9 if it runs, and a repeated request nothing.
Both entries also update their sweep's indices once instead of for each configuration.
The same case then had no election, and its slowest reads took 2.0 and 1.3 s. Each side is one run, on 4 cores of a machine at twice its capacity.

**Also.** After an exclusion, every read rebuilt the index of unconfirmed results whenever one repetition had ended, from all of that machine's records. It now reads each record once, in slices.
A checkpoint encoded 64 rows in one step whatever their size, and now ends a step after 256 KiB.

**Cost.** The last of the eight submissions waited over 10 s, got 503 and had to be repeated.

**Not divided.** A dispute flags all copies of a batch in one entry, since none may look valid meanwhile. With 10,000 configurations of one reuse key that takes 2 s of CPU time.
Further disputes now skip the flagged ones.
On three real hosts it caused one election and 3.6 s without a reply, after which every host had flagged all copies (one run, on a saturated machine).
Two thirds of the time are the first reads of each copy's rows, so only steps would bound it. `test_one_entry_flags_a_bounded_number_of_copies` is expected to fail.

**Tests.** `tests/replication/test_large_sweeps.py`, and `test_the_index_of_unconfirmed_results_reads_each_record_once_and_in_slices`.
