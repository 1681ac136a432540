# Leases for shared timelines, long units and workers

## Problem

Three needs changed the lease at once. A worker has no replica to read. A sweep's configurations should run one
timeline together. And a user's long batches held a machine while being charged only at their end: with 0.2.0 on 4 cores,
a sweep of 5.9 s was unfinished after 60 s beside one `bposd` configuration, whose user was charged 1 s in 85 s.

## Design

An executor has one ordered *session* with a host, and sends changes, not its state. The host's gateway expands the
leader's assignments from its replica, checks results, and sends the leader one update for all sessions. After any failed
call it sends its whole state, which keeps the old design's one recovery path. A lease dies with its session. Keeping it
across hosts would need signed leases, to save one lease a core in a rare event; that was not built.

A timeline is known only after planning, so placement uses a guess, the *family*. Members wait for their family's
compilations unless cores would idle. A late member joins at the others' batch and runs its first batches last, which
costs the longest lag instead of the sum of the lags.

Compilations and batches now share one load. That replaced the look-ahead: a machine that runs out of batches compiles
on every core. It may thus hold one compiled configuration for each core (7 on 8 cores in the test, which allowed 4).

## Long units

`python benchmarks/traffic/long_units.py`, 4 cores of a busy machine, one run each. Seconds for the small sweep:

| Beside | 0.2.0 | Now |
|---|--:|--:|
| Nothing | 5.9 | 5.2 |
| `bposd` at distance 9, batches of 65,536 | over 60 | 10.5 |
| Estimates at distance 25 | 12.4 | 12.4 |

The `bposd` user is now charged 76 s in 36 s. These estimates did not reproduce the reported first result after 19 s, so
the test uses runs that never end. Cancelling long leases was rejected as the general answer: it wastes work, and the
processes already share cores. A user who is behind gets a second filling of the machine instead, bounded by memory.

## Simulated reference sweep

The first version of the policy, on the simulated executors of the tests. Efficiency is the ideal CPU time over the cores' time.

| Machines x cores | Efficiency | In batches | Runs of each timeline | Compilations | Searches |
|---|--:|--:|--:|--:|--:|
| 8 x 32 | 0.94 | 95% | 1.03 | 344 | 30 |
| 32 x 8 | 0.93 | 94% | 1.05 | 400 | 30 |
| 128 x 2 | 0.86 | 88% | 1.19 | 1,333 | 30 |
| 256 x 1 | 0.79 | 82% | 1.66 | 2,109 | 30 |

Small machines lose because each compiles every member of a timeline that it shares.

## What failed

- **Revoking any lease for memory.** On real one-core workers, two users revoked each other's new leases in an endless
  loop inside the leader. Only long leases from an earlier round are revoked now.
- **Several first compilations for a user who is due.** One user paid for three at once, and got 40 s in a minute against
  62. A sweep without a plan now gets only its share of compilations while others have work.
- **Verdicts from several agreeing workers.** Workers of one pool share their defects. Only a host ends a configuration.
- **Checking a batch's list lengths against earlier batches.** A malformed first batch then made every right one wrong.
- **Treating every lease without a result as failed.** A prepare lease has none, so nothing ran. The simulated executors
  bypass the gateway and did not notice. A test on a real cluster now requires that a healthy sweep loses no lease.

## What real faulty workers showed

`tests/worker/test_faulty_workers.py` runs two real workers, of which one hangs or corrupts its reports. Three of its ten
cases never ended, although every simulated test passed.

| Fault | Cause | Change |
|---|---|---|
| A batch uses CPU time and never ends | A simulated slow machine reports little CPU time, but an endless loop looks like a long batch. | An idle machine repeats it once, after 4 times the expected CPU time plus 30 s. A mispredicted long batch may therefore run twice. |
| A worker commits a truncated plan and hangs | A host checked only after two failures, and a hang is none. | A repeated lease counts as the second. |
| A search result is truncated | Every worker that had received it stayed excluded. | Planning failures expire when a host succeeds. |
| The same, in one run of two | The leader had dropped the result, but a host still cached it, and its failure ended the configuration. | The host drops it too, and only a failure without shared input is final. A failing search thus runs twice. |
| A stalled machine holds programs without a lease (5 of 60 random simulations) | The remaining batches were too cheap to copy the programs. | The machine loses its programs once all its leases stall (0 of 60). |

A worker that commits a truncated plan *and* batches still fails the configuration once another machine needs the plan.
Avoiding that needs a ledger entry that replaces a plan with one of equal digests. Compilations that overrun are not
repeated, because the first machine would lose its claim on programs that it has nearly finished.
