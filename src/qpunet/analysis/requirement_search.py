"""Chooses where to measure next, to find the value of one key at which a rate meets a target.

The answer rests on no fitted curve, because the rate jumps where the plan changes. Its interval
runs from a value measured to miss the target to a value measured to meet it, and holds every
measurement that contradicts that order or is too close to the target to tell.

The search interpolates on logarithmic scales. If both ends miss the target, it tries three values
between them, and then those between the best and a refused one. If an end is refused or has no
errors, the rates inside the range show which end is worse.

Each value of an integer key can have another cut, so every value before the answer is measured. If
there are more than 256, `reason` counts those left out. The search ascends, unless the low end
meets the target, a higher value's rate does not, and the high end does not.
"""

import bisect
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.interpolate import PchipInterpolator

from qpunet.analysis.keys import convert_to_strength
from qpunet.analysis.rows import Point

_AIM_MARGIN = 2.0
"""A probe aims this many half-widths of its interval from the target, to be conclusive."""
_ACCEPTED_MARGIN = 3.5
"""An end of the answer is final once it is within this many half-widths of the target."""
_COARSE_LOG_RATIO = math.log(10)
"""While no rate is this near the target, probes only locate it, and need little precision."""
COARSE_PRECISION = 3.0
_RESOLUTION = 1 / 256
"""The shortest step, as a fraction of the range."""
MAX_SCANNED_INTEGER_COUNT = 256
"""Every integer before the answer is measured, unless there are more than this."""
_MAX_INTERPOLATED_INTEGER_COUNT = 8
"""The scan starts after this many values at the latest, as interpolation stalls on a flat curve."""


class Measurement(NamedTuple):
    """`rate` is None if the configuration is refused at `value`.

    That misses any target, as does a saturated rate, which is only a lower bound.
    """

    value: float
    rate: Point | None
    requested_precision: float

    @property
    def has_value(self) -> bool:
        """Whether there is a rate, and not only an upper bound."""
        return bool(self.rate and self.rate.value)


class Answer(NamedTuple):
    """The value at the target, and the measured values around it. It needs both of them.

    Attributes:
        insufficient: the end of the interval that misses the target, or None if no value does.
        sufficient: the end that meets the target, or None if no value does.
    """

    value: float | None
    interval: tuple[float, float] | None
    insufficient: float | None
    sufficient: float | None


@dataclass(frozen=True)
class Requirement:
    """The question. `low` and `high` are integers if the key takes integers.

    Attributes:
        valid_integers: in ascending order, for a key that does not take every integer.
    """

    key: str
    low: float
    high: float
    target: float
    precision: float
    valid_integers: Sequence[int] = ()

    @property
    def is_integer(self) -> bool:
        return isinstance(self.low, int)

    @property
    def integers(self) -> Sequence[int]:
        return self.valid_integers or range(int(self.low), int(self.high) + 1)

    def list_nearest_integer(self, value: float, low: float, high: float) -> list[float]:
        """Return the valid integer nearest to `value` strictly between `low` and `high`, if any."""
        integers = self.integers
        inner = integers[bisect.bisect_right(integers, low) : bisect.bisect_left(integers, high)]
        index = bisect.bisect_left(inner, value)
        return [*sorted(inner[max(index - 1, 0) : index + 1], key=lambda x: abs(x - value))[:1]]

    def has_integer_between(self, low: float, high: float) -> bool:
        """Return whether the key takes integers, of which one lies strictly between the two."""
        return self.is_integer and bool(self.list_nearest_integer(low, low, high))

    @property
    def _strengths(self) -> tuple[float, float, float]:
        """The strengths of both ends plus an offset, which makes an end at zero positive."""
        first, last = (convert_to_strength(self.key, value) for value in (self.low, self.high))
        offset = 0.0
        if min(first, last) <= 0:
            offset = 1.0 if self.is_integer else max(first, last) * _RESOLUTION**2
        return first + offset, last + offset, offset

    def convert_to_position(self, value: float) -> float:
        """Map the range to 0..1, on the logarithmic scale where a rate is about a straight line."""
        first, last, offset = self._strengths
        return math.log((convert_to_strength(self.key, value) + offset) / first, last / first)

    def convert_to_value(self, position: float) -> float:
        """Return the value near `position` that has the fewest digits."""
        first, last, offset = self._strengths
        exact = convert_to_strength(self.key, first * math.pow(last / first, position) - offset)
        if self.is_integer:
            return self.list_nearest_integer(exact, self.low - 1, self.high + 1)[0]
        for digit_count in range(1, 16):
            value = min(max(float(f"{exact:.{digit_count}g}"), self.low), self.high)
            if abs(self.convert_to_position(value) - position) < _RESOLUTION / 16:
                break
        return value

    def is_missed(self, measurement: Measurement) -> bool:
        rate = measurement.rate
        return rate is None or rate.is_lower_bound or rate.low > self.target

    def is_met(self, measurement: Measurement) -> bool:
        return measurement.rate is not None and measurement.rate.high < self.target


