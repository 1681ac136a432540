"""Fair share, queues and leases, and the leader's loop that runs them.

docs/scheduling.md has the rules that users see. These are the details.

Shares. CPU time is charged while a lease runs, and a shared timeline is charged once. A user's debt
for idle cores is about 10 s of the cluster, or 30 CPU seconds if that is more. Several machines
allow 90 to 530 CPU seconds, as moving a user to another machine costs compilations. If memory is
short, the long lease that has done the least is revoked, but never a user's only one. A user who is
5 CPU seconds behind compiles beside long compilations. Users share the programs that fit on a disk.
Audits come first: a worker runs one for each compile slot, and a full host one for every 4. A host
commits its users' results in turn. A user whose results wait for the ledger gets no new lease, but
other users do.

First results. A budget may be overdrawn, since a lease's cost is unknown until it ends. It pays for
at most one compilation more than its user's share of cores at once, and for a batch of over 2 CPU
seconds only while it is half full. A user below the median virtual time keeps half of it, unless
that user has later sweeps that would starve. A machine on which one such compilation for each slot
waits gets further ones only for sweeps with half of their shots. Batches use the cores meanwhile.

A *family* is up to 12 configurations of a sweep that differ only in circuit file, basis, noise,
fidelity, coherence times, built-in decoder or shots. A machine compiles a family's members, and
then runs the same batches of all that have one `timeline_digest` in one lease. Each member still
commits, stops, fails and is cancelled by itself. A lease has more batches in a larger cluster, up
to 15 s of its machine.

A machine runs one *serial* family at a time (see `serial_families`), and compiles the next during
its last batches. Users may then be two such families further apart. A family that other users keep
waiting moves to the next machine that serves its sweep (see `family_moves`).

A machine prefers batches that were lost with a machine or a window, whoever's turn it is. Then come
the programs that it holds, a family that no machine has, and last a copy of another machine's
programs. A full machine starts lost batches beside its leases. A worker builds a family for them
only if workers have been living 10 times as long as that takes. Beside its own serial family it
builds no other one for them, unless they end a configuration: that family resumes in its user's
turn, for which its progress so far does not count. Programs that were opened for an audit get no
batches otherwise.

On an empty cluster, each family gets an equal number of idle machines as soon as its search ends.
They divide its plans and audit each other, and an auditor of its plans joins it too.

While workers live under 5 minutes and keep being replaced, they keep their programs, and new
workers serve the users who lag.

The leader grants leases only with the CPU time that its other work leaves of 80% of a core, or with
20% in any case. Beyond its capacity, machines therefore wait in turn for their next leases. It
gives each host a limit of at least 50 workers, and itself the lowest. Beyond that a host sends new
workers on to the others, and also 10 connected ones a second while its loop is saturated.

The planner searches once in a cluster for all configurations that share the search and any optional
decoder, and once more to audit a worker's search. Hosts keep the latest 32 MiB of confirmed search
results in memory, so a restarted cluster searches again.

Slow and failing machines:

- A slower processor is noticed by its batch's rate of decoding, and before that only by an overrun
  of the expected CPU time. An overrun lease runs once more, on an idle machine.
- If all leases of a machine stall, its other configurations move as well, and the timeout is 3 s
  until it computes again.
- A malformed result counts as a worker's failure. Even a host with `--cores 0` compiles or runs one
  batch for a verdict. The hosts of one machine count separately.
- A worker that fails 4 configurations of a sweep in a row leaves that sweep to others for 0.5 to
  60 s, and a host for up to 8 s, or until its next result. After a local failure, it waits as long
  before it tries that work again.
- When the leader changes, hosts keep their leases, held results and verified workers. Audits start
  again at once, and other leases once all hosts have reported theirs.
- A configuration that predates a restore or a host's removal, and that no machine can run, waits
  for that host's successor.
"""
