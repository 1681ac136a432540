# What the ledger assumes about etcd and SQLite

## Problem

The ledger was tested against real etcd and SQLite, but never read against their sources. Tests show only
the conditions that someone thought of. Each row below is an assumption, with the file in which it was
checked. A row in bold was wrong; unless it says otherwise, its test failed before the fix.

## etcd

Read at tag v3.4.16, with the branches release-3.5, 3.6 and 3.7 where they differ.

| Assumption | Source | Finding |
|---|---|---|
| **A peer's connection comes from its own address** | `checkCertSAN` in `transport/listener_tls.go` | etcd compares the source address with the certificate, but does not bind it. Three hosts on secondary addresses never founded an etcd. The check is now off; its flag loses `experimental-` in 3.6. |
| **Any `etcd` on `PATH` will do** | `etcdmain/config.go` at v3.3.25 | 3.3 has neither `--pre-vote` nor `--unsafe-no-fsync`, which came in 3.4.10. The version is now checked. Tested with a script that only prints a version. |
| Every flag exists in 3.4 to 3.7 | `etcdmain/config.go`, `embed/config.go` | Yes. `--max-snapshots` is announced to go in 3.8, so that is the upper limit. |
| The gateway uses the protocol's field names, and omits defaults | `embed/serve.go` | Yes: 3.6 and 3.7 set `UseProtoNames` and not `EmitUnpopulated`. It refuses a client certificate with a common name only if authentication is on. |
| The `hasleader` header makes a member without a leader refuse | `v3rpc/interceptor.go` | Yes, for unary calls too. |
| A learner serves no request of ours | `isRPCSupportedForLearner` | Yes, apart from the status. Its endpoint is left out. |
| One learner at a time; promotion can fail and be repeated | `membership/cluster.go`, `PromoteMember` | Yes. A follower forwards it, and the learner needs 90% of the leader's index. |
| A member can be removed while another is down | `mayRemoveMember` | Yes, without the strict check. |
| The member list is current | `v3rpc/member.go` | Not necessarily: we do not ask for a linearizable one. An old list can cost a member or an epoch, but no record. |
| A request fits | `DefaultMaxRequestBytes`, `DefaultMaxTxnOps` | Yes: 512 KiB of 1.5 MiB, and 2 operations of 128. |
| Compaction every 5 s is possible | `v3compactor/periodic.go` | Yes, on the leader. No read uses an old revision, and there are no watches or leases. |
| The 2 GiB quota cannot stop the cluster | `quota.go`; a real `NOSPACE` alarm | Writes fail, and the hosts start an epoch with a new etcd. Now a test. |
| Another cluster's members at the same ports are harmless | `rafthttp/http.go` | Yes: the cluster ID is compared first, also before the "member removed" reply that would stop a member. |
| etcd is small | `DefaultSnapshotCatchUpEntries` | It keeps up to 7,000 requests in memory, and 3.4 has no flag for that. Only a long run of very large plans would matter: 3.5 GB at the chunk size. Not changed. |

A transaction that times out may still apply. That needs nothing from etcd beyond atomicity: the comparison is
with a hash-chained head, which never recurs, and a failed comparison returns the head, so a retry recognises its
own record. A late chunk has the record's digest in its key, and the next trim deletes it. For the same reason a
stale read of the head can only fail a later comparison.

3.4.16 and 3.4.23 were run. No build of a later series was available from conda-forge or Debian 12, so 3.5 to 3.7
are accepted on the strength of this reading alone.

## SQLite

Read at version 3.40.1, which is also the one that was run, through Python 3.11.

| Assumption | Source | Finding |
|---|---|---|
| **After `close`, the main file is complete** | `sqlite3WalClose`, `sqlite3PagerClose` | A failed checkpoint is not reported. A snapshot is renamed without its log, so it would have lost this host's promised epoch. It is now checkpointed explicitly. The test limits the file size. |
| **What a restarted process reads is on the disk** | `walIndexRecover` | Recovery syncs nothing. A commit that was killed before its `fsync` is visible, and the host would count it as durable. The log, its directory and the blobs' directory are now synced at opening. Not tested: that needs a power loss. |
| **Connecting to a deleted file fails** | `pagerOpenWalIfPresent` | It creates an empty database and deletes the log. A snapshot or backup taken then was empty. Connections now use `mode=rw`. |
| **Corruption always looks like corruption** | 3,376 files with one damaged byte | 18 stopped the host for good: byte 18 makes the file read-only, and bytes 60 to 63 hold our format version. One is left, which looks like format 3 and is refused by name. |
| **A lock of another program is a passing error** | A second connection with `BEGIN IMMEDIATE` | After the 5 s timeout, the error skipped the code that restores the replaced records and marks the disk as unwritable. |
| A damaged log is detected | `walIndexRecover` | No: it ends silently at the first bad frame. That is a rolled-back disk, which the promises allow for. They now say so. |
| A new log's directory entry is synced | `UNIXFILE_DIRSYNC` in `os_unix.c` | Yes. |
| An unreadable sector is not taken for a full disk | `unixRead` | Yes: `SQLITE_IOERR_CORRUPTFS` becomes `SQLITE_CORRUPT` in `vdbe.c`. |
| A snapshot's connection may outlive the file's replacement | `databaseIsUnmoved` | Yes: it then neither checkpoints nor deletes the new log. |
| `VACUUM INTO` keeps `auto_vacuum`, and accepts an empty file | `vacuum.c` | Yes. Callers sync the copy themselves. |
| A statement has few enough variables | `sqliteLimit.h` | 800 of 32,766. Integers are indices and 63-bit checksums; counts are JSON. |
| The WAL-reset race, fixed in 3.51.3, does not apply | Third-party summaries of SQLite's notice | It needs two connections that write or checkpoint at once. One connection does both, under one lock. |

Python's `sqlite3` begins a transaction only at the first write, so the `SELECT` of the old checksums precedes it.
That is safe with one writer. Each connection is used by one thread at a time.
