"""Checks a plan's mean cost against `[budget]`. The timeline itself enforces the pair fidelity."""

import numpy as np

from qpunet.simulation.compiler.lowering.link_resources import find_max_age
from qpunet.simulation.compiler.pilot import Pilot
from qpunet.simulation.compiler.schedule.durations import PICOSECONDS, get_protocol_time
from qpunet.simulation.engine import timeline_format as columns
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.spec.configuration import Budget
from qpunet.support.arrays import Array

_ROUNDING_TOLERANCE = 1e-9
_STANDARD_ERROR_COUNT = 5
_UNSEEN_EVENT_COUNT = 15
"""An event with this mean count is absent from a sample as rarely as five standard errors occur."""
_MIN_GROUP_COUNT, _MAX_GROUP_COUNT, _GROUP_COUNT_FACTOR = 64, 16_384, 4
"""Groups of `LANE_COUNT` shots. Their means are nearly normal."""
_MAX_STEP_COUNT = 1 << 25
"""No further groups run once their steps add up to this."""
_FIRST_KEY = 1 << 32
"""The pilot's own shots chose the plan, so they would favour it."""


def _sample_group(sampler: ClockSampler, key: int, pilot: Pilot) -> Array:
    """Return the mean ebits and seconds of one more group of shots."""
    totals = sampler.totals
    totals.links[:], totals.scalars[:] = 0, 0
    sampler.run(key)
    ebits = totals.links[:, columns.EBITS].sum() / LANE_COUNT + pilot.constants.direct_counts.sum()
    return np.array([ebits, totals.scalars[columns.DURATION] / LANE_COUNT * pilot.tick_s])


def _can_miss_fidelity(pilot: Pilot) -> bool:
    """Return False if every pair meets `min_pair_fidelity` after each hop has waited `cutoff`."""
    hardware, routes = pilot.problem.hardware, pilot.problem.routes
    link, min_fidelity = hardware.link, hardware.min_pair_fidelity
    rates = (pilot.tick_s / link.memory_t1, pilot.tick_s / link.memory_t2)
    age_s = routes.hop_counts.max() * link.cutoff + get_protocol_time(hardware) / PICOSECONDS
    age = int(min(age_s / pilot.tick_s + 1, 2**61))
    rows = np.unique(pilot.faults.pairs["errors"][~routes.is_direct], axis=0).astype(float)
    return min_fidelity > 0 and (
        len(pilot.timeline.hop_dephasing) > 0
        or any(find_max_age(rates, row, min_fidelity, age) < age for row in rows)
    )


def _compute_retry_costs(pilot: Pilot) -> Array:
    """Return the ebits and seconds that the costliest retry adds, or 0 if none can occur."""
    hardware, routes = pilot.problem.hardware, pilot.problem.routes
    links = hardware.link_table[routes.hop_classes]
    protocol_s = get_protocol_time(hardware) / PICOSECONDS
    is_random = links["success_probability"] < 1
    if routes.is_direct.all():
        return np.array([0, (links["attempt_time"] * is_random).max()])
    is_purified = routes.hop_rounds.any()
    can_fail = is_purified and (pilot.pair_errors.any() or len(pilot.timeline.hop_dephasing) > 0)
    can_retry = is_random.any() or can_fail
    can_expire = np.isfinite(hardware.link.cutoff)
    # A pair counts as an ebit once it is purified or swapped, even if the result then expires.
    holds_ebits = is_purified or np.bincount(routes.hop_requests).max() > 2
    can_lose_ebits = can_fail or _can_miss_fidelity(pilot) or (can_expire and holds_ebits)
    ebit_count = np.bincount(routes.hop_requests, 2**routes.hop_rounds).max()
    retry_s = routes.pair_times.max() + ebit_count * protocol_s
    return np.array([ebit_count * can_lose_ebits, retry_s]) if can_retry else np.zeros(2)


def bound_means(pilot: Pilot, budget: Budget) -> tuple[float, float]:
    """Return upper confidence bounds on the mean ebits and seconds of a shot.

    Shots with fixed seeds run until each bound is on one side of its limit for certain, or until
    the work limit. No bound is below the pilot's mean, which stands for an unlimited quantity.
    """
    limits = np.array([np.inf if x is None else x for x in (budget.max_ebits, budget.max_duration)])
    pilot_means = np.array([pilot.ebits_per_shot, pilot.mean_duration_s])
    routes = pilot.problem.routes
    is_open = np.isfinite(limits) & [not routes.is_direct.all(), len(routes.is_direct) > 0]
    bounds, group_count = np.where(is_open, np.inf, pilot_means), _MIN_GROUP_COUNT
    if is_open.any():
        sampler, groups = ClockSampler(pilot.timeline, pilot.faults), list[Array]()
        unseen_costs = _UNSEEN_EVENT_COUNT * _compute_retry_costs(pilot)
    while is_open.any():
        keys = range(_FIRST_KEY + len(groups), _FIRST_KEY + group_count)
        groups += [_sample_group(sampler, key, pilot) for key in keys]
        means = np.mean(groups, axis=0)
        margins = _STANDARD_ERROR_COUNT * np.std(groups, axis=0, ddof=1) / np.sqrt(group_count)
        margins += unseen_costs / (group_count * LANE_COUNT)
        bounds[is_open] = np.minimum(bounds, np.maximum(means + margins, pilot_means))[is_open]
        is_open &= (bounds > limits) & (np.maximum(means - margins, pilot_means) <= limits)
        group_count *= _GROUP_COUNT_FACTOR
        step_count = group_count * len(pilot.timeline.steps)
        is_open &= group_count <= _MAX_GROUP_COUNT and step_count <= _MAX_STEP_COUNT
    return float(bounds[0]), float(bounds[1])


def check_budget(ebits_per_shot: float, duration_s: float, budget: Budget) -> str | None:
    """Return the limits that the plan exceeds, with its values and what would help, or None."""
    violations = []
    if (
        budget.max_ebits is not None
        and ebits_per_shot * (1 - _ROUNDING_TOLERANCE) > budget.max_ebits
    ):
        violations.append(
            f"budget.max_ebits = {budget.max_ebits:.10g}, but the best plan found uses "
            f"{ebits_per_shot:.10g} ebits per shot; raise the budget to that, or use fewer "
            "and larger QPUs"
        )
    if (
        budget.max_duration is not None
        and duration_s * (1 - _ROUNDING_TOLERANCE) > budget.max_duration
    ):
        violations.append(
            f"budget.max_duration = {budget.max_duration:g} s, but the best plan found takes "
            f"{duration_s:.6g} s per shot; raise the budget above that, or raise "
            "network.comm_qubits or link.success_probability"
        )
    return ". ".join(violations) or None
