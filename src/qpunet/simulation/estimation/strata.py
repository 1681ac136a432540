"""Divides the timelines into strata: one for each kind of late pair, and the usual timelines.

A timeline belongs to the first stratum that contains it. Each stratum has its own mean intensities,
and so its own pilot, planted paths, listed chains and hidden modes. A *combined* stratum has the
timelines that belong to strata of different causes at once, such as a late pair and a retry.
"""

import contextlib
import copy
import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.estimation.chain_settings import choose_chains
from qpunet.simulation.estimation.hidden_modes import choose_hidden_modes
from qpunet.simulation.estimation.late_timelines import (
    NEGLIGIBLE_SHARE,
    PILOT_ATTEMPT_COUNT,
    choose_joint_rule,
    choose_levels,
    choose_thresholds,
    compute_minor_probability,
    sample_late_timelines,
)
from qpunet.simulation.estimation.path_graph import build_path_graph
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.settings import NO_FAILURE_SETTINGS, choose_settings
from qpunet.simulation.estimation.stretched_waits import (
    LATE_SCORE,
    LEVEL_COUNT,
    LatenessRule,
    LatenessTest,
    LevelKind,
    StretchedWaits,
)
from qpunet.simulation.estimation.timelines import Timelines
from qpunet.spec.estimates import RATE_FLOOR
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import RefusalError

_PILOT_KEY = 1
_MINOR_SHARE = 0.02
"""A stratum whose probability is below this share of the rate gets a small population."""
_MAX_LATE_MODE_COUNT, _FULL_SEARCH_STEP_COUNT = 64, 16
"""From the latter on, a search also ends at timelines that cannot have much of the rate."""
_COMPARED_STEP_COUNT = 3
"""Probabilities never rise from step to step, but the estimate of one step can be far too low."""
_MAX_LATE_PROBABILITY = 0.1
"""Relative to the stratum that contains them, which samples likelier timelines by itself."""
_MIN_SURVIVOR_COUNT = 5
"""Of `PILOT_ATTEMPT_COUNT` populations. With fewer, an estimate's first runs may all lack one."""
_MIN_OVERLAP, _MAX_PILOT_ERROR, _MAX_STEEP_PILOT_ERROR = 0.25, 5.0, 100.0
"""The share of a stratum's timelines from which another overlaps it, and the factor within which
two pilots agree on a probability."""


def choose_strata(sampler: Sampler) -> dict[str, Array]:
    """Run the pilots of all strata, and return their arrays.

    Raises:
        RefusalError: no shot fails, or a part of a pilot refuses the model.
    """
    settings, chains = choose_chains(sampler, choose_settings(sampler) or NO_FAILURE_SETTINGS)
    sampler.restart(_PILOT_KEY)
    min_rate = NEGLIGIBLE_SHARE * max(settings.path_rate, RATE_FLOOR)
    strata = _StratumSearch(sampler, min_rate).list_strata(settings.exponent)
    values = choose_hidden_modes(sampler, settings, min_rate) | settings._asdict()
    if settings is NO_FAILURE_SETTINGS and not any(late["has_failures"] for late in strata):
        if sampler.model.has_logical_error():
            raise RefusalError("a logical error exists, but no sampled shot fails at raised noise")
        raise RefusalError(
            "no shot fails at any noise scale and no logical error exists: the rate is probably 0"
        )
    values |= chains._asdict() | {"late_stratum_count": len(strata)}
    for index, stratum in enumerate(strata):
        values |= {f"late{index}_{name}": value for name, value in stratum.items()}
    return {name: np.asarray(value) for name, value in values.items()}


def list_late_strata(arrays: ArrayBundle) -> list[ArrayBundle]:
    """Return the arrays of each late stratum, with the arguments of its `LatenessTest`."""
    prefixes = [f"late{index}_" for index in range(int(arrays["late_stratum_count"]))]
    return [
        {name.removeprefix(prefix): arrays[name] for name in arrays if name.startswith(prefix)}
        for prefix in prefixes
    ]


