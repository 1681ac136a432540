"""Decides how many configurations of a family are worth compiling on one machine."""

import math

from qpunet.control.scheduler.machines import Machine
from qpunet.control.scheduler.work import Family

_DEPARTURE_WEIGHT = 1 / 8
_MAX_ARRIVAL_INTERVAL_S = 30.0


class LifetimeEstimate:
    """The workers' mean lifetime: their connected time for each of the recent departures."""

    def __init__(self) -> None:
        self._connected_seconds = self._departure_count = self._updated_at = 0.0
        self._arrived_at = self._arrival_interval_s = 0.0
        self._arrival_times: dict[Machine, float] = {}

    def record_arrival(self, machine: Machine, now: float) -> None:
        if machine.is_worker:
            self._advance_time(now)
            interval_s = min(now - self._arrived_at, _MAX_ARRIVAL_INTERVAL_S)
            if self._departure_count:
                decayed_s = self._arrival_interval_s * (1 - _DEPARTURE_WEIGHT)
                self._arrival_interval_s = max(interval_s, decayed_s)
            self._arrival_times[machine] = self._arrived_at = now

    def expects_arrival(self, now: float) -> bool:
        """Return whether departed workers are being replaced, judging by the recent intervals."""
        return now < self._arrived_at + 2 * self._arrival_interval_s

    def record_departure(self, machine: Machine) -> None:
        if self._arrival_times.pop(machine, None) is not None:
            self._connected_seconds *= 1 - _DEPARTURE_WEIGHT
            self._departure_count = (self._departure_count + 1) * (1 - _DEPARTURE_WEIGHT)

    def estimate_remaining_seconds(self, machine: Machine, now: float) -> float:
        """Return at least the machine's age; infinity for a host, or before any departure."""
        self._advance_time(now)
        if not (self._departure_count and machine.is_worker):
            return math.inf
        age_s = now - self._arrival_times[machine]
        return max(self._connected_seconds / self._departure_count, age_s)

    def _advance_time(self, now: float) -> None:
        self._connected_seconds += len(self._arrival_times) * (now - self._updated_at)
        self._updated_at = now


def needs_another_member(machine: Machine, family: Family, lifetime_s: float) -> bool:
    """Return whether `machine` gains by compiling one more configuration of `family`.

    A group of n spends the fraction `link_fraction / n` of its time on timelines. When the machine
    leaves, n compilations and half of n batches are lost. The group grows while that lowers the
    sum of both.
    """
    works = [w for w in family.works if w in machine.held and w.find_pending_batch() is not None]
    if (count := len(works)) == 0:
        return True
    batch_seconds = sum(work.batch_seconds for work in works) / count
    lost_seconds = family.sweep.estimate_compile_seconds() + batch_seconds / 2
    link_fraction = works[0].link_seconds / max(batch_seconds, 1e-9)
    cpu_seconds = lifetime_s * machine.core_count / len(machine.families)
    return link_fraction >= count * (count + 1) * lost_seconds / max(cpu_seconds, 1e-9)
