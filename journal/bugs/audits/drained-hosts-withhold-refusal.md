# An impossible budget was never refused while all computing hosts were drained

A model tester drained all hosts, and submitted `max_ebits = 1` to the one worker. The configuration stayed `queued`.

Cause: the scheduler waited for a host to confirm the worker's refusal, but a drained host takes no ordinary lease.

Fix: a drained host confirms failures as a host without cores does. Test: `test_a_drained_host_confirms_a_workers_refusal`.
Cost: a drained host may compile for that purpose.
