"""The model of correlated matching: each fault as the edges that it flips together.

Stim decomposes a `Y_ERROR` or a correlated error only into edges that other faults have, so its
model of an export would depend on how the export spells a channel. This one does not.
"""

import itertools
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.bundles import encode_text
from qpunet.simulation.error_model.decomposition import find_covers
from qpunet.simulation.error_model.detector_model import (
    ErrorModel,
    list_case_parts,
    propagate_deterministic,
)
from qpunet.simulation.error_model.fault_sites import list_fault_sites
from qpunet.simulation.error_model.graphs import find_logical_graphs, list_edge_ends
from qpunet.simulation.kernels.set_pool import get_table
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

_MAX_JOINED_DISTANCE = 3
"""Longer codes keep Stim's decomposition, and with it the error counts of sinter's decoder."""


class FaultEdges(NamedTuple):
    """Independent faults, each as the edges and the heralds that it flips.

    Attributes:
        edges: each has one herald or at most two other detectors. They may repeat, and their
            probabilities have no meaning.
        faults: indices into `edges`.
    """

    edges: ErrorModel
    faults: SetTable
    probabilities: Array


def list_fault_edges(circuit: Circuit, is_herald: Array, *, is_strict: bool) -> FaultEdges:
    """Return the faults of `circuit`, or raise `HyperedgeError` as `find_covers` does."""
    parts, fault_parts, probabilities = _list_faults(circuit)
    edges, part_edges = _split_parts(parts, is_herald, is_strict)
    pieces = part_edges.select(fault_parts.ravel())
    faults = SetTable(pieces.offsets[:: fault_parts.shape[1]], pieces.elements)
    is_possible = np.flatnonzero(probabilities > 0)
    edge_model = parts._replace(faults=edges, probabilities=np.zeros(edges.set_count))
    return FaultEdges(edge_model, faults.select(is_possible), probabilities[is_possible])


def build_correlated_model(
    circuit: Circuit, is_herald: Array, *, is_strict: bool
) -> dict[str, Array]:
    """Return the arrays of decoder `pymatching-correlated`.

    A herald becomes a boundary edge of its own. The first matching uses it whenever it fires,
    which lowers the weights of the edges that it announces for the second.

    Returns:
        error_model: the text of a decomposed `stim.DetectorErrorModel` over `node_detectors`.

    Raises:
        HyperedgeError: as `find_covers`.
    """
    parts, fault_parts, probabilities = _list_faults(circuit)
    detectors = parts.list_detectors()
    is_detectable = (detectors.sizes[fault_parts] > 0).any(axis=1)
    # As in `graph.remove_likely_faults`.
    certain = parts.faults.select(fault_parts[is_detectable & (probabilities > 0.5)].ravel())
    flips = np.bincount(certain.elements, minlength=parts.detector_count + parts.observable_count)
    probabilities = np.minimum(probabilities, 1 - probabilities) * is_detectable
    # PyMatching gives parallel edges the observables of the first, however unlikely it is.
    order = np.argsort(-probabilities, stable=True)[: np.count_nonzero(probabilities)]
    node_detectors = np.unique(detectors.elements)
    texts = np.append(_format_parts(parts, is_herald, node_detectors, is_strict), "")
    fault_parts = _join_boundary_parts(parts, fault_parts, is_herald)
    lines = [
        f"error({probability!r}) {' ^ '.join(filter(None, row))}"
        for probability, row in zip(
            probabilities[order].tolist(), texts[fault_parts[order]].tolist(), strict=True
        )
    ]
    lines.append(f"logical_observable L{parts.observable_count - 1}")
    return {
        "node_detectors": node_detectors,
        "target_flips": (flips & 1).astype(np.uint8),
        "error_model": encode_text("\n".join(lines)),
    }


def _list_faults(circuit: Circuit) -> tuple[ErrorModel, Array, Array]:
    """Return the parts, each fault's parts (padded with an empty one) and its probability."""
    pool, groups = list_fault_sites(circuit, propagate_deterministic(circuit), should_factor=True)
    columns, event_count = [], 0
    for sites in groups:
        pool, part_sets = list_case_parts(pool, sites, len(circuit.detectors))
        table = sites.probabilities[sites.rows]
        indices, cases = np.nonzero(table)
        # The exclusive cases of a site are one event.
        events = event_count + indices * table.shape[1]
        events += cases * sites.is_independent[sites.rows[indices]]
        columns.append((part_sets[indices, cases], table[indices, cases], events))
        event_count += table.size
    part_sets, probabilities, events = map(np.concatenate, zip(*columns, strict=True))
    part_sets.sort(axis=1)
    fault_cases, case_faults = _group_pairs(*part_sets.view(np.int64).T)
    event_cases, case_events = _group_pairs(case_faults, events)
    biases = np.ones(len(fault_cases))
    event_probabilities = np.minimum(np.bincount(case_events, probabilities), 1)
    np.multiply.at(biases, case_faults[event_cases], 1 - 2 * event_probabilities)
    probabilities = (1 - biases) / 2
    set_ids, fault_parts = np.unique(part_sets[fault_cases], return_inverse=True)
    parts = ErrorModel(
        len(circuit.detectors),
        len(circuit.observables),
        get_table(pool).select(set_ids),
        np.bincount(fault_parts.ravel(), np.repeat(probabilities, part_sets.shape[1])),
    )
    return parts, fault_parts.reshape(-1, part_sets.shape[1]), probabilities


