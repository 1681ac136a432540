# A compilation that never ended on a worker was not repeated

A known limit, which a model tester showed with a proxy that dropped a plan and kept reporting CPU time. The
configuration stayed `queued` beside an idle worker.

Cause: the rule for overrun leases exempted compilations, and a busy core never meets the other rules.

Fix: an idle machine repeats an overrun compilation once. The tester's case completes after 39 s.

Test: `test_an_endless_compilation_is_repeated`. Cost: a sweep's first search of over 38 CPU seconds runs twice if a machine is idle.
