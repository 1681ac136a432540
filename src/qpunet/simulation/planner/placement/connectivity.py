"""Lowers the connectivity of a static cut by simulated annealing.

Multilevel partitioning leaves blocks of irregular shape, which only very many moves can change.
Connectivity is a sum over edges, so a table gives the cost of a move in constant time. That is
many times faster than a proposal of `refinement`, which prices faults and loads.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.streams import draw_bits
from qpunet.simulation.kernels.jit import inline_int64_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.refinement.annealing import THRESHOLD_COUNT, list_thresholds
from qpunet.support.arrays import Array

_STAGE_COUNT, _REPAIR_STAGE_COUNT = 64, 64
_FIRST_TEMPERATURE, _LAST_TEMPERATURE = 0.14, 0.08
"""As shares of the mean weight of a qubit's edges."""
_FIRST_PENALTY, _LAST_PENALTY = 0.04, 0.3
"""For one qubit beyond a block's limits, in the same unit."""

_BLOCK = np.dtype(
    [(name, "i8") for name in ("count", "minimum", "maximum")]
    + [(name, "f8") for name in ("penalty", "entry_cost", "exit_cost")]
)


class _Cut(NamedTuple):
    """A partition of a hypergraph.

    Attributes:
        members, qubit_edges: the qubits of each edge, and the edges of each qubit.
        spans: int32 per edge: the blocks of its members, less one.
        affinities: int32, shape (qubit_count, block_count): the weight of the qubit's edges that
            have another member in the block.
        cut_edges: scratch space for each edge.
    """

    members: SetTable
    qubit_edges: SetTable
    weights: Array
    placement: Array
    blocks: Array
    spans: Array
    affinities: Array
    cut_edges: Array


@inline_int64_kernel
def _change_count(cut: _Cut, index: int, change: int) -> None:
    """Update a block's costs. The nth qubit beyond a limit costs n times the block's penalty."""
    block = cut.blocks[index]
    block.count += change
    excess, deficit = block.count - block.maximum, block.minimum - block.count
    block.entry_cost = block.penalty * (max(excess + 1, 0) - max(deficit, 0))
    block.exit_cost = block.penalty * (max(deficit + 1, 0) - max(excess, 0))
    if block.count == 1:
        block.exit_cost = np.inf  # No edge would lead back to an empty block.


@inline_int64_kernel
def _move_qubit(cut: _Cut, qubit: int, target: int) -> int:
    """Move `qubit` to block `target`, and return the number of pins visited."""
    (offsets, members), (edge_offsets, edges) = cut.members, cut.qubit_edges
    source, work = cut.placement[qubit], 0
    for edge in edges[edge_offsets[qubit] : edge_offsets[qubit + 1]]:
        qubits, weight = members[offsets[edge] : offsets[edge + 1]], cut.weights[edge]
        source_count, target_count = -1, 0
        for member in qubits:
            source_count += cut.placement[member] == source
            target_count += cut.placement[member] == target
        cut.spans[edge] += (target_count == 0) - (source_count == 0)
        work += len(qubits)
        if min(source_count, target_count) <= 1:
            for member in qubits:
                block, change = cut.placement[member], weight * (member != qubit)
                cut.affinities[member, source] -= change * (source_count == (block == source))
                cut.affinities[member, target] += change * (target_count == (block == target))
    cut.placement[qubit] = target
    _change_count(cut, source, -1)
    _change_count(cut, target, 1)
    return work


@leaf_kernel
def _move_qubits(cut: _Cut, placement: Array) -> None:
    for qubit, target in enumerate(placement):
        if cut.placement[qubit] != target:
            _move_qubit(cut, qubit, target)


