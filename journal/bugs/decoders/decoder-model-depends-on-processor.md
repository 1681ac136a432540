# Decoder models depended on the processor

**Found by** a tester (a model), with AVX-512 turned off in one worker's NumPy.

- An estimate waited for ever after the worker that planned its configuration had left. So did other users' new sweeps of it.
- Audits rejected the plan of that correct worker in 1 of 24 surface code configurations, and all shots ran again.

**Cause.** `factor_channels` used `log1p` and `expm1`, whose last bits depend on the processor. They reached the stored
probabilities and the order of faults. An estimate and an audit rebuild the model, and require the same digest.

**Fix.** The factors are now products of square roots, which IEEE 754 rounds alike everywhere. On 1.6 million random channels they
differ from the old ones by at most 5e-16. With all vector extensions and FMA off, 29 of 556 arrays and digests differed before,
and none does now. No second kind of processor was tried. Integer weights still come from logarithms, so one within about 1e-13 of
a half can differ.

An estimate whose model no machine rebuilds for 30 s now runs on a new plan. That remains possible with Stim's models, for
`chromobius` and plug-ins.

Audits now compare the models of all other decoders. Before, a worker's wrong `bp-ensemble` or `bposd` model passed.

**Tests.** `test_decoder_models_are_identical_on_a_processor_without_vector_extensions` in `tests/physics/test_reproducibility.py`;
`test_an_estimate_runs_although_no_machine_rebuilds_its_model` and
`test_a_wrong_model_of_another_decoder_than_matching_is_replaced` in `tests/worker/test_audits.py`.

**Cost.** Factoring 100,000 two-qubit channels takes 70 ms instead of 35 ms. An audit builds any built-in decoder's model once more.
