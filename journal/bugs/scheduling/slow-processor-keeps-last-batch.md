# A configuration waited for its last batch on a slower processor

A known limit: beside an idle machine, a batch of 200 s took 400 s on a twice slower one.

**Cause.** The leader judged progress by CPU time, which a slow processor reports at the normal rate. Once the expected time has
passed, a repetition ends no sooner.

**Fix.** The leader projects a batch's end from the rate of its decoded shots, which executors already report.

**Test.** `test_the_last_batch_of_a_twice_slower_processor_is_repeated`, on simulated machines.

**Cost.** If a batch's cost was predicted too low, an idle machine repeats it once without a gain. Compilations, estimates' runs and the
sampling before the first decoded shot report no progress, so there only the overrun rule notices a slow processor.
