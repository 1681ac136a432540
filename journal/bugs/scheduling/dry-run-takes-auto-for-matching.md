# A dry run gave a fourteenth of a sweep's CPU time

**Found by** a tester (a model), with a transversal CNOT on a new cluster: 4.4 CPU seconds for 37 to 61.

**Cause.** The prior took `auto` for `matching` on every surface code and file. It ignored heralds, waits, a file's noise, the trial shots of a compilation and audits.

**Fix.** A [new prior](../../forecast-priors.md). A plan's decoder replaces the guess, and a dry run analyzes files. The same case now gives 57 for 51.

**Cost.** A dry run with circuit files takes up to 5 s longer, on one core of a host.

**Tests.** `tests/forecasts/test_priors.py`, and `test_a_dry_run_finds_the_decoder_that_auto_selects_for_a_file`.