def _is_below(lower: Measurement, higher: Measurement) -> bool:
    return bool(lower.rate and higher.rate and lower.rate.high < higher.rate.low)


class RequirementSearch:
    """What follows from the `measurements` so far, which include both ends of the range."""

    def __init__(self, requirement: Requirement, measurements: Sequence[Measurement]) -> None:
        self._requirement = requirement
        self._latest = latest = {measurement.value: measurement for measurement in measurements}
        ordered = [latest[value] for value in sorted(latest)]
        if self._is_descending(ordered):
            ordered.reverse()
        # If the key has an optimum, only one of its sides is searched.
        met = [index for index, m in enumerate(ordered) if requirement.is_met(m)]
        met = met[:1] if requirement.is_integer else met
        not_missed = [index for index, m in enumerate(ordered) if not requirement.is_missed(m)]
        self._ordered = ordered = ordered[: max(met or not_missed, default=len(ordered)) + 1]
        """From the worse end of the range to the better one."""
        self._positions = [requirement.convert_to_position(m.value) for m in ordered]
        self._excesses = [*map(self._get_excess, ordered)]
        self._last_missed = [*map(requirement.is_missed, ordered), False].index(False) - 1
        met_count = [*map(requirement.is_met, reversed(ordered)), False].index(False)
        self._first_met = len(ordered) - met_count

    def _is_ideal(self, end: Measurement) -> bool:
        """Return whether `end` is a value such as fidelity 1 or noise 0, and has no errors."""
        is_zero = convert_to_strength(self._requirement.key, end.value) == 0
        return is_zero and not self._requirement.is_integer and bool(end.rate) and not end.has_value

    def _is_descending(self, ascending: Sequence[Measurement]) -> bool:
        """Return whether the search starts at the high end of the range, as the worse one."""
        requirement, (low, *inner, high) = self._requirement, ascending
        is_met, is_missed = requirement.is_met, requirement.is_missed
        if requirement.is_integer:
            has_worse_rate = any(m.has_value and not is_met(m) for m in ascending[1:])
            is_low_best = not is_missed(low) and all(map(is_missed, ascending[1:]))
            return has_worse_rate and not is_met(high) and (is_met(low) or is_low_best)
        if low.has_value == high.has_value and bool(low.rate) == bool(high.rate):
            if self._is_ideal(low) or self._is_ideal(high):
                return self._is_ideal(low)
            return self._get_excess(low) < self._get_excess(high)
        # One end is refused or has only an upper bound, so the other rates must show the trend.
        unknown, known = sorted((low, high), key=lambda end: (end.has_value, bool(end.rate)))
        if unknown.rate is None:
            has_optimum = not is_met(known) and any(map(is_met, inner))
            is_falling = any(_is_below(m, known) for m in inner)
            has_missed_rate = any(m.has_value and is_missed(m) for m in inner)
            is_worse = not (is_missed(known) or has_optimum or (is_falling and not has_missed_rate))
        else:
            is_rising = any(_is_below(known, m) for m in inner)
            is_worse = is_rising and not is_missed(known) and not self._is_ideal(unknown)
        return is_worse == (unknown is high)

    def _get_excess(self, measurement: Measurement) -> float:
        """Return the logarithm of the rate over the target.

        An upper bound is never above it, and the lower bound of a saturated rate is far above it.
        """
        if (rate := measurement.rate) is None:
            return -math.log(self._requirement.target)
        excess = math.log(max(rate.plotted_value, math.ulp(0)) / self._requirement.target)
        if rate.is_lower_bound:
            return max(excess, _COARSE_LOG_RATIO)
        return excess if rate.value else min(excess, 0.0)

    @property
    def _is_coarse(self) -> bool:
        return min(map(abs, self._excesses)) > _COARSE_LOG_RATIO

    @property
    def precision(self) -> float:
        """The precision that the estimates of `list_probes` need."""
        return max(self._requirement.precision, COARSE_PRECISION * self._is_coarse)

    def _predict_half_width(self) -> float:
        """Return the logarithmic half-width of an interval near the target.

        Nearly exact rates count as less precise, or the search would go on for needless digits.
        """
        rate = self._ordered[int(np.argmin(np.abs(self._excesses)))].rate
        limit = math.log(self._requirement.precision)
        return min(max(math.log(rate.width[0]) / 2, limit / 3), limit) if rate else limit

    def _interpolate_position(self, index: int, excess: float, margin: float) -> float:
        """Return where the curve has `excess`, between measurement `index` and the next one.

        Args:
            margin: the least distance from either, as a fraction of the gap.
        """
        curve = PchipInterpolator(
            *zip(*sorted(zip(self._positions, self._excesses, strict=True)), strict=True)
        )
        start, stop = self._positions[index : index + 2]
        positions = start + (stop - start) * np.linspace(margin, 1 - margin, 1001)
        return float(positions[np.argmin(np.abs(curve(positions) - excess))])

    def _probe_gap(self, index: int, excess: float) -> list[float]:
        """Return the value to measure between measurement `index` and the next, if one fits."""
        requirement, pair = self._requirement, self._ordered[index : index + 2]
        has_rates = all(m.rate and m.rate.value for m in pair)
        position = self._interpolate_position(index, excess, 1 / 16 if has_rates else 1 / 2)
        value, (low, high) = requirement.convert_to_value(position), sorted(m.value for m in pair)
        if requirement.is_integer:
            return requirement.list_nearest_integer(value, low, high)
        is_wide = abs(self._positions[index + 1] - self._positions[index]) > _RESOLUTION
        return [value] if is_wide and low < value < high else []

    def _list_inner_probes(self) -> list[float]:
        """Return those of three values inside the range that are not measured yet."""
        requirement = self._requirement
        values = {requirement.convert_to_value(position) for position in (0.25, 0.5, 0.75)}
        if requirement.is_integer:
            ends = requirement.low, requirement.high
            values = {n for value in values for n in requirement.list_nearest_integer(value, *ends)}
        return sorted(values - self._latest.keys())

    def _list_optimum_probes(self) -> list[float]:
        """Return three values inside the range, and then any between the best and a refusal."""
        if probes := self._list_inner_probes():
            return probes
        best = int(np.argmin(self._excesses))
        for gap in range(max(best - 1, 0), min(best + 1, len(self._ordered) - 1)):
            if (self._ordered[gap].rate is None) != (self._ordered[gap + 1].rate is None):
                probes += self._probe_gap(gap, 0)
        return probes

    def _list_refusal_probes(self) -> list[float]:
        """Bisect towards a refused high end, before which an integer may still miss the target."""
        requirement = self._requirement
        if not requirement.is_integer or self._latest[requirement.high].rate:
            return []
        low = max(value for value, measurement in self._latest.items() if measurement.rate)
        high = min(value for value in self._latest if value > low)
        return requirement.list_nearest_integer((low + high) / 2, low, high)

    def _get_preceding_integers(self) -> Sequence[int]:
        """Return the integers from the worse end to the first that meets the target, or all."""
        requirement, last = self._requirement, self._ordered[-1]
        if not requirement.is_integer:
            return ()
        integers = requirement.integers[:: 1 if self._ordered[0].value == requirement.low else -1]
        return integers[: integers.index(last.value)] if requirement.is_met(last) else integers

    def count_skipped_integers(self) -> int:
        """Return how many unmeasured values could be an earlier answer."""
        integers = self._get_preceding_integers()
        return len(integers) - sum(value in integers for value in self._latest)

    def list_probes(self) -> list[float]:
        """Return the values to measure next. There are none once the answer is final."""
        probes = self._list_crossing_probes()
        is_interpolating = probes and len(self._latest) < _MAX_INTERPOLATED_INTEGER_COUNT
        if is_interpolating or self.count_skipped_integers() > MAX_SCANNED_INTEGER_COUNT:
            return probes
        # Each integer can have another cut, so its neighbours say nothing about its rate.
        skipped = [value for value in self._get_preceding_integers() if value not in self._latest]
        return sorted({*probes, *skipped[: len(self._latest)]})

    def _list_crossing_probes(self) -> list[float]:
        requirement, count = self._requirement, len(self._ordered)
        if self._last_missed == count - 1:  # Both ends miss, but an optimum may lie between them.
            return self._list_optimum_probes()
        ends = [self._latest[value] for value in (requirement.low, requirement.high)]
        is_trend_unknown = not any(
            self._is_ideal(end) or (end.has_value and requirement.is_missed(end)) for end in ends
        ) and not all(end.has_value for end in ends)
        if is_trend_unknown and (probes := self._list_inner_probes()):
            return probes
        if self._first_met == 0:
            return self._list_refusal_probes()
        half_width = 0 if requirement.is_integer or self._is_coarse else self._predict_half_width()
        undecided = self._ordered[self._last_missed + 1 : self._first_met]
        probes = [m.value for m in undecided if m.requested_precision > self.precision]
        for end, gap, sign in (
            (self._last_missed, self._last_missed, 1),
            (self._first_met, self._first_met - 1, -1),
        ):
            if 0 <= end < count and abs(self._excesses[end]) > _ACCEPTED_MARGIN * half_width:
                probes += self._probe_gap(gap, sign * _AIM_MARGIN * half_width)
        if not probes and self._first_met == count and not self._ordered[-1].has_value:
            # Nothing meets the target yet, and the better end has only an upper bound.
            gaps = [index for index, m in enumerate(self._ordered) if m.has_value]
            probes = (self._probe_gap(gaps[-1], 0) if gaps else []) or self._list_inner_probes()
        return sorted(set(probes))

    def find_answer(self) -> Answer:
        """For an integer key, the value is the first that meets the target."""
        values, count = [measurement.value for measurement in self._ordered], len(self._ordered)
        insufficient = values[self._last_missed] if self._last_missed >= 0 else None
        sufficient = values[self._first_met] if self._first_met < count else None
        start, stop = self._last_missed, self._first_met
        if insufficient is None or sufficient is None:
            return Answer(None, None, insufficient, sufficient)
        above = [index for index in range(start, stop) if self._excesses[index] > 0]
        if self._requirement.is_integer:
            start += 1
            below = (i for i in range(start, stop) if self._ordered[i].has_value and i not in above)
            value = values[next(below, stop)]
        else:
            position = self._interpolate_position(max(above, default=start), 0, 0)
            value = self._requirement.convert_to_value(position)
        low, high = sorted((values[start], values[stop]))
        return Answer(min(max(value, low), high), (low, high), insufficient, sufficient)
