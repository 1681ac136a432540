"""Judges whether matching suits a circuit whose hyperedges all split into edges.

The hyperedges of a small color code or product code split by coincidence, and the matcher then
mispredicts single faults. So do the Y errors of a small non-CSS code, whose X and Z parts are edges
of one graph. Only the input circuit is judged, so that the cuts of one circuit are compared under
one decoder, whichever hyperedges their shared pairs add.
"""

import dataclasses
import itertools
from typing import NamedTuple, Self

import numpy as np
import scipy

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.correlated.model import list_distinct_edges
from qpunet.simulation.decoding.correlations import list_fault_edges
from qpunet.simulation.decoding.detector_selection import (
    clear_detectors,
    find_heralds,
    remove_redundant_detectors,
)
from qpunet.simulation.decoding.ensemble.sectors import project_faults
from qpunet.simulation.decoding.graph import (
    build_matching_graph,
    keep_connected_faults,
    remove_likely_faults,
)
from qpunet.simulation.decoding.matching import Matcher, build_matching_tables
from qpunet.simulation.error_model.decomposition import HyperedgeError, split_hyperedges
from qpunet.simulation.error_model.detector_model import ErrorModel, build_error_model
from qpunet.simulation.error_model.graphs import (
    find_logical_graphs,
    label_components,
    label_nodes,
    list_edge_ends,
)
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

MAX_FAILURE_RATIO = 1.25
"""How much more often than the best decoder the matcher may fail on a single fault."""

_SPLIT_FAILURE_TOLERANCE = 0.01
"""The share of a region's faults that may be mispredicted although their parts are corrected."""

_MAX_AMBIGUITY_RATIO = 2
"""How much more often than whole faults their parts may be ambiguous, as under pure Y noise."""

_MAX_Y_SHARE = 0.4
"""Of the one-qubit Pauli errors of the qubits that gates join. Depolarizing noise has 1/3."""

_MAX_JOINT_SHARE = 2 * _MAX_Y_SHARE / (1 + _MAX_Y_SHARE)
"""The same limit for the share of an edge's flips that flip a given other. An erasure has 1/2."""

_MAX_PAIRED_HYPEREDGE_COUNT = 128
"""This many of the largest hyperedges of a component are paired, and as many of the likeliest."""
_MAX_PART_COUNT = 4
"""A two-qubit Pauli error has an X and a Z part on each qubit."""
_TRIAL_CHANNEL = (0, 1e-3, 1e-3, 1e-3)


def is_y_biased(circuit: Circuit) -> bool:
    """Return whether a part's noise is biased to Y errors, and they flip detectors of both bases.

    A matcher then ignores half of each fault's syndrome, which lowers the distance.
    """
    operations, pair_channels = circuit.operations, circuit.channels2.reshape(-1, 4, 4)
    single_excesses = _compute_y_excesses(circuit.channels1)
    pair_excesses = _compute_y_excesses(pair_channels.sum(axis=1) + pair_channels.sum(axis=2))
    if not (
        np.hstack((single_excesses, pair_excesses, circuit.correlated_probabilities)) > 0
    ).any():
        return False
    kinds, arguments = operations["kind"], operations["argument"]
    excesses = np.zeros(len(operations))
    for kind, values in (
        (model.NOISE1, single_excesses),
        (model.NOISE2, pair_excesses),
        (model.CORRELATED_TARGET, circuit.correlated_probabilities),
    ):
        excesses[kinds == kind] = values[arguments[kinds == kind]]
    is_target, gates = kinds == model.CORRELATED_TARGET, operations[kinds == model.GATE2]
    excesses[is_target] *= _compute_y_excesses(np.eye(4))[operations["code"][is_target]]
    labels = label_nodes(np.stack((gates["a"], gates["b"])), circuit.qubit_count)[operations["a"]]
    if not (is_biased := (np.bincount(labels, excesses) > 0)[labels]).any():
        return False
    offsets, records = dataclasses.astuple(circuit.detectors)
    is_read = np.isin(records, arguments[is_biased & (kinds == model.MEASURE)])
    is_cleared = SetTable(offsets, records).count_marked(is_read) == 0
    circuit, _ = remove_redundant_detectors(
        clear_detectors(circuit, is_cleared | find_heralds(circuit))
    )
    return build_error_model(circuit, should_decompose=False).has_hyperedges()


