"""Importance sampling at the real noise: adds faults along a random logical path to a random shot.

Splitting starts at raised noise, where a short chain of unlikely faults is too rare to be seen.
Planting finds such chains directly. A sum over all paths gives a shot's exact *weight*: its real
probability divided by its probability under planting. Long paths overlap so much that their weights
vary widely, so planting counts a failing shot only up to a limit on its weight, and splitting
counts the remaining fraction of each shot.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.decoding.set_table import SetTable
from qpunet.engine.simd import create_constructors, store
from qpunet.estimation.fault_model import FaultModel
from qpunet.estimation.path_graph import PathGraph
from qpunet.estimation.random_numbers import Generator, draw_uniform
from qpunet.estimation.shots import (
    Noise,
    Shots,
    accumulate_weights,
    draw_entry,
    draw_shots,
    get_intensity,
)
from qpunet.jit import kernel, leaf_kernel

_LENGTH_FACTORS = (1.0, 0.6, 0.35, 0.18, 0.07, 0.015, 0.0005)
"""A *proposal* draws a path in proportion to the product of `factor * sqrt(intensity)` over its
edges, and plants a fault on half of them. The smaller the factor, the shorter its paths. One more
proposal plants whole paths, which postselection does not see."""
_PLANTED_FRACTIONS = np.array([0.5] * len(_LENGTH_FACTORS) + [1.0])
_PROPOSAL_COUNT = len(_PLANTED_FRACTIONS)
_MAX_PATH_SUM = 1e250
_MIN_TOTAL, _MAX_TOTAL = 1e-200, 1e30
_load, _broadcast, _ = create_constructors(_PROPOSAL_COUNT)


class _Proposals(NamedTuple):
    graph: PathGraph
    mean_intensities: Array
    fault_edges: SetTable
    fault_weights: Array  # `accumulate_weights` of the graph's `edge_faults`
    edge_weights: Array  # shape (edge_count, _PROPOSAL_COUNT)
    path_sums: Array  # shape (vertex_count, _PROPOSAL_COUNT): over the paths from each vertex
    usable: Array  # int64: the proposals whose sum is within the range of floats


class PathPlanter:
    """Draws shots with planted paths, and computes the weight of any shot."""

    def __init__(self, model: FaultModel, graph: PathGraph) -> None:
        edges = SetTable(graph.edge_offsets, graph.edge_faults)
        fault_weights = accumulate_weights(edges.offsets, model.intensities[edges.elements])
        intensities = np.minimum(fault_weights[edges.offsets[1:] - 1, None], 0.25)
        edge_weights = np.hstack((np.sqrt(intensities) * _LENGTH_FACTORS, intensities))
        path_sums = np.ones((len(graph.arc_offsets) - 1, _PROPOSAL_COUNT))
        _sum_paths(graph, edge_weights, path_sums)
        fault_edges = SetTable.from_sizes(
            np.bincount(edges.elements, minlength=len(model.intensities)),
            edges.list_rows()[np.argsort(edges.elements, kind="stable")],
        )
        usable = np.flatnonzero((path_sums[0] > _MIN_TOTAL) & (path_sums[0] < _MAX_TOTAL))
        self._proposals = _Proposals(
            graph, model.intensities, fault_edges, fault_weights, edge_weights, path_sums, usable
        )
        self._empty_weights = edge_weights * (1 - _PLANTED_FRACTIONS)
        self.has_paths = len(usable) > 0

    def draw_shots(self, generator: Generator, noise: Noise, timelines: Array) -> Shots:
        """Return an independent shot with a planted path for each of `timelines`."""
        background = draw_shots(generator, noise, timelines).faults
        return Shots(_plant_paths(generator, self._proposals, background), timelines)

    def compute_weights(self, noise: Noise, shots: Shots) -> Array:
        """Return each shot's weight, which is infinite if planting cannot give the shot."""
        return _compute_weights(self._proposals, noise, shots, self._empty_weights)


