# Declared hosts, and join files for one host

## Problem

A cluster began as one voter, and grew. A machine image from that time equals a cluster of one host in every byte, so it acknowledged
sweeps by itself. Epoch generations, a fence on every call, a record in the home directory and a client header narrowed the window,
but the test with a whole rolled-back machine stayed an expected failure. Each host also kept the authority's key, so a removed one could sign itself a new certificate.

## Options

| Option | Verdict |
|---|---|
| Declare only a count, grow as before, and refuse clients until a majority votes | Rejected on paper. The image still starts epochs alone, and can admit fresh hosts until it has its count. Its epochs could pass the real cluster's, so the generations would have to stay. |
| Declare names and addresses, and let all of them vote from the first record | Chosen. It is etcd's static bootstrap. Every ledger that ever existed needs two hosts. |
| Put the initial ledger into the join file | No. After a restore it has gigabytes. A declared host copies it from one that has it, with the usual catch-up. |

## When the cluster starts

The plan was to serve once a majority had joined. That loses data with a single rolled-back disk. Of three hosts, A and B start and
acknowledge a sweep. A returns from its first image while B is down, and then C joins for the first time. A and C both hold the initial ledger, and cannot tell this from a first start.

So the first epoch follows the existing rule for a cold start, with no exception: three of three, or five of five. `cluster recover` starts with a
bare majority, and is the operator's statement that no disk is old. `test_declared_hosts.py` runs that sequence. The quorum rules did not change.

The leader refuses to add a host to one voter, or to go below two. Two voters tolerate no failure, but neither is a majority.

## Images from earlier releases

Release 0.4's one-host directories must open, and its early images look the same, so nothing can refuse them at the start. Without the fence, such a
host would count as admitted, and could form a majority with a lagging member. Letting it store the caller's promise is worse: after a restart it would lead above the real
cluster's epoch, and win. So a sole voter refuses every other host's heartbeat and promise, and stops serving. That is one check, and the operator
then moves its state away. The loss against 0.4: it no longer repairs itself, and the record in the home directory no longer stops it at the start. The changelog says to delete those images.

## Join files

A join file holds a key and a certificate for one name and address, so the existing revocation of certificates also voids it. The join secret and the updates of `join.json` are gone.
Declared hosts' certificates are in the first record, and a later host's is registered with its join request. Otherwise the removal of a host that never ran would revoke nothing.

A signing request from the new machine would keep its key from travelling, but needs a second copy step for each host. An unused file from `join-file` cannot be revoked, except by a restore.

`init` commits all keys to one file in the data directory, hands them to `--keys-dir`, and then deletes that file. A repetition after a kill therefore
never adopts an `authority.json` that it finds in `--keys-dir`, which after a restore could be the former cluster's.
A cluster of one machine keeps `authority.json` in its directory: that directory is the whole cluster, and `up --hosts` needs the key.