def _compute_y_excesses(rates: Array) -> Array:
    """Return by how much Y exceeds `_MAX_Y_SHARE` in each row of `rates`, which is by Pauli."""
    # The tolerance keeps a share of exactly the limit from depending on rounding.
    return np.asarray(rates[:, model.PAULI_Y] - (_MAX_Y_SHARE + 1e-9) * rates[:, 1:].sum(axis=1))


def has_dependent_heralded_edges(circuit: Circuit) -> bool:
    """Return whether most uncertain flips that the heralds of a part announce come in pairs.

    A matcher takes a herald's edges for independent, as they are after an erasure. A flip is
    uncertain if it differs from the herald's likeliest case, so "X or Z" counts as "I or Y".
    """
    if not find_heralds(circuit).any():
        return False
    circuit, _ = remove_redundant_detectors(circuit)
    is_herald = find_heralds(circuit)
    faults = list_fault_edges(circuit, is_herald, is_strict=False)
    ends, _, incidence, herald_incidence = list_distinct_edges(faults, is_herald)
    cases, heralds = herald_incidence.nonzero()
    probabilities = faults.probabilities[cases]
    order = np.lexsort((-probabilities, heralds))
    likeliest = cases[order[np.searchsorted(heralds[order], heralds)]]
    rows, edges = (incidence[cases] != incidence[likeliest]).nonzero()
    if not len(rows):
        return False
    # Each herald has its own column for each of its edges.
    keys = heralds[rows].astype(np.int64) * incidence.shape[1] + edges
    _, first_rows, columns = np.unique(keys, return_index=True, return_inverse=True)
    flips = scipy.sparse.csr_matrix((np.sqrt(probabilities[rows]), (rows, columns)))
    joints, totals = (flips.T @ flips).tocoo(), np.bincount(columns, probabilities[rows])
    limits = _MAX_JOINT_SHARE * np.maximum(totals[joints.row], totals[joints.col])
    paired = np.unique(joints.row[(joints.row != joints.col) & (joints.data > limits)])
    links = np.hstack((ends.T, np.stack((heralds[rows], ends[edges, 0]))))
    labels = label_nodes(links[:, links[1] >= 0], len(is_herald))[heralds[rows[first_rows]]]
    totals[paired] *= -1
    return bool((np.bincount(labels, totals) < 0).any())


def is_matchable(circuit: Circuit) -> bool:
    """Return whether matching corrects single faults about as well as any decoder.

    The hardware adds faults that the circuit's own noise may lack, so trial noise is judged too.
    """
    return not _needs_other_basis(circuit) and all(
        map(_suits_matching, (circuit, _replace_with_trial_noise(circuit)))
    )


