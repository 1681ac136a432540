"""Finds short logical errors near a given fault, in a hypergraph of any size.

Each *trial* decodes by an information set within a *window* of detectors. One kind of window has
the nearest detectors and the shortest paths that close a cycle, and nearer faults come first. That
suits geometric codes. The other has consecutive detectors, which are a few rounds of any code.
"""

import heapq

import numpy as np

from qpunet.simulation.error_model.information_sets import NO_FAULT, Hypergraph, InformationSet
from qpunet.simulation.kernels.jit import kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

MAX_FAULT_COUNT = 47
"""Longer logical errors are not listed."""
_WINDOW_SIZE = 1024
_CONSECUTIVE_WINDOW_SIZES = (64, 128, 256, 512)
_HYPEREDGE_FACTORS = (16.0, 1.0, 1 / 16)
"""The factor on hyperedges' lengths in each trial. Their errors have few, some or only those."""


class LocalSearch:
    """Searches reproducibly for logical errors with a low sum of `lengths`, one for each fault.

    Attributes:
        search_s: the predicted CPU time of one call of `find_errors`.
    """

    def __init__(self, graph: Hypergraph, lengths: Array) -> None:
        self._graph, self._lengths = graph, np.append(lengths, 0.0)
        self._incident = graph.detectors.transpose(graph.detector_count)
        is_hyperedge = graph.detectors.sizes > 2
        self._trial_lengths = np.where(is_hyperedge, np.c_[_HYPEREDGE_FACTORS].T, 1) * lengths
        self._generator = np.random.Generator(np.random.PCG64(0))
        self._labels = self._generator.bit_generator.random_raw(graph.detector_count).view(np.int64)
        window_size = min(graph.detector_count, _WINDOW_SIZE)
        self.search_s = 2e-3 + 4e-7 * len(graph.detectors.elements) + 1e-8 * window_size**2

    def find_errors(self, fault: int, count: int) -> tuple[Array, Array]:
        """Return logical errors that start with `fault`, and others near it.

        Both have each trial's shortest `count` rows of `InformationSet`. Each call finds new ones.
        """
        graph, parts = self._graph, []
        factors = 1 + self._generator.random(len(graph.observables))
        for lengths in self._trial_lengths * factors:
            window = _choose_window(graph, self._incident, lengths, self._labels.copy(), int(fault))
            parts.append(self._decode_window(fault, count, lengths, *window))
        lengths, detector = self._lengths[:-1] * factors, graph.detectors.get_set(fault)[0]
        for max_size in _CONSECUTIVE_WINDOW_SIZES:
            size, offset = (self._generator.random(2) * max_size / 2 + [max_size / 2, 0]).astype(
                int
            )
            indices = np.arange(graph.detector_count, dtype=np.int32)
            indices -= max(min(detector - offset, graph.detector_count - size), 0)
            indices[indices >= size] = -1
            parts.append(
                self._decode_window(fault, count, lengths, np.zeros(len(indices)), indices)
            )
        own, others = map(np.vstack, zip(*parts, strict=True))
        return own, others

    def _decode_window(
        self, fault: int, count: int, lengths: Array, distances: Array, indices: Array
    ) -> list[Array]:
        keys = _compute_fault_distances(self._graph.detectors, lengths, distances, indices)
        keys[fault] += 1e300
        faults = np.flatnonzero(keys < np.inf)
        faults = faults[np.argsort(keys[faults], kind="stable")]
        offsets, detectors = self._graph.detectors.select(faults)
        window = SetTable(offsets, indices[detectors]), self._graph.observables[faults]
        basis = InformationSet(Hypergraph(*window, int(indices.max()) + 1), MAX_FAULT_COUNT)
        others = basis.add_faults(order := np.arange(len(faults)))
        own = others[faults[others[:, 0]] == fault]
        if keys[fault] < np.inf:
            own = np.vstack((own, basis.list_errors_with(len(order) - 1, order)))
        faults = np.append(faults, NO_FAULT).astype(np.int32)
        return [self._select_shortest(rows, faults, count) for rows in (own, others)]

    def _select_shortest(self, errors: Array, faults: Array, count: int) -> Array:
        sums = self._lengths[faults].take(errors).sum(axis=1)
        shortest: Array = faults[errors[np.argsort(sums, kind="stable")[:count]]]
        return shortest


@kernel
def _choose_window(
    graph: Hypergraph, incident: SetTable, lengths: Array, labels: Array, source: int
) -> tuple[Array, Array]:
    """Return each detector's distance from fault `source`, and its index in the window or -1.

    `labels` are random. An edge of the tree passes its label on, with its observables. So the edges
    that join the same two roots, or a root and the boundary, in one logical class have one label.
    """
    (offsets, detectors), count = graph.detectors, graph.detector_count
    distances, parents = np.full(count, np.inf), np.full(count, -1)
    indices, is_settled = np.full(count, -1, np.int32), np.zeros(count, np.bool_)
    settled, closed_labels, size = [np.int64(0)][:0], {0}, 0
    heap = [(0.0, np.int64(node)) for node in detectors[offsets[source] : offsets[source + 1]]]
    for _, node in heap:
        distances[node], indices[node], size = 0.0, size, size + 1
    while heap:
        distance, node = heapq.heappop(heap)
        if is_settled[node]:
            continue
        is_settled[node] = True
        settled.append(node)
        for arc in range(incident.offsets[node], incident.offsets[node + 1]):
            fault = incident.elements[arc]
            label, end = labels[node] ^ graph.observables[fault], node
            is_edge = offsets[fault + 1] - offsets[fault] <= 2
            for index in range(offsets[fault], offsets[fault + 1]):
                other = np.int64(detectors[index])
                end = end if other == node else other
                if distance + lengths[fault] < distances[other]:
                    distances[other], parents[other] = distance + lengths[fault], node
                    labels[other] = label if is_edge else label * 3 + other
                    heapq.heappush(heap, (distances[other], other))
            label ^= labels[end] * (end != node)
            if is_edge and is_settled[end] and 2 * size < _WINDOW_SIZE and label:
                for tip in (node, end):
                    while tip >= 0 and indices[tip] < 0 and label not in closed_labels:
                        indices[tip], size, tip = size, size + 1, parents[tip]
                closed_labels.add(label)
    for node in settled:
        if indices[node] < 0 and size < _WINDOW_SIZE:
            indices[node], size = size, size + 1
    return distances, indices


@kernel
def _compute_fault_distances(
    detectors: SetTable, lengths: Array, distances: Array, indices: Array
) -> Array:
    """Return the length of a closed walk through each fault, or infinity outside the window."""
    keys = np.empty(len(lengths))
    for fault, length in enumerate(lengths):
        start, stop = detectors.offsets[fault], detectors.offsets[fault + 1]
        nearest, farthest = np.inf, 0.0
        for index in range(start, stop):
            node = detectors.elements[index]
            nearest = min(nearest, distances[node])
            farthest = max(farthest, distances[node] if indices[node] >= 0 else np.inf)
        keys[fault] = nearest + farthest + length * (1 + (stop - start == 1))
    return keys