class _LateStratum(NamedTuple):
    """`first_draws` has `LANE_COUNT` of the timelines that the levels of `test` lead to."""

    probability: float
    test: LatenessTest
    first_draws: Array
    arrays: dict[str, Array]

    def measure_overlap(self, other: "_LateStratum") -> float:
        """Return the share of its timelines that `other` contains."""
        return float(other.test.find_late_lanes(0, self.first_draws).mean())

    def takes_precedence(self, other: "_LateStratum") -> bool:
        """Return whether its levels reach the common timelines better than another kind does."""
        if self.test.kind == other.test.kind:
            return False
        share, other_share = self.measure_overlap(other), other.measure_overlap(self)
        if min(share, other_share) < _MIN_OVERLAP:
            return share >= _MIN_OVERLAP
        ratio = self.probability * share / (other.probability * other_share)
        # A pilot that survives a steep level by chance is far too high.
        is_steep = (self if ratio > 1 else other).test.has_steep_level
        if max(ratio, 1 / ratio) > (_MAX_STEEP_PILOT_ERROR if is_steep else _MAX_PILOT_ERROR):
            return ratio > 1
        # Fewer levels have larger steps, which few timelines survive.
        return len(self.test.levels) > len(other.test.levels)


def _order_strata(strata: list[_LateStratum]) -> Iterator[_LateStratum]:
    """A stratum precedes those that contain it, and those that rarely reach its timelines."""
    pending = sorted(strata, key=lambda stratum: stratum.probability)
    while pending:
        indices = (
            index
            for index, stratum in enumerate(pending)
            if all(other.test.kind != stratum.test.kind for other in pending[:index])
            and not any(other.takes_precedence(stratum) for other in pending)
        )
        yield pending.pop(next(indices, 0))


class _SearchState(NamedTuple):
    """The timelines and thresholds of a search's last step, and its last stratum's probability."""

    draws: Array | None = None
    thresholds: Array = np.zeros(1, np.float32)
    probability: float = 1.0


_FIRST_STATE = _SearchState()


