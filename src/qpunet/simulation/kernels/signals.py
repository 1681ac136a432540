"""Keeps `KeyboardInterrupt` out of Numba's conversion of a kernel's result.

Numba unpickles the class of a named tuple in Python, where a pending signal handler runs. If that
raises, Numba calls a null pointer.
"""

import contextlib
import signal
import threading
import traceback
from collections.abc import Iterator
from types import FrameType


@contextlib.contextmanager
def defer_signals_during_boxing() -> Iterator[None]:
    """Raise an interrupt that arrives during the conversion when the context ends instead."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    numbers = [
        number
        for number in (signal.SIGINT, signal.SIGTERM)
        if is_main_thread and signal.getsignal(number) is signal.default_int_handler
    ]
    is_pending = False

    def handle_signal(_number: int, frame: FrameType | None) -> None:
        nonlocal is_pending
        if all(f.f_code.co_name != "_numba_unpickle" for f, _ in traceback.walk_stack(frame)):
            raise KeyboardInterrupt
        is_pending = True

    try:
        for number in numbers:
            signal.signal(number, handle_signal)
        yield
    finally:
        for number in numbers:
            signal.signal(number, signal.default_int_handler)
    if is_pending:
        raise KeyboardInterrupt
