"""What the errors of a pair do to the detectors of the uncut circuit.

A fault's *signature* is the XOR of a random 64-bit value for each detector and observable that it
flips, so the signature of several faults together is the XOR of theirs. A pair's error has two
parts. On a cat copy, the flip applies each served gate's Pauli to that gate's other operand, and
the phase applies the basis Pauli to the copied qubit. On a teleported state they are its X and Z.

A part is *native* if one single-qubit fault of the uncut circuit has its signature. Otherwise it is
*compound*: it has the effect of several faults, and can lower the circuit distance.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from qpunet.simulation.compiler.hardware import Hardware
from qpunet.simulation.error_model.decomposition import HyperedgeError, split_hyperedges
from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.error_model.graphs import BOUNDARY, list_edge_ends
from qpunet.simulation.error_model.sensitivities import propagate_sensitivities
from qpunet.simulation.estimation.prediction import (
    DEFAULT_WALKS,
    MAX_HYPEREDGE_SHARE,
    NOISY_WALKS,
    DetectorGraph,
    WalkModel,
    build_prediction_model,
    is_graphlike,
)
from qpunet.simulation.kernels.jit import inline_kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.planner.interactions import SAME_SEGMENT, UNRELATED, Interactions
from qpunet.simulation.planner.layers import Layers, describe_gates, mix_bits, number_distinct
from qpunet.simulation.planner.logical_classes import mark_window, propagate_window
from qpunet.simulation.planner.logical_errors import LogicalErrors
from qpunet.simulation.planner.planning_circuit import PlanningCircuit
from qpunet.spec.search_keys import NOISY_FIDELITY
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

# Fault classes. Class `FIRST_EDGE + i` is an edge or hyperedge with its repetitions.
HARMLESS_FAULT, COMPOUND_FAULT, OTHER_FAULT, FIRST_EDGE = range(4)

_TABLE_ROW = np.dtype([("signature", "i8"), ("fault_class", "i4"), ("is_native", "i4")])
_FAULT = np.dtype(
    [("signature", "i8"), ("ends", "i8", 2), ("observables", "u8"), ("detector_count", "i8")]
)
_MAX_SOURCE_WORK = 50_000
_MIN_COVERAGE = 0.5
"""With less of the logical errors listed, the search finds the plans that hide the rest."""
_MAX_SPLIT_SHARE = 1 / 3
"""Up to this share of hyperedges, walks still predict better than the number of faults."""


class Predictor(NamedTuple):
    """The logical errors of the uncut circuit, and in a graph those that shared copies can add.

    Attributes:
        distances: of each observable of a graph, over the native edges.
        classes: per fault of `errors`: its fault class, counted from `FIRST_EDGE`.
        scales: per fault of `errors`: the factor on its weight.
        work: the entries that annealing evaluates in the time of one gradient.
    """

    errors: DetectorGraph | LogicalErrors
    distances: dict[int, int]
    classes: Array
    scales: Array
    work: int


@dataclass(frozen=True)
class EdgeModel:
    """The edges or hyperedges of an error model, by fault class.

    Attributes:
        shares: the probability that one fault in the whole circuit adds to each repetition.
        probabilities: from the circuit's own noise.
        exposures: shape (2, class_count): the fraction of a shot in which an X, or a Z, on a
            waiting qubit has each repetition as its effect.
        pin_edges: shape (pin_count, 2): the predictor's edge for an X and a Z after a pin, or -1.
    """

    predictor: Predictor
    shares: Array
    probabilities: Array
    exposures: Array
    pin_edges: Array


@dataclass(frozen=True)
class PairFaultModel:
    """The faults directly after each pin's gate.

    Attributes:
        signatures: int64, shape (pin_count, 4), by Pauli.
        classes: int32, likewise.
        waits: per pin: the fraction of a shot until the next pin of its lifetime, or 0.
        table: a hash table of `_TABLE_ROW`. Its length is a power of two.
        edges: None if the circuit's logical errors cannot be predicted.
    """

    signatures: Array
    classes: Array
    waits: Array
    table: Array = field(default_factory=lambda: np.zeros(1, _TABLE_ROW))
    edges: EdgeModel | None = None

    @property
    def has_graph(self) -> bool:
        return self.edges is not None and isinstance(self.edges.predictor.errors, DetectorGraph)

    def select_walks(self, hardware: Hardware) -> WalkModel:
        """Return the model that ranks plans best on the noisiest link of `hardware`."""
        return NOISY_WALKS if self.has_graph and has_noisy_links(hardware) else DEFAULT_WALKS


def has_noisy_links(hardware: Hardware) -> bool:
    """Return whether a link's fidelity is below `NOISY_FIDELITY`."""
    return bool((hardware.link_table["fidelity"] < NOISY_FIDELITY).any())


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


