"""Finds the likeliest error of a shot with few faults, by branch and bound on the whole model.

At low noise such shots decide the error rate. Belief propagation can settle on a heavier error,
and sectors only approximate the weights, so either would lower the code's distance.
"""

from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import inline_int64_kernel, int64_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import count_trailing_zeros
from qpunet.support.arrays import Array, ArrayBundle, Row

_MAX_DEPTH = 8
_MAX_STEP_COUNT = 1 << 15
_PROBES_PER_STEP = 4
_NO_WEIGHT = 1 << 30

_MAX_BOUND_RATIO = 1.5
"""Ruling out every error of four faults costs too much. From depth 3 on, an error is accepted if
its weight is within this factor of the bound on deeper ones: journal/error-floor.md."""

_FRAME = np.dtype([("hash", "u8"), *((name, "i8") for name in ("weight", "entry", "end"))])
"""One level of the search: the hash of its defects, the weight of the faults above it, and the
range of `SearchModel.rows` whose faults it has yet to try."""


class SearchModel(NamedTuple):
    """The faults of `sectors.build_sectors`, lightest first, and the memory of one search.

    Attributes:
        columns, rows: the nodes of each fault, and the ascending faults of each node.
        node_hashes, hashes: uint64: random by node, and their sum by fault.
        slots: int32: a hash table of faults with linear probing. An empty slot is -1.
        hash_bits: uint64: a bit set of the faults' hashes modulo its size, to skip most probes.
        shares: by node: the least weight per node of its faults. Their sum over the defects is a
            lower bound on the weight of a correction.
        max_size: the most nodes of a fault.
        max_fault_count: a shot that needs more faults is not searched.
        defects: the syndrome that the faults of `frames` leave.
    """

    columns: SetTable
    rows: SetTable
    weights: Array
    observables: Array
    node_hashes: Array
    hashes: Array
    slots: Array
    hash_bits: Array
    shares: Array
    max_size: int
    max_fault_count: int
    defects: Array
    frames: Array


