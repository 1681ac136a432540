"""Each shot's own waits."""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.estimation.random_numbers import Generator
from qpunet.estimation.shots import Shots


class Timelines(NamedTuple):
    """Timelines, and the faults' intensities in each: float32, shape (count, fault_count)."""

    intensities: Array


class TimelineSampler:
    """Has only the mean timeline, until the link kernel can report each shot's waits."""

    def __init__(self, arrays: ArrayBundle) -> None:
        self._mean = Timelines(arrays["intensities"][None].astype(np.float32))

    def draw_timelines(self, _generator: Generator) -> Timelines:
        return self._mean

    def move_timelines(
        self, _generator: Generator, timelines: Timelines, shots: Shots, _scale: float
    ) -> tuple[Timelines, Shots]:
        return timelines, shots
