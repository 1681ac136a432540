"""Judges whether matching suits a circuit whose hyperedges all split into edges.

The hyperedges of a small color code or product code split by coincidence, and the matcher then
mispredicts single faults. Only the input circuit is judged, so that the cuts of one circuit are
compared under one decoder, whichever hyperedges their shared pairs add.
"""

import dataclasses

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.model import Circuit
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.error_model import ErrorModel, build_error_model
from qpunet.decoding.graph import build_check_matrix, build_matching_graph, remove_likely_faults
from qpunet.decoding.matching import Matcher, build_matching_tables
from qpunet.decoding.set_table import SetTable

MAX_FAILURE_RATIO = 1.25
"""How much more often than the best decoder the matcher may fail on a single fault."""

_TRIAL_CHANNEL = (0, 1e-3, 1e-3, 1e-3)


def is_matchable(circuit: Circuit) -> bool:
    """Return whether matching corrects single faults about as well as any decoder.

    A circuit without Pauli channels gets its errors from the network, and is judged with trial
    noise instead.
    """
    if not _has_pauli_noise(circuit):
        circuit = _add_trial_noise(circuit)
    faults, _ = remove_likely_faults(build_error_model(circuit, should_decompose=True))
    if not faults.has_hyperedges():
        return True
    try:
        graph = build_matching_graph(split_hyperedges(faults))
    except HyperedgeError:
        return False
    return _compare_single_faults(faults, graph)


def _compare_single_faults(faults: ErrorModel, graph: dict[str, Array]) -> bool:
    """Return whether the matcher on `graph` stays within `MAX_FAILURE_RATIO` on `faults`."""
    node_detectors = graph["node_detectors"]
    if not len(node_detectors):
        return True
    matrix = build_check_matrix(faults)
    detectors = matrix["node_detectors"][matrix["column_nodes"]]
    is_node = np.isin(detectors, node_detectors)
    syndromes = SetTable(matrix["column_offsets"], np.searchsorted(node_detectors, detectors))
    syndromes = syndromes.keep_elements(is_node)
    edges = [graph[key] for key in ("edge_nodes", "edge_weights", "edge_observables")]
    predictions, _ = Matcher(build_matching_tables(len(node_detectors), *edges)).decode(*syndromes)
    is_mispredicted = (predictions != matrix["column_observables"]).any(axis=1)
    failure_probability = matrix["column_probabilities"][is_mispredicted].sum()
    return bool(failure_probability <= MAX_FAILURE_RATIO * _sum_ambiguous_faults(faults))


def _sum_ambiguous_faults(faults: ErrorModel) -> float:
    """Return the probability of the faults that have the detectors of a likelier one."""
    detectors = faults.list_detectors()
    likeliest: dict[tuple[int, ...], int] = {}
    order = np.argsort(-faults.probabilities, kind="stable").tolist()
    return float(
        sum(
            faults.probabilities[fault]
            for fault in order
            if likeliest.setdefault(tuple(detectors.get_set(fault)), fault) != fault
        )
    )


def _has_pauli_noise(circuit: Circuit) -> bool:
    kinds, arguments = circuit.operations["kind"], circuit.operations["argument"]
    return bool(
        circuit.channels1[arguments[kinds == model.NOISE1]].any()
        or circuit.channels2[arguments[kinds == model.NOISE2]].any()
    )


def _add_trial_noise(circuit: Circuit) -> Circuit:
    """Depolarize each qubit after its resets and before its measurements."""
    operations = circuit.operations
    indices = np.flatnonzero(np.isin(operations["kind"], (model.RESET, model.MEASURE)))
    noise = np.zeros(len(indices), model.OPERATION)
    noise["kind"], noise["argument"] = model.NOISE1, len(circuit.channels1)
    noise["a"], noise["b"] = operations["a"][indices], -1
    positions = indices + (operations["kind"][indices] == model.RESET)
    return dataclasses.replace(
        circuit,
        operations=np.insert(operations, positions, noise),
        channels1=np.vstack((circuit.channels1, _TRIAL_CHANNEL)),
    )
