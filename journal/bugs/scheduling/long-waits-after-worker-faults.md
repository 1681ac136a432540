# A configuration stayed queued for 100 s after workers had failed

**Found by** the scenario `worker-faults` on a loaded machine. One user's second configuration waited for its "share of the cores" for over 60 s, while
the only worker served two other users. Simulations then showed two more causes of such waits.

| Cause | Fix |
|---|---|
| After a few departures, workers count as short-lived for their first 5 minutes. Such a worker keeps its programs, and leaves users who lag to its successors. If none comes, a user without programs gets nothing until the others run out of work. | The rule ends when no worker has joined for twice the recent interval between arrivals, or for a minute. |
| A sweep without a plan gets no further lease beyond its user's cores, since its cost is unknown. A stalled lease counted too, so the repetition waited for a completely idle machine. | The limit applies only while a family of the sweep has a machine. |
| A worker whose subprocesses hang became free whenever its leases were cancelled, and each new lease cost 30 s. | Once all of its leases have stalled, the timeout is 3 s until it uses CPU time again. |

Suspending a hung worker was the other choice. But a plug-in that blocks looks the same, so one user could suspend every worker in turn.

With one of two simulated workers hung, the longest waits fell from 58 to 80 s to 39 to 50 s, all of them before the hang was noticed.
