"""Stim's own error model, for the decoders that read its detector coordinates and tags."""

import re
from typing import Any

import numpy as np

from qpunet.simulation.circuit.instructions import format_items, read_items, remove_tags
from qpunet.simulation.circuit.scanner import parse_with_stim
from qpunet.simulation.circuit.text import normalize_circuit_text
from qpunet.simulation.decoding.bundles import encode_text
from qpunet.support.arrays import Array

_ERROR_LINE = re.compile(r"error(?:\[[^\]]*\])?\(([^)]*)\)")


def build_plugin_model(text: str) -> dict[str, Array]:
    """Return the model of a circuit as sinter would give it to a decoder, or raise `ValueError`."""
    try:
        error_model, fault_count = _analyze_errors(text, should_decompose=True), 0
    except ValueError:
        error_model = _analyze_errors(text, should_decompose=False)
        fault_count = error_model.num_errors
    return _encode_model(error_model) | {"hypergraph_fault_count": np.array([fault_count])}


def build_chromobius_model(text: str) -> dict[str, Array]:
    """Return the undecomposed model of an annotated color code, or raise `ValueError`."""
    error_model = _analyze_errors(text, should_decompose=False)
    for detector, coordinates in error_model.get_detector_coordinates().items():
        if len(coordinates) < 4 or coordinates[3] not in range(-1, 6):
            raise ValueError(
                f"detector {detector} has coordinates {coordinates}, expected a fourth with its "
                "basis and color (0 to 2 for X, 3 to 5 for Z, or -1 to ignore it)"
            )
    faults = (fault for fault in error_model.flattened() if fault.type == "error")
    defect_count = sum(fault.args_copy()[0] * len(fault.targets_copy()) for fault in faults)
    return _encode_model(error_model, is_likeliest_first=False) | {
        "defect_count": np.array([defect_count])
    }


def is_decomposable(text: str | bytes) -> bool:
    """Return whether Stim splits every fault of an input circuit into edges."""
    items = remove_tags(read_items(normalize_circuit_text(text)))
    try:
        _analyze_errors(format_items(items), should_decompose=True)
    except ValueError:
        return False
    return True


def _analyze_errors(text: str, *, should_decompose: bool) -> Any:
    return parse_with_stim(text).detector_error_model(
        decompose_errors=should_decompose, approximate_disjoint_errors=True
    )


def _encode_model(error_model: Any, *, is_likeliest_first: bool = True) -> dict[str, Array]:
    return {
        "node_detectors": np.arange(error_model.num_detectors, dtype=np.int32),
        "error_model": encode_text(_format_sorted_model(error_model, is_likeliest_first)),
    }


def _format_sorted_model(error_model: Any, is_likeliest_first: bool) -> str:
    """Of parallel faults, PyMatching keeps the first one's observables, Chromobius the last's."""

    def get_probability(line: str) -> float:
        return float(match[1]) if (match := _ERROR_LINE.match(line)) else 0.0

    lines = str(error_model.flattened()).split("\n")
    return "\n".join(sorted(lines, key=get_probability, reverse=is_likeliest_first))
