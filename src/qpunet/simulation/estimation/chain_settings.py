"""The second part of the pilot: lists short chains, and chooses their share of the failures.

The limits are explained in journal/estimator-hidden-modes.md.
"""

import math
import statistics

import numpy as np

from qpunet.simulation.estimation.chain_search import ChainSearch, FoundChains
from qpunet.simulation.estimation.chains import ChainList, ChainPlanter
from qpunet.simulation.estimation.return_times import CHECK_RATIO, estimate_chain_rates
from qpunet.simulation.estimation.sampler import Sampler
from qpunet.simulation.estimation.settings import (
    LIMIT_RATIO,
    RunSettings,
    choose_planted_count,
    predict_shot_seconds,
)
from qpunet.simulation.estimation.splitting import Population, sample_failures
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

_SEARCH_BUDGETS_S = (1.0, 16.0)
_CHAIN_DEFECT_COUNT = 6
_PILOT_POPULATION_COUNT, _MINOR_PARTICLE_COUNT = 3, 16
_MIN_RATE = 1e-60
_NEGLIGIBLE_SHARE = 1e-6
"""Cores with this share of the rate are ignored, although each stands for many unlisted ones."""
_START_RATE = 0.01
"""About the share of shots that fail where splitting starts."""
_HIDDEN_SHARE_RATIO = 16
"""A core is hidden if its share of the rate is this many times lower where splitting starts."""
_MAX_UNLISTED_SHARE = 0.1
_MIN_PARTICLE_COUNT = 64
_MAX_RAISED_STEP_COUNT = 48
_MAX_TIMELINE_WORK = 1 << 24
_FIRST_LIMIT_FACTOR = 16
"""The first limit on chains' weights, relative to their mean."""
_MAX_SPLITTING_SHARE = 0.05
"""The limit on chains' weights rises until they take this share of splitting's shots."""
_MAX_POSTSELECTED_SHARE = 1 / (8 * CHECK_RATIO)
"""Moves cannot cross discarded shots to reach that share, so even the check must take little."""
_MAX_LIMIT = 1 / CHECK_RATIO
"""A limit also takes up to that share of unrelated failures, which the moves never reach."""


def choose_chains(sampler: Sampler, settings: RunSettings) -> tuple[RunSettings, ChainList]:
    """Return `settings` with the fields for listed chains, and the list.

    Raises:
        RefusalError: the largest search still leaves out hidden chains that matter.
    """
    if settings.start_scale == 1:
        return settings, ChainList()
    # Without any rate, the search would decode every prefix of its longest chains.
    populations = [] if settings.path_rate else _sample_populations(sampler, settings)
    known_rate = settings.path_rate or _compute_median_rate(populations)
    negligible_rate = _NEGLIGIBLE_SHARE * max(known_rate, _MIN_RATE)
    decode_s = predict_shot_seconds(sampler, 0.0, _CHAIN_DEFECT_COUNT)
    search = ChainSearch(sampler, decode_s, negligible_rate / 1000)
    for budget_s in _SEARCH_BUDGETS_S:
        found = search.find_chains(budget_s)
        listed_rate = found.single_rate + math.fsum(found.intensities.prod(axis=1))
        if listed_rate < negligible_rate:
            return settings, ChainList()
        populations = populations or _sample_populations(sampler, settings)
        split_rate = _compute_median_rate(populations)
        hidden_rates = _list_hidden_rates(found, settings.start_scale, split_rate)
        unlisted_rate = math.fsum(hidden_rates * found.unlisted_counts)
        if unlisted_rate > _MAX_UNLISTED_SHARE * max(split_rate, listed_rate, settings.path_rate):
            continue
        planter = ChainPlanter(sampler.model, found.chains)
        is_hidden = math.fsum(hidden_rates) > listed_rate / 2
        chosen = _choose_limits(sampler, settings, planter, populations, is_hidden=is_hidden)
        rates = estimate_chain_rates(sampler, chosen, planter)
        is_converged = rates.late_rate <= _MAX_UNLISTED_SHARE * max(split_rate, rates.rate)
        if is_converged or budget_s == _SEARCH_BUDGETS_S[-1]:  # The runs judge that again.
            if split_rate < _MAX_SPLITTING_SHARE * rates.rate:  # Its variance no longer matters.
                count = min(settings.particle_count, _MINOR_PARTICLE_COUNT)
                chosen = chosen._replace(particle_count=count, start_failure_count=count)
            return chosen._replace(single_fault_rate=found.single_rate), found.chains
    raise RefusalError(
        "raised noise hides short chains of faults that are too many to list; those that were "
        f"found fail at a rate of roughly {listed_rate:.0e}"
    )


