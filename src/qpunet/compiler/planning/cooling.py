"""Annealing schedules, in integers."""

import functools
from decimal import Context
from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array

THRESHOLD_COUNT = 256
_DECIMALS = Context(prec=12)


class Cooling(NamedTuple):
    """A linear schedule. Work is counted in evaluated entries, never in time.

    Attributes:
        first_temperature: a percentage of the typical cost of changing one variable.
        last_temperature: likewise.
        work_per_pin: the work for each distinct pin.
        max_work: the limit of the total, except that every pin gets `min_work_per_pin`.
        violation_percentage: the roots that may be beyond their limits at the first stage, per
            hundred QPUs and bins.
    """

    first_temperature: int
    last_temperature: int
    work_per_pin: int
    max_work: int
    violation_percentage: int = 30
    min_work_per_pin: int = 20

    def get_work(self, pin_count: int) -> int:
        """Return the total work for `pin_count` distinct pins."""
        limit = max(self.max_work, self.min_work_per_pin * pin_count)
        return min(self.work_per_pin * pin_count, limit)

    def get_temperature(self, scale: int, remaining_count: int, stage_count: int) -> int:
        """Return the temperature with `remaining_count` of `stage_count` stages to go."""
        span = self.first_temperature - self.last_temperature
        percentage = self.last_temperature * stage_count + span * remaining_count
        return scale * percentage // (100 * stage_count)


def compute_logarithm(value: float) -> int:
    """Return 1024 times the natural logarithm. `decimal` rounds alike everywhere; libm does not."""
    return int(_DECIMALS.multiply(_DECIMALS.ln(_DECIMALS.create_decimal_from_float(value)), 1024))


@functools.cache
def _compute_exponential_quantiles() -> Array:
    fractions = (np.arange(THRESHOLD_COUNT) + 0.5) / THRESHOLD_COUNT
    return np.array([-compute_logarithm(fraction) for fraction in fractions.tolist()], np.int64)


def list_thresholds(temperature: int) -> Array:
    """Return the quantiles of the cost increase that the Metropolis rule accepts."""
    return np.asarray(_compute_exponential_quantiles() * temperature >> 10)
