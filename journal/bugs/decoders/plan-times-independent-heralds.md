# `plan` overstated a library decoder's time with `qpu.failure_rate`

**Found by** a developer (a model), who compared `plan` with a run. The manual listed it as a limit.

**Cause.** `plan` timed the decoder on shots that it drew from the error model, in which heralds are independent. A real failure fires many heralds
in one shot and none in the others. A library builds a new check matrix for each shot with a herald, so it did that far too often.
Postselected shots were timed too, although nodes do not decode them.

**Fix.** The shots come from the plan's own programs, and pass through the nodes' `Tallier`. `plan` writes the programs to a temporary directory for that.

The time that `plan` shows over that of 2,048 other shots of the engine, at distance 5 on 2 QPUs, in one run each on a busy machine:

| Decoder, `failure_rate` | Before | After |
|---|--:|--:|
| `bplsd`, 0.05 | 1.6 | 0.92 |
| `relay-bp`, 0.05 | 1.7 | 1.19 |
| `tesseract`, 0.2 | 10.6 | 0.90 |

**Test.** `test_only_shots_with_a_failure_of_a_qpu_are_timed_with_heralds` in `tests/decoding/test_timing.py`, against 1 - exp(-rate x duration).
