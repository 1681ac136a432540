"""Faults as a graph, in which a logical error is a cycle that flips an observable.

Such an *odd* cycle is a path between the two copies of a node in the *double cover*, which has the
state `2 * node + parity` for each node and each parity of the observable.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from qpunet.simulation.kernels.jit import kernel, leaf_kernel
from qpunet.simulation.kernels.set_table import SetTable
from qpunet.support.arrays import Array

BOUNDARY = 0
"""The node at which the edges of a single detector end. Detector d is node d + 1."""
_UNREACHED = 1 << 30


def compute_lengths(probabilities: Array) -> Array:
    """Return about `-32 * log2(probability)` as positive whole numbers, whose sums are exact."""
    mantissas, exponents = np.frexp(probabilities)
    lengths: Array = np.maximum(np.floor(32 * (2 - exponents - 2 * mantissas)), 1)
    return lengths


def label_components(sets: SetTable, element_count: int) -> Array:
    """Return a label for each element. Elements that a chain of `sets` joins share theirs."""
    firsts = np.repeat(np.append(sets.elements, 0)[sets.offsets[:-1]], sets.sizes)
    return label_nodes(np.stack((firsts, sets.elements)), element_count)


def label_nodes(ends: Array, node_count: int) -> Array:
    """Return each node's connected component, for `ends` of shape (2, edge_count).

    Components are numbered in the order of their first nodes.
    """
    labels = np.arange(node_count, dtype=np.int32)
    _join_components(np.ascontiguousarray(ends, np.int64), labels)
    return labels


def list_edge_ends(detectors: SetTable) -> Array:
    """Return shape (2, set_count): the first two detectors of each set plus 1, or `BOUNDARY`."""
    nodes = np.append(detectors.elements + 1, [BOUNDARY] * 2).astype(np.int64)
    indices = np.arange(2)[:, None]
    return np.where(detectors.sizes > indices, nodes[detectors.offsets[:-1] + indices], BOUNDARY)


class LogicalGraph(NamedTuple):
    """The components of a graph in which an edge flips one observable, with renumbered nodes.

    Attributes:
        edges: the indices of its edges in the whole graph.
        states: shape (2, edge_count): two states that each edge joins. It also joins their copies.
        cut_nodes: few nodes, of which every odd cycle that avoids the boundary has one.
    """

    edges: Array
    states: Array
    node_count: int
    cut_nodes: Array

    def measure_distance(self, nodes: Iterable[int]) -> int | None:
        """Return the fewest edges of an odd closed walk through the boundary or one of `nodes`."""
        arcs, sources = _link_arcs(self.states, self.node_count), np.fromiter(nodes, np.int64)
        depths = _compute_depths(*arcs, np.array([BOUNDARY], np.int64))
        distance = min(_UNREACHED, int((depths[::2] + depths[1::2]).min()))
        for start in range(0, len(sources), 64):
            distance = _search_cycles(self.states, self.node_count, sources[start:][:64], distance)
        return distance if distance < _UNREACHED else None

    def measure_depths(self, nodes: Iterable[int]) -> Array:
        """Return the fewest edges from one of `nodes` to each node."""
        arcs = _link_arcs(self.states, self.node_count)
        depths = _compute_depths(*arcs, np.fromiter(nodes, np.int64))
        return np.asarray(np.minimum(depths[::2], depths[1::2]))


def find_logical_graph(ends: Array, is_odd: Array) -> LogicalGraph | None:
    """Return the graph of the observable that the edges `is_odd` flip, unless it has no edge."""
    is_inner = (ends != BOUNDARY).all(axis=0)
    components = label_nodes(ends.compress(is_inner, axis=1), int(ends.max(initial=0)) + 1)
    inner_nodes = ends.max(axis=0)
    is_used = np.isin(components, components[inner_nodes[is_odd & (inner_nodes != BOUNDARY)]])
    if not len(edges := np.flatnonzero(is_used[inner_nodes])):
        return None
    is_used[BOUNDARY] = True
    nodes, node_count = (np.cumsum(is_used) - 1)[ends.take(edges, axis=1)], int(is_used.sum())
    states, is_inner = np.stack((2 * nodes[0], 2 * nodes[1] + is_odd[edges])), is_inner[edges]

    # Adding detectors to the observable leaves inner odd edges only on a thin cut of odd cycles.
    roots = np.unique(components[is_used], return_index=True)[1]
    arcs = _link_arcs(states.compress(is_inner, axis=1), node_count)
    depths = _compute_depths(*arcs, roots)
    states[1] ^= np.logical_xor(*(depths[1::2] < depths[::2])[nodes])
    cut_nodes = np.unique(nodes[:, (states[1] & 1 == 1) & is_inner].min(axis=0))
    return LogicalGraph(edges, states, node_count, cut_nodes)


def _find_graphs_by_word(ends: Array, observables: Array) -> dict[int, LogicalGraph]:
    """Search only the components that a word's observables touch, so that many take linear time."""
    inner_ends = ends.compress((ends != BOUNDARY).all(axis=0), axis=1)
    inner_nodes, graphs = ends.max(axis=0), {}
    components = label_nodes(inner_ends, int(ends.max(initial=0)) + 1)[inner_nodes]
    for word, masks in enumerate(observables.T):
        is_odd = (masks > 0) & (inner_nodes != BOUNDARY)
        edges = np.flatnonzero(np.isin(components, components[is_odd]))
        nodes = np.searchsorted(np.union1d(ends[:, edges], BOUNDARY), ends[:, edges])
        part = np.ascontiguousarray(nodes, ends.dtype)
        for index, graph in find_logical_graphs(part, masks[edges, None]).items():
            graphs[64 * word + index] = graph._replace(edges=edges[graph.edges])
    return graphs


