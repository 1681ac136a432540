"""How much CPU time a cluster gives its sweeps while it has enough work."""

import math
from collections.abc import Iterable

from qpunet.control.scheduler.machines import Machine

_BUSY_LOAD = 0.75
"""From this load on, a machine has no idle core."""

_TIME_CONSTANT_S = 60.0
_PRIOR_EFFICIENCY, _PRIOR_WEIGHT_S = 0.85, 3.0


class CapacityEstimate:
    """Compares the leases' CPU time with the time of the cores that they occupy.

    The difference goes to audits of batches, copies of programs, the hosts and unrelated processes.
    `--cores` pins nothing, so the leases may also use more cores than their machines state.
    """

    def __init__(self) -> None:
        self._core_count = 0
        self._productive_s = self._busy_s = 0.0
        self._updated_at: float | None = None

    @property
    def effective_core_count(self) -> float:
        prior_s = _PRIOR_WEIGHT_S * max(self._core_count, 1)
        efficiency = (self._productive_s + _PRIOR_EFFICIENCY * prior_s) / (self._busy_s + prior_s)
        return self._core_count * efficiency

    def record_period(self, machines: Iterable[Machine], productive_s: float, now: float) -> None:
        """Add the time since the last call, in which leases have used `productive_s`."""
        self._core_count, busy_count = 0, 0.0
        for machine in machines:
            self._core_count += machine.core_count if machine.runner_count else 0
            busy_count += machine.core_count * min(machine.load / _BUSY_LOAD, 1.0)
        busy_s = 0.0 if self._updated_at is None else busy_count * (now - self._updated_at)
        factor = math.exp(
            -busy_s / max(self._core_count, 1) / _TIME_CONSTANT_S
        )  # Idle time keeps it.
        self._busy_s, self._updated_at = factor * self._busy_s + busy_s, now
        self._productive_s = factor * self._productive_s + productive_s