def _suits_matching(circuit: Circuit) -> bool:
    circuit, parts = remove_redundant_detectors(circuit)
    if (is_herald := find_heralds(circuit)).any():
        circuit, parts = remove_redundant_detectors(clear_detectors(circuit, is_herald))
    parts, _ = remove_likely_faults(parts)
    try:
        graph = build_matching_graph(split_hyperedges(parts))
    except HyperedgeError:
        return False
    if not len(graph["node_detectors"]) or _corrects_every_fault(parts, graph["edge_weights"]):
        return True
    edges = graph["edge_nodes"], graph["edge_weights"], graph["edge_observables"]
    matcher = Matcher(build_matching_tables(len(graph["node_detectors"]), *edges))
    parts, _ = keep_connected_faults(parts)
    part_failures = _weigh_mispredicted_faults(parts, matcher, graph["node_detectors"])
    if parts.has_hyperedges():
        regions = _Regions.from_failures(parts, part_failures)
        ambiguous = regions.sum_faults(parts, _weigh_ambiguous_faults(parts))
        if (regions.sum_faults(parts, part_failures) > MAX_FAILURE_RATIO * ambiguous).any():
            return False
    pairs, _ = keep_connected_faults(_pair_hyperedges(parts))
    if (
        pairs.probabilities.any()
        and _weigh_mispredicted_faults(pairs, matcher, graph["node_detectors"]).any()
    ):
        return False
    faults, _ = remove_likely_faults(build_error_model(circuit, should_decompose=False))
    faults, _ = keep_connected_faults(faults)
    weights = _weigh_mispredicted_faults(faults, matcher, graph["node_detectors"])
    sum_faults = _Regions.from_failures(faults, weights).sum_faults
    failures = sum_faults(faults, weights)
    tolerance = _SPLIT_FAILURE_TOLERANCE * sum_faults(faults, faults.probabilities)
    if (failures <= tolerance).all():
        return True
    unresolved = _MAX_AMBIGUITY_RATIO * sum_faults(faults, _weigh_ambiguous_faults(faults))
    resolved = np.maximum(sum_faults(parts, _weigh_ambiguous_faults(parts)) - unresolved, 0)
    excused = np.maximum(sum_faults(parts, part_failures) - resolved, 0)
    return bool((failures <= MAX_FAILURE_RATIO * excused + tolerance).all())


class _Regions(NamedTuple):
    """The connected surroundings of some faults. Each is judged alone, whatever the circuit's size.

    Attributes:
        labels: by detector: its region from 1 on, or 0 if none of those faults flips it.
    """

    labels: Array

    @classmethod
    def from_failures(cls, faults: ErrorModel, failures: Array) -> Self:
        """Return the regions of the `faults` whose entry of `failures` is not 0."""
        detectors, is_marked = faults.list_detectors(), np.zeros(faults.detector_count, np.bool_)
        is_marked[detectors.select(np.flatnonzero(failures)).elements] = True
        marked = detectors.keep_elements(is_marked[detectors.elements])
        return cls((1 + label_components(marked, faults.detector_count)) * is_marked)

    def sum_faults(self, faults: ErrorModel, weights: Array) -> Array:
        """Return, by region, the summed `weights` of the `faults` that flip a detector of it."""
        detectors, labels = faults.list_detectors(), np.zeros(len(weights), np.int64)
        np.maximum.at(labels, detectors.list_rows(), self.labels[detectors.elements])
        return np.bincount(labels, weights, len(self.labels) + 1)[1:]


def _needs_other_basis(circuit: Circuit) -> bool:
    """Return whether only detectors of the other basis tell some herald's faults apart.

    Given a herald, a matcher takes the bases for independent, as they are after an erasure.
    """
    if not (is_herald := find_heralds(circuit)).any():
        return False
    whole = build_error_model(circuit, should_decompose=False)
    parts = build_error_model(clear_detectors(circuit, is_herald), should_decompose=True)
    detectors, regions = whole.list_detectors(), _Regions(is_herald.cumsum() * is_herald)
    heralded = whole.select(np.flatnonzero(detectors.count_marked(is_herald[detectors.elements])))
    labels = label_components(parts.faults, parts.detector_count + parts.observable_count)
    is_seen = np.isin(labels, labels[parts.detector_count :])
    is_seen[: parts.detector_count] |= is_herald
    seen, _ = project_faults(heralded, is_seen, heralded.probabilities)
    seen_sums, whole_sums = (
        regions.sum_faults(faults, _weigh_ambiguous_faults(faults)) for faults in (seen, heralded)
    )
    return bool((seen_sums > MAX_FAILURE_RATIO * whole_sums).any())


