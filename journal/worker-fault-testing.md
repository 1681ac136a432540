# Fault testing of workers and shared timelines

Workers and shared timelines replaced the scheduler and the lease protocol. Their tests ran on simulated executors,
and the fault harness had neither a worker nor two configurations with one timeline.

## Making the workload share

The first attempt added configurations of the usual size, 12 batches of 32,768 shots. A planted defect that affects only
shared runs was found on an idle cluster, but in 0 of 12 sweeps beside the other clients: each configuration
apparently ended before the next had its plan. With batches four times as large, it was found in 2 of 3. Such sweeps
slow every wait for open sweeps, so only the random scenarios run them. Digests do not cover link statistics, so the
checker now also compares the mean pair fidelity.

## What found what

Killing, pausing, cutting off and revoking whole workers found no defect. Workers that stay connected and send wrong
reports, or whose child processes hang, found most.

| Defect | Found by |
|---|---|
| A batch's lists were compared with earlier batches, so a malformed first one committed and a host's right one failed the configuration | Review, then a worker that truncates batches |
| A plan commit was retried for ever after its model was collected | Review |
| Revoking a worker file failed the configurations that its workers had failed | Review |
| A delayed first update released all leases of a host | Porting a test that had been deleted |
| A corrupt blob was sent unverified until the hourly scrub | Review, then `corrupt-blobs` |
| The second of two identical configurations with `max_errors` skipped batches and never ended | The ordinary workload, with no fault involved |
| Every prepare lease counted as failed | Four scenarios of four |
| Discarding a plan showed `running` going back to `queued` | A worker that truncates plans |
| A corrupt plan became permanent, or a corrupt search result failed a configuration | The same |
| After planning failed on a host, configurations waited for its search for ever | The same |
| A refusal waited for a second worker that accepted no leases | Pausing a worker's child processes |

The repairs of the review's findings themselves caused three of these: the prepare leases, the state and the waiting search.
All three were in the tree beside the tests on simulated executors, so a change to failure handling needs a run of
`worker-faults`.

## A wrong guess

A plan with committed shots cannot be replaced, so at first the plan-truncating worker was made to return no batches.
That did not help: such a plan still reached an estimate, presumably by reusing an identical configuration's shots.
Hosts now decompress a worker's plan before they commit it, and the worker returns its batches again. A plan that
decompresses but is wrong can still fail a configuration once it has shots.

Twice, hundreds of `wrong_estimate` violations came from expected results that an earlier commit had computed.

## Too few faults of workers

Only 30 of a campaign's 1,385 faults hit workers. Most of them last until the open sweeps have ended on the other worker,
which is their point, so shortening them would have weakened those scenarios. The `churn-*` scenarios were added instead.
Each of their four workers has its own sequence of faults, which overlap and wait for nothing but a lease. Three such scenarios
gave 161 faults of workers among 233.

Their second run found that no estimate ran on a machine with one compile thread: the estimation file was written before the
decoder tables that it reads, and the error counted as transient. No fault was involved. A report now also counts the sweeps
with estimates, top-ups and cancelled shared timelines, since a run that has none says nothing about them.

Their third run found that a worker exited if its cache was emptied while it ran its known batch.

## A workload whose size was random

New sampled bits took the workload's estimate from 23 runs to 80. That was chance: six seeds need 19 to 52 runs at 70e37eb, and 19 to 80
afterwards. But three users then needed 170 CPU seconds of one core, within a timeout of 120 s, so `worker-faults` failed
while runs were committed steadily. A longer timeout would have weakened every scenario, and another fixed seed lasts only until the bits
change again. The harness now takes the first seed that needs 23 to 28 runs, which is never less work than before.

The slow commits after a paused leader have [their own entry](failover.md).
