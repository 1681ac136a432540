"""The memory that large batches hold on one machine, for coordinators on any machine.

Entries are empty files beside the sockets, so any node of the machine can answer. There is no lock,
which a paused node could hold: a node adds its entry before it reads the others, so of two that
race at least one sees both. An entry expires unless it is renewed. No result depends on it: it only
keeps the machine from running out of memory.
"""

import time
from pathlib import Path
from typing import NamedTuple

from qpunet.compute.nodes.messages import RESERVATION_TIMEOUT_S
from qpunet.compute.nodes.sockets import SocketDirectory


class _ReservedMemory(NamedTuple):
    token: int
    size_bytes: int
    monotonic_ns: int


class ReservationTable:
    """Grants reservations that add up to at most `limit_bytes`."""

    def __init__(self, directory: SocketDirectory, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._directory = Path(directory.get_path("reservations"))

    def reserve(self, token: int, size_bytes: int) -> bool:
        """Set the reservation of `token`, and return whether it fits. A size of 0 releases it."""
        new_entry = _ReservedMemory(token, size_bytes, time.monotonic_ns())
        try:
            self._directory.mkdir(exist_ok=True)
            self._get_path(new_entry).touch()
            entries = self._list_live_entries()
            other_sizes = {row.token: row.size_bytes for row in entries if row.token != token}
            if size_bytes and size_bytes + sum(other_sizes.values()) > self.limit_bytes:
                self._remove_entry(new_entry)
                return False
            for entry in entries:
                if entry.token == token and entry.monotonic_ns < new_entry.monotonic_ns:
                    self._remove_entry(entry)
        except OSError:  # The disk is full. Coordinators retry.
            return False
        return True

    def _get_path(self, entry: _ReservedMemory) -> Path:
        return self._directory / "_".join(map(str, entry))

    def _remove_entry(self, entry: _ReservedMemory) -> None:
        self._get_path(entry).unlink(missing_ok=True)

    def _list_live_entries(self) -> list[_ReservedMemory]:
        """Remove expired entries. One from before a reboot may lie in the future."""
        entries = [
            _ReservedMemory(*map(int, path.name.split("_"))) for path in self._directory.iterdir()
        ]
        now_ns, live_entries = time.monotonic_ns(), []
        for entry in entries:
            if 0 <= now_ns - entry.monotonic_ns < RESERVATION_TIMEOUT_S * 1e9:
                live_entries.append(entry)
            else:
                self._remove_entry(entry)
        return live_entries