def _sample_populations(sampler: Sampler, settings: RunSettings) -> list[Population]:
    count = min(settings.particle_count, _MINOR_PARTICLE_COUNT)
    settings = settings._replace(particle_count=count, start_failure_count=count)
    return [sample_failures(sampler, settings) for _ in range(_PILOT_POPULATION_COUNT)]


def _compute_median_rate(populations: list[Population]) -> float:
    """One population can contain a hidden mode by chance, and then shows it as not hidden."""
    return statistics.median(math.fsum(population.weights) for population in populations)


def _list_hidden_rates(found: FoundChains, scale: float, split_rate: float) -> Array:
    """Return the probability of each core that is hidden at the start `scale`, and 0 for others."""
    rates = found.intensities.prod(axis=1)
    start_rates = np.minimum(found.intensities * scale, 1).prod(axis=1)
    return np.where(_HIDDEN_SHARE_RATIO * start_rates * split_rate < rates * _START_RATE, rates, 0)


def _choose_limits(
    sampler: Sampler,
    settings: RunSettings,
    planter: ChainPlanter,
    populations: list[Population],
    *,
    is_hidden: bool,
) -> RunSettings:
    count = choose_planted_count(8 * predict_shot_seconds(sampler, 1.0, _CHAIN_DEFECT_COUNT))
    planted = np.sort(sampler.sample_planted_failures(planter, 2 * count).weights)
    # The largest weight is erratic.
    first_limit = max(_FIRST_LIMIT_FACTOR * math.fsum(planted[:-1]) / (2 * count), _MIN_RATE)
    limit, weights = first_limit, np.hstack([planter.compute_weights(*p[:2]) for p in populations])
    masses = np.hstack([part.weights for part in populations]) / len(populations)
    share = _MAX_POSTSELECTED_SHARE if sampler.has_postselection else _MAX_SPLITTING_SHARE
    max_rate = share * math.fsum(masses)
    while LIMIT_RATIO * limit < _MAX_LIMIT and max_rate >= math.fsum(
        masses * np.minimum(LIMIT_RATIO * limit / weights, 1)
    ):
        limit *= LIMIT_RATIO
    settings = settings._replace(
        chain_count=count,
        chain_particle_count=_MIN_PARTICLE_COUNT,
        first_chain_limit=first_limit,
        chain_limit=limit,
    )
    rates = estimate_chain_rates(sampler, settings, planter)
    # The pilot's splitting can see a hidden mode by chance, and must not keep it for that.
    for _ in range(2 * is_hidden):
        if rates.checked_rate > 1.02 * rates.rate and rates.step_count < _MAX_RAISED_STEP_COUNT:
            limit = max(limit, min(CHECK_RATIO * limit, _MAX_LIMIT))
            settings = settings._replace(chain_limit=limit)
            rates = estimate_chain_rates(sampler, settings, planter)
    count = int(8 * count / (4 + rates.step_count))
    count = min(count, _MAX_TIMELINE_WORK // (sampler.timeline_sampler.size + 1))
    return settings._replace(chain_particle_count=max(count, _MIN_PARTICLE_COUNT))
