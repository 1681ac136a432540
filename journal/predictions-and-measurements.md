# Predictions never overrule measurements

`predicted_error_rate` can be 1,000 times off. Release 0.4 still let it decide in three places.

**Ranks.** Cuts without errors were ordered by it, so four equal upper bounds formed a Pareto front. They now count at a tenth of their bound.
Counting them as 0 was rejected: no error in 10 shots would beat an estimate of 1e-12. They are on no front, but remove the cuts that they beat.

**Conflicts.** Runs of 1.0e-4, which 10 errors in 100,000 shots confirm, were a `conflict` at a prediction of 0.1. The guard stays, since it
catches a missed failure mode where nothing is sampled. Ten errors lift it if their interval reaches the estimate's. The count test alone, at a
probability of 1e-4, would also accept runs of 3e-5 for those counts.

**Advice.** `estimate` was advised whenever one tied row had a wide interval. At 40 and 42 errors, intervals of a factor of 1.3 cannot separate the rates.
The advice now moves each missing estimate to the most favourable place within its sampled interval, and asks whether the rows then differ.
Leaving the estimates at the sampled rates was rejected, since 3 and 3 errors can hide a factor of 10. An estimate that was cancelled or refused is not
advised again. The cost model is that of matching: it gave 36 core-seconds for a bicycle code that had no run after 554, so other decoders get no figure.
