"""Estimates how often a piloted plan flips an observable, from its distributed circuit's faults.

The estimate ranks the plans of one circuit; it is not a rate. See journal/fault-paths.md.
"""

import dataclasses
import functools
import heapq
import math
from collections import defaultdict

import numpy as np

from qpunet.circuit.model import CORRELATED, GATE2, PROTOCOL, Circuit
from qpunet.compiler.planning.interactions import Interactions
from qpunet.compiler.planning.layers import describe_gates
from qpunet.compiler.planning.walks import (
    BOUNDARY,
    SELECTION_FACTOR,
    LogicalClass,
    compute_weights,
    list_logical_classes,
)
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.error_model import ErrorModel, merge_fault_sites
from qpunet.decoding.fault_sites import list_fault_sites
from qpunet.decoding.sensitivities import propagate_sensitivities
from qpunet.decoding.set_table import SetTable
from qpunet.errors import RefusalError

_MIN_WINDOW_GATE_COUNT = 25_000
_WINDOW_REPETITION_COUNT = 8
_MAX_HYPEREDGE_PERCENTAGE = 10
_MAX_SOURCE_WORK = 400_000

_MAX_MEAN_FAULT_SIZE = 12
"""Beyond this many targets, faults spread as in a random circuit, and the search finds nothing."""
_BEAM_WIDTH = 300
_BEAM_STEP_COUNT = 10
_MAX_STEP_WORK = 30_000
"""The most targets that one step of the search adds to its states."""
_BITS_PER_TARGET = 3
"""How often each target that is still flipped is assumed to halve a state's weight."""

_Targets = frozenset[int]


def find_window_start(interactions: Interactions) -> int:
    """Return the first gate of the shortest suffix that has the last repetitions of every gate."""
    keys = describe_gates(interactions)
    if len(keys) <= _MIN_WINDOW_GATE_COUNT:
        return 0
    order = np.argsort(keys, kind="stable")
    _, starts, counts = np.unique(keys[order], return_index=True, return_counts=True)
    start = order[starts + (counts - _WINDOW_REPETITION_COUNT).clip(0)].min()
    return min(int(start), len(keys) - _MIN_WINDOW_GATE_COUNT)


def _build_window_model(circuit: Circuit, first_gate: int) -> ErrorModel:
    """Return the model of a distributed circuit's faults from its input's gate `first_gate` on."""
    if first_gate:
        operations = circuit.operations
        is_input_gate = (operations["kind"] == GATE2) & (operations["flags"] & PROTOCOL == 0)
        start = np.flatnonzero(is_input_gate)[first_gate]
        earlier_count = np.count_nonzero(operations["kind"][:start] == CORRELATED)
        circuit = dataclasses.replace(
            circuit,
            operations=operations[start:],
            correlated_probabilities=circuit.correlated_probabilities[earlier_count:],
        )
    sites = list_fault_sites(circuit, propagate_sensitivities(circuit), should_factor=False)
    return merge_fault_sites(circuit, *sites, should_decompose=True)


def _list_observable_classes(model: ErrorModel) -> list[LogicalClass]:
    """Return the classes of the observables of a model without hyperedges."""
    detectors = model.list_detectors()
    nodes = np.append(detectors.elements + 1, [BOUNDARY] * 2).astype(np.int64)
    indices = np.arange(2)[:, None]
    ends = np.where(detectors.sizes > indices, nodes[detectors.offsets[:-1] + indices], BOUNDARY)
    return list_logical_classes(ends, model.pack_observables()[:, 0], _MAX_SOURCE_WORK)


def _sum_hypergraph_errors(model: ErrorModel) -> float:
    """Return the sum over the likeliest sets of faults that flip an observable and no detector.

    A beam search starts from each fault that flips an observable, and adds faults that flip the
    lowest detector that is still flipped. A set counts once for each order in which it is found.
    """
    faults, detector_count = model.faults, model.detector_count
    weights = compute_weights(model.probabilities, SELECTION_FACTOR)
    target_counts = np.bincount(faults.elements, minlength=detector_count)
    rows = faults.list_rows()
    by_target = SetTable.from_sizes(target_counts, rows[np.argsort(faults.elements, kind="stable")])

    def get_fault(fault: int) -> tuple[_Targets, float]:
        return frozenset(faults.get_set(fault)), float(weights[fault])

    @functools.cache
    def list_faults(detector: int) -> list[tuple[_Targets, float]]:
        return [get_fault(fault) for fault in by_target.get_set(detector)]

    def rate_state(state: tuple[_Targets, float]) -> float:
        return math.ldexp(state[1], -_BITS_PER_TARGET * len(state[0]))

    starts = np.unique(rows[faults.elements >= detector_count])
    ratings = np.ldexp(weights[starts], -_BITS_PER_TARGET * faults.sizes[starts])
    starts = starts[np.argsort(-ratings, kind="stable")[:_BEAM_WIDTH]]
    states = dict(map(get_fault, starts.tolist()))
    total = 0.0
    for _ in range(_BEAM_STEP_COUNT):
        extended: dict[_Targets, float] = defaultdict(float)
        work = 0
        for targets, weight in heapq.nlargest(_BEAM_WIDTH, states.items(), rate_state):
            if (lowest := min(targets)) >= detector_count:
                total += weight
            elif work < _MAX_STEP_WORK:
                for fault_targets, fault_weight in list_faults(lowest):
                    work += len(fault_targets)
                    extended[targets ^ fault_targets] += weight * fault_weight
        extended.pop(frozenset(), None)
        states = extended
    return total


class ErrorEstimator:
    """Estimates the plans of one circuit alike: the first decides the method and the walk length.

    Args:
        first_gate: a result of `find_window_start`. Earlier faults do not count.
    """

    def __init__(self, first_gate: int) -> None:
        self._first_gate = first_gate
        self._is_graph: bool | None = None
        self._step_count = 0
        self._is_too_large = False

    def estimate_errors(self, distributed: Circuit) -> float | None:
        """Return the estimate, which is infinite if the plan alone makes the model no graph.

        Returns None if the model is too large, or the beam search reaches no logical error.
        """
        if self._is_too_large:
            return None
        try:
            model = _build_window_model(distributed, self._first_gate)
            if self._is_graph is None:
                sizes = model.list_detectors().sizes
                hyperedge_count = int(np.count_nonzero(sizes > 2))
                self._is_graph = 100 * hyperedge_count <= _MAX_HYPEREDGE_PERCENTAGE * len(sizes)
            if self._is_graph:
                return self._sum_graph_errors(split_hyperedges(model))
        except HyperedgeError:
            return math.inf
        except RefusalError:
            self._is_too_large = True
            return None
        self._is_too_large = bool(model.faults.sizes.mean() > _MAX_MEAN_FAULT_SIZE)
        return None if self._is_too_large else _sum_hypergraph_errors(model) or None

    def _sum_graph_errors(self, model: ErrorModel) -> float:
        classes = _list_observable_classes(model)
        weights = compute_weights(model.probabilities, SELECTION_FACTOR)
        self._step_count = self._step_count or max((item.step_count for item in classes), default=0)
        return math.fsum(
            item._replace(step_count=self._step_count).sum_walks(weights)[0] for item in classes
        )
