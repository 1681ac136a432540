"""What the errors of a pair do to the detectors of the uncut circuit.

A fault's *signature* is the XOR of a random 64-bit value for each detector and observable that it
flips, so the signature of several faults together is the XOR of theirs. A pair's error has two
parts. On a cat copy, the flip applies each served gate's Pauli to that gate's other operand, and
the phase applies the basis Pauli to the copied qubit. On a teleported state they are its X and Z.

A part is *native* if one single-qubit fault of the uncut circuit has its signature. Otherwise it is
*compound*: it has the effect of several faults, and can lower the circuit distance.
"""

import contextlib
from dataclasses import dataclass, field

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import Circuit
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.error_model import ErrorModel
from qpunet.errors import RefusalError
from qpunet.estimation.prediction import (
    DetectorGraph,
    build_prediction_model,
    is_graphlike,
    list_edge_ends,
)
from qpunet.estimation.prediction_walks import BOUNDARY
from qpunet.jit import inline_kernel, leaf_kernel
from qpunet.planner.interactions import SAME_SEGMENT, UNRELATED, Interactions
from qpunet.planner.layers import Layers, describe_gates, mix_bits
from qpunet.planner.logical_classes import mark_window, propagate_window
from qpunet.planner.planning_circuit import PlanningCircuit

# Fault classes. Class `FIRST_EDGE + i` is an edge of the detector graph with its repetitions.
HARMLESS_FAULT, COMPOUND_FAULT, OTHER_FAULT, FIRST_EDGE = range(4)

_TABLE_ROW = np.dtype([("signature", "i8"), ("fault_class", "i4"), ("is_native", "i4")])
_FAULT = np.dtype(
    [("signature", "i8"), ("ends", "i8", 2), ("observables", "u8"), ("detector_count", "i8")]
)
_MAX_SOURCE_WORK = 50_000


@dataclass(frozen=True)
class EdgeModel:
    """The detector graph of the uncut circuit, with the edges that shared copies can add.

    Attributes:
        distances: of each observable, over the native edges.
        graph_classes: per edge of `graph`: its index in the remaining arrays.
        graph_scales: per edge of `graph`: the factor on its weight.
        shares: the probability that one fault in the whole circuit adds to each repetition.
        probabilities: from the circuit's own noise.
        exposures: shape (2, class_count): the fraction of a shot in which an X, or a Z, on a
            waiting qubit has each repetition as its effect.
    """

    graph: DetectorGraph
    distances: dict[int, int]
    graph_classes: Array
    graph_scales: Array
    shares: Array
    probabilities: Array
    exposures: Array


@dataclass(frozen=True)
class FaultModel:
    """The faults directly after each pin's gate.

    Attributes:
        signatures: int64, shape (pin_count, 4), by Pauli.
        classes: int32, likewise.
        waits: per pin: the fraction of a shot until the next pin of its lifetime, or 0.
        table: a hash table of `_TABLE_ROW`. Its length is a power of two.
        edges: None if walks cannot predict the circuit's errors.
    """

    signatures: Array
    classes: Array
    waits: Array
    table: Array = field(default_factory=lambda: np.zeros(1, _TABLE_ROW))
    edges: EdgeModel | None = None


@inline_kernel
def find_row(table: Array, signature: int) -> int:
    """Return the row that holds `signature`, or the empty one where it belongs."""
    mask = len(table) - 1
    row = signature & mask
    while table[row].signature != 0 and table[row].signature != signature:
        row = (row + 1) & mask
    return row


@leaf_kernel
def _find_rows(table: Array, signatures: Array, should_insert: bool, rows: Array) -> None:
    for index, signature in enumerate(signatures):
        rows[index] = find_row(table, signature)
        if should_insert:
            table[rows[index]].signature = signature


def find_rows(table: Array, signatures: Array, *, should_insert: bool = False) -> Array:
    """Return `find_row` of each of `signatures`."""
    rows = np.empty(signatures.size, np.int64)
    _find_rows(table, np.ravel(signatures).copy(), should_insert, rows)
    return rows.reshape(signatures.shape)


