# Repeating an excluded worker's results

## The problem

[Audits before the commit](final-results-audits.md) repeat a sample of each window. A worker that is wrong now and then can pass several of them before one
catches it. Release 0.4 then replaced all of its batches. With final results they stayed, unflagged, because the ledger knew no worker.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What happens to its results? | Dispute them all. Repeat them, and dispute what differs. | Repeat. Most are right, and a flag on each would void weeks of other users' work. |
| What is compared? | The stored shots, errors and digest. The audit's own fingerprint. | The fingerprint, at 16 bytes a batch. The former misses link statistics and all other counts. |
| How does an ended configuration get a lease? | Give it a phase again in the ledger. A work that is in no queue. | The latter. A phase is read by views, the estimate publisher and placement, and a key has only one. |
| Who decides? | One repetition. The votes of an ordinary window. | The votes. With one repetition, a second faulty machine would flag right results. |
| Who records the exclusion? | The leader. Each host that hears of it. | Each host. The same grant discards the windows that are the evidence, so the leader must not be able to die between the two. |

A worker that only one host has contradicted is not excluded, but its results are repeated too. That does not apply to an optional decoder: one random plug-in
would have every worker's whole history repeated.

## Copies of a discarded plan

With `max_errors`, a later batch is held without counting, yet other configurations can already reuse it. If the source's plan was then discarded, the end of the
repetition disputed nothing, because it looked up the reuse key through the source's current plan. The commit now stores that key with the fingerprints.

## Limits

- Results show no flag while their repetition waits.
- The fingerprints of workers that are never suspected stay in the ledger. They grow with the results, as the batch digests do.
- A configuration that reused some batches is disputed if it holds the wrong index, even if it computed that one itself. The ledger does not record which ones it copied.
