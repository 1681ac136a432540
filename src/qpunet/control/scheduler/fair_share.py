"""Start-time fair queuing of CPU time, and the budget for work that bypasses it."""

import math
import statistics
from collections.abc import Hashable

_MAX_BURST_S = 10.0
"""For how long a user's new sweeps may take the whole cluster."""

_MIN_PRIORITY_CAPACITY_SECONDS = 120.0
"""Enough for a reference plan and its audit, which each get half of what is free."""

_MAX_LEASE_PRIORITY_SECONDS = 40.0

_FLOOR_MARGIN_SECONDS = 15.0
"""A member that cannot use its share stays this close to the floor, between its charges."""


class FairShare:
    """Gives each member a virtual time. Serving the lowest one equalizes the members' CPU time.

    An inactive member earns no credit, but keeps its debt.
    """

    def __init__(self) -> None:
        self._virtual_times: dict[Hashable, float] = {}
        self._active_members: set[Hashable] = set()
        self._floor = -math.inf

    def activate_member(self, member: Hashable) -> None:
        """Add `member` at its `compute_start_time`."""
        self._virtual_times[member] = self.compute_start_time(member)
        self._active_members.add(member)

    def compute_start_time(self, member: Hashable) -> float:
        """Return its own time, or if higher, the lowest of a member that can use its share."""
        start_time = min(self._list_competing_times())
        return max(self._virtual_times.get(member, start_time), start_time)

    def compute_mean_time(self) -> float:
        """Return the mean virtual time of the active members that can use their shares."""
        return statistics.fmean(self._list_competing_times())

    def _list_competing_times(self) -> list[float]:
        times = (self._virtual_times[member] for member in self._active_members)
        return [time for time in times if time > self._floor + _FLOOR_MARGIN_SECONDS] or [
            max(self._virtual_times.values(), default=0.0)
        ]

    def deactivate_member(self, member: Hashable) -> None:
        """Record that `member` has no work. It can still be charged."""
        self._active_members.remove(member)

    def remove_member(self, member: Hashable) -> None:
        """Forget the active `member`, and its debt."""
        self.deactivate_member(member)
        del self._virtual_times[member]
        if not self._virtual_times:
            self._floor = -math.inf

    def get_virtual_time(self, member: Hashable) -> float:
        """Return the virtual time of `member`, in CPU seconds."""
        return max(self._virtual_times[member], self._floor)

    def charge(self, member: Hashable, cpu_seconds: float) -> None:
        """Add `cpu_seconds`, which may be negative, to the virtual time of any known `member`."""
        if member in self._virtual_times:
            self._virtual_times[member] = self.get_virtual_time(member) + cpu_seconds

    def limit_credit(self, member: Hashable, max_credit: float) -> None:
        """Let no member stay more than `max_credit` seconds behind `member`, which is being served.

        Members that could not use their shares for long thus do not exclude it later.
        """
        self._floor = max(self._floor, self.get_virtual_time(member) - max_credit)


class PriorityBudget:
    """A leaky bucket of the CPU time that some of a user's sweeps get out of turn.

    A lease may overdraw it, since its cost is unknown until it ends.

    Attributes:
        used_seconds: what urgent leases have been charged, and has not drained.
        reserved_seconds: for how much longer running leases may preempt.
        compilation_count: the urgent compilations that are no audits.
    """

    def __init__(self) -> None:
        self.used_seconds = self.reserved_seconds = 0.0
        self.compilation_count = 0
        self._drained_at, self._burst_seconds = 0.0, _MAX_BURST_S

    def drain(self, now: float, core_count: int, cores_per_user: float) -> None:
        """Subtract half of a share since the last call. The other half repays the user's debt."""
        drained_seconds = (now - self._drained_at) * cores_per_user / 2
        self.used_seconds = max(self.used_seconds - drained_seconds, 0.0)
        self._drained_at, self._burst_seconds = now, _MAX_BURST_S * max(core_count, 1)

    def refill_half(self) -> None:
        """Make at least half of the budget free, because its user has no debt."""
        self.used_seconds = min(self.used_seconds, self._burst_seconds / 2)

    def get_free_fraction(self, sweep_seconds: float = 0.0) -> float:
        """Return the unspent part, which is negative after an overdraft.

        Args:
            sweep_seconds: the CPU time of the sweep that asks, so that its own compilation does not
                keep it from its first batch.
        """
        used_seconds = self.used_seconds - min(sweep_seconds, _MIN_PRIORITY_CAPACITY_SECONDS)
        return 1 - max(used_seconds, 0.0) / self._burst_seconds

    def compute_allowance(self, sweep_seconds: float) -> float:
        """Return the `priority_seconds` of a new lease. Half of the rest stays for later ones."""
        capacity_seconds = max(self._burst_seconds, _MIN_PRIORITY_CAPACITY_SECONDS)
        free_seconds = self.get_free_fraction(sweep_seconds) * capacity_seconds
        free_seconds -= self.reserved_seconds
        return min(max(free_seconds / 2, 0.0), _MAX_LEASE_PRIORITY_SECONDS)
