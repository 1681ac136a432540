"""Builds the models of the decoders that take hyperedges, on the detectors that they need."""

import dataclasses

import numpy as np
import scipy.sparse

from qpunet.simulation.circuit import model
from qpunet.simulation.circuit.model import Circuit
from qpunet.simulation.decoding.detector_selection import (
    clear_detectors,
    remove_redundant_detectors,
)
from qpunet.simulation.decoding.ensemble.sectors import build_sectors, project_faults
from qpunet.simulation.decoding.graph import (
    build_check_matrix,
    keep_connected_faults,
    remove_likely_faults,
)
from qpunet.simulation.decoding.heralded_faults import scale_exclusive_faults
from qpunet.simulation.error_model.detector_model import ErrorModel, build_error_model
from qpunet.simulation.error_model.graphs import label_components
from qpunet.support.arrays import Array
from qpunet.support.errors import RefusalError

MAX_ENTRY_COUNT = 1 << 22
"""Every decoder node holds its own copy of a matrix, at up to 200 bytes an entry."""

_MIN_SIZE_RATIO = 5
"""Under code-capacity or Y-biased noise, all detectors have at most 4 times the entries of the
connected ones, and the others hold much of the information. Under circuit noise it is about 10."""

_MAX_UNSPLIT_ENTRY_COUNT = 1 << 11
_MAX_UNRESTRICTED_ENTRY_COUNT = 1 << 15
"""Up to these sizes a whole model is cheap: for `bp-ensemble`, and for a library."""


def build_hypergraph_model(
    circuit: Circuit,
    is_herald: Array,
    detectors: str,
    *,
    has_sectors: bool,
    prefers_whole: bool = False,
) -> dict[str, Array]:
    """Return `target_flips` and the result of `build_sectors` or `build_check_matrix`.

    The latter comes with `node_is_herald` (uint8) if the circuit has heralds.

    Args:
        detectors: "all", "connected" (heralds, and the components of observables) or "auto".
            Where "auto" finds the other detectors costly, it makes them a sector of their own if
            `has_sectors`, and drops them otherwise.
        prefers_whole: whether "auto" finds no model within `MAX_ENTRY_COUNT` costly. Sectors lose
            the correlations between the edges of one herald.

    Raises:
        RefusalError: the model exceeds `MAX_ENTRY_COUNT`.
    """
    circuit, parts = remove_redundant_detectors(circuit, keeps_global_sums=True)
    _check_size(parts)
    labels = _label_parts(circuit, is_herald)
    is_connected = np.isin(labels, labels[parts.detector_count :])
    whole = build_error_model(circuit, should_decompose=False)
    groups = _group_observables(whole, labels) if has_sectors else [is_connected]
    sector, _ = project_faults(whole, groups[0], whole.probabilities)
    max_entry_count = max(
        _MAX_UNSPLIT_ENTRY_COUNT if has_sectors else _MAX_UNRESTRICTED_ENTRY_COUNT,
        _MIN_SIZE_RATIO * len(sector.list_detectors().elements),
    )
    is_costly = detectors == "auto" and len(whole.list_detectors().elements) > max_entry_count
    is_costly &= not prefers_whole or len(whole.faults.elements) > MAX_ENTRY_COUNT
    if detectors == "connected" or (is_costly and not has_sectors):
        circuit = clear_detectors(circuit, ~(is_connected[: parts.detector_count] | is_herald))
        whole = build_error_model(circuit, should_decompose=False)
    _check_size(sector if is_costly else whole)
    whole = scale_exclusive_faults(circuit, whole, is_herald)
    faults, flips = remove_likely_faults(whole)
    if not has_sectors:
        matrix = build_check_matrix(faults)
        if is_herald.any():
            is_herald = is_herald.copy()  # A fault with p > 1/2 inverts its heralds.
            is_herald[
                whole.select(np.flatnonzero(whole.probabilities > 0.5)).list_detectors().elements
            ] = False
            matrix["node_is_herald"] = is_herald[matrix["node_detectors"]].view(np.uint8)
        return {"target_flips": flips, **matrix}
    if not is_costly:
        groups = [~np.pad(is_herald, (0, faults.observable_count))]
    faults, _ = keep_connected_faults(faults)
    return {"target_flips": flips, **build_sectors(faults, groups, is_herald)}


def _group_observables(whole: ErrorModel, labels: Array) -> list[Array]:
    """Return masks of targets: components with observables that share no fault, then the others."""
    faults = whole.faults
    incidence = scipy.sparse.csr_matrix(
        (np.ones(len(faults.elements)), labels[faults.elements], faults.offsets),
        (faults.set_count, len(labels)),
    )
    neighbours = (incidence.T @ incidence).tolil().rows
    first_labels: set[int] = set()
    for label in labels[whole.detector_count :].tolist():
        if first_labels.isdisjoint(neighbours[label]):
            first_labels.add(label)
    is_first = np.isin(labels, list(first_labels))
    is_second = np.isin(labels, labels[whole.detector_count :]) & ~is_first
    return [is_first, is_second] if is_second.any() else [is_first]


def _label_parts(circuit: Circuit, is_herald: Array) -> Array:
    """Return each target's component when the X and Z parts of faults count apart.

    In a CSS code a component has the detectors and observables of one basis.
    """
    # Each target of a correlated error counts as a channel, whose Y error then splits.
    operations = circuit.operations.copy()
    is_target = operations["kind"] == model.CORRELATED_TARGET
    operations["kind"][is_target] = model.NOISE1
    operations["argument"][is_target] = operations["code"][is_target]
    operations["argument"][is_target] += len(circuit.channels1) - 1
    circuit = dataclasses.replace(
        clear_detectors(circuit, is_herald),
        operations=operations,
        channels1=np.vstack((circuit.channels1, np.eye(4)[1:] / 4)),
    )
    parts, _ = remove_likely_faults(build_error_model(circuit, should_decompose=True))
    return label_components(parts.faults, parts.detector_count + parts.observable_count)


def _check_size(error_model: ErrorModel) -> None:
    if (entry_count := len(error_model.faults.elements)) > MAX_ENTRY_COUNT:
        raise RefusalError(
            f"the error model has at least {entry_count:,} entries, and the limit for a decoder "
            f'of hypergraphs is {MAX_ENTRY_COUNT:,}; use decoder = "none"'
        )
