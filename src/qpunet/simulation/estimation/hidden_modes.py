"""Gives each kind of failure that raised noise hides a splitting of its own.

A *mode* is the shots that the faults of one code fail by themselves. A failing shot counts in the
first mode that contains it, or else in the splitting of the whole model. So the sum is unbiased,
whichever modes the pilot chose.
"""

import math
from collections.abc import Iterator

import msgspec
import numpy as np

from qpunet.simulation.estimation.code_parts import MAX_CHECKED_DISTANCE, list_code_parts
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.settings import RunSettings, choose_splitting
from qpunet.simulation.estimation.shots import FaultShots, draw_shots
from qpunet.simulation.estimation.splitting import Population, sample_failures
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import RefusalError

_MIN_LEVEL_FACTOR = 0.8
"""A hidden code starts near saturation, where its rate grows more slowly than at scale 1."""


def choose_hidden_modes(
    sampler: Sampler, settings: RunSettings, min_rate: float
) -> dict[str, Array]:
    """Return the arrays of `ModeSplitter`, without the modes whose rate is below `min_rate`.

    Raises:
        RefusalError: a mode that may matter cannot be sampled.
    """
    # A mode precedes those that contain it.
    modes = [*_choose_code_modes(sampler, settings, min_rate)][::-1]
    return {
        "modes": np.frombuffer(msgspec.json.encode([mode for mode, _ in modes]), np.uint8),
        "mode_values": np.array([fault_mask for _, fault_mask in modes], np.float32),
    }


def _choose_code_modes(
    sampler: Sampler, settings: RunSettings, min_rate: float
) -> Iterator[tuple[RunSettings, Array]]:
    """A part is a mode if it first fails at higher noise than the next larger mode."""
    if settings.start_scale == 1:
        return
    for parts in list_code_parts(sampler.model, settings.start_scale):
        start_scale = settings.start_scale
        for part in parts:
            restricted = sampler.restrict_faults(part.fault_mask)
            try:
                chosen = choose_splitting(restricted)
            except RefusalError:
                # Postselection refuses the pilot of a code whose erasures are all discarded.
                is_erased = part.has_competing_faults and not sampler.has_postselection
                if part.distance > MAX_CHECKED_DISTANCE or is_erased:
                    raise
                continue
            # Saturation divides the logarithm of a rate by over 30, so a code that fails at no
            # scale is far below `RATE_FLOOR`.
            if not chosen or chosen.start_scale * chosen.level_factor <= start_scale:
                continue
            chosen = chosen._replace(level_factor=max(chosen.level_factor, _MIN_LEVEL_FACTOR))
            # The rate is 0 if the population died out, which shows nothing.
            if 0 < math.fsum(sample_failures(restricted, chosen, min_rate).weights) < min_rate:
                break
            start_scale = chosen.start_scale
            yield chosen, part.fault_mask


class ModeSplitter:
    """Runs splitting for each hidden mode, and for the whole model."""

    def __init__(self, sampler: Sampler, arrays: ArrayBundle) -> None:
        modes = msgspec.json.decode(arrays["modes"].tobytes(), type=list[RunSettings])
        self._sampler, self._modes = sampler, [*zip(modes, arrays["mode_values"], strict=True)]

    def sample_populations(self, settings: RunSettings) -> Iterator[Population]:
        """Yield failing shots at scale 1, whose weights together estimate the failure rate."""
        for index, (mode, values) in enumerate(self._modes):
            yield self._exclude_modes(self._sample_code(mode, values > 0), index)
        yield self._exclude_modes(sample_failures(self._sampler, settings), len(self._modes))

    def _sample_code(self, settings: RunSettings, fault_mask: Array) -> Population:
        """Run splitting with the faults of `fault_mask` alone, and then add the other faults."""
        sampler = self._sampler
        _, shots, weights, timelines = sample_failures(
            sampler.restrict_faults(fault_mask), settings
        )
        other_noise = sampler.restrict_faults(~fault_mask).build_noise(1.0, timelines)
        shots = shots.add_faults(draw_shots(sampler.generator, other_noise, shots.timelines).faults)
        weights = weights * sampler.find_failures(shots)
        return Population(sampler.build_noise(1.0, timelines), shots, weights, timelines)

    def _exclude_modes(self, population: Population, mode_count: int) -> Population:
        """Give the weight 0 to the shots of other strata and of the first `mode_count` modes."""
        _, (faults, indices), weights, timelines = population
        weights = weights * ~self._sampler.find_late_shots(timelines, population.shots)
        for _, values in self._modes[:mode_count]:
            shots = FaultShots(faults.keep_elements(values[faults.elements] > 0), indices)
            weights = weights * ~self._sampler.find_failures(shots)
        return population._replace(weights=weights)
