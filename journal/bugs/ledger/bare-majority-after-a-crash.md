# A bare majority did not resume after its processes crashed

**Found by** a model's comparison of the promises with the brief.

**Symptom.** With one of three hosts lost, a restart of either other one stopped the cluster until `cluster recover`.

**Cause.** A restarted host could not show that its disk was current. Nothing on that disk can: two hosts of three, one lagging and one rolled
back, have exactly the files of two correct hosts from an earlier moment. So after a *reboot* no safe rule exists, and the wait stays.

**Fix.** A crash of a process leaves the machine's memory. Each host keeps its last position and promise in a file in `/dev/shm`, written before
any reply that depends on them. A disk that reaches this high-water mark has lost nothing, and a majority of such disks may start an epoch. The mark is
void from a start that misses it, or from a reload after damage, until a leader admits the host again. A missing mark only means a cold start.

The protocol already assumed that memory is not rolled back, since a running host counts as admitted. One assumption is new: a mark does not
see what its host does on another machine. If the host moves, and its old copy is then started on the first machine before a reboot, that copy
passes as current. The promises state this.

**Tests.** `test_bare_majority_resumes_after_a_crash_but_needs_the_operator_after_a_reboot`, and
`test_damaged_host_does_not_form_a_majority_with_a_lagging_one` with and without a reboot. The simulation keeps the mark through a kill and
erases it at a power loss; the script `old-disk-passes-as-current` fails if the comparison is removed.

**Cost.** One write to memory for each record, and 4 KiB for each host outside the data directory. A later start deletes the marks of deleted hosts.
