# Three blocked etcd members stopped seven hosts

## Problem

With a firewall on the etcd ports of three of seven hosts, nothing was committed, although cutting those hosts off entirely was tolerated.
Their agents answered, and their etcd processes ran, so their reports looked healthy. Each new epoch took the first five hosts by name, of which three were blocked.
In the test, where those members run but never answer, 8 epochs failed within 100 s.

## Options

| Option | Verdict |
|---|---|
| The coordinator probes each member's port, and remembers the failures | Not built. It misses blocked peer ports, and each new coordinator starts without the memory. |
| Rotate the list by one host for each epoch | Not built. It ends, but a long run of blocked names takes as many attempts. |
| After a failed epoch, shuffle equally good hosts with the epoch as the seed | Chosen. It needs no state or diagnosis. With three of seven blocked, 15 of the 21 choices work. |

Safety does not depend on which voters run etcd. The whole test now takes 26 and 31 s in two runs. The first attempt still uses the old hosts, and each failure costs about 15 s.
