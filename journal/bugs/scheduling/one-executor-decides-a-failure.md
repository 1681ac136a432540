# One executor's guess ended a configuration, or kept it waiting for ever

**Found by** testers, which are models, on real clusters.

| Trigger | How it showed |
|---|---|
| The subprocesses of one host of three get SIGSEGV | 7 of 9 configurations `failed` for good |
| A host's `TMPDIR` fills under a plug-in with `decode_via_files` | `failed`; on an only worker, `running` for ever |
| A decoder node with 54% of the memory limit is killed four times | `failed` |
| QPU nodes reach `ulimit -n` | 23 to 31 of 36 configurations `failed` |
| A cleaner deletes the nodes' sockets | `failed` on a host, `running` for ever on a worker |
| A plug-in opens a missing file, and hosts have `--cores 0` | Retried for ever |
| A compilation is always killed above 400 MiB | 101 attempts in 150 s, without an end |
| A host restarts with a missing decoder or a higher limit | The work that waited for it kept waiting |

**Cause.** Nodes, their fork server, attempts, subprocesses and their pool each guessed whether a failure was the machine's, by different rules.
One host's guess was final. The leader kept failures by machine name, which three hosts share and which outlives a restart.

**Fix.**

- `support/processes/failure_causes.py` has the only classification. In qpunet's own code every `OSError` is local. A plug-in's is local by its `errno` alone.
  A lost frame, and two attempts with different records, are local too. An unexpected exception of an executor no longer is.
- `control/scheduler/failures.py` counts by executor session. A failure ends the work once two machines and most capable hosts have had it, or every capable executor.
  A second executor would not be enough: two of five hosts are a minority, and the hosts of one machine share their nodes.
- A failure bars its executor for 60 s, doubled at each expiry, unless only a restart can help. A failing host is also kept from the rest of the sweep for up to 8 s.
- Kills count as a lack of memory only after 10 in a row (40 of a node), if the later half were all at about one size, 128 MiB or more above the size at the fork.
  A killer that acts at a fixed interval on every host can look the same. The kernel's counters would miss killers such as earlyoom.
- Mapped files keep no descriptor. A node without its socket is replaced, and an agent without its socket directory restarts.

**Cost.** A configuration that fails or is refused runs twice instead of once. One that exceeds a host's memory limit runs once on each host.

**Tests.** `tests/scheduler/test_failure_verdicts.py`, `tests/worker/test_subprocesses.py`, the tests of plug-ins, kills and sockets in
`tests/gangs/test_gang_faults.py`, and that of descriptors in `tests/test_arrays.py`.
