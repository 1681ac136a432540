# A backlog finished a quarter of what it had computed

**Found by** a tester, which is a model, on 40 real workers. After 17 minutes, 48 sweeps had computed the shots of 981 configurations and finished 250.
2,457 were open, and they filled the workers' disks.

**Cause.** A user opened another family after lagging by 160 CPU seconds, but a family costs 1,300. Each opening slowed the others on that machine,
whose users then lagged too.

**Fix.** A machine finishes a large family before it runs another. [Serial families](../../serial-families.md) has the design and its costs.

**Test.** `test_most_of_a_backlogs_batches_belong_to_finished_configurations` in `tests/scheduler/test_share_violations.py`, and `tests/scheduler/test_serial_families.py`.
