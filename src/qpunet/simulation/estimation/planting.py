"""Importance sampling at the real noise: adds faults along a random logical path to a random shot.

Splitting starts at raised noise, where a short chain of unlikely faults is too rare to be seen.
Planting finds such chains directly. A sum over all paths gives a shot's exact *weight*: its real
probability divided by its probability under planting. Long paths overlap so much that their weights
vary widely, so planting counts a failing shot only up to a limit on its weight, and splitting
counts the remaining fraction of each shot.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.path_graph import PathGraph
from qpunet.simulation.estimation.random_numbers import Generator, draw_uniform, resample_indices
from qpunet.simulation.estimation.shots import (
    FaultShots,
    Noise,
    accumulate_weights,
    draw_entry,
    draw_shots,
    get_intensity,
)
from qpunet.simulation.kernels.hints import keep_loops_rolled
from qpunet.simulation.kernels.intrinsics import get_pointers
from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.simulation.kernels.simd import SHORT_LANES, broadcast_short, load_short, select, store
from qpunet.support.arrays import Array

_LENGTH_FACTORS = (1.0, 0.6, 0.35, 0.18, 0.05)
"""Guesses of the factor, for each edge, between a path sum and the rate that it stands for."""
_LENGTH_STOP = 64
_ROW_SIZE = _LENGTH_STOP + SHORT_LANES
"""Column `n + 1` of a row of path sums is for `n` edges, below `_LENGTH_STOP`."""
_MIN_LENGTH_SHARE = 0.01
"""Relative to its peak. Longer paths would rarely be planted, and double the time of a weight."""
_MIN_PATH_SUM, _MAX_PATH_SUM = 1e-200, 1e250


class _PlantedEdges(NamedTuple):
    graph: PathGraph
    mean_intensities: Array  # by fault
    fault_edges: SetTable
    fault_weights: Array  # `accumulate_weights` of the graph's `edge_faults`
    lengths: Array  # uint8, shape (2, vertex_count): the fewest edges to a vertex, and from it
    sums: Array  # shape (vertex_count, _ROW_SIZE): memory for `_sum_paths`


class _Proposal(NamedTuple):
    """Draws a length, and then a path in proportion to the product of its edge weights."""

    planted_fraction: float  # the probability that an edge of the path gets a fault
    edge_weights: Array
    path_sums: Array  # by vertex: the sums over the paths from there
    column_probabilities: Array


class PathPlanter:
    """Draws shots with planted paths, and computes the weight of any shot."""

    def __init__(self, model: FaultModel, graph: PathGraph, *, has_postselection: bool) -> None:
        edges = SetTable(graph.edge_offsets, graph.edge_faults)
        fault_weights = accumulate_weights(edges.offsets, model.intensities[edges.elements])
        fault_edges = SetTable.from_sizes(
            np.bincount(edges.elements, minlength=len(model.intensities)),
            edges.list_rows()[np.argsort(edges.elements, kind="stable")],
        )
        lengths = _measure_lengths(graph)
        sums = np.zeros((lengths.shape[1], _ROW_SIZE))
        self._edges = _PlantedEdges(
            graph, model.intensities, fault_edges, fault_weights, lengths, sums
        )
        intensities = np.minimum(fault_weights[edges.offsets[1:] - 1], 0.25)
        # A decoder fails on half of a path. Postselection may discard all but whole ones.
        proposals = [_build_proposal(self._edges, 0.5, np.sqrt(intensities))]
        if has_postselection:
            proposals.append(_build_proposal(self._edges, 1.0, intensities))
        self._proposals = [item for item in proposals if item.column_probabilities.any()]
        self.has_paths, self.arc_count = bool(self._proposals), len(graph.arc_edges)

    def draw_shots(self, generator: Generator, noise: Noise, timelines: Array) -> FaultShots:
        """Return a shot with a planted path for each of an even number of `timelines`."""
        parts, count = [], len(self._proposals)
        for index, proposal in enumerate(self._proposals):
            shots = draw_shots(generator, noise, timelines[index::count].copy())
            columns = resample_indices(generator, proposal.column_probabilities, shots.shot_count)
            planted = _plant_paths(generator, self._edges, proposal, shots.faults, columns)
            parts.append(shots._replace(faults=planted))
        return FaultShots.from_parts(parts)

    def compute_path_bounds(self, intensities: Array) -> Array:
        """Return, by path length, the sum of the Bhattacharyya bounds for `intensities`."""
        graph = self._edges.graph
        weights = accumulate_weights(graph.edge_offsets, intensities[graph.edge_faults])
        edge_intensities = np.minimum(weights[graph.edge_offsets[1:] - 1], 0.25)
        _sum_paths(self._edges, np.sqrt(edge_intensities), _LENGTH_STOP)
        return np.append(self._edges.sums[0, : _LENGTH_STOP + 1], 0.0)

    def list_path_faults(self) -> Array:
        """Return the indices of the faults on the paths that `compute_path_bounds` sums."""
        graph, (prefixes, suffixes) = self._edges.graph, self._edges.lengths
        sources = SetTable(graph.arc_offsets, graph.arc_targets).list_rows()
        lengths = prefixes[sources] + 1 + suffixes[graph.arc_targets]
        edges = np.unique(graph.arc_edges[lengths < _LENGTH_STOP])
        return SetTable(graph.edge_offsets, graph.edge_faults).select(edges).elements

    def compute_weights(self, noise: Noise, shots: FaultShots) -> Array:
        """Return each shot's weight, which is infinite if planting cannot give the shot."""
        ratios = np.zeros(shots.shot_count)
        for proposal in self._proposals:
            _add_likelihood_ratios(self._edges, proposal, noise, shots, ratios)
        with np.errstate(divide="ignore", over="ignore"):
            return len(self._proposals) / ratios


