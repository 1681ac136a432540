# A returning host replaced a recovered cluster's ledger, or lost its own without a fork

**Found by** two testers (models), on real processes.

**Symptom.** After `cluster recover` with a rolled-back disk, the absent host returned. With a higher epoch, its history replaced the cluster's, which undid
later sweeps and revocations. With the same epoch and a longer log, it never caught up, and won the next election. With a shorter log, it dropped its
own sweeps and saved no fork.

**Cause.** A forced epoch was the highest one present plus 1, so it could lie below or equal one that the absent host had. Once the log was trimmed, a record
counted as part of a history by its position alone.

**Fix.** A forced epoch is the Unix time in microseconds, and at least 10^6 above the highest one. A record is in a history only if its epoch's label is
equal too, and deltas carry the labels. For clusters that recovered under 0.5, a history loses if a majority has applied records that it lacks.
See [the design](../../member-identity-and-histories.md).

What a host knew from the abandoned history also outlived it: the index of a change of members, and revocations, with which it could refuse the new leader
for good. A change now has its epoch, a later log overrules a host's revocations, and both files are rewritten once the host has caught up.
A second fork that ended at the position of an earlier one was not saved, so a fork's name now has its last record's digest.
A first version of the fix left a host stuck whose *pending* record had the position of one of the leader's; it now takes a snapshot.

**Limit.** After a recovery under 0.5, the abandoned history still wins if it meets no majority of the other one. The others then save forks.

**Tests.** `replication/test_histories.py`, four planted bugs of the simulation, and the scenario `recoveries`.

**Cost.** Positions have 16 digits before the point after a recovery.
