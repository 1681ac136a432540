# Charging what bypasses a share

## Problem

The fair share ordered only ordinary leases. First results, replays and blocked decoders went around it, and a user's account ended with their last sweep.
On 3 real cores, one of four users got 87% by submitting twice a second, and one blocked plug-in stopped all other users for good.

The rule is now: whatever bypasses a share or withholds cores is charged, and ends.

## Method

`tests/support/user_strategies.py` has 14 ways to ask for more, for the simulated scheduler. The table gives the user's CPU time over the mean from 60 to 360 s
after their arrival, at 1d26fab6 and with the budget below. Those cells are simulated, and were taken before [serial families](serial-families.md).

| Strategy | 1 x 3 cores, 4 users | 1 x 8, 10 users | 6 x 4, 8 users |
|---|---|---|---|
| Small sweeps twice a second; estimates are equal | 2.05, 0.96 | 5.00, 0.77 | 3.49, 0.95 |
| Large sweeps | 2.06, 1.03 | 5.00, 0.76 | 3.62, 0.96 |
| Batches of 40 s | 2.07, 0.90 | 5.00, 0.72 | 2.67, 0.96 |
| Cancelling each second | 2.86, 0.98 | 7.50, 0.83 | 2.62, 0.98 |
| Ever higher priorities | 2.04, 0.97 | 3.74, 0.78 | 1.01, 1.00 |
| Refused configurations | 2.05, 0.99 | 5.00, 0.75 | 2.67, 0.92 |

The middle column is below 1 because it repays the first minute, in which the full budget gave 2.2. Over the whole time it is about 1.

## The budget for first results

It used to limit only preemption. Now a spent budget also ends the start out of turn, a lease may overdraw it, and nothing is forgiven.

| Option | Verdict |
|---|---|
| No budget: priority while a user's virtual time is near the others' | Rejected on paper. With whole families as the unit, a user with a backlog is often 1,000 CPU seconds ahead, and would get no small job. |
| Refill at a whole share | Rejected on paper. The first burst is never repaid, and the user's own older sweeps get nothing. |
| **Refill at half a share** | Chosen. The table above. |
| One budget for each user | Rejected on paper. Eight queued reference sweeps would block their user's small job for minutes. Sweeps under a fiftieth of the largest have a second one. |
| A reserve for sweeps that have started | Tried. Their costly first batches used it up, and `test_the_newest_job_passes_its_own_users_backlog` failed. A costly batch now needs half of the budget free. This replaced the rule about a user who fills a machine. |
| **A user below the median needs no budget** | A user who cancels everything within seconds went from 0.65 to 0.97 of a share on 4 x 2 cores. It applies only without later sweeps, which would starve. |
| Revoking a long first compilation | Not built. It wastes work, and one compilation alone can exceed a share. At most one more than the share starts at once instead, where 8 more did. |

## Virtual time between sweeps

A returning user keeps their debt, and starts no lower than the lowest user who could use more.

- The first version ignored only users at the credit floor. With serial families the floor is thousands of seconds away, so a waiting sweep still passed on its lag.
  A user without a runnable, pending work is now ignored as well, and loses their own credit with their next sweep.
- **Wrong guess:** that keeping debts costs nothing. A user who had used two cores while the others' leases hung waited 62 s for a job of 7 CPU seconds, against 23 s before.
  A first or smallest sweep with under 10 CPU seconds left now keeps its priority to its end, which gave 24 s again.
- Starting at the lowest user gives a newcomer up to one family of credit: 2.8 shares for 200 s, and 1.23 over 20 minutes, in a simulation of 6 users on 4 x 4 cores.
  Starting at the lower quartile or the median delayed a late sweep's first configuration from 378 s to over 627 s, the end of the run
  (`virtual_backlog --workers 20 --users 24 --sweeps 24`, one run each). So the lowest stayed.

## Decoders that wait

| Option | Verdict |
|---|---|
| Decoded shots count as progress | Built, then removed. A lease of many batches may never show any, so it needed a further counter in the protocol. |
| Charge a lease for its load while it stalls | Rejected on paper. One faulty machine would give its user a debt without end. |
| **A wait counts as CPU time once it ends**, up to 300 s | Chosen. A rate of 1% of a core is then the only test of progress, and a plug-in that mostly sleeps pays for its nodes. On real processes, it and three other users were charged 32 s each. |
| **A wait that has not ended frees its load**, except for its own user and decoder | Chosen. The lease keeps running, and its sweep's timeout doubles the longest wait that ended. |

Freeing the load did not help on real processes at first: the plug-in had been measured as fast, so it had also blocked the reserved decoder node.

## Replays

They have no lease. A host reports how long each held its slot, and the leader charges that and answers with a delay. Wall time overcharges a replay on a busy machine,
but covers rebuilds and cancellations without further accounting. Beside six parallel replays on 3 cores, three users got 109 CPU seconds in 50 s instead of 57.

## On real processes

One run each on 3 shared vCPUs, at 1d26fab6 and now.

| Case | Before | Now |
|---|--:|--:|
| The share of one of four users, who submits twice a second | 87% | 31%, and 20% in a second run |
| The share of one of two, while a third one's sweep waits for a decoder | 21% | 51% |
| Another user's rate beside a blocked estimate | 7% | 85% |
| A sweep with a batch that blocks on one worker | Never ends | 34 s |

A job of 100,000 shots at distance 5 beside four endless sweeps took these median seconds, in three alternating runs of 7 jobs each. The newer commit has other changes too, and the machine was busy.

| | Before | Now |
|---|---|---|
| A guest's | 4.5, 4.0, 6.2 | 4.1, 5.7, 5.1 |
| That of a user with a backlog | 4.4, 4.8, 5.8 | 4.4, 5.6, 5.6 |

## What stands in the way

- A compilation is never interrupted, so one of 400 s on 3 cores gives 1.8 shares for 10 minutes before it is repaid.
- A machine with one decoder node has none to reserve.
- The agents' time for submissions is not charged. Beside 4 submissions and cancellations a second on 3 cores, three users got 71 CPU seconds in 50 s, and 109 beside an ordinary user.
  The load generator ran on the same cores.
- A new leader starts all users level. No user can cause that.
