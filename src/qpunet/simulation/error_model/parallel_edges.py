"""Edges with equal detectors and different observables, as in a circuit of distance 2."""

import contextlib

import numpy as np

from qpunet.simulation.error_model.decomposition import HyperedgeError, split_hyperedges
from qpunet.simulation.error_model.detector_model import ErrorModel
from qpunet.simulation.error_model.graphs import list_edge_ends


def find_likeliest_parallel_edges(model: ErrorModel) -> ErrorModel:
    """Return the likeliest edge of each group of parallel edges whose observables differ."""
    with contextlib.suppress(HyperedgeError):  # Stim splits some hyperedges that are refused here.
        model = split_hyperedges(model)
    model = model.select(np.flatnonzero(np.isin(model.list_detectors().sizes, (1, 2))))
    first_nodes, second_nodes = list_edge_ends(model.list_detectors())
    keys = first_nodes << 32 | second_nodes
    order = np.lexsort((-model.probabilities, keys))
    likeliest = order[np.searchsorted(keys, keys, sorter=order)]
    observables = model.pack_observables()
    return model.select(np.unique(likeliest[(observables != observables[likeliest]).any(axis=1)]))
