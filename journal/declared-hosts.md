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

Release 0.4's one-host directories must open, and its early images equal them in every byte. The first version let both serve, and told operators to delete
such images. That was weaker than 0.4, whose record in the home directory stopped some of them at the start.

No file can tell the two apart, so the operator does. A host from `init` or `join` leads as the only voter only with a declaration, which `init --single-host` and
`up --single-host` store. An undeclared image is then an old disk like any other: it counts as one, and catches up by itself. A directory from `cluster up` needs none, since no other machine can join it.

| Where to declare | Verdict |
|---|---|
| `cluster recover` | No. The other hosts advise it when one is missing, so an operator would run it on the image. |
| Refuse in the launcher, by `membership.json` | No. That file lists hosts without a vote too, and the image could not catch up. |
| The version of `host.json` | No. The repair of a lost `identity/` would declare it by accident. |
| A file beside `join.json`, read by the election | Chosen. |

A wrongly declared image refuses every other host's heartbeat and promise, and stops serving. Letting it store the caller's promise is worse: after a restart it would
lead above the real cluster's epoch, and win.

## Join files

A join file holds a key and a certificate for one name and address, so the existing revocation of certificates also voids it. The join secret and the updates of `join.json` are gone.
Declared hosts' certificates are in the first record. Otherwise the removal of a host that never ran would revoke nothing.

At first, a later host added itself with its file. An unused file could then not be revoked, and a member's spare file brought it back after its removal.
A host that 0.4 had refused for an outdated secret would have joined after the upgrade too, since it had signed its own certificate.
Now `join-file` adds the host without a vote and registers its certificate before it writes the file, as `etcdctl member add` precedes a start. No host of several machines adds itself.
An expiry date was rejected, because it rests on a clock. Revoking by file was too, because a lost file is the one to revoke.
The cost is that a declared host counts as down until it joins or is removed.

A signing request from the new machine would keep its key from travelling, but needs a second copy step for each host.

`init` commits all keys to one file in the data directory, hands them to `--keys-dir`, and then deletes that file. A repetition after a kill therefore
never adopts an `authority.json` that it finds in `--keys-dir`, which after a restore could be the former cluster's.
A cluster of one machine keeps `authority.json` in its directory: that directory is the whole cluster, and `up --hosts` needs the key.