@leaf_kernel
def _sum_paths(graph: PathGraph, edge_weights: Array, sums: Array) -> None:
    """Fill all but the last row of `sums` with the sums of products of `edge_weights`."""
    for vertex in range(len(sums) - 2, -1, -1):
        total = _broadcast(0.0)
        for arc in range(graph.arc_offsets[vertex], graph.arc_offsets[vertex + 1]):
            weights = _load(edge_weights, graph.arc_edges[arc] * _PROPOSAL_COUNT)
            total += weights * _load(sums, graph.arc_targets[arc] * _PROPOSAL_COUNT)
        store(sums, vertex * _PROPOSAL_COUNT, min(total, _MAX_PATH_SUM))


@kernel
def _plant_paths(generator: Generator, proposals: _Proposals, background: SetTable) -> SetTable:
    graph, sums, usable = proposals.graph, proposals.path_sums, proposals.usable
    offsets, size = np.zeros(len(background.offsets), np.int32), 0
    faults = np.empty(len(background.elements) + len(offsets) * len(sums), np.int32)
    for shot in range(len(offsets) - 1):
        for index in range(background.offsets[shot], background.offsets[shot + 1]):
            faults[size] = background.elements[index]
            size += 1
        vertex, proposal = 0, usable[int(draw_uniform(generator) * len(usable))]
        while graph.arc_offsets[vertex] < graph.arc_offsets[vertex + 1]:
            remainder, arc = draw_uniform(generator) * sums[vertex, proposal], 0
            for arc in range(graph.arc_offsets[vertex], graph.arc_offsets[vertex + 1]):
                weight = proposals.edge_weights[graph.arc_edges[arc], proposal]
                remainder -= weight * sums[graph.arc_targets[arc], proposal]
                if remainder < 0:
                    break
            vertex, edge = graph.arc_targets[arc], graph.arc_edges[arc]
            entry = draw_entry(generator, graph.edge_offsets, proposals.fault_weights, edge)
            faults[size] = graph.edge_faults[entry]
            size += draw_uniform(generator) < _PLANTED_FRACTIONS[proposal]
        offsets[shot + 1] = size
    return SetTable(offsets, faults[:size])


@kernel
def _compute_weights(proposals: _Proposals, noise: Noise, shots: Shots, factors: Array) -> Array:
    """Between calls, `factors` are the edge weights times the probability of no planted fault."""
    graph, edges, edge_weights = proposals.graph, proposals.fault_edges, proposals.edge_weights
    weights, sums = np.empty(len(shots.timelines)), proposals.path_sums.copy()
    for shot, timeline in enumerate(shots.timelines):
        faults = shots.faults.elements[shots.faults.offsets[shot] : shots.faults.offsets[shot + 1]]
        for fault in faults:
            ratio = proposals.mean_intensities[fault] / get_intensity(noise, timeline, fault)
            for edge in edges.elements[edges.offsets[fault] : edges.offsets[fault + 1]]:
                density = ratio / proposals.fault_weights[graph.edge_offsets[edge + 1] - 1]
                for proposal, fraction in enumerate(_PLANTED_FRACTIONS):
                    factors[edge, proposal] += edge_weights[edge, proposal] * fraction * density
        _sum_paths(graph, factors, sums)
        total = 0.0
        for proposal in proposals.usable:
            total += sums[0, proposal] / proposals.path_sums[0, proposal]
        weights[shot] = len(proposals.usable) / total
        for fault in faults:
            if not get_intensity(noise, timeline, fault):
                weights[shot] = 0  # The planted fault cannot occur in this timeline.
            for edge in edges.elements[edges.offsets[fault] : edges.offsets[fault + 1]]:
                for proposal, fraction in enumerate(_PLANTED_FRACTIONS):
                    factors[edge, proposal] = edge_weights[edge, proposal] * (1 - fraction)
    return weights
