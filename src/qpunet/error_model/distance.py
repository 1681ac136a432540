"""The graph-like distance of a circuit."""

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit.model import Circuit
from qpunet.error_model.detector_model import build_error_model
from qpunet.kernels.jit import kernel
from qpunet.kernels.set_table import SetTable

_NO_CYCLE = 1 << 30


def compute_graphlike_distance(circuit: Circuit) -> int | None:
    """Return the fewest faults that flip an observable and no detector, or None if none do.

    Only faults that flip at most two detectors count, as in Stim's `shortest_graphlike_error`, so
    the result is an upper bound on the circuit distance.

    Raises:
        RefusalError: a detector or observable is not deterministic.
    """
    model = build_error_model(circuit, should_decompose=False)
    model = model.select(np.flatnonzero(model.list_detectors().sizes <= 2))
    detectors = model.list_detectors()
    # Node 0 is the boundary, which most logical errors pass through. Searches start there.
    ends = np.zeros((detectors.set_count, 2), np.int32)
    rows = detectors.list_rows()
    ends[rows, np.arange(len(rows)) - detectors.offsets[rows]] = detectors.elements + 1
    order = np.argsort(ends.ravel(), kind="stable")
    degrees = np.bincount(ends.ravel(), minlength=model.detector_count + 1)
    neighbors = SetTable.from_sizes(degrees, ends[:, ::-1].ravel()[order])
    masks = model.pack_observables()
    distance = _NO_CYCLE
    for observable in range(model.observable_count):
        flips = (masks[:, observable // 64] >> np.uint64(observable % 64)).astype(np.uint8) & 1
        sources = np.unique(ends[flips == 1].min(axis=1))
        distance = _find_odd_cycle(neighbors, flips[order // 2], sources, distance)
    return None if distance == _NO_CYCLE else distance


@kernel
def _find_odd_cycle(neighbors: SetTable, arc_flips: Array, sources: Array, best: int) -> int:
    """Return the length of the shortest odd cycle through one of `sources`, if under `best`.

    Each breadth-first search labels a node with the parity of its tree path. An arc that disagrees
    with the labels closes an odd cycle. A finished source leaves the graph.
    """
    node_count = len(neighbors.offsets) - 1
    depths = np.full(node_count, -1, np.int32)
    parities = np.zeros(node_count, np.uint8)
    queue = np.empty(node_count, np.int32)
    for source in sources:
        queue[0], depths[source], parities[source] = source, 0, 0
        head, tail = 0, 1
        while head < tail and 2 * depths[queue[head]] + 1 < best:
            node = queue[head]
            head += 1
            for arc in range(neighbors.offsets[node], neighbors.offsets[node + 1]):
                neighbor, parity = neighbors.elements[arc], parities[node] ^ arc_flips[arc]
                if depths[neighbor] < 0:
                    depths[neighbor], parities[neighbor] = depths[node] + 1, parity
                    queue[tail] = neighbor
                    tail += 1
                elif parities[neighbor] != parity:
                    best = min(best, depths[node] + depths[neighbor] + 1)
        for index in range(tail):
            depths[queue[index]] = -1
        depths[source] = _NO_CYCLE
    return best
