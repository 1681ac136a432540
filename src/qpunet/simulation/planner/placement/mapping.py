"""Renames a placement's QPUs, which keeps its cut and shortens the routes of its pairs."""

import numpy as np

from qpunet.simulation.engine.streams import draw_bits
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.network import PAIR_COST
from qpunet.simulation.planner.refinement.annealing import THRESHOLD_COUNT, list_thresholds
from qpunet.support.arrays import Array

_STAGE_COUNT = 64
_SWAPS_PER_BLOCK = 400
_NEARBY_COUNT = 8


def is_uniform(pair_costs: Array) -> bool:
    """Return whether every pair of QPUs has the same cost."""
    return bool(((pair_costs == 0) | (pair_costs == pair_costs.max())).all())


@inline_kernel
def _compute_move_cost(
    neighbours: SetTable, traffic: Array, pair_costs: Array, qpus: Array, block: int, other: int
) -> int:
    """Return the change in the cost of the traffic of `block` if it swaps QPUs with `other`."""
    cost = 0
    for neighbour in neighbours.elements[neighbours.offsets[block] : neighbours.offsets[block + 1]]:
        if neighbour != other:
            costs = pair_costs[qpus[neighbour]]
            cost += traffic[block, neighbour] * (costs[qpus[other]] - costs[qpus[block]])
    return cost


@leaf_kernel
def _swap_blocks(
    neighbours: SetTable,
    traffic: Array,
    pair_costs: Array,
    nearby_qpus: Array,
    fits: Array,
    permutations: Array,
    thresholds: Array,
    stage: int,
) -> None:
    """Anneal at one temperature. `permutations` holds each block's QPU and each QPU's block."""
    qpus, blocks = permutations[0], permutations[1]
    for step in range(_SWAPS_PER_BLOCK * len(qpus)):
        bits = np.int64(draw_bits(np.uint64(stage), np.uint64(step)) >> np.uint64(1))
        block, choice = step % len(qpus), bits >> 16
        start, stop = neighbours.offsets[block], neighbours.offsets[block + 1]
        target = choice % len(qpus)
        if stop > start and bits & 7:
            neighbour = neighbours.elements[start + choice % (stop - start)]
            target = nearby_qpus[qpus[neighbour], (choice >> 24) % nearby_qpus.shape[1]]
        other = blocks[target]
        if fits[block, target] and fits[other, qpus[block]]:
            cost = _compute_move_cost(neighbours, traffic, pair_costs, qpus, block, other)
            cost += _compute_move_cost(neighbours, traffic, pair_costs, qpus, other, block)
            if cost <= thresholds[(bits >> 8) % THRESHOLD_COUNT]:
                qpus[block], qpus[other] = qpus[other], qpus[block]
                blocks[qpus[block]], blocks[qpus[other]] = block, other


def map_onto_network(
    placement: Array, gate_qubits: Array, pair_costs: Array, load_limits: Array
) -> Array:
    """Return `placement` with its blocks on the QPUs that make its remote gates cheapest."""
    if is_uniform(pair_costs):
        return placement
    qpu_count = len(pair_costs)
    traffic = np.zeros((qpu_count, qpu_count), np.int64)
    np.add.at(traffic, tuple(placement[gate_qubits.reshape(-1, 2).T]), 1)
    traffic += traffic.T
    np.fill_diagonal(traffic, 0)
    blocks, others = np.nonzero(traffic)
    neighbours = SetTable.from_sizes(np.bincount(blocks, minlength=qpu_count), others)
    nearby_qpus = np.argsort(pair_costs, kind="stable")[:, : _NEARBY_COUNT + 1].copy()
    fits = np.bincount(placement, minlength=qpu_count)[:, None] <= load_limits
    permutations = np.tile(np.arange(qpu_count), (2, 1))
    # The first temperature allows a block's whole traffic to cross half of the network.
    temperature = int(traffic.sum()) // qpu_count * max(int(np.median(pair_costs)) // 4, PAIR_COST)
    last_temperature = int(traffic.sum()) // qpu_count * PAIR_COST // 32
    best, best_cost = permutations[0].copy(), (traffic * pair_costs).sum()
    for stage in range(_STAGE_COUNT):
        thresholds = list_thresholds() * temperature
        _swap_blocks(
            neighbours, traffic, pair_costs, nearby_qpus, fits, permutations, thresholds, stage
        )
        qpus = permutations[0]
        cost = (traffic[blocks, others] * pair_costs[qpus[blocks], qpus[others]]).sum()
        if cost < best_cost:
            best, best_cost = qpus.copy(), cost
        temperature = max(temperature * 11 // 12, last_temperature) * (stage + 2 < _STAGE_COUNT)
    return np.asarray(best[placement], np.int32)
