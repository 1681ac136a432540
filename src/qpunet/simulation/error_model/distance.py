"""An upper bound on the distance of a circuit."""

import numpy as np

from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.error_model.detector_model import ErrorModel, build_error_model
from qpunet.simulation.error_model.graphs import find_logical_graphs, list_edge_ends
from qpunet.simulation.error_model.information_sets import Hypergraph
from qpunet.simulation.error_model.local_search import MAX_FAULT_COUNT, LocalSearch
from qpunet.support.errors import RefusalError

_SEARCH_BUDGET_S = 3.0
_MIN_SEARCH_COUNT = 16


def compute_distance(circuit: Circuit) -> int:
    """Return the fewest faults found that flip an observable and no detector.

    Among faults that flip at most two detectors the search is exhaustive, as in Stim's
    `shortest_graphlike_error`. Among the others it is a reproducible sample.

    Raises:
        RefusalError: there is no error model or no such faults were found, with the reason.
    """
    if not len(circuit.observables):
        raise RefusalError("the circuit has no observable")
    model = build_error_model(circuit, should_decompose=False)
    if not (model.faults.elements >= model.detector_count).any():
        raise RefusalError("no fault flips an observable")
    sizes = [*measure_graphlike_distances(model).values()]
    if model.count_detectors().all():
        sizes += _search_hyperedges(model)
    if not any(sizes):
        raise RefusalError(f"the search found no logical error of up to {MAX_FAULT_COUNT} faults")
    return min(filter(None, sizes))


def measure_graphlike_distances(model: ErrorModel) -> dict[int, int]:
    """Return the exact distance of each observable, among faults with at most two detectors."""
    counts = model.count_detectors()
    edges = model.select(np.flatnonzero(counts <= 2))
    graphs = find_logical_graphs(list_edge_ends(edges.list_detectors()), edges.pack_observables())
    distances = {
        index: distance
        for index, graph in graphs.items()
        if (distance := graph.measure_distance(graph.cut_nodes))
    }
    undetected = model.faults.select(np.flatnonzero(counts == 0)).elements - model.detector_count
    return distances | dict.fromkeys(undetected.tolist(), 1)


def _search_hyperedges(model: ErrorModel) -> list[int]:
    """Return the sizes of logical errors near hyperedges. Each detector count gets equal turns."""
    graph = Hypergraph.from_targets(model.faults, model.detector_count)
    faults = np.random.default_rng(0).permutation(np.flatnonzero(graph.detectors.sizes > 2))
    faults = faults[np.argsort(graph.detectors.sizes[faults], kind="stable")]
    counts = graph.detectors.sizes[faults]
    turns = np.arange(len(faults)) - np.searchsorted(counts, counts)
    # Faults with fewer detectors enter a basis first, which keeps X and Z errors apart.
    search, sizes = LocalSearch(graph, graph.detectors.sizes + 1.0), []
    search_count = int(_SEARCH_BUDGET_S / search.search_s) + _MIN_SEARCH_COUNT
    for fault in faults[np.argsort(turns, kind="stable")[:search_count]]:
        sizes += (np.vstack(search.find_errors(fault, 16)) >= 0).sum(axis=1).tolist()
    return sizes
