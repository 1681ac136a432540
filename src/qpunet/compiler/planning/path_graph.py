"""The detector graph of one period of a circuit, with its logical classes.

In a periodic circuit whose faults flip at most two detectors, identify each detector with its
repetitions. A logical error is then a cycle that is no sum of triangles. That definition needs no
observable, so the basis that the circuit does not measure has a class like the one that it does.
"""

from collections import defaultdict, deque

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import MEASURE, Circuit
from qpunet.compiler.planning.interactions import UNRELATED, Interactions
from qpunet.compiler.planning.layers import (
    Layers,
    bin_periodically,
    count_periods,
    find_medians,
    mix_bits,
)
from qpunet.compiler.planning.path_model import EDGE, PathModel
from qpunet.compiler.planning.walks import MAX_CLASS_COUNT
from qpunet.decoding.set_table import SetTable

# Fault classes. Class `FIRST_EDGE + i` is edge i.
HARMLESS_FAULT, NEW_FAULT, OTHER_FAULT, FIRST_EDGE = range(4)

MIN_PERIOD_COUNT = 3
"""A circuit is periodic if its median gate occurs this often in equal layers."""
_MAX_HYPEREDGE_PERCENTAGE = 2


def _classify_detectors(circuit: Circuit) -> tuple[Array, Array]:
    """Return each detector's node and its index among that node's detectors.

    Detectors repeat each other if their records come from equal measurements that follow equal
    operations, which for a Pauli product is the end of its chain.
    """
    operations = circuit.operations
    rows = np.flatnonzero(operations["kind"] == MEASURE)
    measurements, previous = operations[rows], operations[rows - 1]
    partners = np.where(previous["b"] == measurements["a"], previous["a"], -1)
    record_hashes = np.zeros(circuit.record_count, np.uint64)
    keys = (partners.astype(np.int64) << 34) + (measurements["a"] << 2) + measurements["code"]
    record_hashes[measurements["argument"]] = mix_bits(keys)
    sums = np.cumsum(np.append(np.uint64(0), record_hashes[circuit.detectors.records]))
    _, nodes, counts = np.unique(
        np.diff(sums[circuit.detectors.offsets]), return_inverse=True, return_counts=True
    )
    order = np.argsort(nodes, kind="stable")
    repetitions = np.argsort(order) - (np.cumsum(counts) - counts)[nodes]
    return nodes + 1, repetitions


def _describe_sets(circuit: Circuit, sets: SetTable) -> tuple[Array, Array]:
    """Return each set's detector count, and a key that its repetitions share if that is 1 or 2.

    The key holds the two nodes and the difference of their repetitions, in 21 bits each.
    """
    nodes, repetitions = _classify_detectors(circuit)
    is_detector = sets.elements < len(nodes)
    sizes = np.bincount(sets.list_rows()[is_detector], minlength=sets.set_count)
    keys = np.zeros(sets.set_count, np.int64)
    singles, pairs = (sets.offsets[:-1][sizes == size] for size in (1, 2))
    keys[sizes == 1] = nodes[sets.elements[singles]] << 21
    ends = np.stack([sets.elements[pairs], sets.elements[pairs + 1]])
    first, second = np.where(nodes[ends[0]] > nodes[ends[1]], ends[::-1], ends)
    delays = repetitions[second] - repetitions[first] & (1 << 21) - 1
    keys[sizes == 2] = nodes[first] << 42 | nodes[second] << 21 | delays
    return sizes, keys


