"""Tells the watchdog that an agent's event loop runs, and lets it recognise one that does not."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

import psutil

HEARTBEAT_VARIABLE = "QPUNET_HEARTBEAT_DESCRIPTOR"
HANG_TIMEOUT_S = 60.0

_START_TIMEOUT_S = 1800.0
"""An agent sends its first heartbeat once it has loaded and verified its replica."""
_HEARTBEAT_INTERVAL_S = 1.0
_MAX_STEP_S = 2.0
"""A longer gap between two checks means that the watchdog, or the whole machine, was paused."""
_PIPE_BYTES = 1 << 16


async def send_heartbeats() -> None:
    """Write to the watchdog's pipe until cancelled. An agent without a watchdog returns at once."""
    if HEARTBEAT_VARIABLE in os.environ:
        descriptor = int(os.environ.pop(HEARTBEAT_VARIABLE))
        while True:
            # A watchdog that stops closes the pipe before it signals the agent.
            with contextlib.suppress(BlockingIOError, BrokenPipeError):
                os.write(descriptor, b"\0")
            await asyncio.sleep(_HEARTBEAT_INTERVAL_S)


def _read_run_delay_s(pid: int) -> float:
    """Return how long the threads of `pid` have been runnable without getting a core."""
    delay_ns = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            delay_ns += int(path.read_text().split()[1])
    return delay_ns / 1e9


class HangDetector:
    """Measures the time since an agent's last heartbeat, less its waits for a core or a disk."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._read_descriptor, self.write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._has_started = False
        self._silence_s = 0.0
        self._check_time = time.monotonic()
        self._run_delay_s: float | None = None

    def close(self) -> None:
        """Close both ends of the pipe."""
        os.close(self._read_descriptor)
        os.close(self.write_descriptor)

    def is_hung(self, pid: int) -> bool:
        """Return whether the agent `pid` has exceeded its timeout. Call it about once a second."""
        previous_time, self._check_time = self._check_time, time.monotonic()
        with contextlib.suppress(BlockingIOError):
            os.read(self._read_descriptor, _PIPE_BYTES)
            self._has_started, self._silence_s, self._run_delay_s = True, 0.0, None
            return False
        try:
            status = psutil.Process(pid).status()
            previous_delay_s, self._run_delay_s = self._run_delay_s, _read_run_delay_s(pid)
        except (psutil.Error, OSError):
            return False
        if previous_delay_s is not None and status != psutil.STATUS_DISK_SLEEP:
            # The kernel adds a wait only when it ends, so one step may be negative.
            step_s = min(self._check_time - previous_time, _MAX_STEP_S)
            waited_s = max(self._run_delay_s - previous_delay_s, 0)
            self._silence_s = max(self._silence_s + step_s - waited_s, 0)
        is_starting = not self._has_started and status != psutil.STATUS_STOPPED
        return self._silence_s > (_START_TIMEOUT_S if is_starting else self._timeout_s)
