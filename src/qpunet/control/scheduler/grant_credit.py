"""Admits new leases at the rate that the leader's event loop can sustain."""

import time

_SLICE_S = 0.005
"""Of one round of grants. Only some iterations of the event loop have one."""

_TARGET_UTILIZATION = 0.8
"""Of the event loop. The rest keeps its queue short for heartbeats and reads."""

_MIN_FRACTION = 0.2
"""Of the time, for grants, however much the other work takes."""


class GrantCredit:
    """A token bucket of CPU time, which fills with what the thread's other work leaves.

    Nearly all of that work follows from earlier grants. Too many machines therefore wait for their
    turns, instead of delaying replication.
    """

    def __init__(self) -> None:
        self._credit_s = _SLICE_S
        self._updated_at, self._cpu_s = time.monotonic(), time.thread_time()

    def begin_slice(self) -> bool:
        """Return whether there is credit. If so, `end_slice` must follow."""
        now, cpu_s = time.monotonic(), time.thread_time()
        elapsed_s, other_s = now - self._updated_at, cpu_s - self._cpu_s
        income_s = max(_TARGET_UTILIZATION * elapsed_s - other_s, _MIN_FRACTION * elapsed_s)
        self._credit_s = min(self._credit_s + income_s, _SLICE_S)
        self._updated_at, self._cpu_s = now, cpu_s
        return self._credit_s > 0

    def has_time(self) -> bool:
        """Return whether the current slice may go on."""
        return time.thread_time() < self._cpu_s + _SLICE_S

    def end_slice(self) -> None:
        """Charge the CPU time since `begin_slice`."""
        cpu_s = time.thread_time()
        self._credit_s -= cpu_s - self._cpu_s
        self._cpu_s = cpu_s
