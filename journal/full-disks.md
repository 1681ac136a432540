# Keeping a full disk recoverable

Testers (models) stopped clusters in eight ways that involve disk space. There were two causes: freeing space needed space, and sweeps, snapshots, forks and log copies were written without a budget.

## Deleting without space

| Option | Verdict |
|---|---|
| Bound a purge step by bytes | Rejected: stored entries would replay differently, and a returning host still deletes everything at once. |
| Write a checkpoint in several transactions | Rejected: a crash between them leaves rows that do not match the checkpoint's checksum. |
| Neither overwrite nor move pages in the deleting commit, and shrink afterwards | Chosen. Deleting 15 MiB writes under 1 MiB of log, and a step of shrinking under 6 MiB. It needs no new format. |

The first version shrank only above 256 KiB of unused pages, to spare the ordinary checkpoints two syncs. Small deletions then freed nothing, which an existing test showed. A checkpoint that reduces the sweeps' rows now always takes one step.

## The reserve

A release frees 8 of the 32 MiB, because another program may take whatever is free. The host allocates it again after 15 s, or as soon as the deletion has freed more than the reserve.
The leader refuses bulk entries, before ordering them, unless a majority has its whole reserve. Elections and users' requests pass.

A stopped host keeps the reserve and etcd's files, [so that it can start](bugs/ledger/stopped-host-cannot-start.md). A local cluster deletes them, or every output directory of `qpunet run` would keep 155 MiB for each host.

## A snapshot without a copy

| Option | Verdict |
|---|---|
| Stream rows from a read transaction | Not built: the receiver and backups would need a second format. |
| Stream the main file while a read transaction keeps checkpoints from changing it | Chosen, for a source without space for a copy. The receiver cannot tell the difference. |
| Read that file in the agent | Rejected: closing any descriptor of it releases the agent's POSIX locks. A subprocess reads it, and also verifies it. |

A copy remains the usual way, since an open stream keeps the write-ahead log from being reused for as long as its receiver takes.
