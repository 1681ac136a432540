# Audits missed faults that lasted

A review of the audits and a tester (a model) found these, the tester with a proxy that changed workers' reports.
All but the last ended with wrong counts.

| How it showed | Cause | Fix |
|---|---|---|
| A worker that counted no errors passed. | Its latest batch was the last one, of 2 shots. | The latest full batch is audited too. |
| A configuration that reused a worker's batches passed. | The batch that was reused last stood for batches that were computed later. | An audit has the ledger index of its batch. |
| That configuration kept a batch that another one's audit refuted. | Only open audits were followed. | All holders of the batch run again. |
| A cancelled configuration kept a refuted worker's counts. | It was found only through an active one with its reuse key. | The ledger lists, by worker, those that end with an open audit. |
| Two workers with one fault confirmed each other. | No host audited while workers could. | Each host takes an audit every minute. An audit between two refuted workers is void. |
| A worker's results after a disputed one passed with it. | A challenge froze the audit. | They get an audit of their own. |
| A wrong decoder model, `stream_key` or time unit passed. | The auditor took them from the worker's plan. | The first audit builds them again, even if it has the programs. |
| Any `discards` and `observable_errors` of an optional decoder passed. | They were not compared. | They have the tolerance of `errors`. |
| A refuted worker's runs of a cancelled estimate were published once it resumed (found by the seeded scheduler test). | A worker with the same fault confirmed them. | No audit confirms a refuted worker. |
| Two faulty workers made each correct one exit. | A third result that differed from both refuted its own worker. | Only a host or two agreeing workers refute. |

At first the model was compared only for matching decoders ([then for all built-in ones](../decoders/decoder-model-depends-on-processor.md)).
With vector extensions and FMA turned off, their digests stayed the same in
4 of 4 cases, and those of `bp-ensemble` and `bposd` changed in 3 of 3. A false alarm would only make a host plan again.

Tests: `tests/ledger/test_audits.py`, `test_a_wrong_decoder_model_is_replaced` and
`test_a_plan_that_only_its_worker_can_use_is_replaced`.

Cost: a second, short audit for most configurations, one more build of the decoder model, and an audit a minute on hosts
with `--cores 0`.
