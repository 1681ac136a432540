# Replication and storage of the ledger

## Problem

Every batch must be synced on a majority of up to 128 hosts before it is visible. A small job wants its
first result within 1 s, the leader may use half a core, and a restart with 100,000 finished configurations
may take 30 s. Figures are from `python -m benchmarks.cluster.ledger` on a shared machine, single runs.

## Getting records to the hosts

| Option | Verdict |
|---|---|
| Every host watches etcd | Not built. Earlier measurements had 128 watchers raise write p99 from 11 ms to 198 ms, and watches in 3.4 can lose events. Acknowledgements would need a second channel anyway. |
| The leader pushes over one TLS connection a host | Chosen. The same message is the heartbeat, the acknowledgement and the confirmation of reads. |

The cost is one request per host per round, so the leader pauses 0.6 ms for each host beyond ten between
rounds. Small clusters have no pause, and commit in 10 to 17 ms. At 128 hosts a commit takes about 0.25 s,
which is nothing against a batch, and the number of requests no longer grows with the load.

At 128 hosts and 20 commits and reads a second, the leader first used 0.43 cores. Every answer sorted all
hosts' positions, and answers from hosts a little behind read their record back from SQLite. Counting once
for many answers and keeping 32 applied records in memory, measured together, gave 0.34 cores. In that run the
median commit rose from 190 ms to 245 ms, and the median read from 77 ms to 191 ms. A longer pause would lower the
CPU use further at the same kind of cost.

With real batches that was not enough. [Scaling](scaling.md) has the relays that followed.

A follower answers within 0.25 s even if its disk has not synced yet. Otherwise a majority of slow disks
would look like a lost majority, and the election that follows needs those disks too.

## Blobs

A host syncs a record only after the record's blobs, so one acknowledgement covers both, and joining and
catching up need no second notion of "complete". Alone, that would let one decoder model hold up all later
commits while the leader sends it to everyone. So the submitting host first has a majority fetch the blob
from itself. Storing each blob on a majority only was rejected: it needs repair and its own accounting for
membership changes, and saves at most half.

## The replica

| Option | Verdict |
|---|---|
| Apply each entry in SQL | Not built. Totals exceed 64 bits, and each commit would rewrite and sync them. |
| All state in memory, with periodic snapshots | Not built. 100,000 finished configurations are 1.8 GB even compressed. |
| A synced log, and a state that buffers its changes and checkpoints each second | Chosen. One `fsync` a record; memory holds sweeps, active statuses and bounded caches. |

Rows are compressed JSON, because MessagePack stops at 64 bits. A finished reference configuration is 18 KB
on disk: plan 10 KB, totals 3 KB, batch digests 1.4 KB. Digests are stored in pages of 256 from the start, so
finishing a configuration copies nothing.

SQLite's integrity check does not cover the contents of rows. Each row therefore has a checksum, and the
checkpoint holds the XOR of them all, which also reveals a missing or old row. Verifying all 1.8 GB at every
start makes a cold start take 5.8 s, against 2.4 s with a small file.

Checkpoints first encoded their rows in the writer thread, under the lock that the log needs, with two
statements a row. Submitting sweeps of 300 in a row then had a worst latency of 709 ms. Encoding on the event
loop in slices before taking the lock, and writing 200 rows a statement, gave 224 ms.

Cancelling 10,000 queued configurations blocked a host for 0.7 s on a loaded machine, too near the 1.25 s
that deposes a leader. It read every status back from SQLite and did `Counter` arithmetic for each. Using the
statuses in memory and plain dictionaries, applying it takes 0.08 s (timed alone, without the agent).
