"""Keeps each QPU's mean load within `plan.max_imbalance`, by cancelling visits.

An assignment gives a qubit's QPU only at its gates. A qubit whose gates all run on another QPU
would therefore stay there, and a whole circuit could move onto one QPU.
"""

import math

import numpy as np

from qpunet.simulation.compiler.loads import compute_mean_loads, list_stays
from qpunet.simulation.compiler.routing_actions import Routing
from qpunet.simulation.planner.interactions import Interactions
from qpunet.simulation.planner.network import PlanningNetwork, compute_load_limits
from qpunet.simulation.planner.routing.assignment import Assignment
from qpunet.simulation.planner.routing.router import RoutingPolicy, route_assignment
from qpunet.support.arrays import Array

_MAX_REPAIR_COUNT = 6
"""The last repair cancels every visit."""


def _compute_mean_limits(placement: Array, data_slots: Array, max_imbalance: float) -> Array:
    """Return shape (2, qpu_count): the lowest and the highest allowed mean load.

    A mean is rounded down to whole qubits, so that a QPU at its limit can still have short visits.
    """
    loads = np.bincount(placement, minlength=len(data_slots))
    shares, limits = (
        compute_load_limits(data_slots, len(placement), x) for x in (0, max_imbalance)
    )
    minimum = np.minimum(loads, shares) * max(1 - max_imbalance, 0) / 2
    return np.stack([minimum, np.nextafter(np.maximum(loads, limits) + 1.0, 0)])


def _select_visits(routing: Routing, positions: Array, excesses: Array) -> Array:
    """Return `qubit * qpu_count + qpu` of few visits that just make up each QPU's excess.

    Args:
        excesses: per QPU: its mean load above its maximum, or if negative below its minimum.
    """
    qubits, qpus, gate_counts = list_stays(routing, positions)
    is_visit = qpus != routing.placement[qubits]
    keys, indices = np.unique((qubits * len(excesses) + qpus)[is_visit], return_inverse=True)
    shares = np.bincount(indices, gate_counts[is_visit]) / len(positions)
    order = np.argsort(-shares, kind="stable")
    keys, shares = keys[order], shares[order]
    targets, sources = keys % len(excesses), routing.placement[keys // len(excesses)]
    is_selected = np.zeros(len(keys), bool)
    for qpu in np.flatnonzero(excesses):
        rows = np.flatnonzero((targets if excesses[qpu] > 0 else sources) == qpu)
        remainder = abs(excesses[qpu])
        for row, next_share in zip(rows, np.append(shares[rows], 0)[1:], strict=True):
            if remainder > next_share:
                is_selected[row], remainder = True, remainder - shares[row]
    return np.asarray(keys[is_selected])


def _cancel_moves(
    interactions: Interactions, assignment: Assignment, is_cancelled: Array
) -> Assignment:
    """Return the assignment in which each cancelled pin's qubit stays on its previous QPU."""
    order = np.argsort(interactions.qubits, kind="stable")
    qubits, is_kept = interactions.qubits[order], ~is_cancelled[order]
    qpus = np.where(is_kept, assignment.primary_qubits[order], assignment.placement[qubits])
    is_source = is_kept | (np.diff(qubits, prepend=-1) != 0)
    primary_qubits = np.empty_like(assignment.primary_qubits)
    primary_qubits[order] = qpus[np.maximum.accumulate(np.arange(len(order)) * is_source)]
    return assignment._replace(primary_qubits=primary_qubits)


def route_within_limits(
    interactions: Interactions,
    assignment: Assignment,
    network: PlanningNetwork,
    policy: RoutingPolicy,
    max_imbalance: float,
) -> Routing:
    """Return `route_assignment` without the visits that put a QPU's mean load beyond its limits.

    The gates of a cancelled visit use a copy, or else a move that returns after the gate. Once all
    are cancelled, at most the operand of the current gate is away from its first QPU. If that
    one qubit is still too much, as with one qubit on each of two QPUs, the nearest routing is kept.

    Raises:
        RefusalError: as `route_assignment`.
    """
    qpu_count, positions = len(network.data_slots), interactions.positions
    limits = _compute_mean_limits(assignment.placement, network.data_slots, max_imbalance)
    pin_keys = interactions.qubits.astype(np.int64) * qpu_count + assignment.primary_qubits
    is_cancelled, repaired, results = np.zeros(len(pin_keys), bool), assignment, []
    for count in range(_MAX_REPAIR_COUNT + 1):
        routing = route_assignment(interactions, repaired, network, policy)
        loads = compute_mean_loads(routing, positions, qpu_count)
        if not (excesses := loads - loads.clip(*limits)).any():
            return routing
        results.append((math.fsum(np.abs(excesses)), routing))
        is_cancelled |= np.isin(pin_keys, _select_visits(routing, positions, excesses))
        is_cancelled |= count + 1 == _MAX_REPAIR_COUNT
        repaired = _cancel_moves(interactions, assignment, is_cancelled)
        policy = policy._replace(returns_guests=True)
    return min(results, key=lambda result: result[0])[1]