def _hash_gates(interactions: Interactions, period: int) -> Array:
    """Return equal keys for a gate's repetitions. Its occurrences within one `period` differ."""
    offsets = np.arange(len(interactions.groups)) - interactions.groups
    keys = mix_bits(mix_bits(describe_gates(interactions)) + offsets.astype(np.uint64))
    if not period:
        return keys
    order, occurrences = np.argsort(keys[:period], kind="stable"), np.empty(period, np.uint64)
    occurrences[order] = np.arange(period) - np.searchsorted(keys[order], keys[order])
    return mix_bits(keys + np.resize(occurrences, len(keys)))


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


def _classify_nodes(pin_faults: Array, pin_keys: Array, detector_count: int) -> Array:
    """Return equal numbers for the detectors that the same faults of equal gates flip."""
    sums = np.zeros(detector_count + 1, np.uint64)
    hashes = mix_bits(pin_keys ^ pin_faults["observables"])
    np.add.at(sums, pin_faults["ends"].ravel(), np.repeat(hashes, 2))
    classes = 1 + np.unique(sums[1:], return_inverse=True)[1]
    # One class for all detectors that no gate's fault flips would be a shortcut through the code.
    unflipped = np.flatnonzero(sums[1:] == 0)
    classes[unflipped] = classes.max(initial=0) + 1 + np.arange(len(unflipped))
    return np.append(BOUNDARY, classes)


def _build_graph(
    edges: Array, is_native: Array, node_classes: Array, is_periodic: bool
) -> tuple[Predictor, Array]:
    """Return the walk sums over distinct `edges`, and the class of each.

    In a periodic circuit the graph has one node for a detector and its repetitions. Its walks then
    are those of the whole graph, projected onto vectors that are constant in time.
    """
    detectors = edges["ends"].T
    order = np.argsort(node_classes, kind="stable")
    ranks = np.sort(np.argsort(order)[detectors], axis=0)
    ends = node_classes[order[ranks]]
    delays = (ranks[1] - ranks[0]) * (ends[0] != BOUNDARY)
    keys = mix_bits(mix_bits(ends[0] << 42 | ends[1] << 21 | delays) ^ edges["observables"])
    _, firsts, classes, counts = np.unique_all(keys)
    observables = edges["observables"][:, None]
    scales, rows = np.ones(len(edges)), np.arange(len(edges))
    if is_periodic:
        node_counts = np.bincount(node_classes[np.flatnonzero(np.bincount(detectors.ravel()))])
        rows, detectors = firsts, ends
        scales = counts / np.sqrt(node_counts[ends[:, firsts]].prod(axis=0))
    natives = rows[is_native[rows]]
    distances = DetectorGraph(detectors[:, natives], observables[natives], {}).distances
    graph = DetectorGraph(detectors[:, rows], observables[rows], distances, _MAX_SOURCE_WORK)
    work = sum(len(x.edges) * len(x.sources) * x.distance for x in graph.classes.values()) // 2
    return Predictor(graph, distances, classes[rows], scales, work), classes


def _build_error_list(
    model: ErrorModel, pin_indices: Array, pin_keys: Array, indices: Array
) -> tuple[Predictor, Array]:
    """Return the shortest logical errors of the faults `indices`, and their classes."""
    keys = ~np.arange(model.faults.set_count, dtype=np.uint64)
    np.minimum.at(keys, pin_indices, pin_keys)
    classes, ones = number_distinct(keys[indices]), np.ones(len(indices))
    errors = LogicalErrors(model.select(indices), ones / 16)
    return Predictor(errors, {}, classes, ones, sum(map(len, errors.classes))), classes


def _list_faults(
    planning: PlanningCircuit, positions: Array, max_share: float
) -> tuple[ErrorModel, Array, bool]:
    """Return every single-qubit fault with probability 0, and then the window's noise.

    Also return the indices of an X and a Z after each pin, and whether the noise forms a graph.
    """
    circuit = planning.circuit
    sensitivities = propagate_sensitivities(circuit)
    sets, pin_indices = sensitivities.sets, sensitivities.operation_sets[positions].reshape(-1, 2)
    whole = build_prediction_model(circuit, sensitivities)
    noise = build_prediction_model(circuit, propagate_window(circuit, planning.window))
    judged = whole if len(whole.probabilities) else whole._replace(faults=sets)
    if has_graph := is_graphlike(judged.list_detectors().sizes, max_share):
        try:
            split_hyperedges(whole)
            noise = split_hyperedges(noise)
        except HyperedgeError:
            has_graph = False
    faults = SetTable.from_sizes(
        np.append(sets.sizes, noise.faults.sizes), np.append(sets.elements, noise.faults.elements)
    )
    probabilities = np.append(np.zeros(sets.set_count), noise.probabilities)
    return noise._replace(faults=faults, probabilities=probabilities), pin_indices, has_graph