class _StratumSearch:
    """Follows each unusual wait to ever rarer timelines.

    It stops only where no further wait is found or the probability is negligible. Otherwise it
    refuses the model.
    """

    def __init__(self, sampler: Sampler, min_rate: float) -> None:
        self._sampler, self._min_rate = sampler, min_rate
        self._tests = sampler.timeline_sampler.tests
        self._strata: list[_LateStratum] = []

    def list_strata(self, exponent: float) -> list[dict[str, Array]]:
        """Return the arrays of each late stratum."""
        if not self._sampler.timeline_sampler.size:
            return []
        groups = self._follow_causes(exponent)
        combined = sorted(self._combine_causes(groups), key=lambda stratum: stratum.probability)
        self._tests.clear()
        strata = [*combined, *_order_strata([*itertools.chain(*groups)])]
        tests: list[LatenessTest | None] = [stratum.test for stratum in strata]
        for stratum in combined:
            stratum.arrays["condition_index"] = np.array(tests.index(stratum.test.condition))
        return [stratum.arrays for stratum in strata]

    def _follow_causes(self, exponent: float) -> list[list[_LateStratum]]:
        """Return the strata of each cause. The first is a late pair."""
        waits, groups, states = self._sampler.timeline_sampler.build_waits(), [], []
        for kind in waits.kinds:
            self._strata = []
            states.append(self._follow_waits(waits, exponent, kind))
            groups.append(self._strata)
        others = [stratum.arrays["intensities"] for group in groups[1:] for stratum in group]
        if others and states[0]:
            self._strata = groups[0]
            self._follow_waits(waits, exponent, waits.kinds[0], states[0], np.max(others, axis=0))
        return groups

    def _combine_causes(self, groups: list[list[_LateStratum]]) -> list[_LateStratum]:
        """Return the combined strata that may matter, with at most one stratum of each group."""
        self._strata, earlier = [], list[_LateStratum]()
        for group in groups:
            pairs = sorted(
                itertools.product([*earlier, *self._strata], group),
                key=lambda pair: -pair[0].probability * pair[1].probability,
            )
            for pair in pairs:
                self._add_combined_stratum(*pair)
            earlier += group
        return self._strata

    def _add_combined_stratum(self, first: _LateStratum, second: _LateStratum) -> None:
        """Sample the levels of `second` within the timelines of `first`, unless they are minor."""
        probability = first.probability * second.probability
        overlap = max(first.measure_overlap(second), second.measure_overlap(first))
        if probability < self._min_rate or overlap >= _MAX_LATE_PROBABILITY:
            return
        self._tests[:] = [test := copy.copy(second.test)]
        test.condition = first.test
        test.needs_large_population |= first.test.needs_large_population
        if probability < (limit := self._compute_minor_probability(test)):
            return
        results = self._sample_populations()
        if self._is_repeatable(results):
            self._add_stratum(*results[-1])
        # Each cause is sampled by itself, so without any population they exclude each other.
        elif sum(result[1] for result in results) > PILOT_ATTEMPT_COUNT * limit:
            raise RefusalError("shots with two rare waits at once could not be sampled repeatedly")

    def _follow_waits(
        self,
        waits: StretchedWaits,
        exponent: float,
        kind: LevelKind,
        state: _SearchState = _FIRST_STATE,
        other_intensities: Array | None = None,
    ) -> _SearchState | None:
        """Each step has the waits that are unusual even in the timelines of the earlier ones.

        Returns:
            The state at which no further wait mattered, or None if the rest is too improbable.
        """
        draws, thresholds, probability = state
        kinds, step_probabilities = [kind], []
        if kind == LevelKind.STRETCHED:  # One of its levels can need a rare retry or expiry.
            kinds += [LevelKind.MULTIPLIED, *{LevelKind.EXPIRING}.intersection(waits.kinds)]
        for step in _iterate_steps():
            chosen = choose_thresholds(
                self._sampler,
                waits,
                draws,
                exponent,
                kind,
                min_probability=self._min_rate,
                other_intensities=other_intensities,
            )
            if np.isinf(np.maximum(thresholds, chosen)).all():
                return _SearchState(draws, thresholds, probability)
            thresholds = np.maximum(thresholds, chosen)
            rule = LatenessRule(thresholds, np.full(len(thresholds), LATE_SCORE))
            if not (result := self._sample_any_kind(rule, kinds)):
                break
            draws, test = result[0].draws, self._tests[0]
            if result[1] < _MAX_LATE_PROBABILITY * probability:
                probability = result[1]
                self._add_joint_strata(*result)
            # Later steps only raise thresholds, so their timelines are among those of `test`.
            step_probabilities.append(result[1])
            if step + 1 >= _FULL_SEARCH_STEP_COUNT and (
                max(step_probabilities[-_COMPARED_STEP_COUNT:])
                < self._compute_minor_probability(test)
            ):
                break
        return None

    def _compute_minor_probability(self, test: LatenessTest) -> float:
        return compute_minor_probability(self._sampler, test, self._min_rate / NEGLIGIBLE_SHARE)

    def _add_joint_strata(self, timelines: Timelines, probability: float) -> None:
        """Add the stratum of test 0, and those with several of its late pairs at once."""
        last_probability = 1.0
        for _ in _iterate_steps():
            if probability < _MAX_LATE_PROBABILITY * last_probability:
                self._add_stratum(timelines, last_probability := probability)
            rule = choose_joint_rule(self._sampler, self._tests[0], timelines.draws)
            if not rule or not (result := self._sample_rule(rule, self._tests[0].kind)):
                return
            timelines, probability = result

    def _sample_any_kind(
        self, rule: LatenessRule, kinds: list[LevelKind]
    ) -> tuple[Timelines, float] | None:
        """Return the result of `_sample_rule` for the first of `kinds` that is not refused."""
        for kind in kinds[:-1]:
            with contextlib.suppress(RefusalError):
                result = self._sample_rule(rule, kind)
                return result and self._replace_steep_levels(result)
        return self._sample_rule(rule, kinds[-1])

    def _replace_steep_levels(self, result: tuple[Timelines, float]) -> tuple[Timelines, float]:
        """Return `result`, or that of multiplied levels if they lead there in smaller steps."""
        test = self._tests[0]
        if test.kind == LevelKind.STRETCHED and test.has_steep_level:
            with contextlib.suppress(RefusalError):
                other = self._sample_rule(test.rule, LevelKind.MULTIPLIED)
                if other and not self._tests[0].has_steep_level:
                    return other
        self._tests[0] = test
        return result

    def _sample_rule(self, rule: LatenessRule, kind: LevelKind) -> tuple[Timelines, float] | None:
        """Make `rule` test 0. Returns its timelines and probability, or None if negligible."""
        sampler = self._sampler
        test = sampler.timeline_sampler.build_test(rule, range(1, LEVEL_COUNT + 1), kind)
        self._tests[:] = [test]
        get_limit = functools.cache(lambda: self._compute_minor_probability(test))
        is_joint = rule.scores.max() < LATE_SCORE
        limit = get_limit() if is_joint else self._min_rate
        test.levels = choose_levels(sampler, 0, limit, get_limit)
        if not test.levels:
            return None
        if self._is_repeatable(results := self._sample_populations()):
            return results[-1]
        test.levels = range(1, LEVEL_COUNT + 1)
        if not choose_levels(sampler, 0, get_limit(), get_limit):
            return None
        raise RefusalError("shots with a rarely late pair could not be sampled repeatedly")

    def _sample_populations(self) -> list[tuple[Timelines, float]]:
        """Return the populations of test 0 that survive, as soon as they are repeatable."""
        results = []
        for _ in range(PILOT_ATTEMPT_COUNT):
            if result := sample_late_timelines(self._sampler, 0):
                results.append(result)
                if self._is_repeatable(results):
                    break
            self._tests[0].needs_large_population = True
        return results

    def _is_repeatable(self, results: list[tuple[Timelines, float]]) -> bool:
        return len(results) >= (_MIN_SURVIVOR_COUNT if self._tests[0].needs_large_population else 1)

    def _add_stratum(self, timelines: Timelines, probability: float) -> None:
        arrays = _run_late_pilot(self._sampler, timelines, self._min_rate / probability)
        test, rate = self._tests[0], probability * float(arrays["path_rate"])
        self._min_rate = max(self._min_rate, NEGLIGIBLE_SHARE * rate)
        values = {"levels": test.levels, "level_kind": int(test.kind), "probability": probability}
        values["needs_large_population"] = int(test.needs_large_population)
        values["is_minor"] = int(probability < _MINOR_SHARE * self._min_rate / NEGLIGIBLE_SHARE)
        arrays |= {name: np.array(value) for name, value in values.items()}
        arrays |= test.rule._asdict()
        draws = timelines.draws[np.arange(LANE_COUNT) * len(timelines.draws) // LANE_COUNT]
        first_draws = self._sampler.timeline_sampler.arrange_lanes(draws)
        self._strata.append(_LateStratum(probability, test, first_draws, arrays))


def _iterate_steps() -> Iterator[int]:
    yield from range(_MAX_LATE_MODE_COUNT)
    raise RefusalError(
        f"qubits wait for over {_MAX_LATE_MODE_COUNT} kinds or combinations of rarely late pairs, "
        "and the rarest may cause most failures"
    )


def _run_late_pilot(sampler: Sampler, timelines: Timelines, min_rate: float) -> dict[str, Array]:
    """Return the arrays for the late `timelines` of test 0, even if the pilot sees no failure."""
    means = timelines.intensities.sum(axis=0, dtype=np.float64) / len(timelines.intensities)
    model = sampler.model._replace(intensities=np.maximum(means, sampler.model.intensities))
    values = model._asdict() | build_path_graph(model)._asdict()
    arrays = {name: np.asarray(value) for name, value in values.items()}
    sampler = sampler.restrict_timelines(timelines, 0, arrays)
    settings, chains = choose_chains(sampler, choose_settings(sampler) or NO_FAILURE_SETTINGS)
    arrays["has_failures"] = np.array(int(settings is not NO_FAILURE_SETTINGS))
    arrays |= {name: np.asarray(value) for name, value in settings._asdict().items()}
    return arrays | chains._asdict() | choose_hidden_modes(sampler, settings, min_rate)