def load_search_model(model: ArrayBundle) -> SearchModel:
    """Return the tables for the `fault_` arrays of `model`."""
    columns, weights = (
        SetTable(model["fault_offsets"], model["fault_nodes"]),
        model["fault_weights"],
    )
    node_count = len(model["node_detectors"])
    node_hashes = np.random.PCG64(0).random_raw(node_count)
    shares = np.full(node_count, _NO_WEIGHT, np.int32)
    np.minimum.at(shares, columns.elements, np.repeat(weights // columns.sizes, columns.sizes))
    search = SearchModel(
        columns=columns,
        rows=columns.transpose(node_count),
        weights=weights,
        observables=model["fault_observables"],
        node_hashes=node_hashes,
        hashes=np.bitwise_xor.reduceat(node_hashes[columns.elements], columns.offsets[:-1]),
        slots=np.full(2 << len(weights).bit_length(), -1, np.int32),
        hash_bits=np.zeros(1 << len(weights).bit_length(), np.uint64),
        shares=shares,
        max_size=int(columns.sizes.max()),
        max_fault_count=int(model["max_fault_count"][0]),
        defects=np.zeros(-(-node_count // 64), np.uint64),
        frames=np.zeros(_MAX_DEPTH, _FRAME),
    )
    _fill_slots(search)
    return search


@leaf_kernel
def _fill_slots(search: SearchModel) -> None:
    for fault, key in enumerate(search.hashes):
        slot = np.int64(key)
        search.hash_bits[slot >> 6 & len(search.hash_bits) - 1] |= np.uint64(1 << (slot & 63))
        while search.slots[slot & len(search.slots) - 1] >= 0:
            slot += 1
        search.slots[slot & len(search.slots) - 1] = fault


@inline_int64_kernel
def _find_fault(search: SearchModel, key: np.int64) -> int:
    """Return the lightest fault whose hash is `key`, or -1."""
    slot = key
    while True:
        fault = np.int64(search.slots[slot & len(search.slots) - 1])
        if fault < 0 or np.int64(search.hashes[fault]) == key:
            return int(fault)
        slot += 1


@leaf_kernel
def search_shots(search: SearchModel, syndromes: Array, is_pending: Array, flips: Array) -> None:
    """Set `flips` and clear `is_pending` of each shot that the search decodes."""
    for shot in range(len(syndromes)):
        best_weight, step_count = _NO_WEIGHT, 0
        for depth in range(1, _MAX_DEPTH + 1):
            if not is_pending[shot] or step_count > _MAX_STEP_COUNT:
                break
            if best_weight < _NO_WEIGHT or depth <= search.max_fault_count:
                for word in range(len(search.defects)):
                    search.defects[word] = syndromes[shot, word]
                best_weight, cutoff_weight, step_count = _search_to_depth(
                    search, depth, best_weight, step_count, flips[shot]
                )
                max_weight = cutoff_weight * (_MAX_BOUND_RATIO if depth >= 3 else 1)
                is_pending[shot] = best_weight > max_weight or best_weight == _NO_WEIGHT


@int64_kernel
def _search_to_depth(
    search: SearchModel, depth: int, best_weight: int, step_count: int, flips: Array
) -> tuple[int, int, int]:
    """Set `flips` to those of the lightest error of at most `depth` faults below `best_weight`.

    A level tries each fault of one of its defects, and looks up the fault that would end the error.

    Returns:
        The new `best_weight`, a lower bound on the errors not searched, and the new `step_count`.
    """
    frames, weights, (offsets, faults) = search.frames, search.weights, search.rows
    level, cutoff_weight, is_new = 0, _NO_WEIGHT, True
    frames[0]["weight"] = 0
    while level >= 0:
        frame = frames[level]
        if is_new:
            frame["hash"], defect_count, bound, node = _summarize_defects(search)
            frame["entry"], frame["end"], is_new = offsets[node], offsets[node + 1], False
            step_count += defect_count
            last = _find_fault(search, frame["hash"])
            if last >= 0 and frame["weight"] + weights[last] < best_weight:
                best_weight = frame["weight"] + weights[last]
                _sum_observables(search, level, last, flips)
            bound = frame["weight"] + max(bound, 2 * weights[0])
            if level + 1 == depth or defect_count > (depth - level) * search.max_size:
                cutoff_weight, frame["end"] = min(cutoff_weight, bound), 0
            elif bound >= best_weight or not defect_count:
                frame["end"] = 0
        if level + 2 == depth and frame["entry"] < frame["end"]:
            first, other_weight = frame["entry"], frame["weight"] + weights[0]
            cutoff_weight = min(cutoff_weight, other_weight + weights[faults[first]] + weights[0])
            frame["entry"] = _find_pair_entry(search, frame, best_weight - other_weight)
            step_count += (frame["entry"] - first) // _PROBES_PER_STEP
        if frame["entry"] >= frame["end"]:
            level -= 1
            if level >= 0:
                _toggle_defects(search, faults[frames[level]["entry"] - 1])
            continue
        if step_count > _MAX_STEP_COUNT:
            return best_weight, 0, step_count
        fault = faults[frame["entry"]]
        weight = frame["weight"] + weights[fault]
        frame["entry"] += 1
        step_count += 1
        if weight + weights[0] >= best_weight:
            frame["end"] = 0
        else:
            _toggle_defects(search, fault)
            level, is_new = level + 1, True
            frames[level]["weight"] = weight
    return best_weight, cutoff_weight, step_count


@inline_int64_kernel
def _find_pair_entry(search: SearchModel, frame: Row, weight_limit: int) -> int:
    """Return the next entry whose fault may leave the defects of one more, or is too heavy."""
    faults, frame_key, mask = search.rows.elements, frame["hash"], len(search.hash_bits) - 1
    for entry in range(frame["entry"], frame["end"]):
        fault = np.uint32(faults[np.uint32(entry)])
        key = np.int64(frame_key ^ search.hashes[fault])
        is_listed = np.int64(search.hash_bits[np.uint32(key >> 6 & mask)]) >> (key & 63) & 1
        if is_listed or search.weights[fault] >= weight_limit:
            return entry
    return int(frame["end"])


@inline_int64_kernel
def _toggle_defects(search: SearchModel, fault: int) -> None:
    offsets, nodes = search.columns
    for node in nodes[offsets[fault] : offsets[fault + 1]]:
        search.defects[node >> 6] ^= np.uint64(1 << (node & 63))


@inline_int64_kernel
def _summarize_defects(search: SearchModel) -> tuple[np.uint64, int, int, int]:
    """Return the defects' hash, count and summed shares, and the one with the fewest faults."""
    offsets, key = search.rows.offsets, np.uint64(0)
    defect_count, bound, branch_node, min_degree = 0, 0, 0, _NO_WEIGHT
    for word, bits in enumerate(search.defects):
        while bits:
            node = 64 * word + count_trailing_zeros(bits)
            bits &= bits - np.uint64(1)
            key ^= search.node_hashes[node]
            defect_count, bound = defect_count + 1, bound + search.shares[node]
            if offsets[node + 1] - offsets[node] < min_degree:
                branch_node, min_degree = node, offsets[node + 1] - offsets[node]
    return key, defect_count, bound, branch_node


@inline_int64_kernel
def _sum_observables(search: SearchModel, level: int, last: int, flips: Array) -> None:
    """Set `flips` to the observables of fault `last` and of the faults above `level`."""
    for word in range(len(flips)):
        flips[word] = search.observables[last, word]
        for frame in search.frames[:level]:
            flips[word] ^= search.observables[search.rows.elements[frame["entry"] - 1], word]
