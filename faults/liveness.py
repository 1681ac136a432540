"""The timeouts of everything that the injected faults must not prevent."""

import time
from collections.abc import Callable

LIVENESS_TIMEOUT_S = 120
STEP_ALLOWANCE_S = 10
"""What a committed run of an estimate adds to a deadline. Batches take too little CPU time."""

MAX_WAIT_S = 600
"""Ends a livelock, whose steps never end."""


class LivenessError(Exception):
    """The cluster did not do in time what it must."""


class Deadline:
    """Expires after `LIVENESS_TIMEOUT_S`, plus `STEP_ALLOWANCE_S` for each step of progress.

    It is never more than `LIVENESS_TIMEOUT_S` away, nor later than `MAX_WAIT_S`. CPU-bound work
    thus meets it on a busy machine, but work that stops or never ends does not.

    Args:
        get_step_count: returns the progress of the awaited work. Only its maximum counts.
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
        if now_s > min(self._expiry_s, self._start_s + MAX_WAIT_S):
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
