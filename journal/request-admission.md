# One user's requests and connections

## Requests

The only limit was 200 requests a second, checked after the read barrier. A request can cost the event loop
milliseconds, and one commit wakes every watcher at once. Replays shared one queue of 4 slots.

`python -m faults run busy-user --seconds 30` sends one user's 300 watchers of a 300-configuration sweep, and
then 32 replays of 48 MB, to the leader, and times another user there. Medians of alternating runs on a
32-core machine at a load of 45 to 60:

| | 21da57e | Slots only | Slots and pauses (chosen) |
|---|---|---|---|
| Read, alone | 5, 8, 5 ms | 8 ms | 6, 7, 5 ms |
| Read beside the watchers | 17.1, 15.9, 0.54 s | 19 ms | 9, 8, 5 ms |
| Small replay, alone | 71, 71, 84 ms | 74 ms | 73, 87, 76 ms |
| Small replay beside the replays | 14.0, 16.1, 15.9 s | 66 ms | 83, 76, 68 ms |
| The busy user's first 300 progress replies | 6.9, 8.3, 6.5 s | 9.1 s | 12.9, 12.1, 11.4 s |
| The busy user's first 32 replays | 20, 24, 20 s | 39 s | 32, 34, 40 s |

The last two rows include starting the clients, and are the price: the busy user is 1.4 to 2 times slower on one
host. Clients choose hosts at random, so the usual case has three times the slots.

- **Slots** give most of the gain. A long poll leaves its slot while it waits and queues again afterwards, which
  spreads the burst after a commit. A slot ends when the reply starts, so a suspended client holds none.
- **Pauses** halve what remains. A released read slot stays unused for a multiple of the loop's CPU time while it
  was held. The multiple grows with the queue, so a user with no queue is never slowed.
- Writes have 32 slots and no pause, since concurrent ones share a disk sync.
- A replay's reply is now mapped rather than copied, sent in pieces, and computed at the nodes' priority. These
  three were not measured by themselves.

Not built: 429 above a count of open requests, because a refusal costs almost as much as a reply and comes back;
and a turn for each resumption of a handler, because a handler may hold a shared lock while it waits for its turn.

## Connections

With 512 files, 612 idle connections to the HTTP port made 21da57e reset new clients and run out of descriptors.
uvicorn's `limit_concurrency` does not help: it acts on a complete request, and TLS handshakes are invisible to it.
Refusing new connections when full would protect the agent but lock everybody out. So the listener accepts itself,
and evicts from the address or user that holds the most.

The first fix covered the HTTP and RPC ports. The scenario opens every listening port of a host, and showed that
the nodes' TLS ports had the same fault. etcd's ports are its own; losing a member there is repaired like any other.