@leaf_kernel
def _anneal_stage(cut: _Cut, thresholds: Array, work: int, seed: int) -> None:
    """Propose each member of each cut edge for the block of another, for about `work` pins."""
    (offsets, members), placement, blocks = cut.members, cut.placement, cut.blocks
    for index in range(len(blocks)):
        _change_count(cut, index, 0)
    while work > 0:
        count = 0
        for edge, span in enumerate(cut.spans):
            cut.cut_edges[np.uint32(count)] = edge
            count += span > 0
        work -= 1 + len(cut.spans) // 8
        for edge in cut.cut_edges[:count]:
            qubits = members[offsets[edge] : offsets[edge + 1]]
            for qubit in qubits:
                work -= 1
                bits = draw_bits(np.uint64(seed), np.uint64(work))
                other = qubits[(bits >> np.uint64(32)) * np.uint64(len(qubits)) >> np.uint64(32)]
                source, target = placement[qubit], placement[other]
                cost = blocks[source].exit_cost + blocks[target].entry_cost
                cost += cut.affinities[qubit, source] - cut.affinities[qubit, target]
                if (source != target) & (cost <= thresholds[bits % np.uint64(THRESHOLD_COUNT)]):
                    work -= _move_qubit(cut, qubit, target)


def _convert_to_unsigned(table: SetTable) -> SetTable:
    """Numba checks no unsigned index for wraparound."""
    return SetTable(table.offsets.astype(np.uint32), table.elements.astype(np.uint32))


def reduce_connectivity(
    members: SetTable,
    weights: Array,
    placement: Array,
    limits: tuple[Array, Array],
    work: int,
    seed: int,
) -> Array:
    """Return the best of `placement` and the annealed ones: by violations, then by connectivity.

    Args:
        members, weights: the qubits and the weight of each edge.
        limits: the fewest and the most qubits of each block.
        work: in visited pins.
    """
    qubit_count, blocks = len(placement), np.zeros(len(limits[0]), _BLOCK)
    blocks["minimum"], blocks["maximum"] = limits
    cut = _Cut(
        members=_convert_to_unsigned(members),
        qubit_edges=_convert_to_unsigned(members.transpose(qubit_count)),
        weights=weights.astype(np.int32),
        placement=np.zeros(qubit_count, np.uint32),
        blocks=blocks,
        spans=np.zeros(len(weights), np.int32),
        affinities=np.zeros((qubit_count, len(blocks)), np.int32),
        cut_edges=np.zeros(len(weights), np.uint32),
    )
    degrees = np.bincount(members.elements, weights[members.list_rows()], qubit_count)
    cut.affinities[:, 0], blocks["count"][0] = degrees, qubit_count
    _move_qubits(cut, placement)

    def count_violations() -> Array:
        return np.asarray(abs(blocks["count"].clip(*limits) - blocks["count"]))

    best_rank, scale = (count_violations().sum(), cut.spans @ weights), degrees.mean()
    extra_penalties = np.zeros(len(blocks))
    for stage in range(_STAGE_COUNT + _REPAIR_STAGE_COUNT):
        progress = min((stage + 1) / _STAGE_COUNT, 1)
        temperature = _FIRST_TEMPERATURE + (_LAST_TEMPERATURE - _FIRST_TEMPERATURE) * progress
        temperature *= 1 - max(stage - _STAGE_COUNT, 0) / (2 * _REPAIR_STAGE_COUNT)
        # A dense circuit gathers in one block unless that block's penalty rises. At the end, this
        # also passes an excess on through full neighbours.
        tolerances = blocks["maximum"] // 4 * (progress < 1)
        extra_penalties += _FIRST_PENALTY * (count_violations() > tolerances)
        ramp = (_LAST_PENALTY - _FIRST_PENALTY) * progress * progress
        blocks["penalty"] = scale * (_FIRST_PENALTY + ramp + extra_penalties)
        stage_work = work // (_STAGE_COUNT if stage < _STAGE_COUNT else 8 * _STAGE_COUNT)
        _anneal_stage(cut, list_thresholds() * (scale * temperature), stage_work, seed << 8 | stage)
        if (rank := (count_violations().sum(), cut.spans @ weights)) < best_rank:
            best_rank, placement = rank, cut.placement.astype(np.int32)
    return placement
