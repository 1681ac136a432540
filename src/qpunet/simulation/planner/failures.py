"""How likely the failure of one QPU is to cause a logical error.

A failure erases the edges of all the QPU's qubits at one time. Each connected set of them is a
shortcut, so the remaining logical errors are walks from that set to itself or to the boundary.
"""

import numpy as np

from qpunet.simulation.error_model.graphs import BOUNDARY, label_nodes
from qpunet.simulation.estimation.prediction import DEFAULT_WALKS, DetectorGraph
from qpunet.simulation.estimation.prediction_walks import LogicalClass
from qpunet.simulation.planner.refinement.problem import Problem
from qpunet.support.arrays import Array

_TIME_COUNT = 4
_MIN_CONTRACTED_NODE_COUNT = 3
_GOLDEN_RATIO = 0.618
"""Its multiples fall into different layers of a round, whatever the round's length."""
_ERASED_WALKS = DEFAULT_WALKS._replace(convert_sum=lambda walk_sum, _: min(walk_sum, 1) / 2)


def _sum_loops(item: LogicalClass, weights: Array, joined_states: Array) -> float:
    """Return the sum over the odd walks from `joined_states` back to them, as on a torus."""
    source, new_states = int(joined_states[-1]) & ~1, np.arange(item.state_count, dtype=np.uint32)
    new_states[joined_states], new_states[joined_states ^ 1] = source, source + 1
    states = new_states[item.states]
    states ^= states[:, :1] & 1
    depths = np.zeros_like(item.depths)
    return item._replace(states=states, depths=depths, sources={source >> 1: 1.0}).sum_walks(
        weights
    )


def _sum_shortcut_walks(
    item: LogicalClass, weights: Array, groups: Array, edges: Array, group_count: int
) -> Array:
    """Return by group the sum over the odd walks if its `edges` of the whole graph are erased."""
    order = np.argsort(item.edges)
    positions = order[np.searchsorted(item.edges, edges, sorter=order).clip(max=len(order) - 1)]
    is_member = item.edges[positions] == edges
    states, groups = item.states[positions[is_member]].T, groups[is_member]
    node_count = item.state_count // 2
    keys, nodes = np.unique(groups * node_count + (states >> 1), return_inverse=True)
    ends = 2 * nodes.reshape(2, -1) + (states & 1)
    labels = label_nodes(np.hstack([ends, ends ^ 1]), 2 * len(keys)).reshape(-1, 2)
    firsts = np.unique(labels.min(axis=1), return_index=True)[1]
    even, odd = labels[firsts].T
    walk_sums = (even == odd) * 1.0
    if BOUNDARY in item.sources:
        node_sums = item.sum_walks_from(BOUNDARY, weights)[keys % node_count]
        totals = np.bincount(labels.ravel(), node_sums.ravel())
        walk_sums += totals[even] * totals[odd]
    if item.sources.keys() - {BOUNDARY}:
        sizes = np.bincount(labels.ravel())[even]
        for index in np.flatnonzero((even != odd) & (sizes >= _MIN_CONTRACTED_NODE_COUNT)):
            rows, parities = np.nonzero(labels == even[index])
            walk_sums[index] += _sum_loops(item, weights, 2 * (keys[rows] % node_count) + parities)
    return np.bincount(keys[firsts] // node_count, walk_sums, group_count)


def estimate_failure_risks(problem: Problem, pin_qpus: Array, weights: Array) -> Array:
    """Return, up to the last used QPU, the mean number of logical errors that its failure causes.

    Args:
        weights: of the predictor's edges. `problem.faults` must have those.
    """
    assert problem.faults.edges is not None
    errors, pin_edges = problem.faults.edges.predictor.errors, problem.faults.edges.pin_edges
    depths = np.repeat(problem.layers.depths / (problem.layers.depths.max() + 1), 2)
    times = np.arange(1, _TIME_COUNT + 1)[:, None] * _GOLDEN_RATIO % 1
    indices, pins = np.nonzero((depths <= times) & (times < depths + problem.faults.waits))
    groups, edges = np.repeat(pin_qpus[pins] * _TIME_COUNT + indices, 2), pin_edges[pins].ravel()
    groups, edges = groups[edges >= 0], edges[edges >= 0]
    risks = np.zeros((int(pin_qpus.max()) + 1) * _TIME_COUNT)
    if isinstance(errors, DetectorGraph):
        for item in errors.classes.values():
            risks += _sum_shortcut_walks(item, weights, groups, edges, len(risks)).clip(max=1) / 2
    else:
        for group in np.unique(groups):
            erased = weights.copy()
            erased[edges[groups == group]] = 1
            risks[group] = errors.count_errors(erased, walks=_ERASED_WALKS)
    return np.asarray(risks.reshape(-1, _TIME_COUNT).mean(axis=1))
