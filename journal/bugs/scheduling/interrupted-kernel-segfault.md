# An interrupt during a kernel crashed the process

**Found by** a model, as one segmentation fault in `change_shots` at a test's timeout. Ctrl-C does the same to a program or notebook that runs kernels in its main thread.

**Cause.** No index was out of range. To return a named tuple, Numba unpickles its class in Python. A pending signal handler runs there, and Numba does not check for its exception.

**Fix.** While such a kernel runs, an interrupt inside that function is raised after the call instead. Compilation stays interruptible.
Other handlers are not replaced, because that would reset their `siginterrupt` flag.

**Test.** `tests/kernels/test_signals.py`.

**Cost.** Each call of such a kernel from an interruptible main thread swaps the handler twice.