def describe_faults(model: ErrorModel) -> Array:
    """Return a `_FAULT` for each fault. Observables beyond 64 share the bits of the first."""
    sets, faults = model.faults, np.zeros(model.faults.set_count, _FAULT)
    values = np.random.PCG64(0).random_raw(model.detector_count + model.observable_count)
    prefixes = np.bitwise_xor.accumulate(np.append(0, values.view(np.int64)[sets.elements]))
    faults["signature"] = prefixes[sets.offsets[1:]] ^ prefixes[sets.offsets[:-1]]
    detectors = model.list_detectors()
    faults["ends"], faults["detector_count"] = list_edge_ends(detectors).T, detectors.sizes
    faults["observables"] = np.bitwise_xor.reduce(model.pack_observables(), axis=1)
    return faults


def _substitute_gates(gate_keys: Array, is_inside: Array) -> Array:
    """Return, for each gate outside the window, the nearest equal one inside, if there is one."""
    gates, inside = np.arange(len(gate_keys)), np.flatnonzero(is_inside)
    classes = np.unique(gate_keys, return_inverse=True)[1]
    firsts, lasts = np.zeros_like(gates), np.full_like(gates, len(gates))
    firsts[classes[inside[::-1]]], lasts[classes[inside]] = inside[::-1], inside
    return np.asarray(gates.clip(firsts[classes], lasts[classes]))


def _join_edges(interactions: Interactions, gate_faults: Array) -> Array:
    """Return the edges that are the flip of a copy that serves two nearby gates.

    Args:
        gate_faults: `_FAULT` per pin: its gate's Pauli on its qubit.
    """
    joined, pins = [], np.arange(len(gate_faults))
    later_pins = pins
    for _ in range(2):
        is_linked = interactions.relations[later_pins] >= SAME_SEGMENT
        pins, later_pins = pins[is_linked], interactions.next_pins[later_pins[is_linked]]
        first, second = gate_faults[pins ^ 1], gate_faults[later_pins ^ 1]
        is_shared = first["ends"][:, :, None] == second["ends"][:, None, :]
        is_shared &= first["ends"][:, :, None] != BOUNDARY
        is_edge = np.maximum(first["detector_count"], second["detector_count"]) <= 2
        rows, first_ends, second_ends = np.nonzero(is_shared & is_edge[:, None, None])
        faults = first[rows]
        faults["ends"][:, 0] = first["ends"][rows, 1 - first_ends]
        faults["ends"][:, 1] = second["ends"][rows, 1 - second_ends]
        for name in ("signature", "observables"):
            faults[name] ^= second[name][rows]
        joined.append(faults[faults["ends"][:, 0] != faults["ends"][:, 1]])
    return np.concatenate(joined)


def _classify_nodes(pin_faults: Array, gate_keys: Array, detector_count: int) -> Array:
    """Return equal numbers for the detectors that the same faults of equal gates flip."""
    hashes = mix_bits(gate_keys[:, None] + np.arange(4, dtype=np.uint64)).reshape(-1, 2)
    hashes = mix_bits(hashes ^ pin_faults["observables"])
    sums = np.zeros(detector_count + 1, np.uint64)
    np.add.at(sums, pin_faults["ends"].ravel(), np.repeat(hashes, 2))
    return np.append(BOUNDARY, 1 + np.unique(sums[1:], return_inverse=True)[1])


def _build_edge_model(
    edges: Array, is_native: Array, node_classes: Array, is_periodic: bool, totals: Array
) -> tuple[EdgeModel, Array]:
    """Return the model of distinct `edges`, and the class of each.

    In a periodic circuit the graph has one node for a detector and its repetitions. Its walks then
    are those of the whole graph, projected onto vectors that are constant in time.

    Args:
        totals: shape (4, edge_count): the window's share of the gates, the probability and the two
            exposures.
    """
    detectors = edges["ends"].T
    order = np.argsort(node_classes, kind="stable")
    ranks = np.sort(np.argsort(order)[detectors], axis=0)
    ends = node_classes[order[ranks]]
    delays = (ranks[1] - ranks[0]) * (ends[0] != BOUNDARY)
    keys = mix_bits(mix_bits(ends[0] << 42 | ends[1] << 21 | delays) ^ edges["observables"])
    _, firsts, classes, counts = np.unique_all(keys)
    observables = edges["observables"][:, None]
    graph_classes, scales, rows = classes, np.ones(len(edges)), np.arange(len(edges))
    if is_periodic:
        node_counts = np.bincount(node_classes[np.flatnonzero(np.bincount(detectors.ravel()))])
        graph_classes, rows, detectors = np.arange(len(firsts)), firsts, ends
        scales = counts / np.sqrt(node_counts[ends[:, firsts]].prod(axis=0))
    natives = rows[is_native[rows]]
    uncut = DetectorGraph(detectors[:, natives], observables[natives], {})
    distances = {index: item.distance for index, item in uncut.classes.items()}
    graph = DetectorGraph(detectors[:, rows], observables[rows], distances, _MAX_SOURCE_WORK)
    means = np.stack([np.bincount(classes, row) / counts for row in totals])
    shares = means[0] / counts
    return EdgeModel(graph, distances, graph_classes, scales, shares, means[1], means[2:]), classes


