"""Divides the timelines into strata: one for each kind of late pair, and the usual timelines.

A timeline belongs to the first stratum that contains it. Each stratum has its own mean intensities,
and so its own pilot, planted paths, listed chains and hidden modes.
"""

import contextlib
from collections.abc import Iterator

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.errors import RefusalError
from qpunet.estimation.chain_settings import choose_chains
from qpunet.estimation.hidden_modes import choose_hidden_modes
from qpunet.estimation.late_timelines import (
    PILOT_ATTEMPT_COUNT,
    choose_joint_rule,
    choose_levels,
    choose_thresholds,
    sample_late_timelines,
)
from qpunet.estimation.path_graph import build_path_graph
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import NO_FAILURE_SETTINGS, choose_settings
from qpunet.estimation.stretched_waits import (
    LATE_SCORE,
    LEVEL_COUNT,
    LatenessRule,
    LevelKind,
    StretchedWaits,
)
from qpunet.estimation.timelines import Timelines
from qpunet.spec.estimates import RATE_FLOOR

_PILOT_KEY = 1
_NEGLIGIBLE_SHARE = 1e-3
"""A stratum or mode with less of the rate, or of `RATE_FLOOR`, gets no splitting."""
_MINOR_SHARE = 0.02
"""A stratum whose probability is below this share of the rate gets a small population."""
_MAX_LATE_MODE_COUNT = 16
_MAX_LATE_PROBABILITY = 0.1
"""Relative to the stratum that contains them, which samples likelier timelines by itself."""


def choose_strata(sampler: Sampler) -> dict[str, Array]:
    """Run the pilots of all strata, and return their arrays.

    Raises:
        RefusalError: no shot fails, or a part of a pilot refuses the model.
    """
    settings, chains = choose_chains(sampler, choose_settings(sampler) or NO_FAILURE_SETTINGS)
    sampler.restart(_PILOT_KEY)
    min_rate = _NEGLIGIBLE_SHARE * max(settings.path_rate, RATE_FLOOR)
    strata = _StratumSearch(sampler, min_rate).list_strata(settings.exponent)
    # A stratum precedes those that contain it.
    strata.sort(key=lambda stratum: float(stratum["probability"]))
    values = choose_hidden_modes(sampler, settings, min_rate) | settings._asdict()
    if settings is NO_FAILURE_SETTINGS and not any(late["has_failures"] for late in strata):
        raise RefusalError("no shot fails at any noise scale, so the rate is probably 0")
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


class _StratumSearch:
    """Follows each unusual wait to ever rarer timelines.

    It stops only where no further wait is found or the probability is negligible. Otherwise it
    refuses the model.
    """

    def __init__(self, sampler: Sampler, min_rate: float) -> None:
        self._sampler, self._min_rate = sampler, min_rate
        self._tests = sampler.timeline_sampler.tests
        self._strata: list[dict[str, Array]] = []

    def list_strata(self, exponent: float) -> list[dict[str, Array]]:
        """Return the arrays of each late stratum."""
        if self._sampler.timeline_sampler.size:
            waits = self._sampler.timeline_sampler.build_waits()
            for kind in waits.kinds:
                self._follow_waits(waits, exponent, kind)
        self._tests.clear()
        return self._strata

    def _follow_waits(self, waits: StretchedWaits, exponent: float, kind: LevelKind) -> None:
        """Each step has the waits that are unusual even in the timelines of the earlier ones."""
        draws, thresholds, probability = None, np.zeros(1, np.float32), 1.0
        kinds = [kind]
        if kind == LevelKind.STRETCHED:  # One of its levels can need a rare retry or expiry.
            kinds = [other for other in waits.kinds if other != LevelKind.SHIFTED]
        for _ in _iterate_steps():
            chosen = choose_thresholds(
                self._sampler, waits, draws, exponent, kind, min_probability=self._min_rate
            )
            thresholds = np.maximum(thresholds, chosen)
            rule = LatenessRule(thresholds, np.full(len(thresholds), LATE_SCORE))
            if np.isinf(thresholds).all() or not (result := self._sample_any_kind(rule, kinds)):
                return
            draws = result[0].draws
            if result[1] < _MAX_LATE_PROBABILITY * probability:
                probability = result[1]
                self._add_joint_strata(*result)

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
                return self._sample_rule(rule, kind)
        return self._sample_rule(rule, kinds[-1])

    def _sample_rule(self, rule: LatenessRule, kind: LevelKind) -> tuple[Timelines, float] | None:
        """Make `rule` test 0. Returns its timelines and probability, or None if negligible."""
        sampler = self._sampler
        test = sampler.timeline_sampler.build_test(rule, range(1, LEVEL_COUNT + 1), kind)
        self._tests[:] = [test]
        test.levels = choose_levels(sampler, 0, self._min_rate)
        if not test.levels:
            return None
        for _ in range(PILOT_ATTEMPT_COUNT):
            if result := sample_late_timelines(sampler, 0):
                return result
        raise RefusalError("shots with a rarely late pair could not be sampled repeatedly")

    def _add_stratum(self, timelines: Timelines, probability: float) -> None:
        arrays = _run_late_pilot(self._sampler, timelines, self._min_rate / probability)
        test, rate = self._tests[0], probability * float(arrays["path_rate"])
        self._min_rate = max(self._min_rate, _NEGLIGIBLE_SHARE * rate)
        values = {"levels": test.levels, "level_kind": int(test.kind), "probability": probability}
        values["is_minor"] = int(probability < _MINOR_SHARE * self._min_rate / _NEGLIGIBLE_SHARE)
        arrays |= {name: np.array(value) for name, value in values.items()}
        self._strata.append(arrays | test.rule._asdict())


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
