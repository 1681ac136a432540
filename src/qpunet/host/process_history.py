"""The recent deaths and restarts of one host's processes, for the cluster's status."""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

import msgspec

from qpunet.compute.gangs.node_pool import NodeProcess

MAX_EVENT_COUNT = 100
_POLL_INTERVAL_S = 0.5


class ProcessEvent(msgspec.Struct, frozen=True):
    """A death or restart of the process with the ID `process`, noticed at the Unix time `time`."""

    time: float
    process: str
    pid: int
    kind: Literal["died", "restarted"]


class ProcessHistory:
    """Compares successive lists of a host's processes. `path` carries events to the next agent.

    A lost or unwritable file costs only the history, so it stops nothing.
    """

    def __init__(self, path: Path) -> None:
        self.events = deque[ProcessEvent](maxlen=MAX_EVENT_COUNT)
        self._path = path
        self._pids: dict[str, int | None] = {}
        """By `NodeProcess.id`. None stands for a process that has died."""

    async def watch_processes(self, list_processes: Callable[[], Iterable[NodeProcess]]) -> None:
        """Record events until cancelled."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.events += msgspec.json.decode(self._path.read_bytes(), type=list[ProcessEvent])
            self._pids = {
                process.id: None for process in list_processes() if process.role == "agent"
            }
        stored_events = None
        while True:
            self.record_changes(list_processes())
            if stored_events != list(self.events):
                stored_events = list(self.events)
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(
                        self._path.write_bytes, msgspec.json.encode(stored_events)
                    )
            await asyncio.sleep(_POLL_INTERVAL_S)

    def record_changes(self, processes: Iterable[NodeProcess]) -> None:
        """Add the events since the last list of `processes`."""
        pids = {process.id: process.pid for process in processes}
        for process, old_pid in self._pids.items():
            if (pid := pids.get(process)) != old_pid:
                if old_pid:
                    self.events.append(ProcessEvent(time.time(), process, old_pid, "died"))
                if pid:
                    self.events.append(ProcessEvent(time.time(), process, pid, "restarted"))
        self._pids = dict.fromkeys(self._pids) | pids
