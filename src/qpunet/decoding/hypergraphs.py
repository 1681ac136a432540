"""Builds the models of the decoders that take hyperedges, on the detectors that they need."""

import dataclasses

import numpy as np

from qpunet.arrays import Array
from qpunet.circuit import model
from qpunet.circuit.model import Circuit
from qpunet.decoding.detector_selection import clear_detectors, remove_redundant_detectors
from qpunet.decoding.ensemble.sectors import build_sectors
from qpunet.decoding.error_model import ErrorModel, build_error_model
from qpunet.decoding.graph import build_check_matrix, find_connected_detectors, remove_likely_faults
from qpunet.errors import RefusalError

MAX_ENTRY_COUNT = 1 << 22
"""Every decoder node holds its own copy of a matrix, at up to 200 bytes an entry."""

_MIN_SIZE_RATIO = 5
"""Under code-capacity or Y-biased noise, all detectors have at most 4 times the entries of the
connected ones, and the others hold much of the information. Under circuit noise it is over 10."""

_MAX_UNSPLIT_ENTRY_COUNT = 1 << 11
_MAX_UNRESTRICTED_ENTRY_COUNT = 1 << 15
"""Up to these sizes a whole model is cheap: for `bp-ensemble`, and for a library."""


def build_hypergraph_model(
    circuit: Circuit, is_herald: Array, detectors: str, *, has_sectors: bool
) -> dict[str, Array]:
    """Return `target_flips` and the result of `build_sectors` or `build_check_matrix`.

    Args:
        detectors: "all", "connected" (see `_find_observable_sector`; heralds stay too) or "auto".
            Where "auto" finds the other detectors costly, it makes them a sector of their own if
            `has_sectors`, and drops them otherwise.

    Raises:
        RefusalError: the model exceeds `MAX_ENTRY_COUNT`.
    """
    circuit, parts = remove_redundant_detectors(circuit, keeps_global_sums=True)
    _check_size(parts)
    is_connected = _find_observable_sector(circuit, is_herald)
    whole, restricted = (
        build_error_model(variant, should_decompose=False)
        for variant in (circuit, clear_detectors(circuit, ~(is_connected | is_herald)))
    )
    max_entry_count = max(
        _MAX_UNSPLIT_ENTRY_COUNT if has_sectors else _MAX_UNRESTRICTED_ENTRY_COUNT,
        _MIN_SIZE_RATIO * _count_unheralded_entries(restricted, is_herald),
    )
    is_costly = detectors == "auto" and len(whole.faults.elements) > max_entry_count
    if detectors == "connected" or (is_costly and not has_sectors):
        whole = restricted
    _check_size(restricted if is_costly else whole)
    faults, flips = remove_likely_faults(whole)
    if not has_sectors:
        return {"target_flips": flips, **build_check_matrix(faults)}
    is_needed = find_connected_detectors(faults)
    faults = faults.select(
        np.flatnonzero(is_needed[faults.faults.elements[faults.faults.offsets[:-1]]])
    )
    is_last = is_connected if is_costly else ~is_herald
    return {"target_flips": flips, **build_sectors(faults, is_last, is_herald)}


def _find_observable_sector(circuit: Circuit, is_herald: Array) -> Array:
    """Return, by detector, whether the X and Z parts of faults join it to an observable flip.

    In a CSS code these are the detectors of the observables' basis.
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
    return find_connected_detectors(parts)


def _count_unheralded_entries(error_model: ErrorModel, is_herald: Array) -> int:
    detectors = error_model.list_detectors()
    is_unheralded = detectors.count_marked(is_herald[detectors.elements]) == 0
    return int(error_model.faults.sizes[is_unheralded].sum())


def _check_size(error_model: ErrorModel) -> None:
    if (entry_count := len(error_model.faults.elements)) > MAX_ENTRY_COUNT:
        raise RefusalError(
            f"the error model has at least {entry_count:,} entries, and the limit for a decoder "
            f'of hypergraphs is {MAX_ENTRY_COUNT:,}; use decoder = "none"'
        )