def _label_node_pairs(pairs: list[tuple[int, int]]) -> dict[tuple[int, int], int]:
    """Return labels whose XOR is 0 around every triangle, with a bit for each cycle that remains.

    A spanning forest gets the label 0, and a triangle with two labels determines its third.
    """
    neighbours: dict[int, dict[int, int | None]] = defaultdict(dict)
    for first, second in pairs:
        if first != second:
            neighbours[first][second] = neighbours[second][first] = None
    pending: deque[tuple[int, int]] = deque()

    def set_label(first: int, second: int, label: int) -> None:
        neighbours[first][second] = neighbours[second][first] = label
        pending.append((first, second))

    visited: set[int] = set()
    for root in sorted(neighbours):
        queue = [] if root in visited else [root]
        visited.add(root)
        for node in queue:
            for neighbour in sorted(neighbours[node].keys() - visited):
                visited.add(neighbour)
                queue.append(neighbour)
                set_label(node, neighbour, 0)

    class_count = contradictions = 0
    for pair in [None, *pairs]:
        if pair and neighbours[pair[0]].get(pair[1], 0) is None:
            set_label(*pair, 1 << class_count if class_count < MAX_CLASS_COUNT else 0)
            class_count += 1
        while pending:
            first, second = pending.popleft()
            label = neighbours[first][second] or 0
            for third in sorted(neighbours[first].keys() & neighbours[second].keys()):
                left, right = neighbours[first][third], neighbours[second][third]
                if left is not None and right is not None:
                    contradictions |= label ^ left ^ right
                elif left is not None:
                    set_label(second, third, label ^ left)
                elif right is not None:
                    set_label(first, third, label ^ right)
    if class_count > MAX_CLASS_COUNT:
        contradictions = -1
    return {pair: (neighbours[pair[0]].get(pair[1]) or 0) & ~contradictions for pair in pairs}


def _measure_exposures(interactions: Interactions, layers: Layers, pins: Array) -> Array:
    """Return the depth from each of `pins` to the next pin of its lifetime, or 0."""
    depths = np.repeat(layers.depths, 2)
    gaps = depths[interactions.next_pins[pins]] - depths[pins]
    return np.where(interactions.relations[pins] == UNRELATED, 0, gaps)


def build_path_graph(
    circuit: Circuit, interactions: Interactions, layers: Layers, sets: SetTable, pin_sets: Array
) -> tuple[Array, Array]:
    """Return the `EDGE` rows and the fault class of each set. There are no rows without a graph.

    Args:
        pin_sets: shape (pin_count, 2): the sets of an X and of a Z after each pin.
    """
    no_graph = np.zeros(0, EDGE), np.full(sets.set_count, OTHER_FAULT)
    periodic = bin_periodically(interactions, layers)
    period_count = count_periods(periodic)
    if period_count < MIN_PERIOD_COUNT:
        return no_graph
    gate_keys = mix_bits(periodic.gate_labels) + interactions.qubits[1::2].astype(np.uint64)
    gates, counts = find_medians(gate_keys)
    gates = gates[2 * counts > period_count]
    pins = np.concatenate([2 * gates, 2 * gates + 1])
    sizes, keys = _describe_sets(circuit, sets)
    if 100 * np.count_nonzero(sizes[pin_sets[pins]] > 2) > _MAX_HYPEREDGE_PERCENTAGE * len(pins):
        return no_graph

    pin_keys = keys[pin_sets[pins]]
    edge_keys = np.unique(np.append(0, pin_keys))
    rows = np.searchsorted(edge_keys, pin_keys)
    edges = np.zeros(len(edge_keys), EDGE)
    edges["first"], edges["second"] = edge_keys >> 42, edge_keys >> 21 & (1 << 21) - 1
    np.add.at(edges["fault_count"], rows.ravel(), 1)
    exposures = _measure_exposures(interactions, layers, pins) / (layers.depths.max() + 1)
    np.add.at(edges["x_exposure"], rows[:, 0], exposures)
    np.add.at(edges["z_exposure"], rows[:, 1], exposures)
    edges, edge_keys = edges[1:], edge_keys[1:]

    pairs = list(zip(edges["first"].tolist(), edges["second"].tolist(), strict=True))
    labels = _label_node_pairs(pairs)
    edges["label"] = [labels[pair] for pair in pairs]
    if not PathModel(edges).classes:
        return no_graph
    indices = np.searchsorted(edge_keys, keys).clip(max=len(edges) - 1)
    return edges, np.where(edge_keys[indices] == keys, FIRST_EDGE + indices, OTHER_FAULT)
