# `vary_key` and `solve` started again from the sweep's source

**Found by** a tester (a model). A second `vary_key` undid the first. An edit of the circuit file during `solve` mixed two
circuits, for a fidelity of 0.988 instead of 0.929.

**Cause.** Each variant expanded the original tables again, and read their files again.

**Fix.** A sweep keeps each configuration's settings, the bytes of its files and copies of its circuit objects, and variants start
from those.

**Test.** `tests/client/test_sweep.py`: `test_vary_key_continues_from_an_earlier_call` and
`test_vary_key_uses_the_inputs_as_the_sweep_read_them`.

**Cost.** A sweep holds its inputs in memory beside their Stim text.
