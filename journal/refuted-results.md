# Results that a worker got wrong

## Problem

A bad worker must never fail a configuration, but two cases did: another machine contradicted a batch or run that it had
committed, or no other machine could rebuild its plan after that had shots. The worker also kept getting leases.

## Options

| Option | Verdict |
|---|---|
| Compute every worker's batch twice before it counts | Not built. It halves the throughput. |
| Subtract the wrong batch | Not built. The ledger keeps sums and maxima, not single batches, and the worker's other batches are as doubtful. |
| Reset the configuration | Not built. `committed_shots` would fall, against P4. |
| Reset it, and let readers show a snapshot | Not built. Every reader of statuses, sums, digests and plans would need to know. |
| Replace only the plan, if a host's has equal digests | Not built. It covers neither a wrong batch nor a plan that differs. |
| Run a hidden second configuration, and copy its rows at its end | Chosen. |

The hidden *replacement* has a negative index. The scheduler and the executors treat it as any other configuration, and
no reader sees it. A delayed result of the old attempt has the old key, so it cannot count. The price is that all shots
run again and that progress stands still meanwhile.

Three conflicts with the promises remain, and each arises only from a result that is known to be wrong:

- A `completed` configuration returns to `running`. Staying `completed` would present wrong counts as final.
- With `max_errors`, the right counts may reach the limit sooner. The replacement still runs as many shots as were shown.
- A cancelled configuration is not run again, so it becomes `failed`.

An estimate needs no replacement, as its runs are stored singly. They are deleted, and it withdraws its figures but
keeps its `run_count`. Two hosts that disagree still fail the configuration: neither is more trusted.

## Finding the worker

Storing each batch's worker in the ledger would add a row change to every commit, for a rare event. A second result
arrives soon after the first, so each host instead remembers the senders of its last 32,768 results. A host that restarts
forgets them; the counts are then still corrected, but the worker stays. A worker is excluded only if the host's replay
equals the other result, since a replay that equals neither may mean a wrong plan or a host without enough memory.

## What failed

- The first version kept a dispute only in the memory of the host that had received the second result. Its crash would
  have left the wrong counts for good. Disputes are now ledger rows that the leader settles.
- After a restart of an estimate, the scheduler still took `run_count` for its committed prefix and never ran those
  runs. The ledger's tests passed; a test with real workers found it.
- The test of a disputed batch could let the second worker commit a batch that the first did not hold. That worker now
  runs only a batch that the first has marked.
- Only the sources of reuse were searched for a refuted batch. That missed a second completed copy, and one that ended
  while the dispute was open. Each reuse key now lists its last 256 ended configurations.
- Discarding a plan whose batches were all held for `max_errors` left them on offer, and the new plan reused them.
- A replacement that had passed `max_errors` was offered as a prefix, so a later configuration stopped too late.
- A host's run deleted the refuted one before the leader could look up its sender. A dispute now stores both.
- The discarding of an excluded worker's other results was tried once, so an election could lose it. It is now retried.

Not covered: a wrong tally with the right shots, since not every decoder is bit-identical, and finished estimates of
other configurations that share a refuted run. A leader that cannot replay at all upholds a worker's dispute.
