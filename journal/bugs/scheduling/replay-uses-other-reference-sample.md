# Replayed measurements were those of another circuit

**Found by** a tester (a model). After downloading the measurements of a memory of logical 0, those of logical 1 read 1 in 1% of
the shots instead of 99%.

**Cause.** The directory with the noiseless reference sample was named by the programs' digest. Pauli gates and inverted targets
change that sample, but not the programs.

**Fix.** The name includes the circuit's digest, or for a generator that of the configuration.

**Test.** `tests/deployment/test_replayed_measurements.py`, against Stim's sampler.
