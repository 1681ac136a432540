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

## Open: a paused leader

In 4 of 11 pauses of the leader's host, the next commit took 5.6 to 7.4 s. The new term began after 1.8 to 1.9 s in each.
In three of them the paused nodes were found only at 6.6 to 6.9 s, after 1.4 s without an answer, so nothing seems to
have used them until about 5.2 s. The 5 s timeout of a transfer from the paused host would explain that, but this is untested.
