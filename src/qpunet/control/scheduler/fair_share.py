"""Start-time fair queuing of CPU time, and the budget for work that bypasses it."""

import math
import statistics
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

_Member = TypeVar("_Member", bound=Hashable)

_MAX_BURST_S = 10.0
"""For how long a user's new sweeps may take the whole cluster."""

_MIN_PRIORITY_CAPACITY_SECONDS = 120.0
"""Enough for a reference plan and its audit, which each get half of what is free."""

_MAX_LEASE_PRIORITY_SECONDS = 40.0

_FLOOR_MARGIN_SECONDS = 15.0
"""A member that cannot use its share stays this close to the floor, between its charges."""


class FairShare(Generic[_Member]):
    """Gives each member a virtual time. Serving the lowest one equalizes the members' CPU time.

    An inactive member earns no credit, but keeps its debt.

    Args:
        has_backlog: returns whether an active member could use more CPU time now.
    """

    def __init__(self, has_backlog: Callable[[_Member], bool] = lambda _: True) -> None:
        self._has_backlog = has_backlog
        self._virtual_times: dict[_Member, float] = {}
        self._active_members: dict[_Member, None] = {}
        self._floor = -math.inf

    def activate_member(self, member: _Member) -> None:
        """Put `member`, which gets work and has no backlog, at its `compute_start_time`."""
        self._virtual_times[member] = self.compute_start_time(member)
        self._active_members[member] = None

    def compute_start_time(self, member: _Member) -> float:
        """Return its own time, or if higher, the lowest of a member that can use its share.

        Without such a member, nobody has a claim against another, and it is the highest time.
        """
        times, min_time = self._virtual_times, self._floor + _FLOOR_MARGIN_SECONDS
        for other in sorted(self._active_members, key=times.__getitem__):
            if times[other] > min_time and self._has_backlog(other):
                return max(times.get(member, -math.inf), times[other])
        return max(times.values(), default=0.0)

    def compute_median_time(self) -> float:
        """Return the median virtual time of the active members. There must be one."""
        return statistics.median(map(self.get_virtual_time, self._active_members))

    def deactivate_member(self, member: _Member) -> None:
        """Record that `member` has no work. It can still be charged."""
        del self._active_members[member]

    def remove_member(self, member: _Member) -> None:
        """Forget the active `member`, and its debt."""
        self.deactivate_member(member)
        del self._virtual_times[member]
        if not self._virtual_times:
            self._floor = -math.inf

    def get_virtual_time(self, member: _Member) -> float:
        """Return the virtual time of `member`, in CPU seconds."""
        return max(self._virtual_times[member], self._floor)

    def charge(self, member: _Member, cpu_seconds: float) -> None:
        """Add `cpu_seconds`, which may be negative, to the virtual time of any known `member`."""
        if member in self._virtual_times:
            self._virtual_times[member] = self.get_virtual_time(member) + cpu_seconds

    def limit_credit(self, member: _Member, max_credit: float) -> None:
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

    def drain(self, now: float, core_count: int, rate: float) -> None:
        """Subtract `rate` CPU seconds for each second since the last call."""
        drained_seconds = (now - self._drained_at) * rate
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

    def get_overdraft_seconds(self) -> float:
        """Return the CPU time that must drain before any of the budget is free."""
        return max(self.used_seconds - self._burst_seconds, 0.0)

    def compute_allowance(self, sweep_seconds: float) -> float:
        """Return the `priority_seconds` of a new lease. Half of the rest stays for later ones."""
        capacity_seconds = max(self._burst_seconds, _MIN_PRIORITY_CAPACITY_SECONDS)
        free_seconds = self.get_free_fraction(sweep_seconds) * capacity_seconds
        free_seconds -= self.reserved_seconds
        return min(max(free_seconds / 2, 0.0), _MAX_LEASE_PRIORITY_SECONDS)
