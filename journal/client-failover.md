# Client failover and repeated submissions

## A paused host

A dead host refuses the connection, so the client moves on at once. A paused one accepts it and never
replies, and only a timeout reveals that. A live host may take about 10 s to decline during an election.

Measured as one `list_sweeps` on a three-host cluster whose first endpoint's agent has had SIGSTOP. Single
runs, on a shared 32-core machine.

| Timeout for a reply | Time of the read |
|---|---|
| Always 15 s, so that a live host is never abandoned | 15.07 s |
| 2 s on the first pass over the hosts, then 5 s, then 15 s (chosen) | 2.01 s |

Every request is idempotent, so abandoning a live host costs only repeated work. Requests that are slow by
design (long polls, uploads, replays) add their own allowance. A replay's allowance is half an hour, so a
quick request first selects a host that answers. The first endpoint is random; before that, every client of
a group used host 0.

Not built: hedged requests on a second connection. They would cut the 2 s further, but need threads in a
synchronous client.

## What makes a retried `submit` the same sweep

A person retries by running the command again, so the key cannot be random. It is a hash of the expanded
content. With that alone, a cancelled sweep could never be submitted again, so the key also has an attempt
number, and the client takes the first attempt that is neither cancelled nor failed. The first version looked
those up in `list`, which misses a sweep older than the newest 1,000; it now asks for the sweep itself.

`Client.submit` uses a random key. Its retries are inside the call, and a benchmark that submits the same
sweep twice must not get the first one's results.

## Heartbeats replace the allowances

The allowances were wrong. A host that paused *during* a replay held `get_samples` for the whole half hour
(`paused-replay` at 21da57e: no reply when the harness gave up after 120 s). And a busy host was abandoned
after 2 s although it was working, so every slow request was sent again to a host that was already too busy.

| Option | Verdict |
|---|---|
| A replay as a job that the client polls | Not built. It helps one route, and the host must keep results for a client that may never return. |
| Probe `/health` on a second connection | Not built. It needs a thread or a private hook of httpx, and misses a dead first connection. |
| The host sends `102 Processing` twice a second | Chosen. httpcore skips interim responses and restarts its read timeout, so one 2 s timeout serves every request, and the allowances are deleted. The paused replay returns in 3.6 s. |

Heartbeats are sent only on request, because `http.client` takes a 102 for the final response. They would also
keep a client on a host that is alive but cut off, so such a host declines after 2 s, with its reason. That is
how a waiting `run` can print "run `qpunet cluster recover`": before, the client's timeouts expired ahead of the
host's, and it learned only "timed out".

## SIGTERM

uvicorn answers a cancelled handler with 500, which the client took as final. A stopping host now answers 503,
and the client also retries a 500, up to the third. What remains visible is a delay. It is measured by
`rolling-restart` as a submission and a read that start with the signal, at a load of 28 to 62 on 32 cores.

| Cumulative change | Restarts | Median | Worst |
|---|---|---|---|
| 503 and retries | 3 | 0.84 s | 1.67 s |
| A follower probes the leader when a peer's connection closes | 9 | 0.84 s | 1.65 s |
| SIGTERM to etcd, and 0.15 s for it to end (removed) | 15 | 0.53 s | 1.18 s |
| `maintenance/transfer-leadership` instead | 12 | 0.42 s | 0.63 s |

The probe shortened only the leader's restarts, from 0.8 and 1.7 s to between 0.06 and 1.5 s. The longest delays
came with a *follower*, which pointed to etcd's own election. SIGTERM looked like a gain, but timing etcd showed
that it takes 1.0 to 1.5 s to end, so that row is probably noise.
