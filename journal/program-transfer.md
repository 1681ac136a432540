# A host that rebuilds different programs

## Problem

Hosts rebuild a plan's programs from its recipe. One host with another library version could lower it to other
bytes. It then failed the whole configuration for good, although every other host could have run it.

## Options

| Option | Verdict |
|---|---|
| Replicate the programs as blobs | Every host would sync every plan's programs, for a case that should not occur. |
| Leave the configuration to the matching hosts | The scheduler would need a list of exclusions that survives a leader change, and `samples` would still fail on that host. |
| Fetch the files after a mismatch | Chosen for 0.2 (commit e535cc0). It costs nothing until a digest differs, and the scheduler knows nothing of it. |

Caches are emptied at every start, so "no host has them" does not mean that none can build them. The host first asks
for cached copies, and then asks its peers one at a time to rebuild. It fails the configuration only when all have
answered no. While one is unreachable it returns the lease, and compiles again at its next attempt; that loop is
wasteful, but it keeps a fault from changing a result.

The decoder and the reference sample do not depend on the programs, so the mismatched build's copies stay, and the
agent needs no subprocess to finish the directory. Programs of another engine version are not fetched, because this
host's nodes could not run them.

## With workers

The scheduler now keeps exclusions anyway, for machines that lack memory or a decoder. So the second option became the
cheap one, and the transfer was deleted. A host that cannot replay a batch replies 503, and the client asks another.

Sending programs to every worker, instead of rebuilding them, was measured on one reference configuration of 52 QPUs:

| | CPU seconds | Bytes | Compressed |
|---|---|---|---|
| Programs, from the serialized plan of 5 kB | 2.7 | 53 MB | 16 to 18 MB |
| Decoder tables, from the model of 105 kB | 0.55 | 36 MB | 15 MB |

The guess was that repeated rounds would compress to about 1 MB. They do not. 1,000 workers that each need one
configuration would fetch 18 GB, which three hosts with 1 Gbit/s each send in 48 s. Rebuilding takes 3.3 s.
