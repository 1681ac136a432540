# Batches that span a stopped or drained host stopped the cluster

Found by a tester (a model). With one host of three down, another user's sweep of 2,000 shots committed nothing in 125 s.
A drained host kept getting such batches, and after it left they hung without a reason.

Causes: a batch waited for the missing machine inside its lease, whose load filled the machine. Coordinators did not know
of draining, and never forgot a machine.

Fix: the batch returns its lease at once as a transient failure, whose reason the user sees. Gangs take no node of a
draining or removed host, and only members count as machines that may come back.

Tests: `test_a_batch_over_the_memory_limit_waits_for_a_machine_that_is_down` and
`test_a_batch_spans_no_drained_host_and_fails_once_that_has_left`.

Cost: after a long outage such a configuration resumes up to 8 s later, and loses the decoding of its interrupted batches.
