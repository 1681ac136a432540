"""The fixed partition strategies. Each returns a placement: int32, the QPU of each qubit."""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import cachetools
import mtkahypar
import numpy as np

from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.interactions import SAME_SEGMENT, Interactions, label_runs
from qpunet.simulation.planner.layers import mix_bits, sort_distinct
from qpunet.simulation.planner.placement.connectivity import reduce_connectivity
from qpunet.simulation.planner.routing.assignment import select_sides
from qpunet.support.arrays import Array
from qpunet.support.errors import InvalidInputError, RefusalError

Hyperedges = Mapping[tuple[int, ...], int]
"""The weight of each set of qubits."""

_QUICK_SETTINGS = Path(__file__).with_name("quick_partitioner.ini")
_MAX_THREAD_COUNT = 8
_BASE_PIN_COUNT, _PINS_PER_QUBIT = 16_000, 8
"""The most pins that a partitioner gets. The heaviest edges come first, then a random sample."""


def _compute_even_loads(load_limits: Array, qubit_count: int, is_spread: bool) -> Array:
    """Return loads that sum to `qubit_count`: in proportion to the limits, or filling in order.

    Exactly the QPUs of `_select_qpus` get qubits.
    """
    qpus = _select_qpus(load_limits, qubit_count, is_spread)
    ends = np.cumsum(load_limits[qpus], dtype=np.int64)
    ends = (
        -(-ends * qubit_count // ends.max(initial=1)) if is_spread else ends.clip(max=qubit_count)
    )
    loads = np.zeros(len(load_limits), np.int64)
    loads[qpus] = np.diff(ends, prepend=0)
    for qpu in qpus[loads[qpus] == 0] if qubit_count else ():
        loads[np.argmax(loads)] -= 1
        loads[qpu] = 1
    return loads


def partition_contiguously(load_limits: Array, qubit_count: int, is_spread: bool) -> Array:
    """Give each QPU a range of consecutive qubits."""
    loads = _compute_even_loads(load_limits, qubit_count, is_spread)
    return np.repeat(np.arange(len(loads), dtype=np.int32), loads)


def partition_randomly(load_limits: Array, qubit_count: int, is_spread: bool, seed: int) -> Array:
    """Shuffle the contiguous partition."""
    # Raw bits are stable across NumPy versions, which `Generator.permutation` is not.
    order = np.argsort(np.random.PCG64(seed).random_raw(qubit_count), kind="stable")
    return partition_contiguously(load_limits, qubit_count, is_spread)[order]


def read_partition(
    partition: Sequence[int | None], qubit_labels: Array, data_slots: Array
) -> Array:
    """Return the placement that `partition`, a QPU by Stim qubit index, describes.

    Raises:
        InvalidInputError: a qubit has no QPU.
        RefusalError: a QPU has more qubits than data slots.
    """
    placement = []
    for label in qubit_labels.tolist():
        qpu = partition[label] if label < len(partition) else None
        if qpu is None:
            raise InvalidInputError(f"plan.partition has no QPU for the circuit's qubit {label}")
        placement.append(qpu)
    for qpu, load in sorted(Counter(placement).items()):
        if load > data_slots[qpu]:
            raise RefusalError(
                f"plan.partition puts {load} qubits on QPU {qpu}, "
                f"but its network.data_qubits is {data_slots[qpu]}"
            )
    return np.array(placement, np.int32)


def build_gate_edges(pin_qubits: Array) -> Hyperedges:
    """Return the interaction graph. Its cut is the pair count without packing."""
    operands = np.sort(pin_qubits.reshape(-1, 2), axis=1).astype(np.int64)
    keys, weights = np.unique(operands[:, 0] << 32 | operands[:, 1], return_counts=True)
    return {divmod(k, 1 << 32): w for k, w in zip(keys.tolist(), weights.tolist(), strict=True)}


def build_segment_edges(interactions: Interactions) -> Hyperedges:
    """Return one hyperedge per segment. Its connectivity is the pair count with full packing.

    Each gate belongs to the longer of its two segments. A Pauli product is one hyperedge, because
    its factors are sorted by QPU afterwards.
    """
    segments = label_runs(interactions, SAME_SEGMENT)
    sides = select_sides(np.bincount(segments)[segments])
    owners = segments[np.arange(0, len(segments), 2) + sides]
    is_grouped = np.bincount(interactions.groups)[interactions.groups] > 1
    owners = np.where(is_grouped, len(segments) + interactions.groups, owners).astype(np.int64)
    keys = sort_distinct(np.repeat(owners, 2) << 32 | interactions.qubits)
    members = SetTable.from_sizes(np.unique(keys >> 32, return_counts=True)[1], keys & 0xFFFFFFFF)
    hashes = np.add.reduceat(mix_bits(members.elements), members.offsets[:-1])
    # Mt-KaHyPar's cut depends on the order of the sets, which must not follow that of the gates.
    _, firsts, counts = np.unique(hashes, return_index=True, return_counts=True)
    sets = (tuple(members.get_set(first)) for first in firsts.tolist())
    return dict(sorted(zip(sets, counts.tolist(), strict=True)))


def sample_edges(edges: Hyperedges, qubit_count: int) -> Hyperedges:
    """Return as many of `edges` as a partitioner gets."""
    max_pin_count = _BASE_PIN_COUNT + _PINS_PER_QUBIT * qubit_count
    order = np.lexsort((mix_bits(np.arange(len(edges))), -np.array(list(edges.values()))))
    is_kept = np.cumsum(np.array([*map(len, edges)])[order]) <= max_pin_count
    return dict(itertools.compress(edges.items(), is_kept[np.argsort(order)]))


@cachetools.cached({}, key=lambda _: None)
def initialize_partitioner(thread_count: int) -> Any:
    """Return Mt-KaHyPar. The first call in a process sets its threads, which change no result."""
    return mtkahypar.initialize(min(thread_count, _MAX_THREAD_COUNT), False)


def _select_qpus(load_limits: Array, qubit_count: int, is_spread: bool) -> Array:
    """Return the QPUs that get qubits: as many as possible, or the fewest, and the largest ones."""
    order = np.argsort(-load_limits, kind="stable")
    if is_spread:
        count = min(np.count_nonzero(load_limits), qubit_count)
    else:
        count = int(np.searchsorted(np.cumsum(load_limits[order]), qubit_count)) + 1
    return np.sort(order[:count]).astype(np.int32)


def enforce_load_limits(placement: Array, load_limits: Array) -> Array:
    """Move the qubits beyond a QPU's limit to free slots. Optimizers only aim at the limits."""
    placement = placement.copy()
    free_counts = load_limits - np.bincount(placement, minlength=len(load_limits))
    for qpu in np.flatnonzero(free_counts < 0):
        for qubit in np.flatnonzero(placement == qpu)[free_counts[qpu] :]:
            placement[qubit] = np.argmax(free_counts)
            free_counts[placement[qubit]] -= 1
    return placement


def anneal_partition(
    edges: Hyperedges, placement: Array, load_limits: Array, work: int, seed: int = 0
) -> Array:
    """Return `placement` within `load_limits`, with a lower connectivity and the same QPUs."""
    edges = sample_edges(edges, len(placement))
    members = SetTable.from_sizes(np.array([*map(len, edges)]), np.concatenate(list(edges)))
    minimum = np.minimum(np.bincount(placement, minlength=len(load_limits)), (load_limits + 1) // 2)
    weights = np.array(list(edges.values()))
    placement = reduce_connectivity(members, weights, placement, (minimum, load_limits), work, seed)
    return enforce_load_limits(placement, load_limits)


def partition_hypergraph(
    edges: Hyperedges, load_limits: Array, qubit_count: int, is_spread: bool, is_quick: bool = False
) -> Array:
    """Minimise the connectivity of `edges` with Mt-KaHyPar's deterministic preset.

    Args:
        is_quick: whether to use `_QUICK_SETTINGS` instead.
    """
    qpus = _select_qpus(load_limits, qubit_count, is_spread)
    if not edges or len(qpus) < 2:
        return partition_contiguously(load_limits, qubit_count, is_spread)
    partitioner = initialize_partitioner(1)
    if is_quick:
        context = partitioner.context_from_file(str(_QUICK_SETTINGS))
    else:
        context = partitioner.context_from_preset(mtkahypar.PresetType.DETERMINISTIC)
    # The data structure for graphs is 30% faster, and there the two objectives are equal.
    is_graph = max(map(len, edges)) == 2
    objective = mtkahypar.Objective.CUT if is_graph else mtkahypar.Objective.KM1
    context.set_partitioning_parameters(len(qpus), 0.0, objective)
    context.set_individual_target_block_weights(load_limits[qpus].tolist())
    context.logging = False
    edges = sample_edges(edges, qubit_count)
    hypergraph = (partitioner.create_graph if is_graph else partitioner.create_hypergraph)(
        context, qubit_count, len(edges), list(edges), [1] * qubit_count, list(edges.values())
    )
    return enforce_load_limits(qpus[hypergraph.partition(context).get_partition()], load_limits)
