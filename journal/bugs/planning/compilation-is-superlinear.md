# Compilation grew faster than the job

**Found by** two testers (models), with inputs within the documented limits. Their figures are in the "before" column, and were taken on a cluster.
The others are of one compilation on a busy machine.

| Input | Before | After | Cause | Fix |
|---|---|---|---|---|
| 17 qubits on 4,096 QPUs | Over 6.9 GiB | 1.5 GiB, 11 s | Each search tabulated every two QPUs, many times | A uniform network is searched on its 256 nearest QPUs. The link graph uses a mask instead of index arrays. |
| 200,000 and 800,000 random results | 2.9 and 35 s | 1.8 and 5.8 s | Each random result widened the frames for good | Dead columns are dropped, unless later feedback needs them. |
| 10,000 and 40,000 observables | 2.4 and 39 s | 0.6 and 2.4 s | Each observable scanned every edge | Each word of 64 reads only its own components. |
| 12 purification rounds, refused | 25 s | 0.3 s | The pilot's draws double with each round | A link is refused at once if a pair must outlast `cutoff` before the last round. |

**Tests.** `tests/planner/test_subnetwork.py`, `test_parity_checks_drop_dead_columns_but_keep_those_of_later_feedback`,
`test_each_of_many_observables_reads_only_the_components_of_its_word` and `test_refusal_gives_the_numbers`.

**Open.** Many rounds on a link with a deadline, or with attempts fast enough for the cutoff, still run the pilot.

## Unequal QPUs

With an override, a switch, a list of links or sizes, or a given partition, the search still tabulated all QPUs.

**Fix.** It has the QPUs around the best one, or around a given partition's QPUs and all shortest routes between them. Their number doubles until each has the share of the qubits
that it has in the whole network, so `max_imbalance` keeps its meaning. A refused search is repeated on all QPUs, which also keeps their indices in the reason.

On 4,096 QPUs, 17 qubits with an override, a switch or a given partition now take 1.4 GiB and 12 to 13 CPU seconds, like equal QPUs.

**Cost.** On 600 QPUs, six of seven unequal networks kept their predicted rate within 0.5%, also with the good links or QPUs at the highest indices. The seventh was a grid with every third QPU noisy.
At five sizes it had 0.80, 0.92, 1.20, 1.27 and 1.33 times the former prediction, since its mapping is annealed. A refusal costs what it did, and one small search more.

**Test.** `tests/planner/test_subnetwork.py`.

### The best QPU among small ones

**Found by** a tester, which is a model. A line of 300 QPUs had one with 10 data qubits at its start, two with 9 at its end, and otherwise 1. The plan used eight QPUs at the start, with 10 times the predicted rate.

**Cause.** The best QPU was the largest, whatever its neighbours.

**Fix.** It is first the one that needs the fewest others to hold the circuit. Links that are good only together, far from the best one, can still be left out.

**Test.** `test_large_neighbours_are_preferred_to_the_largest_qpu_among_small_ones`.
