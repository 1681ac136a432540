# A further request erased the figures of the sampled decoder version

**Found by** a tester (a model). After a plug-in's upgrade, a tighter estimate kept the first version's 9.19e-4 in `own_plan_estimate`.
A second tighter one replaced it with the new version's 2.00e-4, which then ranked as the rate of the old counts.

**Cause.** The request resumed the replacement's runs under the original configuration. Their next publication lacked
`has_other_plan` and `own_plan_estimate`. A request after a cancellation or a failure dropped both too.

**Fix.** A request keeps the document of such an estimate, and the leader starts a new replacement instead of publishing.

**Test.** `test_further_requests_keep_the_figures_of_the_sampled_decoder_version`.

**Cost.** With a plug-in, each further request repeats the shots and the earlier runs. Ledger format 6 has the changed transition.