def _has_short_logical_error(parts: ErrorModel) -> bool:
    """Return whether at most `_MAX_JOINED_DISTANCE` edges between boundaries flip an observable."""
    edges = parts.select(np.flatnonzero(parts.list_detectors().sizes <= 2))
    graphs = find_logical_graphs(list_edge_ends(edges.list_detectors()), edges.pack_observables())
    distances = filter(None, (graph.measure_distance(()) for graph in graphs.values()))
    return any(distance <= _MAX_JOINED_DISTANCE for distance in distances)


def _join_boundary_parts(parts: ErrorModel, fault_parts: Array, is_herald: Array) -> Array:
    """Return `fault_parts` with two boundary edges replaced by the edge that is their sum, and -1.

    Stim's decomposition prefers the boundary edges. They then imply each other, and become so
    cheap in the second matching that a short code fails on single faults.
    """
    if not _has_short_logical_error(parts):
        return fault_parts
    detectors, joined = parts.list_detectors(), fault_parts.copy()
    sizes = detectors.sizes * (detectors.count_marked(is_herald[detectors.elements]) == 0)
    edges = {
        frozenset(parts.faults.get_set(part)): part for part in np.flatnonzero(sizes == 2).tolist()
    }
    is_boundary = sizes[fault_parts] == 1
    for fault in np.flatnonzero(is_boundary.sum(axis=1) > 1):
        row = joined[fault]
        for left, right in itertools.combinations(np.flatnonzero(is_boundary[fault]), 2):
            if min(row[left], row[right]) >= 0:
                first, second = (frozenset(parts.faults.get_set(row[i])) for i in (left, right))
                if first ^ second in edges:
                    row[left], row[right] = edges[first ^ second], -1
    return joined


def _group_pairs(left: Array, right: Array) -> tuple[Array, Array]:
    """Return one index of each distinct pair of nonnegative values, and each index's group."""
    order = np.lexsort((left, right))
    is_first = (np.diff(left[order], prepend=-1) | np.diff(right[order], prepend=-1)) != 0
    groups = np.empty(len(order), np.int64)
    groups[order] = np.cumsum(is_first) - 1
    return order[is_first], groups


def _format_parts(
    parts: ErrorModel, is_herald: Array, node_detectors: Array, is_strict: bool
) -> Array:
    """Return, as an object array, each part's edges in Stim's notation."""
    edges, part_edges = _split_parts(parts, is_herald, is_strict)
    names = {detector: f"D{node}" for node, detector in enumerate(node_detectors.tolist())}
    names |= {parts.detector_count + index: f"L{index}" for index in range(parts.observable_count)}
    texts = [" ".join(map(names.__getitem__, edges.get_set(e))) for e in range(edges.set_count)]
    rows = map(part_edges.get_set, range(part_edges.set_count))
    return np.array([" ^ ".join(texts[edge] for edge in row) for row in rows], object)


def _split_parts(parts: ErrorModel, is_herald: Array, is_strict: bool) -> tuple[SetTable, SetTable]:
    """Return the targets of edges, and the edges of each part. A herald is an edge of its own."""
    detectors = parts.list_detectors()
    is_split_off = np.append(is_herald, np.zeros(parts.observable_count, np.bool_))
    is_split_off = is_split_off[parts.faults.elements]
    # Observables need an edge, so a part that has only heralds keeps its first.
    has_only_heralds = detectors.count_marked(~is_herald[detectors.elements]) == 0
    is_split_off[parts.faults.offsets[:-1][has_only_heralds & (detectors.sizes > 0)]] = False
    heralds = parts.faults.keep_elements(is_split_off)
    remainders = parts.faults.keep_elements(~is_split_off)
    covers = find_covers(parts._replace(faults=remainders), is_strict=is_strict)
    siblings: dict[int, set[frozenset[int]]] = {}
    for part, herald in zip(heralds.list_rows().tolist(), heralds.elements.tolist(), strict=True):
        siblings.setdefault(herald, set()).add(frozenset(remainders.get_set(part)))
    is_edge = (heralds.sizes == 0) & (detectors.sizes <= 2)
    rows = np.flatnonzero(is_edge & (parts.faults.sizes > 0)).tolist()
    pieces: list[list[int]] = []
    whole_edges = remainders.select(np.array(rows, np.int32))
    for part in np.flatnonzero(~is_edge).tolist():
        cover, new_edges = covers.get(part, ([part], []))
        edges = [*map(remainders.get_set, cover), *new_edges]
        if part_heralds := heralds.get_set(part):
            cases = _split_case(remainders.get_set(part), siblings[part_heralds[0]], len(is_herald))
            edges = [*([herald] for herald in part_heralds), *(cases or edges)]
        pieces += filter(None, edges)
        rows += [part] * sum(map(bool, edges))
    edge_parts = SetTable.from_sizes(np.ones(len(rows), np.int32), np.array(rows))
    return whole_edges.append(pieces), edge_parts.transpose(len(is_edge))


def _split_case(
    targets: list[int], cases: set[frozenset[int]], detector_count: int
) -> list[list[int]]:
    """Return the smallest disjoint `cases` that sum to `targets`, if those are edges.

    The faults of one herald are the cases of one site, even where correlated errors spell them.
    """
    detectors = {target for target in targets if target < detector_count}
    for case in cases:
        common = {target for target in case if target < detector_count}
        if common and common < detectors and (rest := case.symmetric_difference(targets)) in cases:
            left, right = (_split_case(sorted(c), cases, detector_count) for c in (case, rest))
            return left + right if left and right else []
    return [targets] if len(detectors) <= 2 else []