@kernel
def _measure_lengths(graph: PathGraph) -> Array:
    """Return `_PlantedEdges.lengths`, each at most `_LENGTH_STOP`."""
    vertex_count = len(graph.arc_offsets) - 1
    lengths = np.full((2, vertex_count), _LENGTH_STOP, np.uint8)
    lengths[0, 0] = lengths[1, -1] = 0
    for source in range(vertex_count):
        for target in graph.arc_targets[graph.arc_offsets[source] : graph.arc_offsets[source + 1]]:
            lengths[0, target] = min(lengths[0, target], lengths[0, source] + 1)
    for source in range(vertex_count - 1, -1, -1):
        for target in graph.arc_targets[graph.arc_offsets[source] : graph.arc_offsets[source + 1]]:
            lengths[1, source] = min(lengths[1, source], lengths[1, target] + 1)
    return lengths


def _build_proposal(
    edges: _PlantedEdges, planted_fraction: float, edge_weights: Array
) -> _Proposal:
    _sum_paths(edges, edge_weights, _LENGTH_STOP)
    totals = np.append(edges.sums[0, : _LENGTH_STOP + 1], 0.0)
    totals *= (totals > _MIN_PATH_SUM) & (totals < _MAX_PATH_SUM)
    shares = np.zeros(len(totals))
    for factor in _LENGTH_FACTORS:
        shares += _divide_by_peaks(totals * np.cumprod(np.full(len(totals), factor)))
    shares = shares[: np.flatnonzero(shares >= _MIN_LENGTH_SHARE).max(initial=0) + 1]
    probabilities = shares / (math.fsum(shares) or 1)
    return _Proposal(
        planted_fraction, edge_weights, edges.sums[:, : len(shares)].copy(), probabilities
    )


def _divide_by_peaks(values: Array) -> Array:
    """Divide by the local maximum that each value leads up to, so that every mode is sampled.

    Neighbours are added first, because some graphs have paths of only every other length.
    """
    smoothed = values + np.roll(values, 1)
    peaks = smoothed.copy()
    for order in (range(len(values)), range(len(values))[::-1]):
        for previous, index in itertools.pairwise(order):
            if smoothed[index] < smoothed[previous]:
                peaks[index] = max(peaks[index], peaks[previous])
    shares: Array = values / np.maximum(peaks, 1e-300)
    return shares


