# Scaling to 128 hosts

## Problem

The control plane had run on one machine and on five. The targets at 128 hosts of 8 cores are 85% of one
host's throughput per core, a leader under half a core, and recovery within 30 s from losing a tenth of the
hosts. [docs/scaling.md](../docs/scaling.md) has the results. Figures here are single runs.

## Idle machines copied the same configuration

Found in simulation, before any machine started. A sweep's cost is unknown at first, so 38 of 128 hosts
took eight configurations each. The other 90 then all rebuilt the first configuration that had batches
left, for about one batch each. Simulated: 300 configurations of 62 batches of 11 s, with 5 s a
compilation; the ideal is 201 s.

| Policy | Compilations | Time |
|---|---|---|
| Copy the first configuration with enough batches | 8,217 | 255 s |
| Copy the one that would finish last | 1,638 | 222 s |
| Also: a machine takes about its proportion of a sweep | 785 | 221 s |

## Joining

Changes of membership take a lock, and outlive their caller's timeout. Every retry queued one more, with a
round of confirmation. By arithmetic, 120 hosts retry faster than the leader confirms. Retries now share
the pending change, and 119 hosts joined in 40 s. The old code was not run at that size.

## Offering blobs brought the cluster down

One sweep worked at once, with 384 plans committing together. Forty sweeps, with 1,024, did not. About 25 s
after the submissions the leader lost etcd by timeout. Three epochs began in the next 50 s, and service had not
resumed when the cluster was stopped. No confirmed sweep was lost.

The former leader's profile showed `_distribute_blobs` and the creation of tasks, in a process of 1 GB. Each
attempt of an append offered its blob to all 128 hosts. Without a leader an attempt fails at once and
repeats after 50 ms, so eight plans a host kept calling every host, and that load timed out the elections.

Now an append offers its blobs until a majority has them and not again, never without a leader, and a host
distributes two at a time. The three changes were measured together: the same backlog ran with one leader
throughout, while the hosts copied up to 767 MB a second.

## The leader's CPU: missed

The scheduler was sized for 100 batches a second. The engine delivers 238.

| Run | Leader's agent | Progress request |
|---|---|---|
| 32 hosts | 0.48 cores | |
| 128 hosts | 0.57 | 0.56 s |
| 128, a third of the replication rounds, and no report after a commit | 0.57 | 0.94 s |
| 115, a quarter of the batches | 0.51 | |

The first guess, from 32 hosts, was that the number of replication requests dominates. Pausing three times
as long changed nothing but latency, and throughput went from 93.0% to 93.6%, which is noise. It was
dropped, and is `experiments/busy_pacing.patch`.

Equal figures were the clue. `/proc/PID/schedstat` showed the leader running for 3.8 s and waiting for a
core for 4.2 s of 8 s. It is saturated, and 0.57 is its share against 32 nodes at niceness 3. Rounds and
groups stretch to fit, so a saving appears as lower latency or not at all until demand falls below that
share. Neither change did that alone; the two were not tried together.

The profile is flat: TLS and socket writes 23%, decoding each entry twice 9%, reports 6%, encoding 6%, and
applying 5%.

## What would break first at 10,000 nodes

Not measured. At 8 QPU nodes a host that is 1,250 hosts, and about 2,300 batches a second.

1. **Replication from one leader.** Its bytes grow with batches times hosts: 76 MB a second at 128 hosts,
   300 MB at 256, and 7 GB at 1,250. The leader is already saturated at 128. Records are hash-chained, so
   followers could fetch them from each other and verify them against the head that the leader sends.
2. **Every host stores every decoder model**, over connections between all pairs of hosts. A full backlog
   would bring each host about 25 plans a second. Only the hosts that run a configuration need its model,
   apart from durability.
3. **Every host applies every commit.** From 1 to 128 hosts an agent grew from 0.06 to 0.18 cores, which
   extrapolates to more than its one event loop. Hosts would have to fold many batches into one entry, or
   the ledger would have to live on a few hosts.
4. **Fixed timeouts.** The pause between rounds is 0.6 ms a host, so with the heartbeat it reaches the
   leader timeout of 1.25 s near 1,700 hosts. An election's poll allows 0.5 s for all hosts.

Shot data never leaves a machine at default settings, so the data plane is not on this list.

Under the 40-user load `cluster status` showed 0 CPU seconds for every user. It shared the 0.1 s that
reads of results wait for the leader, which is the likely cause, and now waits 1 s. That was not run again
at this size.
