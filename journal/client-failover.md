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
