# Some preparations still ran at the start of the shot

**Found.** By a tester (a model). A Bell pair that was first used after 200 remote gates had an error rate of 0.12 if
its own gate was remote, and so had a preparation with a discarded qubit. They now have 0.0016 and 4e-5.

**Cause.** Neither a request nor a qubit's last operation counted as a preparation, so both ran as early as possible.

**Fix.** A qubit's last operation can be a preparation. Requests on fresh qubits get latest starts from a backward pass
that counts the slots, and the requests are then ordered again. A first version let a code's data qubits stay fresh in
every round, since they are never measured. That cost up to 18% more predicted errors, so a measurement now ends the
freshness of all that is connected to it.

**Test.** `test_preparation_with_a_discarded_qubit_runs_just_in_time` and
`test_preparation_with_a_remote_gate_runs_just_in_time`.

**Cost.** A second list schedule for most plans. [The figures](preparation-before-queue.md) include this fix.
