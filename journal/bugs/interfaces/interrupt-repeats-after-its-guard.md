# Ctrl-C could repeat every 2 s for the rest of a session

**Found by** a tester (a model) who read `support/interrupts.py`, and then sent SIGINT at random times to a loop of empty guarded blocks. The ninth signal showed it.

**Cause.** The guard is a generator. A `KeyboardInterrupt` in the `__enter__` or `__exit__` of `contextlib` leaves it suspended, so its `finally` block does not run. A notebook or a REPL keeps
the traceback, and with it the generator. The handler stayed, and its thread interrupted the program every 2 s. The window is about a microsecond for each guarded call, kernel calls included.

**Fix.** The handler does not raise in a frame of `contextlib`. The guard's end or its next repetition raises instead. After the fix, 1,500 random signals left nothing behind.

**Test.** `test_interrupt_at_the_edge_of_the_guard_is_not_repeated_after_it`.
