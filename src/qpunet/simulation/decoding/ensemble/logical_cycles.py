"""Adds logical errors to a solution where that makes it lighter under its shot's own weights.

`rematching` cannot use the weights that heralds or earlier sectors have lowered. Here a forest of
shortest paths grows from the boundary, with the solution's edges at no cost. Every other edge
closes a cycle. That is exact for a chain, and a local search for other graphs.
"""

import heapq

import numpy as np

from qpunet.simulation.decoding.ensemble.state import LANES, MIN_WEIGHT, Lanes, Sector
from qpunet.simulation.kernels.jit import inline_int64_kernel, kernel
from qpunet.support.arrays import Array

_NODE = np.dtype([(name, "i8") for name in ("distance", "depth", "parent", "column", "change")])
"""`column` leads to `parent`. Toggling the path from the root adds `change` to the weight."""
_UNREACHED = 1 << 62


@inline_int64_kernel
def _get_other_end(sector: Sector, column: int, node: int) -> int:
    """The boundary is the node after the last row."""
    offsets, rows = sector.columns
    if offsets[column + 1] - offsets[column] == 1:
        return int(rows[offsets[column]] + len(sector.nodes) - node)
    return int(rows[offsets[column]] + rows[offsets[column] + 1] - node)


@kernel
def _grow_forest(sector: Sector, changes: Array) -> tuple[Array, Array]:
    """Return a `_NODE` for each node, and the observables that its path from the root flips."""
    offsets, columns = sector.node_edges
    nodes = np.zeros(len(offsets) - 1, _NODE)
    flips = np.zeros((len(nodes), sector.observables.shape[1]), np.uint64)
    for record in nodes:
        record["distance"] = _UNREACHED
    for root in range(len(nodes) - 1, -1, -1):
        if nodes[root]["distance"] < _UNREACHED or offsets[root] == offsets[root + 1]:
            continue
        nodes[root]["distance"], queue = 0, [root]  # An entry is `distance << 32 | node`.
        while queue:
            distance, node = divmod(heapq.heappop(queue), 1 << 32)
            own = nodes[node]
            if distance > own["distance"]:
                continue
            for word in range(flips.shape[1] * (node != root)):
                flips[node, word] = (
                    flips[own["parent"], word] ^ sector.observables[own["column"], word]
                )
            for entry in range(offsets[node], offsets[node + 1]):
                column = columns[entry]
                neighbor = _get_other_end(sector, column, node)
                other = nodes[neighbor]
                new_distance = distance + max(changes[column], 0)
                if new_distance < other["distance"]:
                    other["distance"], other["parent"], other["column"] = new_distance, node, column
                    other["depth"], other["change"] = (
                        own["depth"] + 1,
                        own["change"] + changes[column],
                    )
                    heapq.heappush(queue, new_distance << 32 | neighbor)
    return nodes, flips


@kernel
def _find_lightest_cycle(sector: Sector, changes: Array) -> list[int]:
    """Return the columns of the logical error whose `changes` have the lowest negative sum."""
    nodes, flips = _grow_forest(sector, changes)
    offsets, rows = sector.columns
    best_cycle, best_change = [0 for _ in range(0)], 0
    cycle = best_cycle.copy()
    for column in sector.edges:
        first = int(rows[offsets[column]])
        second, is_logical = _get_other_end(sector, column, first), False
        for word in range(flips.shape[1]):
            path_flips = flips[first, word] ^ flips[second, word]
            is_logical |= path_flips != sector.observables[column, word]
        if not is_logical:
            continue
        cycle.clear()
        cycle.append(column)
        change = changes[column] + nodes[first]["change"] + nodes[second]["change"]
        while first != second:
            if nodes[first]["depth"] < nodes[second]["depth"]:
                first, second = second, first
            cycle.append(nodes[first]["column"])
            first = nodes[first]["parent"]
        if (change := change - 2 * nodes[first]["change"]) < best_change:
            best_cycle, cycle, best_change = cycle, best_cycle, change
    return best_cycle


@kernel
def toggle_lighter_cycles(sector: Sector, lanes: Lanes, lane: int, solution: Array) -> None:
    """Improve `solution` if `lane`, which holds its shot's weights, has a lowered edge weight."""
    changes, is_lowered = np.empty(len(sector.weights), np.int32), False
    for column in sector.edges:
        weight, bit = lanes.weights[column * LANES + lane], sector.first_column + column
        changes[column] = -weight if np.int64(solution[bit >> 6]) >> (bit & 63) & 1 else weight
        if weight < sector.weights[column]:
            is_lowered = True
            changes[column] *= weight > MIN_WEIGHT  # An erased edge favours neither side.
    while is_lowered:
        cycle = _find_lightest_cycle(sector, changes)
        if not cycle:
            return
        for column in cycle:
            bit, changes[column] = sector.first_column + column, -changes[column]
            solution[bit >> 6] ^= np.uint64(1 << (bit & 63))
