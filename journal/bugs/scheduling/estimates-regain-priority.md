# Running estimates took every core after a failover

**Found by** the fault tests, as failovers of 5.2 to 6.1 s where the others took 2 s. A trace of every lease showed that the new
leader granted leases after 2.2 s, but for 3.3 to 3.7 s only to estimates and new sweeps, although the probe's user had used the
least CPU time.

**Cause.** A new leader gave every estimate the priority of a sweep without a first result, which lasts for 2 CPU seconds. Two
estimates filled the one core of the test's cluster. Earlier guesses, a transfer timeout and compilations, were wrong.

**Fix.** An estimate with committed runs gets no priority.

**Test.** `test_new_leader_gives_priority_only_to_an_estimate_without_a_result`.

**Cost.** None. The trace also showed waits of up to 8.9 s without any change of leader: the probe is an endless sweep, uses idle
cores, and then leaves the core to users who are behind. Other users' results were committed throughout.

**Still open.** In three runs of 110 s on an idle machine, alternating with 0.3.0, the worst pauses took 5.9, 2.9 and 3.7 s, against 5.3, 6.0 and
5.3 s. The slow run was not traced.
