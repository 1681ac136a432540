# A backlog and faults on 200 real workers

## The question for real machines

The figures for many workers come from simulated ones on one machine, which move no real programs and audit nothing. The two runs on 125 real workers had one sweep and no fault.
So three things are unknown, and no run on 32 cores can show them:

1. With hundreds of real workers and a backlog of 40 users, do file transfers and real audits keep the simulated use, committed shots, read latency and memory?
2. When the leader's machine loses power, with its unsynced writes, how long do commits pause while hundreds of workers reconnect over a real network? Does any count fall?
3. Are the digests that they commit equal to those of one machine?

The load on the hosts grows with the number of workers and leases, and not with their cores. So the smallest cluster has 200 workers of 2 cores, three hosts and a client.
