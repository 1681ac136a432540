# `qpunet plan` sometimes ignored Ctrl-C

**Found by** a tester (a model). Of 120 interrupts at random times, 3 were ignored and 3 gave a `SystemError` with exit code 1.

**Cause.** One configuration is planned in the command's own process. Python discards an exception in llvmlite's finalizers and
ctypes callbacks, and Numba replaces one that is raised while it returns an array. A third was lost during the imports, without a
message.

**Fix.** `plan` and `export` record signals with a wakeup descriptor, which needs no other handler. A thread repeats the interrupt
until the command ends, and the exit code is then 130. `sys.unraisablehook` would miss the silent case. Commands with a long
clean-up are unchanged, since a repeated interrupt would cut it short. All of 150 interrupts now ended the command within 1.5 s.

**Test.** `tests/cli/test_interrupts.py`.

**Cost.** A lost interrupt takes up to 2 s. `Sweep.plan` in a Python program can still lose one.