@leaf_kernel
def _sum_paths(edges: _PlantedEdges, edge_weights: Array, length_stop: int) -> None:
    """Write the sums of products of `edge_weights` from each vertex to `edges.sums`.

    A row is valid for the lengths that are part of a whole path below `length_stop`. The columns
    before its shortest path stay 0.
    """
    keep_loops_rolled()
    graph, sums = get_pointers(edges.graph), get_pointers(edges.sums)
    weights, last = get_pointers(edge_weights), len(edges.sums) - 1
    edges.sums[last, 1] = 1  # The last vertex has the empty path.
    for vertex in range(last - 1, -1, -1):
        prefix, suffix = np.int64(edges.lengths[0, vertex]), np.int64(edges.lengths[1, vertex])
        for length in range(suffix, length_stop - prefix, SHORT_LANES):
            total = broadcast_short(0.0)
            for arc in range(graph.arc_offsets[vertex], graph.arc_offsets[vertex + 1]):
                target, weight = graph.arc_targets[arc], weights[graph.arc_edges[arc]]
                total += load_short(sums, target * _ROW_SIZE + length) * weight
            # Subnormal numbers would be slow.
            total = select(total < 1e-280, broadcast_short(0.0), min(total, _MAX_PATH_SUM))
            store(sums, vertex * _ROW_SIZE + length + 1, total)


@kernel
def _plant_paths(
    generator: Generator,
    edges: _PlantedEdges,
    proposal: _Proposal,
    background: SetTable,
    columns: Array,
) -> SetTable:
    graph, sums = edges.graph, proposal.path_sums
    offsets, size = np.zeros(len(background.offsets), np.int32), 0
    faults = np.empty(len(background.elements) + len(offsets) * _ROW_SIZE, np.int32)
    for shot, first_column in enumerate(columns):
        for index in range(background.offsets[shot], background.offsets[shot + 1]):
            faults[size] = background.elements[index]
            size += 1
        vertex = 0
        for column in range(first_column, 1, -1):
            remainder, chosen = draw_uniform(generator) * sums[vertex, column], 0
            for arc in range(graph.arc_offsets[vertex], graph.arc_offsets[vertex + 1]):
                term = (
                    proposal.edge_weights[graph.arc_edges[arc]]
                    * sums[graph.arc_targets[arc], column - 1]
                )
                if term > 0 and remainder >= 0:
                    remainder, chosen = remainder - term, arc
            vertex, edge = graph.arc_targets[chosen], graph.arc_edges[chosen]
            entry = draw_entry(generator, graph.edge_offsets, edges.fault_weights, edge)
            faults[size] = graph.edge_faults[entry]
            size += draw_uniform(generator) < proposal.planted_fraction
        offsets[shot + 1] = size
    return SetTable(offsets, faults[:size])


@kernel
def _add_likelihood_ratios(
    edges: _PlantedEdges,
    proposal: _Proposal,
    noise: Noise,
    shots: FaultShots,
    ratios: Array,
) -> None:
    """Add each shot's probability under `proposal`, divided by its real one, to `ratios`."""
    graph, (edge_offsets, fault_edges), (offsets, faults) = (
        edges.graph,
        edges.fault_edges,
        shots.faults,
    )
    fraction, edge_weights = proposal.planted_fraction, proposal.edge_weights
    factors, sums = np.empty(len(edge_weights)), edges.sums
    for shot, timeline in enumerate(shots.timelines):
        for edge in range(len(factors)):
            factors[edge] = edge_weights[edge] * (1 - fraction)
        for fault in faults[offsets[shot] : offsets[shot + 1]]:
            # A planted fault may be impossible in this timeline. The weight is then about 0.
            ratio = edges.mean_intensities[fault] / max(
                get_intensity(noise, timeline, fault), 1e-100
            )
            for edge in fault_edges[edge_offsets[fault] : edge_offsets[fault + 1]]:
                edge_intensity = edges.fault_weights[graph.edge_offsets[edge + 1] - 1]
                factors[edge] += edge_weights[edge] * fraction * ratio / edge_intensity
        _sum_paths(edges, factors, len(proposal.column_probabilities) - 1)
        for column, probability in enumerate(proposal.column_probabilities):
            if probability:
                ratios[shot] += probability * sums[0, column] / proposal.path_sums[0, column]