def build_fault_model(
    planning: PlanningCircuit,
    interactions: Interactions,
    layers: Layers,
    max_share: float = MAX_HYPEREDGE_SHARE,
) -> PairFaultModel:
    """Return the model. A gate outside the window has the faults of an equal gate inside.

    Args:
        max_share: of hyperedges, up to which they are split into edges.
    """
    circuit, pin_count = planning.circuit, len(interactions.qubits)
    depths = np.repeat(layers.depths / (layers.depths.max() + 1), 2)
    waits = (depths[interactions.next_pins] - depths) * (interactions.relations != UNRELATED)
    signatures = np.zeros((pin_count, 4), np.int64)
    alike = PairFaultModel(signatures, np.full(signatures.shape, OTHER_FAULT, np.int32), waits)
    if not len(circuit.detectors) + len(circuit.observables):
        return alike
    try:
        model, pin_indices, has_graph = _list_faults(planning, interactions.positions, max_share)
    except RefusalError:
        return alike
    gate_keys = _hash_gates(interactions, planning.period)
    pin_keys = mix_bits(gate_keys[:, None] + np.arange(4, dtype=np.uint64)).reshape(-1, 2)
    is_inside = mark_window(circuit, planning.window)[interactions.positions]
    substitutes, faults = _substitute_gates(gate_keys, is_inside), describe_faults(model)
    pin_faults = faults.take(pin_indices.reshape(-1, 4)[substitutes].reshape(-1, 2))
    signatures[:, 1:3] = pin_faults["signature"]
    signatures[:, 3] = signatures[:, 1] ^ signatures[:, 2]

    inner_pins = np.flatnonzero(np.repeat(is_inside, 2))
    inner_indices = pin_indices[inner_pins]
    indices = np.append(np.flatnonzero(model.probabilities), inner_indices)
    indices = indices[np.unique(faults["signature"][indices], return_index=True)[1]]
    indices = indices[faults["signature"][indices] != 0]
    natives = np.append(signatures[signatures != 0], faults["signature"][indices])
    edges = faults[indices]
    if has_graph:
        gate_faults = pin_faults.take(2 * np.arange(pin_count) + (interactions.bases >> 1))
        edges = np.append(
            edges[edges["detector_count"] <= 2], _join_edges(interactions, gate_faults)
        )
        edges = edges[np.unique(edges["signature"], return_index=True)[1]]
    table = np.zeros(1 << ((len(natives) + len(edges)) * 5 // 4).bit_length(), _TABLE_ROW)
    rows = find_rows(table, natives, should_insert=True)
    table["fault_class"][rows], table["is_native"][rows] = OTHER_FAULT, True

    edge_model = None
    if edges["observables"].any():
        rows = find_rows(table, edges["signature"], should_insert=True)
        if has_graph:
            nodes = _classify_nodes(faults.take(pin_indices), pin_keys, model.detector_count)
            predictor, classes = _build_graph(
                edges, table["is_native"][rows] > 0, nodes, planning.period > 0
            )
        else:
            predictor, classes = _build_error_list(
                model, inner_indices, pin_keys[inner_pins], indices
            )
        if (
            isinstance(predictor.errors, DetectorGraph)
            or predictor.errors.coverage >= _MIN_COVERAGE
        ):
            table["fault_class"][rows] = FIRST_EDGE + classes
            counts = np.bincount(classes)
            fault_classes = table["fault_class"][find_rows(table, faults["signature"])]
            sums = [(fault_classes, model.probabilities)]
            sums += [(column, waits[inner_pins]) for column in fault_classes[inner_indices.T]]
            means = (
                np.stack([np.bincount(*item, FIRST_EDGE + len(counts)) for item in sums])[
                    :, FIRST_EDGE:
                ]
                / counts
            )
            row_edges = np.full(len(table), -1, np.int32)
            row_edges[rows] = classes if has_graph and planning.period else np.arange(len(rows))
            pin_edges = row_edges[find_rows(table, signatures[:, 1:3])]
            shares = is_inside.mean() / counts
            edge_model = EdgeModel(predictor, shares, means[0], means[1:], pin_edges)
        elif max_share < _MAX_SPLIT_SHARE:
            return build_fault_model(planning, interactions, layers, _MAX_SPLIT_SHARE)
    classes = table["fault_class"][find_rows(table, signatures)]
    return PairFaultModel(signatures, classes, waits, table, edge_model)
