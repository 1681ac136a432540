"""Makes Ctrl-C end a command whose libraries may discard or replace a `KeyboardInterrupt`.

Python discards an exception in a finalizer or a ctypes callback, both of which llvmlite runs.
Numba turns one into a `SystemError`.
"""

import contextlib
import os
import select
import signal
import threading
from collections.abc import Iterator

_REPEAT_INTERVAL_S = 1.0


@contextlib.contextmanager
def enforce_interrupts() -> Iterator[None]:
    """After a handled signal, repeat the interrupt until the context ends with one."""
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    is_finished = threading.Event()

    def is_interrupted() -> bool:
        poll = select.poll()
        poll.register(reader, select.POLLIN)
        return bool(poll.poll(0))

    def repeat_interrupts() -> None:
        is_due = False  # The first interrupt has a whole interval for its clean-up.
        while not is_finished.wait(_REPEAT_INTERVAL_S):
            if is_due:
                os.kill(os.getpid(), signal.SIGTERM)  # A background job ignores SIGINT.
            is_due = is_interrupted()

    thread = threading.Thread(target=repeat_interrupts, daemon=True)
    thread.start()
    previous_writer = signal.set_wakeup_fd(writer)
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
        signal.set_wakeup_fd(previous_writer)
        was_interrupted = is_interrupted()
        os.close(reader)
        os.close(writer)
        if was_interrupted:
            raise KeyboardInterrupt
