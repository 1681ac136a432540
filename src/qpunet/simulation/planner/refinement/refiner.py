"""Improves a solution by annealing at one level, with prices that follow it."""

import math

import numpy as np

from qpunet.simulation.kernels.jit import leaf_kernel
from qpunet.simulation.planner.network import QubitLimits
from qpunet.simulation.planner.refinement.annealing import (
    OCCUPANCY,
    SEARCH,
    Annealer,
    anneal_stage,
    list_thresholds,
)
from qpunet.simulation.planner.refinement.costs import CostModel
from qpunet.simulation.planner.refinement.levels import Level, Solution
from qpunet.simulation.planner.refinement.nets import TELEPORTED, charge_nets
from qpunet.support.arrays import Array

_CALL_WORK = 5_000
_MIN_STAGE_WORK = 10_000
_MIN_STAGE_COUNT, _MAX_STAGE_COUNT = 8, 256
_PRICE_MEMORY = 2
"""Prices are averaged over this many stages; otherwise faults oscillate between walks."""
_LAST_TEMPERATURE = 1 / 32
"""As a share of the first."""
_VIOLATION_SHARE = 1 / 3
"""The qubits that may be beyond their limits at the first stage, per QPU and bin."""
_STAY_COST_FACTOR = 4
"""The last stage's cost of one qubit above a QPU's mean maximum, in `Level.cost_scale`."""


def _count_qubits(level: Level, values: Array, limits: QubitLimits) -> Array:
    """Return the `OCCUPANCY` table."""
    bin_qpus, weights = values[level.bin_variables], level.binning.bin_weights
    occupancies = np.zeros((len(bin_qpus), len(limits.maximum)), OCCUPANCY)
    np.add.at(occupancies["count"], (np.arange(len(bin_qpus))[:, None], bin_qpus), 1)
    occupancies["minimum"], occupancies["maximum"] = limits.minimum, limits.maximum
    occupancies["maximum"][0] = limits.initial_maximum
    occupancies["weight"] = 1 + weights[:, None] * 15 // weights.max()
    return occupancies


def _count_violations(occupancies: Array) -> int:
    counts = occupancies["count"]
    return int(np.abs(counts.clip(occupancies["minimum"], occupancies["maximum"]) - counts).sum())


@leaf_kernel
def _average_prices(resources: Array, previous_prices: Array) -> None:
    for index, previous in enumerate(previous_prices):
        resources[index].price = previous + (resources[index].price - previous) / _PRICE_MEMORY


def exchange_qpus(
    level: Level, solution: Solution, costs: CostModel, limits: QubitLimits, work: int, seed: int
) -> Solution:
    """Exchange all qubits of two QPUs that differ in their values or links, wherever that pays."""
    values, (nets, entries, _) = level.encode_solution(solution), level.nets
    if values is None or level.frozen_count or not len(pairs := costs.list_unequal_qpus()):
        return solution
    usage, qpus = costs.create_usage(entries, nets, values), values[: level.variables.choices.min()]

    def compute_rank() -> tuple[int, float]:
        charge_nets(usage, nets)
        return _count_violations(_count_qubits(level, values, limits)), costs.linearize(usage)

    order = np.argsort(np.random.PCG64(seed).random_raw(len(pairs)), kind="stable")
    best_rank, count = compute_rank(), work // (_CALL_WORK + len(entries) + costs.walk_work)
    for first, second in pairs[order[:count]]:
        is_first, is_second = qpus == first, qpus == second
        qpus[is_first], qpus[is_second] = second, first
        if (rank := compute_rank()) < best_rank:
            best_rank = rank
        else:
            qpus[is_first], qpus[is_second] = first, second
    return level.decode_solution(values)


def anneal_level(
    level: Level,
    solution: Solution,
    costs: CostModel,
    limits: QubitLimits,
    *,
    modes: tuple[int, ...],
    temperature: float,
    work: int,
    seed: int,
) -> Solution:
    """Return the best solution at the end of any stage, or `solution` if none is better.

    The temperature falls linearly, and the cost of a violation adapts so that their number
    falls to 0 with it. Further cold stages remove the last violations.

    Args:
        modes: those that a choice may take.
        temperature: the first one, as a share of the typical cost of moving a qubit.
        work: in evaluated entries.
    """
    values = level.encode_solution(solution)
    if values is None:
        return solution
    nets, entries = level.nets.nets.copy(), level.nets.entries
    usage = costs.create_usage(entries, nets, values)
    occupancies = _count_qubits(level, values, limits)
    annealer = Annealer(
        frozen_count=level.frozen_count,
        modes=np.array(modes, np.int32),
        defaults=values.copy(),
        nets=nets,
        proposals=level.proposals,
        bin_variables=level.bin_variables,
        variable_bins=level.variable_bins,
        variable_nets=level.variable_nets,
        variable_stays=level.variable_stays,
        occupancies=occupancies,
        changes=np.zeros((len(values), 2), np.int32),
        changed_nets=np.zeros((len(nets), 2), np.int32),
        search=np.array([(seed << 30, 0, 0, 0)], SEARCH),
    )
    stays, qpu_count = usage.resources[costs.stays], len(limits.maximum)
    stays["offset"] = np.bincount(values, level.variable_stays, qpu_count)[:qpu_count]
    stays["offset"] -= limits.mean_maximum
    stay_cost = _STAY_COST_FACTOR * level.cost_scale * (TELEPORTED in modes or len(occupancies) > 1)

    def compute_objective() -> float:
        value, excesses = costs.linearize(usage), (stays["offset"] + stays["amount"]).clip(0)
        return value + costs.pair_value * stay_cost * math.fsum(excesses)

    best_rank = _count_violations(occupancies), compute_objective()
    best_values, prices = None, usage.resources["price"]
    stage_count = work // (_MIN_STAGE_WORK + 2 * costs.walk_work)
    stage_count = min(max(stage_count, _MIN_STAGE_COUNT), _MAX_STAGE_COUNT)
    stage_work = max(work // stage_count - costs.walk_work, work // (2 * stage_count))
    violation_cost = level.cost_scale / 8
    for stage in range(stage_count + _MIN_STAGE_COUNT):
        remaining = max(1 - (stage + 1) / stage_count, 0)
        scale = level.cost_scale * temperature * (remaining + _LAST_TEMPERATURE)
        stays["price"] = stay_cost * (1 - remaining)
        anneal_stage(
            annealer,
            usage,
            list_thresholds() * scale,
            violation_cost,
            stage_work // (1 if stage < stage_count else 4),
        )
        violation_count = _count_violations(occupancies)
        if violation_count and not remaining:
            # If every neighbour of an overfull QPU is full, this passes the excess on.
            occupancies["weight"] += occupancies["count"] > occupancies["maximum"]
            violation_cost *= 2
            continue
        previous_prices = prices.copy()
        if (rank := (violation_count, compute_objective())) < best_rank:
            best_rank, best_values = rank, values.copy()
        if not remaining:
            break
        _average_prices(usage.resources, previous_prices)
        if violation_count > occupancies.size * remaining * _VIOLATION_SHARE:
            violation_cost *= 1.25
        else:
            violation_cost = max(violation_cost * 0.875, level.cost_scale / 128)
    return solution if best_values is None else level.decode_solution(best_values)
