# Hosts that cannot start, and clusters that several commands share

Each row was reproduced at 21da57e first.

| Fault | Seen | Cause | Now |
|---|---|---|---|
| Cache deleted, agents restarted in turn | "epoch is starting" still, after 120 s | The etcd program was in the cache. | The watchdog keeps it open, and agents run it through `/proc`. |
| etcd 3.4.16 beside 3.5.1 | No third voter after 120 s | Without its 3.4 member, etcd upgrades itself to 3.5 and refuses 3.4. | A new epoch, whose etcd starts with both: complete 5.8 s after the host is let back. |
| `ulimit -v` of 0.5 to 8 GB | `run` printed nothing for 50 s | etcd maps 10 GiB for its default quota, but 1.1 times any other. | The quota is a tenth of the limit. A small sweep runs with 0.7 GB. Below that, `run` names the limit in 3 to 5 s. |
| `ulimit -n` of 40 to 128 | The same | An agent connects to each node, and etcd needs 150. | Refused in 1 s, with the number needed. |
| `ulimit -f`, `ulimit -d` (new cases) | | etcd's 64 MB log; thread stacks | Named in 10 s and 2 s. |
| Read-only home | "exited with status 1" | Lock files and kernels are in the cache. | A private directory under `TMPDIR`. A cold `run` took 62 s, mostly compiling. |

For the deleted program, installing it again needs a network that a running cluster otherwise does not, and a
copy adds 31 MB to each output directory and fails on `noexec`. Neither was built.

The file limit refuses 256 on 32 cores, with which a tiny sweep did run. It left no room for clients.

**Naming the cause.** The coordinator of an epoch counted as its own leader, which hid its error from every status.
The error now travels with the next attempt's promise requests. One failed start of etcd is not reported, because
another host's crash causes those; two within 30 s are. `broken-etcd` shows the cause after 1.1 s on one host, and
3.5 s on all. A host whose member fails while the cluster works is `degraded`: 503 on `/health`, but `run` only
warns, since a taken etcd port should not stop a sweep. Native libraries abort without an exception, so the
watchdog takes the last line of the log that is no JSON record, and adds the limits that are set.

No distribution at hand packages etcd 3.5, so the test emulates its refusal. The figure above is with the real program.

## Two `run`s in one directory

The watchdog stopped with its parent. Now each user holds a shared `flock`, and the watchdog stops when it can take
the exclusive one. The kernel releases the lock of a killed user, and the watchdog keeps its own while it stops, so a
new user cannot join a cluster that is ending. A list of process IDs would need both by hand.

`run` cancels an interrupted sweep only if it came from the same sweep file and no command waits for it. Cancelling
every other sweep of the directory would also end those that someone submitted there on purpose, so they are named.
