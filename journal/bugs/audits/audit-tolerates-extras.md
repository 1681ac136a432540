# Audits accepted wrong counts of the extras' decoders

**Found by** a tester (a model). On real processes, a worker that added one error to each batch of `tesseract` passed, and so did one
whose estimate runs were 1,000 times too low.

**Cause.** `relay-bp`, `tesseract` and `chromobius` had the tolerance of plug-ins, 5 standard deviations, and their runs were not audited.

**Fix.** They are compared exactly, like `bposd`. Their loaders fix every seed. On 3,600 shots of two colour codes, each gave
the same predictions in another order and grouping of the shots, in a new process, and with AVX2, AVX-512 and FMA turned off in glibc.
No second build or processor was tried.

**Test.** `test_an_extras_decoder_is_audited_exactly`.

**Cost.** Their estimates have audits now. A build of the same version that predicts differently gets its worker refuted.

**Still open.** A plug-in keeps the tolerance: `test_a_worker_that_drops_a_plugins_few_errors_fails_its_audit`. An exact comparison would
let one random plug-in refute every worker. Repetitions cannot rule out randomness: if a fraction 1/k of a random decoder's
batches deviates, k equal repetitions and a differing result of a correct worker still occur in about 1 of 2.7 k audits.
