"""The timeouts of everything that the injected faults must not prevent."""

import time
from collections.abc import Callable

LIVENESS_TIMEOUT_S = 120
STEP_ALLOWANCE_S = 10
"""What a committed batch or run adds to a deadline. A stalled lease is replaced only after 30 s."""


class LivenessError(Exception):
    """The cluster did not do in time what it must."""


class Deadline:
    """Expires after `LIVENESS_TIMEOUT_S`, plus `STEP_ALLOWANCE_S` for each step of progress.

    It is never more than `LIVENESS_TIMEOUT_S` away. CPU-bound work thus meets it on a busy machine,
    but work that stops, or that advances only whenever a lease times out, does not.

    Args:
        get_step_count: returns the finite progress of the awaited work.
    """

    def __init__(self, description: str, get_step_count: Callable[[], int] = lambda: 0) -> None:
        self._description, self._get_step_count = description, get_step_count
        self._initial_count = self._step_count = get_step_count()
        self._start_s = time.monotonic()
        self._expiry_s = self._start_s + LIVENESS_TIMEOUT_S

    def require_unexpired(self) -> None:
        """Raise `LivenessError` if the deadline has passed."""
        now_s, step_count = time.monotonic(), max(self._step_count, self._get_step_count())
        extension_s = STEP_ALLOWANCE_S * (step_count - self._step_count)
        self._expiry_s = min(self._expiry_s + extension_s, now_s + LIVENESS_TIMEOUT_S)
        self._step_count = step_count
        if now_s > self._expiry_s:
            raise LivenessError(
                f"timeout after {now_s - self._start_s:.0f} s and "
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
