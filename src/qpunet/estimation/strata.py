"""Divides the timelines into strata: one for each kind of late pair, and the usual timelines.

A timeline belongs to the first stratum that contains it. Each stratum has its own mean intensities,
and so its own pilot, planted paths, listed chains and hidden modes.
"""

from collections.abc import Iterator

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.errors import RefusalError
from qpunet.estimation.chain_settings import choose_chains
from qpunet.estimation.hidden_modes import choose_hidden_modes
from qpunet.estimation.late_timelines import choose_levels, choose_thresholds, sample_late_timelines
from qpunet.estimation.path_graph import build_path_graph
from qpunet.estimation.sampler import Sampler
from qpunet.estimation.settings import NO_FAILURE_SETTINGS, RunSettings, choose_settings
from qpunet.estimation.stretched_waits import LEVEL_COUNT
from qpunet.estimation.timelines import Timelines
from qpunet.spec.estimates import RATE_FLOOR

_PILOT_KEY = 1
_NEGLIGIBLE_SHARE = 1e-3
"""A stratum or mode with less of the rate, or of `RATE_FLOOR`, gets no splitting."""
_MAX_LATE_MODE_COUNT = 3
_MAX_LATE_PROBABILITY = 0.1
"""The usual stratum samples likelier timelines by itself."""


def choose_strata(sampler: Sampler) -> dict[str, Array]:
    """Run the pilots of all strata, and return their arrays.

    Raises:
        RefusalError: no shot fails, or a part of a pilot refuses the model.
    """
    settings, chains = choose_chains(sampler, choose_settings(sampler) or NO_FAILURE_SETTINGS)
    sampler.restart(_PILOT_KEY)
    min_rate = _NEGLIGIBLE_SHARE * max(settings.path_rate, RATE_FLOOR)
    strata = [
        *_choose_late_strata(sampler, settings, min_rate, is_shifted=False),
        *_choose_late_strata(sampler, settings, min_rate, is_shifted=True),
    ]
    # A stratum precedes those that contain it.
    strata.sort(key=lambda stratum: float(stratum["probability"]))
    values = choose_hidden_modes(sampler, settings, min_rate) | settings._asdict()
    if settings is NO_FAILURE_SETTINGS and not strata:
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


def _choose_late_strata(
    sampler: Sampler, settings: RunSettings, min_rate: float, *, is_shifted: bool
) -> Iterator[dict[str, Array]]:
    """Each stratum has the waits that are unusual even in the timelines of the earlier ones."""
    timeline_sampler, draws = sampler.timeline_sampler, None
    tests, thresholds = timeline_sampler.tests, np.zeros(1, np.float32)
    for _ in range(_MAX_LATE_MODE_COUNT if len(timeline_sampler.wait_terms) else 0):
        chosen = choose_thresholds(sampler, draws, settings.exponent, is_shifted=is_shifted)
        thresholds = np.maximum(thresholds, chosen)
        if np.isinf(thresholds).all():
            break
        tests[:] = [
            timeline_sampler.build_test(
                thresholds, range(1, LEVEL_COUNT + 1), is_shifted=is_shifted
            )
        ]
        tests[0].levels = levels = choose_levels(sampler, 0, min_rate)
        if not levels:
            break
        if not (result := sample_late_timelines(sampler, 0)):
            raise RefusalError("shots with a rarely late pair could not be sampled repeatedly")
        timelines, probability = result
        draws = timelines.draws
        if probability < _MAX_LATE_PROBABILITY and (
            arrays := _run_late_pilot(sampler, timelines, min_rate / probability)
        ):
            yield arrays | {
                "thresholds": thresholds,
                "levels": np.array(levels),
                "is_shifted": np.array(int(is_shifted)),
                "probability": np.array(probability),
            }
    tests.clear()


def _run_late_pilot(sampler: Sampler, timelines: Timelines, min_rate: float) -> dict[str, Array]:
    """Return the arrays for the late `timelines` of test 0, or none if their shots never fail."""
    means = timelines.intensities.sum(axis=0, dtype=np.float64) / len(timelines.intensities)
    model = sampler.model._replace(intensities=np.maximum(means, sampler.model.intensities))
    values = model._asdict() | build_path_graph(model)._asdict()
    arrays = {name: np.asarray(value) for name, value in values.items()}
    sampler = sampler.restrict_timelines(timelines, 0, arrays)
    if not (settings := choose_settings(sampler)):
        return {}
    settings, chains = choose_chains(sampler, settings)
    arrays |= {name: np.asarray(value) for name, value in settings._asdict().items()}
    return arrays | chains._asdict() | choose_hidden_modes(sampler, settings, min_rate)
