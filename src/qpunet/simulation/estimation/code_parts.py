"""Lists the parts of a circuit whose failure rates grow differently with the noise.

The *growth* of a logical path is the logarithm of the factor by which raised noise multiplies its
Bhattacharyya bound. A part with less growth than another can hold the rate and yet be absent where
splitting starts. Its length does not show that, because likely faults add almost no growth.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from qpunet.simulation.error_model.graphs import label_components
from qpunet.simulation.error_model.local_search import MAX_FAULT_COUNT
from qpunet.simulation.estimation.fault_model import FaultModel
from qpunet.simulation.estimation.path_graph import measure_fault_paths
from qpunet.simulation.estimation.random_numbers import compute_log
from qpunet.support.arrays import Array

MAX_CHECKED_DISTANCE = 36
"""Up to here, moves from planted paths check splitting. Only a gap then divides a component."""
_MIN_DISTANCE = 13
"""Planted paths count most of the rate of a smaller code."""
_GAP_RATIO, _GROWTH_RATIO = 1.1, 1.2
_LOG_GROWTH_STEP, _LOG_SIZE_STEP = 0.08, 0.7
"""Components that are equal within these steps form one part."""


class CodePart(NamedTuple):
    """Some faults (bool, by fault), and the most faults of a shortest logical path through one.

    Attributes:
        has_competing_faults: whether a site has several cases. Planted paths and listed chains
            miss a failure that needs the erasure of qubits which do not flip.
    """

    fault_mask: Array
    distance: float
    has_competing_faults: bool

    @property
    def needs_splitting(self) -> bool:
        return self.distance >= _MIN_DISTANCE or self.has_competing_faults


def list_code_parts(model: FaultModel, scale: float) -> Iterator[list[CodePart]]:
    """Yield the nested parts of each kind of component, the largest first, for noise `scale`."""
    nodes = model.list_bits(0, model.detector_stop)
    rows, components = nodes.list_rows(), label_components(nodes, model.detector_stop)
    distances, growths = measures = np.full((2, model.detector_stop), np.inf)
    for node_values, values in zip(measures, measure_fault_paths(model, scale), strict=True):
        np.minimum.at(node_values, nodes.elements, values[rows])
    flips = model.list_bits(model.observable_start, 64 * len(model.base_row)).sizes > 0
    relevant = np.unique(components[nodes.elements[flips[rows]]])
    is_competing = model.find_competing_faults()
    is_large = np.bincount(components)[relevant] >= _MIN_DISTANCE - 1
    has_competing = np.isin(relevant, components[nodes.elements[is_competing[rows]]])

    def build_part(node_mask: Array) -> CodePart:
        finite = distances[node_mask & (distances < np.inf)]
        fault_mask = nodes.count_marked(node_mask[nodes.elements]) > 0
        return CodePart(
            fault_mask, finite.max(initial=0) or np.inf, bool(is_competing[fault_mask].any())
        )

    kinds: dict[tuple[int, int], list[int]] = {}
    for component in relevant[is_large | has_competing]:
        is_member = components == component
        part, growth = build_part(is_member), growths[is_member].min()
        if growth == np.inf:  # Listed chains cover a small code without paths.
            growth = model.intensities[part.fault_mask].min()
            if is_member.sum() < MAX_FAULT_COUNT and not part.has_competing_faults:
                continue
        if part.needs_splitting:
            key = (
                int(compute_log(growth + 1e-300) // _LOG_GROWTH_STEP),
                int(compute_log(float(part.fault_mask.sum())) // _LOG_SIZE_STEP),
            )
            kinds.setdefault(key, []).append(component)
    for members in kinds.values():
        is_member = np.isin(components, members)
        parts = [build_part(is_member)] if len(members) < len(relevant) else []
        is_member &= growths < np.inf
        bounds = _list_growth_bounds(growths[is_member], distances[is_member])
        parts += [build_part(is_member & (growths <= bound)) for bound in reversed(bounds)]
        yield [part for part in parts if part.needs_splitting]


def _list_growth_bounds(growths: Array, distances: Array) -> list[float]:
    """Return the ascending growths of nodes after which those of another code begin."""
    values, firsts = np.unique(growths, return_index=True)
    bounds, first = [], values.min(initial=np.inf)
    for previous, value, distance in zip(values, values[1:], distances[firsts[1:]], strict=False):
        is_unchecked = distance > MAX_CHECKED_DISTANCE and value > _GROWTH_RATIO * first
        if is_unchecked or value > _GAP_RATIO * previous:
            bounds.append(previous)
            first = value
    return bounds
