"""The memory that large batches hold on one machine, for coordinators on any machine.

The table is a file beside the sockets, so any node of the machine can answer. An entry expires
unless it is renewed. No result depends on it: it only keeps the machine from running out of memory.
"""

import fcntl
import time

import msgspec

from qpunet.nodes.messages import RESERVATION_TIMEOUT_S
from qpunet.nodes.sockets import SocketDirectory

_Table = dict[int, tuple[int, float]]
"""By a batch's token, its size in bytes and the monotonic time of its last renewal."""


class ReservationTable:
    """Grants reservations that add up to at most `limit_bytes`."""

    def __init__(self, directory: SocketDirectory, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._path = directory.get_path("reservations")

    def reserve(self, token: int, size_bytes: int) -> bool:
        """Set the reservation of `token`, and return whether it fits. A size of 0 releases it."""
        try:
            with open(self._path, "a+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                file.seek(0)
                table = _decode_live_entries(file.read())
                table[token] = size_bytes, time.monotonic()
                if size_bytes and sum(size for size, _ in table.values()) > self.limit_bytes:
                    return False
                file.truncate(0)
                file.write(msgspec.msgpack.encode(table))
        except OSError:  # Another node holds the lock, or the disk is full. Coordinators retry.
            return False
        return True


def _decode_live_entries(content: bytes) -> _Table:
    try:
        table = msgspec.msgpack.decode(content, type=_Table)
    except msgspec.DecodeError:  # The file is new, or its last writer was killed.
        return {}
    now_s = time.monotonic()  # An entry from before a reboot may lie in the future.
    return {key: row for key, row in table.items() if 0 <= now_s - row[1] < RESERVATION_TIMEOUT_S}
