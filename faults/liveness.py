"""The timeouts of everything that the injected faults must not prevent."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

LIVENESS_TIMEOUT_S = 120
STEP_ALLOWANCE_S = 10
"""What a committed run of an estimate adds to a deadline. Batches take too little CPU time."""

MAX_WAIT_S = 600
"""Ends a livelock, whose steps never end."""

_SAMPLE_INTERVAL_S = 3.0


class BusyClock:
    """A monotonic clock that stands still while the observed cluster computes nothing."""

    def __init__(self) -> None:
        self.idle_s = 0.0

    def get_time(self) -> float:
        return time.monotonic() - self.idle_s

    @contextlib.contextmanager
    def observe(self, is_computing: Callable[[], bool]) -> Iterator[None]:
        """Sample `is_computing` in a thread, inside a `with` block."""
        has_ended = threading.Event()

        def sample_periodically() -> None:
            while not has_ended.wait(_SAMPLE_INTERVAL_S):
                if not is_computing():
                    self.idle_s += _SAMPLE_INTERVAL_S

        with ThreadPoolExecutor(1) as executor:
            sampler = executor.submit(sample_periodically)
            try:
                yield
            finally:
                has_ended.set()
            sampler.result()


BUSY_CLOCK = BusyClock()


class LivenessError(Exception):
    """The cluster did not do in time what it must."""


class Deadline:
    """Expires after `LIVENESS_TIMEOUT_S`, plus `STEP_ALLOWANCE_S` for each step of progress.

    It is never more than `LIVENESS_TIMEOUT_S` away, nor later than `MAX_WAIT_S`, and steps add
    at most the time of `BUSY_CLOCK`. CPU-bound work thus meets it on a busy machine, but work that
    idles, stops or never ends does not.

    Args:
        get_step_count: returns the progress of the awaited work. Only its maximum counts.
    """

    def __init__(self, description: str, get_step_count: Callable[[], int] = lambda: 0) -> None:
        self._description, self._get_step_count = description, get_step_count
        self._initial_count = self._step_count = get_step_count()
        self._start_s, self._busy_start_s = time.monotonic(), BUSY_CLOCK.get_time()
        self._expiry_s = self._start_s + LIVENESS_TIMEOUT_S

    def require_unexpired(self) -> None:
        """Raise `LivenessError` if the deadline has passed."""
        now_s, step_count = time.monotonic(), max(self._step_count, self._get_step_count())
        extension_s = STEP_ALLOWANCE_S * (step_count - self._step_count)
        self._expiry_s = min(self._expiry_s + extension_s, now_s + LIVENESS_TIMEOUT_S)
        self._step_count = step_count
        busy_s = max(BUSY_CLOCK.get_time() - self._busy_start_s, 0)
        max_wait_s = min(LIVENESS_TIMEOUT_S + busy_s, MAX_WAIT_S)
        if now_s > min(self._expiry_s, self._start_s + max_wait_s):
            raise LivenessError(
                f"timeout after {now_s - self._start_s:.0f} s, {busy_s:.0f} s of computing and "
                f"{step_count - self._initial_count} steps: {self._description}"
            )


def wait_until(
    predicate: Callable[[], object],
    description: str,
    interval_s: float = 0.1,
    get_step_count: Callable[[], int] = lambda: 0,
) -> None:
    """Return once `predicate()` is true, or raise `LivenessError` at its `Deadline`."""
    deadline = Deadline(description, get_step_count)
    while not predicate():
        deadline.require_unexpired()
        time.sleep(interval_s)
