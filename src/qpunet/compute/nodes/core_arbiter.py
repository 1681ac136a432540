"""Gives priority work the cores of a host or worker, and its other processes turns on the rest.

Niceness cannot do that. An unprivileged process cannot lower it again, one node runs both kinds of
work, and it has no effect between scheduling groups. Processes therefore declare their demand in
shared memory, and background work waits by itself.

Each slot has one writer, and there is no lock. A claim expires unless it is renewed, so a paused or
dead process delays the others only briefly. No result depends on the arbiter.
"""

import mmap
import os
import time
from collections.abc import Callable

import numpy as np

POLL_INTERVAL_S = 0.01
"""The interval at which a node repeats a refused `request_turn`."""

_CLAIM_NS = 1_000_000_000
_TURN_NS = 100_000_000
_MAX_WAIT_NS = 3_000_000_000
"""After this long a process gets a turn in any case, so that its lease does not seem stalled."""

_PRIORITY_TICKET = -(1 << 62)
"""Lower tickets go first. Those of priority work are negative, and the others are times."""

_FIELD_COUNT = 3


class CoreArbiter:
    """One process's view of the claims on `core_count` cores, in the memory file `descriptor`."""

    def __init__(
        self,
        descriptor: int,
        slot_count: int,
        core_count: int,
        get_time_ns: Callable[[], int] = time.monotonic_ns,
    ) -> None:
        os.ftruncate(descriptor, 8 * (1 + _FIELD_COUNT * slot_count))
        values = np.frombuffer(mmap.mmap(descriptor, 0), np.int64)
        self._priority_expiry_ns = values[:1]
        self._expiries_ns, self._tickets_ns, self._thread_counts = values[1:].reshape(
            _FIELD_COUNT, slot_count
        )
        self._core_count = core_count
        self._get_time_ns = get_time_ns
        self._turn_ends_ns: dict[int, int] = {}

    def claim_priority(self, slot: int, thread_count: int = 1) -> None:
        """Withhold `thread_count` cores from background work, for a second or until `release`."""
        self._tickets_ns[slot], self._thread_counts[slot] = _PRIORITY_TICKET, thread_count
        self._expiries_ns[slot] = self._priority_expiry_ns[0] = self._get_time_ns() + _CLAIM_NS

    def request_priority(self, slot: int, thread_count: int, deadline_ns: int) -> bool:
        """Claim cores for long priority work, or return False if more urgent work has too many.

        Such work runs in the order of `deadline_ns`, and does not start on the last third of the
        cores. It has more weight in Linux than nodes do, and would starve a first batch.
        """
        ticket = _PRIORITY_TICKET + deadline_ns
        if self._tickets_ns[slot] < 0:
            self.release(slot)
        if 3 * self._count_threads_ahead(ticket, self._get_time_ns()) >= 2 * self._core_count:
            return False
        self.claim_priority(slot, thread_count)
        self._tickets_ns[slot] = ticket
        return True

    def request_turn(self, slot: int, thread_count: int = 1) -> bool:
        """Return whether the background process in `slot` may run now. Turns go in FIFO order."""
        now_ns = self._get_time_ns()
        if now_ns >= self._priority_expiry_ns[0]:
            return True
        has_ticket = self._expiries_ns[slot] > now_ns and self._tickets_ns[slot] > 0
        if not has_ticket or now_ns >= self._turn_ends_ns.get(slot, now_ns + 1):
            self._turn_ends_ns.pop(slot, None)
            self._tickets_ns[slot] = now_ns
        self._thread_counts[slot] = thread_count
        self._expiries_ns[slot], ticket_ns = now_ns + _CLAIM_NS, self._tickets_ns[slot]
        is_full = self._count_threads_ahead(ticket_ns, now_ns) >= self._core_count
        if is_full and now_ns < ticket_ns + _MAX_WAIT_NS:
            return False
        self._turn_ends_ns.setdefault(slot, now_ns + _TURN_NS)
        return True

    def release(self, slot: int) -> None:
        """End the claim or the request of `slot`."""
        self._expiries_ns[slot] = 0

    def _count_threads_ahead(self, ticket: int, now_ns: int) -> int:
        is_ahead = (self._expiries_ns > now_ns) & (self._tickets_ns < ticket)
        return int(self._thread_counts @ is_ahead)