def find_logical_graphs(ends: Array, observables: Array) -> dict[int, LogicalGraph]:
    """Return each observable's graph, for the edges' uint64 masks of shape (edge_count, words)."""
    if observables.shape[1] > 1:
        return _find_graphs_by_word(ends, observables)
    words, graphs = np.bitwise_or.reduce(observables, axis=0), {}
    for index in np.flatnonzero(np.unpackbits(words.view(np.uint8), bitorder="little")).tolist():
        if graph := find_logical_graph(ends, observables[:, 0] >> index & 1 == 1):
            graphs[index] = graph
    return graphs


@leaf_kernel
def _join_components(ends: Array, parents: Array) -> None:
    """Run union-find with the lowest node as each root, then replace `parents` with labels."""
    for edge in range(ends.shape[1]):
        high, low = parents[ends[0, edge]], parents[ends[1, edge]]
        while high != low:
            high, low = max(high, low), min(high, low)
            parent = parents[high]
            parents[high] = min(parent, low)
            high = low if parent == high else parent
    label_count = 0
    for node in range(len(parents)):
        is_root = parents[node] == node
        parents[node] = label_count if is_root else parents[parents[node]]
        label_count += is_root


@kernel
def _link_arcs(states: Array, node_count: int) -> tuple[Array, Array]:
    """Return each node's first arc, and each arc's target from the even state and its next arc."""
    firsts, arcs = np.full(node_count, -1, np.int32), np.empty((states.size, 2), np.int32)
    for arc in range(len(arcs)):
        source, target = states[arc & 1, arc >> 1], states[~arc & 1, arc >> 1]
        arcs[arc, 0], arcs[arc, 1] = target ^ source & 1, firsts[source >> 1]
        firsts[source >> 1] = arc
    return firsts, arcs


@kernel
def _compute_depths(firsts: Array, arcs: Array, sources: Array) -> Array:
    """Return the fewest edges from the even states of the nodes `sources` to each state."""
    depths, queue = np.full(2 * len(firsts), _UNREACHED), np.empty(2 * len(firsts), np.int64)
    head, tail = 0, len(sources)
    for index, node in enumerate(sources):
        queue[index], depths[2 * node] = 2 * node, 0
    while head < tail:
        state, arc, head = queue[head], firsts[queue[head] >> 1], head + 1
        while arc >= 0:
            target, arc = arcs[arc, 0] ^ state & 1, arcs[arc, 1]
            if depths[target] == _UNREACHED:
                queue[tail], depths[target], tail = target, depths[state] + 1, tail + 1
    return depths


@kernel
def _search_cycles(states: Array, node_count: int, sources: Array, limit: int) -> int:
    """Return the fewest edges of an odd closed walk through one of `sources`, or else `limit`.

    Each of up to 64 sources has one bit in the masks of the states that it has reached.
    """
    masks, length = np.zeros(2 * node_count, np.uint64), 1
    for bit, node in enumerate(sources):
        masks[2 * node] |= np.uint64(1) << np.uint64(bit)
    while length < limit:
        previous, is_even, is_growing = masks.copy(), False, False
        for edge in range(states.shape[1]):
            for parity in range(2):
                first, second = states[0, edge] ^ parity, states[1, edge] ^ parity
                masks[first] |= previous[second]
                masks[second] |= previous[first]
        for state, mask in enumerate(masks):
            if mask & previous[state ^ 1]:
                return length
            is_even |= mask & masks[state ^ 1] != 0
            is_growing |= mask != previous[state]
        if is_even:
            return length + 1
        length = length + 2 if is_growing else limit
    return limit
