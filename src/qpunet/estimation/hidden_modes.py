"""Gives each kind of failure that raised noise hides a splitting of its own.

A *mode* is either the timelines with a late pair, or the shots that the faults of one code fail by
themselves. A failing shot counts in the first mode that contains it, or else in the splitting of
the whole model. So the sum is unbiased, whichever modes the pilot chose.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.errors import RefusalError
from qpunet.estimation.code_parts import MAX_CHECKED_DISTANCE, list_code_parts
from qpunet.estimation.late_timelines import choose_levels, choose_thresholds, sample_late_timelines
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import RunSettings, choose_splitting
from qpunet.estimation.shots import FaultShots, draw_shots
from qpunet.estimation.splitting import Population, sample_failures
from qpunet.estimation.stretched_waits import LEVEL_COUNT
from qpunet.spec.estimates import RATE_FLOOR

_PILOT_KEY = 1
_NEGLIGIBLE_SHARE = 1e-3
"""A mode with less of the rate, or of `RATE_FLOOR`, gets no splitting."""
_MIN_LEVEL_FACTOR = 0.8
"""A hidden code starts near saturation, where its rate grows more slowly than at scale 1."""
_MAX_LATE_MODE_COUNT = 3
_MAX_LATE_PROBABILITY = 0.1
"""The splitting of the whole model samples likelier timelines by itself."""


class _Mode(NamedTuple):
    """`levels` are those of a `LatenessTest`, and empty for a code."""

    settings: RunSettings
    levels: list[int]


def choose_hidden_modes(sampler: Sampler, settings: RunSettings) -> dict[str, Array]:
    """Return the arrays of `ModeSplitter`. A row of `mode_values` has thresholds or a fault mask.

    Raises:
        RefusalError: a mode that may matter cannot be sampled.
    """
    sampler.restart(_PILOT_KEY)
    min_rate = _NEGLIGIBLE_SHARE * max(settings.path_rate, RATE_FLOOR)
    # A mode precedes those that contain it.
    modes = [
        *_choose_late_modes(sampler, settings, min_rate),
        *reversed([*_choose_code_modes(sampler, settings, min_rate)]),
    ]
    return {
        "modes": np.frombuffer(msgspec.json.encode([mode for mode, _ in modes]), np.uint8),
        "mode_values": np.array([values for _, values in modes], np.float32),
    }


def _choose_late_modes(
    sampler: Sampler, settings: RunSettings, min_rate: float
) -> Iterator[tuple[_Mode, Array]]:
    """Each mode has the waits that are unusual even in the timelines of the earlier ones."""
    timeline_sampler, draws = sampler.timeline_sampler, None
    tests, thresholds = timeline_sampler.tests, np.zeros(1, np.float32)
    modes: list[tuple[_Mode, Array]] = []
    for _ in range(_MAX_LATE_MODE_COUNT if len(timeline_sampler.wait_terms) else 0):
        thresholds = np.maximum(thresholds, choose_thresholds(sampler, draws, settings.exponent))
        if np.isinf(thresholds).all():
            break
        tests[:] = [timeline_sampler.build_test(thresholds, range(1, LEVEL_COUNT + 1))]
        tests[0].levels = levels = choose_levels(sampler, 0, min_rate)
        if not levels:
            break
        if not (result := sample_late_timelines(sampler, 0)):
            raise RefusalError("shots with a rarely late pair could not be sampled repeatedly")
        timelines, probability = result
        draws = timelines.draws
        if probability < _MAX_LATE_PROBABILITY and (
            chosen := choose_splitting(sampler.restrict_timelines(timelines, 0))
        ):
            modes.append((_Mode(chosen, levels), thresholds))
    tests.clear()
    return reversed(modes)


def _choose_code_modes(
    sampler: Sampler, settings: RunSettings, min_rate: float
) -> Iterator[tuple[_Mode, Array]]:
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
                if part.distance > MAX_CHECKED_DISTANCE:
                    raise
                continue
            if not chosen or chosen.start_scale * chosen.level_factor <= start_scale:
                continue
            chosen = chosen._replace(level_factor=max(chosen.level_factor, _MIN_LEVEL_FACTOR))
            # The rate is 0 if the population died out, which shows nothing.
            if 0 < math.fsum(sample_failures(restricted, chosen, min_rate).weights) < min_rate:
                break
            start_scale = chosen.start_scale
            yield _Mode(chosen, []), part.fault_mask


class ModeSplitter:
    """Runs splitting for each hidden mode, and for the whole model."""

    def __init__(self, sampler: Sampler, arrays: ArrayBundle) -> None:
        modes = msgspec.json.decode(arrays["modes"].tobytes(), type=list[_Mode])
        self._sampler, self._modes = sampler, [*zip(modes, arrays["mode_values"], strict=True)]
        # Late modes come first, so the index of a mode is that of its test.
        sampler.timeline_sampler.tests[:] = [
            sampler.timeline_sampler.build_test(values, mode.levels)
            for mode, values in self._modes
            if mode.levels
        ]

    def sample_populations(self, settings: RunSettings) -> Iterator[Population]:
        """Yield failing shots at scale 1, whose weights together estimate the failure rate."""
        sampler = self._sampler
        for index, (mode, values) in enumerate(self._modes):
            if not mode.levels:
                yield self._exclude_modes(self._sample_code(mode.settings, values > 0), index)
            elif result := sample_late_timelines(sampler, index):
                late = sample_failures(sampler.restrict_timelines(result[0], index), mode.settings)
                yield self._exclude_modes(late._replace(weights=late.weights * result[1]), index)
        yield self._exclude_modes(sample_failures(sampler, settings), len(self._modes))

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
        """Give the weight 0 to the shots of the first `mode_count` modes."""
        _, (faults, indices), weights, timelines = population
        for index, (mode, values) in enumerate(self._modes[:mode_count]):
            if mode.levels:
                is_member = self._sampler.timeline_sampler.find_late(timelines)[indices, index]
            else:
                shots = FaultShots(faults.keep_elements(values[faults.elements] > 0), indices)
                is_member = self._sampler.find_failures(shots)
            weights = weights * ~is_member
        return population._replace(weights=weights)
