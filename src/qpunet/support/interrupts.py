"""Makes Ctrl-C end a call into libraries that discard or replace a `KeyboardInterrupt`.

Python discards an exception in a finalizer or a ctypes callback, both of which llvmlite runs.
Numba turns one into a `SystemError`, or calls a null pointer if it is raised while Numba unpickles
the class of a kernel's named tuple.
"""

import _thread
import contextlib
import signal
import threading
import time
import traceback
from collections.abc import Iterator
from types import FrameType

_REPEAT_INTERVAL_S = 2.0
"""The time that an interrupt has for its clean-up."""


@contextlib.contextmanager
def enforce_interrupts() -> Iterator[None]:
    """After an interrupt, repeat it until the context ends, and then raise `KeyboardInterrupt`.

    It does nothing outside the main thread, or for a signal with a handler of the program's own.
    """
    is_main_thread = threading.current_thread() is threading.main_thread()
    numbers = [
        number
        for number in (signal.SIGINT, signal.SIGTERM)
        if is_main_thread and signal.getsignal(number) is signal.default_int_handler
    ]
    is_interrupted = is_finished = False
    lock = threading.Lock()

    def repeat_signal(thread_id: int, number: int) -> None:
        while True:
            time.sleep(_REPEAT_INTERVAL_S)
            with lock:
                if is_finished:
                    return
                signal.pthread_kill(thread_id, number)

    def handle_signal(number: int, frame: FrameType | None) -> None:
        nonlocal is_interrupted
        if not is_interrupted:
            is_interrupted = True
            # `Thread.start` takes locks that the interrupted code may hold.
            _thread.start_new_thread(repeat_signal, (threading.get_ident(), number))
        names = {caller.f_code.co_name for caller, _ in traceback.walk_stack(frame)}
        # An exception in `__enter__` or `__exit__` would skip the `finally` block below.
        is_in_contextlib = frame is not None and frame.f_globals is vars(contextlib)
        if not (is_finished or is_in_contextlib or "_numba_unpickle" in names):
            raise KeyboardInterrupt

    try:
        for number in numbers:
            signal.signal(number, handle_signal)
        yield
    finally:
        is_finished = True
        with lock:
            for number in numbers:
                signal.signal(number, signal.default_int_handler)
        if is_interrupted:
            raise KeyboardInterrupt
