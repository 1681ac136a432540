# One channel hid that matching fails on the hardware's faults

**Found by** a tester (a model). A noiseless colour code with one `DEPOLARIZE1(1e-12)` got `matching` and 1,702 errors, and without it `bp-ensemble` and 270.

**Cause.** `auto` judges the input circuit, so that all cuts share a decoder. It stood in for the hardware with trial noise only if the circuit had no Pauli channel at all.

**Fix.** It always judges both the circuit's noise and the trial noise.

**Cost.** 0.2 s of CPU time once for a circuit of the reference size. Of 11 generators at distances 2 to 5, only the transversal CNOT of distance 2 changes its decoder. A code whose own noise is a graph only by its restriction gets the slower `bp-ensemble`, even on ideal hardware.

**Test.** `test_one_channel_does_not_hide_what_the_hardware_does_to_a_color_code`
