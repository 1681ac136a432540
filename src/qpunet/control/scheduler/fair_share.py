"""Start-time fair queuing of CPU time, and the budget for work that bypasses it."""

import math
from collections.abc import Hashable

_MAX_BURST_S = 10.0
"""For how long a user's first results may preempt the whole cluster."""

_MIN_PRIORITY_CAPACITY_SECONDS = 120.0
"""Enough for a reference plan and its audit, which each get half of what is free."""

_MAX_LEASE_PRIORITY_SECONDS = 40.0


class FairShare:
    """Gives each member a virtual time. Serving the lowest one equalizes the members' CPU time.

    A new member starts at the lowest virtual time, so idle periods earn no credit.
    """

    def __init__(self) -> None:
        self._virtual_times: dict[Hashable, float] = {}
        self._floor = -math.inf

    def add_member(self, member: Hashable) -> None:
        """Add `member`, level with the member that is furthest behind."""
        self._virtual_times[member] = min(
            map(self.get_virtual_time, self._virtual_times), default=0
        )
        if len(self._virtual_times) == 1:
            self._floor = -math.inf

    def remove_member(self, member: Hashable) -> None:
        """Forget `member`."""
        del self._virtual_times[member]

    def get_virtual_time(self, member: Hashable) -> float:
        """Return the virtual time of `member`, in CPU seconds."""
        return max(self._virtual_times[member], self._floor)

    def charge(self, member: Hashable, cpu_seconds: float) -> None:
        """Add `cpu_seconds`, which may be negative, to the virtual time of `member`."""
        self._virtual_times[member] = self.get_virtual_time(member) + cpu_seconds

    def limit_credit(self, member: Hashable, max_credit: float) -> None:
        """Let no member stay more than `max_credit` seconds behind `member`, which is being served.

        Members that could not use their shares for long thus do not exclude it later.
        """
        self._floor = max(self._floor, self.get_virtual_time(member) - max_credit)


class PriorityBudget:
    """A leaky bucket of the CPU time for which a user's leases preempt other work.

    It drains at the rate of the user's fair share.

    Attributes:
        used_seconds: what urgent leases have used, with priority or not, and has not drained.
        reserved_seconds: what running leases may still use.
    """

    def __init__(self) -> None:
        self.used_seconds = self.reserved_seconds = 0.0
        self._drained_at = 0.0

    def compute_allowance(self, now: float, core_count: int, user_count: int) -> float:
        """Return the `priority_seconds` of a new lease. Half of the budget stays for later ones."""
        drained_seconds = (now - self._drained_at) * core_count / user_count
        capacity_seconds = max(_MAX_BURST_S * core_count, _MIN_PRIORITY_CAPACITY_SECONDS)
        self.used_seconds = min(max(self.used_seconds - drained_seconds, 0.0), capacity_seconds)
        self._drained_at = now
        free_seconds = capacity_seconds - self.used_seconds - self.reserved_seconds
        return min(max(free_seconds / 2, 0.0), _MAX_LEASE_PRIORITY_SECONDS)
