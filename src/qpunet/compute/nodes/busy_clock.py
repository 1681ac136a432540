"""The wall time during which a node has work.

Busy time divided by CPU time is the node's own slowdown. Waiting for a peer is in neither, so the
peers of a straggler look healthy.
"""

import contextlib
import resource
import signal
import time
from collections.abc import Iterator
from pathlib import Path

_HEARTBEAT_INTERVAL_S = 0.25

MAX_CHARGED_SLEEP_S = 300
"""Of one step. A longer sleep is an outage, which must not leave its user a debt of days."""


def _count_sleeps() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def get_queued_ns() -> int:
    """Return how long this process has been runnable without a CPU, or 0 if that is unknown."""
    try:
        return int(Path("/proc/self/schedstat").read_bytes().split()[1])
    except OSError:
        return 0


class BusyClock:
    """A monotonic clock that stands still while the node is idle."""

    def __init__(self) -> None:
        self._origin_ns = time.monotonic_ns()
        self._was_stopped = False
        self._sleep_ns = self._queued_ns = 0
        signal.signal(signal.SIGCONT, lambda *_: setattr(self, "_was_stopped", True))
        signal.signal(signal.SIGALRM, lambda *_: None)
        for signal_number in (signal.SIGCONT, signal.SIGALRM):
            signal.siginterrupt(signal_number, False)

    def get_busy_ns(self) -> int:
        return time.monotonic_ns() - self._origin_ns

    def add_idle_time(self, idle_ns: int) -> None:
        self._origin_ns += max(idle_ns, 0)

    def get_charged_ns(self) -> int:
        """Return the process's CPU time, plus its sleep in `allow_sleep`.

        A plug-in that waits for another program withholds its node as if it computed.
        """
        return time.process_time_ns() + self._sleep_ns

    @contextlib.contextmanager
    def allow_sleep(self) -> Iterator[None]:
        """Run code that may sleep, such as a plug-in decoder that waits for a device.

        Its sleep counts as idle time. A timer signal keeps the process's CPU clock advancing, by
        which a coordinator tells a sleeping node from a paused one.
        """
        self._was_stopped = False
        sleep_count = _count_sleeps()
        off_cpu_ns = time.monotonic_ns() - time.thread_time_ns()
        uncharged_ns = time.monotonic_ns() - time.process_time_ns()
        signal.setitimer(signal.ITIMER_REAL, _HEARTBEAT_INTERVAL_S, _HEARTBEAT_INTERVAL_S)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)
            if _count_sleeps() > sleep_count and not self._was_stopped:
                self.add_idle_time(time.monotonic_ns() - time.thread_time_ns() - off_cpu_ns)
                self._charge_sleep(time.monotonic_ns() - time.process_time_ns() - uncharged_ns)

    def _charge_sleep(self, off_cpu_ns: int) -> None:
        """Waiting for a core is no sleep. It is read only here, since most steps never sleep."""
        previous_queued_ns, self._queued_ns = self._queued_ns, get_queued_ns()
        sleep_ns = off_cpu_ns - (self._queued_ns - previous_queued_ns)
        self._sleep_ns += min(max(sleep_ns, 0), MAX_CHARGED_SLEEP_S * 10**9)
