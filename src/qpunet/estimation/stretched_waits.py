"""Measures how near a timeline is to one with a *late* pair, which causes an unusual wait.

A qubit that waits only for a pair that is later than other work shows no sign of that in any
sampled timeline. At *level* k, the same timeline has its link times stretched by `LEVEL_COUNT / k`.
Low levels make such pairs late, and the levels at which they stay so lead up to the real one.

Stretching changes no race between pairs, and makes none early. So *shifted* levels instead subtract
a constant from each draw, down to 0. That shortens many consecutive pairs more than one slow pair
or local work. Timelines that pass such a test count as late too.
"""

from collections.abc import Sequence

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.clock_sampler import ClockSampler
from qpunet.engine.decoherence import measure_wait
from qpunet.engine.fault_format import LinkFaults
from qpunet.engine.timeline_format import LANE_COUNT, Timeline
from qpunet.kernels.jit import kernel
from qpunet.kernels.simd import load, store

LEVEL_COUNT = 32
_DRAW_SHIFTS = np.cumprod([4, *[0.84] * (LEVEL_COUNT - 2), 0]).astype(np.float32)
"""By shifted level, from level 1."""


class StretchedWaits:
    """Computes the intensities that the `WAIT_TERM` rows `terms` add to their `faults`."""

    def __init__(self, program: tuple[Timeline, LinkFaults], terms: Array) -> None:
        self._program, self._terms = program, terms.copy()
        self.faults, self._terms["fault"] = np.unique(terms["fault"], return_inverse=True)
        self._samplers: dict[int, ClockSampler] = {}

    def compute_intensities(
        self, level: int, key: int, first_draws: Array, *, is_shifted: bool = False
    ) -> Array:
        """Return float32, shape (len(faults), LANE_COUNT), for arguments of `ClockSampler.run`."""
        if is_shifted:
            first_draws, level = np.maximum(first_draws - _DRAW_SHIFTS[level - 1], 0), LEVEL_COUNT
        if level not in self._samplers:
            timeline, faults = self._program
            self._samplers[level] = ClockSampler(_shorten_local_times(timeline, level), faults)
        (sampler := self._samplers[level]).run(key, first_draws)
        intensities = np.zeros((len(self.faults), LANE_COUNT), np.float32)
        add_stretched_waits(self._terms, sampler.clocks, level / LEVEL_COUNT, intensities)
        return intensities


class LatenessTest:
    """A timeline is late if at each of the ascending `levels` some fault exceeds its threshold.

    Args:
        thresholds: by fault: a limit on the intensity from waits, which may be infinite.
        is_shifted: whether the levels are shifted. A timeline that passes one then passes all
            earlier ones, because a large shift can also remove the wait.
    """

    def __init__(
        self,
        program: tuple[Timeline, LinkFaults],
        terms: Array,
        thresholds: Array,
        levels: Sequence[int],
        *,
        is_shifted: bool,
    ) -> None:
        self.is_shifted = is_shifted
        self._waits = StretchedWaits(program, terms[thresholds[terms["fault"]] < np.inf])
        self._thresholds, self.levels = thresholds[self._waits.faults, None], levels

    def count_levels(self, key: int, first_draws: Array) -> Array:
        """Return for each lane how many levels it passes, from the first."""
        if self.is_shifted:
            return self._count_shifted_levels(key, first_draws)
        counts, is_passing = np.zeros(LANE_COUNT, np.int64), np.ones(LANE_COUNT, np.bool_)
        for level in self.levels:
            intensities = self._waits.compute_intensities(level, key, first_draws)
            is_passing &= (intensities > self._thresholds).any(axis=0)
            if not is_passing.any():
                break
            counts += is_passing
        return counts

    def _count_shifted_levels(self, key: int, first_draws: Array) -> Array:
        counts = np.zeros(LANE_COUNT, np.int64)
        for count, level in reversed([*enumerate(self.levels, 1)]):
            intensities = self._waits.compute_intensities(level, key, first_draws, is_shifted=True)
            counts = np.maximum(counts, count * (intensities > self._thresholds).any(axis=0))
            if counts.all():
                break
        return counts


def _shorten_local_times(timeline: Timeline, level: int) -> Timeline:
    """This equals longer link times in a longer tick, and cannot overflow the clocks."""
    fields = {"inputs": "offset", "requests": "trigger_offset", "claims": "hold_time"}
    tables = {name: getattr(timeline, name).copy() for name in fields}
    for name, field in fields.items():
        tables[name][field] = tables[name][field].astype(np.int64) * level // LEVEL_COUNT
    return timeline._replace(**tables)


@kernel
def add_stretched_waits(terms: Array, clocks: Array, fraction: float, intensities: Array) -> None:
    margin = 2.0 * (fraction < 1)  # Ticks by which the rounding of local times lengthens a wait.
    for term in terms:
        elapsed = load(clocks, term.stop * LANE_COUNT) - load(clocks, term.start * LANE_COUNT)
        added = measure_wait(elapsed, term.offset * fraction - margin) * (term.rate / fraction)
        address = term.fault * LANE_COUNT
        store(intensities, address, load(intensities, address) + added)
