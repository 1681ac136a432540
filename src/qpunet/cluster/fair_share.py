"""Start-time fair queuing of CPU time."""

import math


class FairShare:
    """Gives each member a virtual time. Serving the lowest one equalizes the members' CPU time.

    A new member starts at the lowest virtual time, so idle periods earn no credit.
    """

    def __init__(self) -> None:
        self._virtual_times: dict[str, float] = {}
        self._floor = -math.inf

    def add_member(self, name: str) -> None:
        """Add `name`, level with the member that is furthest behind."""
        self._virtual_times[name] = min(map(self.get_virtual_time, self._virtual_times), default=0)
        if len(self._virtual_times) == 1:
            self._floor = -math.inf

    def remove_member(self, name: str) -> None:
        """Forget `name`."""
        del self._virtual_times[name]

    def get_virtual_time(self, name: str) -> float:
        """Return the virtual time of `name`, in CPU seconds."""
        return max(self._virtual_times[name], self._floor)

    def charge(self, name: str, cpu_seconds: float) -> None:
        """Add `cpu_seconds`, which may be negative, to the virtual time of `name`."""
        self._virtual_times[name] = self.get_virtual_time(name) + cpu_seconds

    def limit_credit(self, name: str, max_credit: float) -> None:
        """Let no member stay more than `max_credit` seconds behind `name`, which is being served.

        Members that could not use their shares for long thus do not exclude it later.
        """
        self._floor = max(self._floor, self.get_virtual_time(name) - max_credit)
