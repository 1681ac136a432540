# A ledger whose results are final

## Problem

Release 0.4 counted a worker's batch first and audited it later. To undo a refuted batch, the ledger ran a hidden copy of the
configuration and swapped its sums in. The same swap served upgrades. So `errors` could fall and `completed` could return to
`running`, against P4, and with `max_errors` the replaced counts were not those of a fresh run. The repair needed seven tables, and
most of the `bug-refut*`, `bug-rejected-*` and `bug-audit*` entries of this journal are its corner cases.

It also misjudged. If the last worker file was revoked while only workers had a decoder, the hosts' "not installed" was taken for a
wrong plan. In `tests/worker/test_revoked_file_counts.py`, release 0.4 then has 0 of 49,152 correct shots in `results.csv`.

## Design

Audits happen before the commit, on the hosts. The ledger does not know who computed a result. Two things can still happen later:

- A repetition or a replay differs. Every holder of that batch gets a `DisputeCause`, and keeps its counts and final state.
- A plan cannot be continued. The work ends as `superseded`, and the same entry creates a successor sweep.

| Question | Chosen | Rejected |
|---|---|---|
| How does a dispute find the configurations that reused a batch? | An index from reuse key to holders, with one more row for each plan. Holders are compared by digest and batch length. | Deriving the flag at each read: no revision would change, so caches and waiting clients would miss it. A scan reads up to 500,000 plans inside one entry. |
| What becomes of a running configuration that is disputed? | It fails. | Continuing computes a result that analysis omits. An automatic successor would loop on a nondeterministic fault. |
| A new batch differs from another configuration's shared one | The holders are disputed, and the new batch is computed once more. | Failing the new configuration, as 0.4 did. None of its counts is in doubt. |
| What does a successor hold? | Only the superseded configurations. | The whole sweep at the same indices is easier to read, but samples all completed configurations again, and the queued ones twice. |
| How many successors does a decoder's change give? | One: the entry covers the sweep's plans of that version. | One for each configuration that the scheduler finds. |
| A looser request for a cancelled estimate | It ends at the first sufficient prefix that is no shorter than the published one. | A restart equals a fresh estimate, but its `run_count` falls. |

The successor's ID hashes a text that no pair of owner and idempotency key can give, so no submission can take it in advance.

## Released logs

After a crash, each host's checkpoint lags its log by a different number of records. One host has applied a refutation with release
0.4, and another must now apply it with this one.

| Option | Verdict |
|---|---|
| Give old entries the new meaning: drop attestations, and turn refutations into disputes | Not built. The state would depend on where the checkpoint was, so hosts would differ. A host would also lose a replacement's counts that clients had seen. |
| That, and then every host takes the leader's snapshot | Not built. The hosts agree, but the counts are still lost, and it changes the replication protocol. |
| Require a clean stop before the upgrade | Not built. A crashed cluster or a surviving disk would not open. |
| Freeze a whole copy of the old state machine | Not built. It is the simplest to keep exact, but duplicates the reuse, the sums and the accounts. |
| Keep only the transitions that differ, for old records alone | Chosen: `ledger/released/`. |

A record's payload now names its format. The first record of format 9 converts the state, at the same position on every host. A
flag in the file's header would not do, because an empty host may get old records from the log.

The cost is honest but unwelcome. The current ledger shrank from 4,650 lines to 4,130, but `released/` has 1,420, so
the package grew. Nothing outside `transitions.py` and `records.py` imports it. Whoever changes a step that it shares, such as the
counting of a batch, must first move the old step there. The test below shows when.

## Checks

`tests/stored_data/create_logs.py` runs under release 0.4, and draws logs of 300 records with faulty workers, refutations, upgrades,
reuse, estimates and cancellations. It stores that release's rows at four positions. The test replays each log from the start and
from each checkpoint, and compares every row of every table, before and after the conversion. The repository has 50 logs.

The first 40 passed at once, but 600 did not: 3 of the first 151 differed, in the order of one list. Release 0.4 settled the replacements
of a cancelled sweep from the last configuration to the first, and the new code went by key. The order decides which of two equal
prefixes is offered for reuse, so hosts could have differed. With the release's order, all 600 agree.

`release-0.4.tar.xz` is a real cluster after SIGKILL, with a half-run sweep, a cancelled one with an open audit, and a host
whose checkpoint has none of them. `tests/ledger/test_finality.py` applies random and repeated entries, and checks after each that no sum
falls and no ended result changes.

## Scenarios of the deleted tests

| Former scenario | Now |
|---|---|
| A replay or a duplicate contradicts a batch: reused, cancelled, failed, of another length, of a former plan | `test_disputes.py` |
| An engine or decoder changes under a configuration or an estimate | `test_upgrades.py` |
| Which worker is refuted, arbiters, tolerances, audits of plans and of runs | The ledger cannot get such an entry. They are the scheduler's. |
| A replacement is cancelled, refused, refuted again or longer than a fresh run | They cannot be set up, except in released logs. |
