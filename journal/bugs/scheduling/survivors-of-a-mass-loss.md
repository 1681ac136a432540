# After a mass loss, the survivors audited and rebuilt everything first

**Found by** a tester (a model) on 40 real workers. After 36 lost power, the other 4 finished no configuration for over 5 minutes, and small sweeps took 86 to 357 s.
Admitting compilations [by bytes](work-admitted-by-count.md) ended their memory shortage, but not the order of their work.

**Causes.** Two rules bypassed every share, and neither had a bound.

1. All windows of a lost worker close at once, and audits come first. The survivors' own windows waited in that queue too.
2. Lost batches come first. For three batches of each lost family, a survivor built all of its programs, and then left it waiting for its turn.

**Fix.** A busy machine gives a fifth of its time to audits that need a build and that nothing waits for. Beside its own serial family, it opens no other one for lost batches,
unless they end a configuration. Results still commit only after their audits.

That alone finished fewer configurations in the long run. The lost families had competed with the time at which they started, and now users without a started family went first.
So a family without a machine competes in the same way (`SerialOrder.get_start_time`).

`virtual_backlog --lose-workers-at 601 --late-at 580 --seconds 100 --periods 15`, one run each. The second figure is with `--varied`.

| After the loss | Before | With the two bounds | And the start time |
|---|--:|--:|--:|
| Finished within 300 s | 6, 10 | 39, 29 | 39, 18 |
| Finished within 900 s | 193, 99 | 130, 72 | 240, 102 |
| Computed within 900 s | 83, 41 | 91, 61 | 92, 59 |
| Most open configurations on the 4 survivors | 437, 373 | 108, 76 | 121, 97 |
| The slowest small job, s | 7.6, 5.3 | 3.1, 4.0 | 3.4, 3.0 |
| A late user's configuration, median, s | 232, 409 | 53, 170 | 58, 133 |

Without a loss, 840 configurations finished in 1,030 s instead of 851, and with `--varied --workers 20`, 380 instead of 364. Users had 0.91 to 1.21 of the mean instead of 0.92 to 1.25,
and 0.77 to 2.08 instead of 0.61 to 2.07.

**Tests.** `test_survivors_keep_sampling_while_they_audit_the_windows_of_lost_workers` and `test_survivors_of_a_mass_loss_open_few_families_and_finish_the_started_ones_first`

**Cost.** The lost workers' results are held for 400 to 700 s instead of about 300, and a restart of their host in that time discards them. A large family's lost batches wait for its user's turn.

On real processes, 8 of 10 workers of one core were killed under ten users' distance-15 sweeps. The next 14 small jobs took 2.5 to 7.7 s, and commits went on. That is one run, with no run before the fix.
