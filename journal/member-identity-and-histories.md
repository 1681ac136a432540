# Member identities, and histories that meet

Testers (models) lost acknowledged sweeps in two ways that the simulation had missed: [a former member voted](bugs/ledger/former-member-completes-quorum.md), and
[a returning host replaced a recovered ledger](bugs/ledger/returning-host-replaces-recovered-ledger.md). The simulation never reused a name, and forced a recovery only when no disk was rolled back.

## What identifies a member

| Option | Verdict |
|---|---|
| Name and address | Fails if the replacement has the same address. The simulation's bug `member-is-an-address` loses a record at seed 0. |
| A new ID in `Member` | Needs a new ledger format, and protects no cluster that has already replaced a host. |
| Refuse a connection on a pending removal | A pending removal can be undone, and a refusal tells the host that it may delete its files. |
| **Address, and a certificate that the furthest log has not revoked** | Stored ledgers already revoke by name at each removal, so no format changes. |

A certificate need not be registered to count, because an output directory gets new ones at each start.

## Which history wins

| Option | Verdict |
|---|---|
| A fixed gap in the epoch | Two recoveries from one ledger get one number. The bug `recovery-ignores-clock` shows it at seed 15. |
| The clock, and a gap of at least 10^9 | Within 1,000 s of a recovery the gap exceeds the clock, so two further ones are equal again (by reasoning). |
| **The clock in microseconds, and a gap of at least 10^6** | The gap alone orders a recovery after every history without one. The clock orders recoveries that do not know of each other. |
| The history that a majority holds | Wrong in general: one rolled-back disk gives an earlier recovery the majority again. |

A wrong clock can let the earlier of two recoveries win. The others then save forks, as in every meeting.

A recovery under 0.5 left no gap. Between histories without a gap, and only there, the majority decides: the recovered history was on a majority, and the abandoned one only on the absent hosts.
Without that rule, the bug `position-beats-majority` loses a record at seed 23. It fails if the abandoned history has removed hosts, since the majority is then another one:
the simulation showed that in 6 of 500 schedules, so its schedules of 0.5 recoveries remove no host.

## On real clusters

| Scenario | With the fixes | With `--defect` |
|---|---|---|
| `recoveries` | 0 violations (seed 1) | 368 with `unordered-recoveries` (seed 2) |
| `replacement` | 0 (seed 4) | 100 with `member-is-a-name` (seed 5) |

The first two runs of `replacement` with a defect found nothing. In one, a watchdog restarted the paused former host, which then did not count. In the other, the minority did start
an epoch, but the rule for 0.5's recoveries let the majority's history win. So the scenario also pauses the watchdogs, and the defect removes both rules.

## The schedules

`faults/simulation/operator_schedules.py` has its own seeds, so the earlier schedules are unchanged. Its checker starts a new history at each forced recovery, from the longest log among the recovering machines.
Its first versions reported false violations: a recovering host polls only the members of its own log, and a record of the old history need not be on the new majority.
