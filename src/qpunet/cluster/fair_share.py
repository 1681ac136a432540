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

    def charge(self, name: str, cpu_seconds: float, max_credit: float) -> None:
        """Add `cpu_seconds`, which may be negative, to the virtual time of `name`.

        No member stays more than `max_credit` seconds behind the value before this charge, so one
        that could not use its share for long does not exclude the others later.
        """
        virtual_time = self.get_virtual_time(name)
        if cpu_seconds > 0:
            self._floor = max(self._floor, virtual_time - max_credit)
        self._virtual_times[name] = virtual_time + cpu_seconds
