"""Start-time fair queuing of CPU time."""

import math
from collections.abc import Hashable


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