def _list_pin_faults(circuit: Circuit, positions: Array) -> Array:
    """Return `_FAULT` of shape (pin_count, 2): an X and a Z after each pin."""
    sensitivities = propagate_window(circuit, None)
    sizes = len(circuit.detectors), len(circuit.observables)
    faults = describe_faults(ErrorModel(*sizes, sensitivities.sets, np.zeros(0)))
    return faults.take(sensitivities.operation_sets[positions].reshape(-1, 2))


def build_fault_model(
    planning: PlanningCircuit, interactions: Interactions, layers: Layers
) -> FaultModel:
    """Return the model. A gate outside the window has the faults of an equal gate inside."""
    circuit, pin_count = planning.circuit, len(interactions.qubits)
    depths = np.repeat(layers.depths / (layers.depths.max() + 1), 2)
    waits = (depths[interactions.next_pins] - depths) * (interactions.relations != UNRELATED)
    signatures = np.zeros((pin_count, 4), np.int64)
    alike = FaultModel(signatures, np.full(signatures.shape, OTHER_FAULT, np.int32), waits)
    if not len(circuit.detectors) + len(circuit.observables):
        return alike
    try:
        own_faults = _list_pin_faults(circuit, interactions.positions)
        noise = build_prediction_model(circuit, propagate_window(circuit, planning.window))
    except RefusalError:
        return alike
    offsets = np.arange(pin_count // 2) - interactions.groups
    gate_keys = mix_bits(mix_bits(describe_gates(interactions)) + offsets.astype(np.uint64))
    is_inside = mark_window(circuit, planning.window)[interactions.positions]
    substitutes = _substitute_gates(gate_keys, is_inside)
    pin_faults = own_faults.reshape(-1, 4).take(substitutes, axis=0).reshape(-1, 2)
    signatures[:, 1:3] = pin_faults["signature"]
    signatures[:, 3] = signatures[:, 1] ^ signatures[:, 2]

    inner_pins = np.flatnonzero(np.repeat(is_inside, 2))
    inner_faults = pin_faults.take(inner_pins, axis=0)
    sizes = noise.list_detectors().sizes
    has_graph = is_graphlike(sizes if len(sizes) else inner_faults["detector_count"])
    if has_graph := has_graph and len(circuit.observables) > 0:
        with contextlib.suppress(HyperedgeError):
            noise = split_hyperedges(noise)
    noise_faults = describe_faults(noise)
    gate_faults = pin_faults.take(2 * np.arange(pin_count) + (interactions.bases >> 1))
    parts = [noise_faults, inner_faults.ravel(), _join_edges(interactions, gate_faults)]
    edges = np.concatenate(parts)
    edges = edges[(edges["detector_count"] <= 2) & (edges["signature"] != 0) & has_graph]
    edges = edges[np.unique(edges["signature"], return_index=True)[1]]

    natives = np.append(signatures[signatures != 0], noise_faults["signature"])
    table = np.zeros(1 << ((len(natives) + len(edges)) * 5 // 4).bit_length(), _TABLE_ROW)
    rows = find_rows(table, natives, should_insert=True)
    table["fault_class"][rows], table["is_native"][rows] = OTHER_FAULT, True
    edge_model = None
    if edges["observables"].any():
        rows = find_rows(table, edges["signature"], should_insert=True)
        totals = [np.full(len(edges), is_inside.mean())] + [
            np.bincount(find_rows(table, faults["signature"]), amounts, len(table))[rows]
            for faults, amounts in (
                (noise_faults, noise.probabilities),
                *((column, waits[inner_pins]) for column in inner_faults.T),
            )
        ]
        nodes = _classify_nodes(own_faults, gate_keys, len(circuit.detectors))
        edge_model, classes = _build_edge_model(
            edges, table["is_native"][rows] > 0, nodes, planning.period > 0, np.stack(totals)
        )
        table["fault_class"][rows] = FIRST_EDGE + classes
    classes = table["fault_class"][find_rows(table, signatures)]
    return FaultModel(signatures, classes, waits, table, edge_model)
