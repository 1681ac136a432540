"""Finds the likeliest error of a shot with few faults, by branch and bound on the whole model.

At low noise such shots decide the error rate. Belief propagation can settle on a heavier error,
and sectors only approximate the weights, so either would lower the code's distance. Each connected
component of the model is searched alone, so that the faults of one code do not count in another.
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

_COMPONENT = np.dtype(
    [(name, "i8") for name in ("start", "stop", "min_weight", "max_size", "max_fault_count")]
)
"""A component's range of words in `SearchModel.defects`, the least weight and the most nodes of its
faults, and the number of faults above which it is not searched."""


class SearchModel(NamedTuple):
    """The faults of `sectors.build_search_arrays`, lightest first, and the memory of one search.

    Attributes:
        syndrome_bits, bit_nodes: the bit of each node in a syndrome, and its inverse with -1 for
            the bits that are not searched. The nodes of each component start with a new word.
        columns, rows: the nodes of each fault, and the ascending faults of each node.
        node_hashes, hashes: uint64: random by node, and their sum by fault.
        slots: int32: a hash table of faults with linear probing. An empty slot is -1.
        hash_bits: uint64: a bit set of the faults' hashes modulo its size, to skip most probes.
        shares: by node: the least weight per node of its faults. Their sum over the defects is a
            lower bound on the weight of a correction.
        shot_defects, defects: the nodes of the shot, and those that the faults of `frames` leave.
        flips: the observables of the best error so far.
    """

    syndrome_bits: Array
    bit_nodes: Array
    components: Array
    columns: SetTable
    rows: SetTable
    weights: Array
    observables: Array
    node_hashes: Array
    hashes: Array
    slots: Array
    hash_bits: Array
    shares: Array
    shot_defects: Array
    defects: Array
    flips: Array
    frames: Array


def load_search_model(model: ArrayBundle) -> SearchModel:
    """Return the tables for the `fault_` arrays of `model`."""
    columns, weights = (
        SetTable(model["fault_offsets"], model["fault_nodes"]),
        model["fault_weights"],
    )
    syndrome_bits, offsets = model["search_bits"], model["search_word_offsets"]
    node_count, bit_nodes = len(syndrome_bits), np.full(len(model["node_detectors"]), -1, np.int32)
    bit_nodes[syndrome_bits[syndrome_bits >= 0]] = np.flatnonzero(syndrome_bits >= 0)
    components = np.zeros(len(offsets) - 1, _COMPONENT)
    components["start"], components["stop"] = offsets[:-1], offsets[1:]
    components["min_weight"], components["max_fault_count"] = _NO_WEIGHT, model["max_fault_counts"]
    labels = np.searchsorted(offsets[1:], columns.elements[columns.offsets[:-1]] >> 6, "right")
    np.minimum.at(components["min_weight"], labels, weights)
    np.maximum.at(components["max_size"], labels, columns.sizes)
    node_hashes = np.random.PCG64(0).random_raw(node_count)
    shares = np.full(node_count, _NO_WEIGHT, np.int32)
    np.minimum.at(shares, columns.elements, np.repeat(weights // columns.sizes, columns.sizes))
    search = SearchModel(
        syndrome_bits=syndrome_bits,
        bit_nodes=bit_nodes,
        components=components,
        columns=columns,
        rows=columns.transpose(node_count),
        weights=weights,
        observables=model["fault_observables"],
        node_hashes=node_hashes,
        hashes=np.bitwise_xor.reduceat(node_hashes[columns.elements], columns.offsets[:-1]),
        slots=np.full(2 << len(weights).bit_length(), -1, np.int32),
        hash_bits=np.zeros(1 << len(weights).bit_length(), np.uint64),
        shares=shares,
        shot_defects=np.zeros(node_count // 64, np.uint64),
        defects=np.zeros(node_count // 64, np.uint64),
        flips=np.zeros(model["fault_observables"].shape[1], np.uint64),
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
def search_shots(search: SearchModel, syndromes: Array, flips: Array) -> None:
    """For each component that the search decodes, clear its defects and add its `flips`."""
    for shot, syndrome in enumerate(syndromes):
        for word, bits in enumerate(syndrome):
            while bits:
                node = search.bit_nodes[64 * word + count_trailing_zeros(bits)]
                bits &= bits - np.uint64(1)
                if node >= 0:
                    search.shot_defects[node >> 6] |= np.uint64(1 << (node & 63))
        for component in search.components:
            is_decoded = _search_component(search, component)
            for word in range(len(search.flips) * is_decoded):
                flips[shot, word] ^= search.flips[word]
            for word in range(component.start, component.stop):
                bits, search.shot_defects[word] = search.shot_defects[word], 0
                while is_decoded and bits:
                    bit = search.syndrome_bits[64 * word + count_trailing_zeros(bits)]
                    bits &= bits - np.uint64(1)
                    syndrome[bit >> 6] ^= np.uint64(1 << (bit & 63))


@inline_int64_kernel
def _search_component(search: SearchModel, component: Row) -> bool:
    """Return whether `component` has defects, and `search.flips` is their prediction."""
    best_weight, step_count = _NO_WEIGHT, 0
    for depth in range(1, _MAX_DEPTH + 1):
        bits = np.uint64(0)
        for word in range(component.start, component.stop):
            search.defects[word] = search.shot_defects[word]
            bits |= search.defects[word]
        if not bits or step_count > _MAX_STEP_COUNT:
            break
        best_weight, cutoff_weight, step_count = _search_to_depth(
            search, component, depth, best_weight, step_count
        )
        if best_weight < _NO_WEIGHT:
            if best_weight <= cutoff_weight * (_MAX_BOUND_RATIO if depth >= 3 else 1):
                return True
        elif depth == component.max_fault_count:
            break
    return False


@int64_kernel
def _search_to_depth(
    search: SearchModel, component: Row, depth: int, best_weight: int, step_count: int
) -> tuple[int, int, int]:
    """Set `search.flips` for the lightest error of at most `depth` faults below `best_weight`.

    A level tries each fault of one of its defects, and looks up the fault that would end the error.

    Returns:
        The new `best_weight`, a lower bound on the errors not searched, and the new `step_count`.
    """
    frames, weights, (offsets, faults) = search.frames, search.weights, search.rows
    level, cutoff_weight, is_new, min_weight = 0, _NO_WEIGHT, True, component.min_weight
    frames[0]["weight"] = 0
    while level >= 0:
        frame = frames[level]
        if is_new:
            frame["hash"], defect_count, bound, node = _summarize_defects(search, component)
            frame["entry"], frame["end"], is_new = offsets[node], offsets[node + 1], False
            step_count += defect_count
            last = _find_fault(search, frame["hash"])
            if last >= 0 and frame["weight"] + weights[last] < best_weight:
                best_weight = frame["weight"] + weights[last]
                _sum_observables(search, level, last)
            bound = frame["weight"] + max(bound, 2 * min_weight)
            if level + 1 == depth or defect_count > (depth - level) * component.max_size:
                cutoff_weight, frame["end"] = min(cutoff_weight, bound), 0
            elif bound >= best_weight or not defect_count:
                frame["end"] = 0
        if level + 2 == depth and frame["entry"] < frame["end"]:
            first, other_weight = frame["entry"], frame["weight"] + min_weight
            cutoff_weight = min(cutoff_weight, other_weight + weights[faults[first]] + min_weight)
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
        if weight + min_weight >= best_weight:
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
def _summarize_defects(search: SearchModel, component: Row) -> tuple[np.uint64, int, int, int]:
    """Return the defects' hash, count and summed shares, and the one with the fewest faults."""
    offsets, key = search.rows.offsets, np.uint64(0)
    defect_count, bound, branch_node, min_degree = 0, 0, 0, _NO_WEIGHT
    for word in range(component.start, component.stop):
        bits = search.defects[word]
        while bits:
            node = 64 * word + count_trailing_zeros(bits)
            bits &= bits - np.uint64(1)
            key ^= search.node_hashes[node]
            defect_count, bound = defect_count + 1, bound + search.shares[node]
            if offsets[node + 1] - offsets[node] < min_degree:
                branch_node, min_degree = node, offsets[node + 1] - offsets[node]
    return key, defect_count, bound, branch_node


@inline_int64_kernel
def _sum_observables(search: SearchModel, level: int, last: int) -> None:
    """Set `search.flips` to the observables of fault `last` and of the faults above `level`."""
    flips = search.flips
    for word in range(len(flips)):
        flips[word] = search.observables[last, word]
        for frame in search.frames[:level]:
            flips[word] ^= search.observables[search.rows.elements[frame["entry"] - 1], word]