def _corrects_every_fault(parts: ErrorModel, edge_weights: Array) -> bool:
    """Return True only if each logical error weighs over twice the parts of any whole fault."""
    if parts.has_hyperedges():
        return False
    graphs = find_logical_graphs(list_edge_ends(parts.list_detectors()), parts.pack_observables())
    distances = (graph.measure_distance(graph.cut_nodes) for graph in graphs.values())
    distance = min(filter(None, distances), default=0)
    return distance * int(edge_weights.min()) > 2 * _MAX_PART_COUNT * int(edge_weights.max())


def _pair_hyperedges(parts: ErrorModel) -> ErrorModel:
    """Return `parts` with probability 0, and the sums of two large hyperedges with 1.

    A matcher counts each as three or more edges, so two of them can outweigh half of the distance.
    """
    detectors = parts.list_detectors()
    sizes, pairs = detectors.sizes, set[tuple[int, int]]()
    hyperedges = np.flatnonzero(sizes > 4)
    first_detectors = detectors.elements[detectors.offsets[hyperedges]]
    labels = label_components(detectors, parts.detector_count)[first_detectors]
    for priorities in (sizes, parts.probabilities):
        order = np.lexsort((-priorities[hyperedges], labels))
        for group in np.split(hyperedges[order], np.flatnonzero(np.diff(labels[order])) + 1):
            pairs.update(itertools.combinations(sorted(group[:_MAX_PAIRED_HYPEREDGE_COUNT]), 2))
    targets = {fault: set(parts.faults.get_set(fault)) for fault in set().union(*pairs)}
    sums = [sorted(targets[left] ^ targets[right]) for left, right in sorted(pairs)]
    sums = [elements for elements in sums if elements and elements[0] < parts.detector_count]
    probabilities = np.append(np.zeros(len(sizes)), np.ones(len(sums)))
    return parts._replace(faults=parts.faults.append(sums), probabilities=probabilities)


def _weigh_mispredicted_faults(
    faults: ErrorModel, matcher: Matcher, node_detectors: Array
) -> Array:
    """Return each fault's probability if `matcher` mispredicts it when it occurs alone, else 0."""
    offsets, detectors = faults.list_detectors()
    syndromes = SetTable(offsets, np.searchsorted(node_detectors, detectors))
    predictions, _ = matcher.decode(*syndromes.keep_elements(np.isin(detectors, node_detectors)))
    weights: Array = faults.probabilities * (predictions != faults.pack_observables()).any(axis=1)
    return weights


def _weigh_ambiguous_faults(faults: ErrorModel) -> Array:
    """Return each fault's probability if it has the detectors of a likelier one, else 0."""
    is_detector = np.arange(faults.detector_count + faults.observable_count) < faults.detector_count
    _, syndromes = project_faults(faults, is_detector, faults.probabilities)
    order = np.argsort(-faults.probabilities, stable=True)
    weights: Array = faults.probabilities.copy()
    weights[order[np.unique(syndromes[order], return_index=True)[1]]] = 0
    return weights


def _replace_with_trial_noise(circuit: Circuit) -> Circuit:
    """Depolarize each qubit only after its resets, and before each measurement or product on it."""
    is_noise = np.isin(circuit.operations["kind"], (model.NOISE1, model.NOISE2))
    operations = circuit.operations[~is_noise]
    is_group_start = operations["flags"] & model.CONTINUES == 0
    starts = np.flatnonzero(is_group_start)[np.cumsum(is_group_start) - 1]
    is_reset = operations["kind"] == model.RESET
    indices = np.flatnonzero(
        is_reset | np.isin(starts, starts[operations["kind"] == model.MEASURE])
    )
    noise = np.zeros(len(indices), model.OPERATION)
    noise["kind"], noise["argument"] = model.NOISE1, len(circuit.channels1)
    noise["a"], noise["b"] = operations["a"][indices], -1
    positions = starts[indices] + is_reset[indices]
    return dataclasses.replace(
        circuit,
        operations=np.insert(operations, positions, noise),
        channels1=np.vstack((circuit.channels1, _TRIAL_CHANNEL)),
    )
