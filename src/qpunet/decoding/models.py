"""Chooses a configuration's decoder and builds the arrays that decoder nodes load.

Every model has these arrays, and those of its decoder:

    decoder: the decoder's name.
    node_detectors: int32: the detectors that the decoder reads. A defect indexes this array.
    target_flips: uint8, one per detector and then per observable: inverted before decoding.
"""

import dataclasses
import re
from collections.abc import Callable
from typing import Any

import numpy as np
import stim

from qpunet.arrays import Array, ArrayBundle
from qpunet.circuit.model import Circuit
from qpunet.circuit.parser import parse_circuit
from qpunet.circuit.text import normalize_circuit_text
from qpunet.decoding.bundles import create_bundle, decode_text, encode_text
from qpunet.decoding.correlations import build_correlated_model
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.detector_selection import (
    find_heralds,
    remove_redundant_detectors,
)
from qpunet.decoding.error_model import ErrorModel, build_error_model, propagate_deterministic
from qpunet.decoding.graph import build_check_matrix, build_matching_graph, remove_likely_faults
from qpunet.decoding.matchability import is_matchable, is_small
from qpunet.decoding.matching import build_matching_tables
from qpunet.errors import InvalidInputError, RefusalError
from qpunet.spec.decoder_options import DECODER_NAMES, PLUGIN_PREFIX

MAX_BPOSD_ENTRY_COUNT = 1 << 22
"""Every decoder node holds its own copy of ldpc's matrix, at about 200 bytes an entry."""

_ERROR_LINE = re.compile(r"error(?:\[[^\]]*\])?\(([^)]*)\)")


def build_decoder_model(
    decoder_name: str,
    circuit: Circuit,
    export_text: Callable[[], str] | None = None,
    input_circuit: Circuit | None = None,
    *,
    input_text: str | bytes | None = None,
) -> dict[str, Array]:
    """Return a distributed circuit's decoder model, which is stored until its last batch.

    A circuit without observables has nothing to predict, and gets the decoder `none`.

    Args:
        export_text: returns `circuit` as Stim text. Required only for plug-ins.
        input_circuit: the circuit before the cut. With it, `auto` also avoids matching where that
            would mispredict single faults of the code itself.
        input_text: its text. `pymatching-correlated` accepts every cut of one that Stim decomposes.

    Raises:
        RefusalError: the circuit has no error model, or the decoder cannot represent it.
    """
    is_plugin = decoder_name.startswith(PLUGIN_PREFIX)
    if not is_plugin and decoder_name not in DECODER_NAMES:
        raise InvalidInputError(f"decoder is {decoder_name!r}, expected one of {DECODER_NAMES}")
    if decoder_name == "none" or not len(circuit.observables):
        decoder_name, arrays = "none", {"node_detectors": np.zeros(0, np.int32)}
    elif is_plugin:
        if export_text is None:
            raise ValueError(f"decoder {decoder_name!r} needs export_text")
        arrays = _build_stim_arrays(decoder_name, circuit, export_text())
    else:
        decoder_name, arrays = _build_native_arrays(
            decoder_name, circuit, input_circuit, input_text
        )
    target_count = len(circuit.detectors) + len(circuit.observables)
    arrays.setdefault("target_flips", np.zeros(target_count, np.uint8))
    return create_bundle(decoder=encode_text(decoder_name), **arrays)


def add_lookup_tables(model_arrays: ArrayBundle) -> dict[str, Array]:
    """Return the arrays of `decoder.bin` for a result of `build_decoder_model`.

    The matcher's tables are ten times the size of its graph, and integer functions of it, so each
    machine builds its own.
    """
    node_count = len(model_arrays["node_detectors"])
    if get_decoder_name(model_arrays) != "matching" or not node_count:
        return dict(model_arrays)
    edges = [model_arrays[key] for key in ("edge_nodes", "edge_weights", "edge_observables")]
    return {**model_arrays, **build_matching_tables(node_count, *edges)}


def get_decoder_name(model_arrays: ArrayBundle) -> str:
    """Return the name of the decoder that `build_decoder_model` chose."""
    return decode_text(model_arrays["decoder"])


def _create_refusal(decoder_name: str, error: Exception) -> RefusalError:
    cause = str(error).splitlines()[0].rstrip(".")
    return RefusalError(
        f'decoder "{decoder_name}" cannot represent the error model: {cause}; use decoder = "auto"'
    )


def _build_native_arrays(
    decoder_name: str,
    circuit: Circuit,
    input_circuit: Circuit | None,
    input_text: str | bytes | None,
) -> tuple[str, dict[str, Array]]:
    """Return the decoder that `decoder_name` resolves to, and its arrays."""
    circuit, parts = remove_redundant_detectors(circuit)
    source = dataclasses.replace(input_circuit or circuit, detectors=circuit.detectors)
    is_herald = find_heralds(source)
    if is_auto := decoder_name == "auto":
        # The rule reads the input circuit, so that its cuts share a decoder.
        needs_test = is_small(source) or parts.has_hyperedges()
        if input_circuit and needs_test and not is_matchable(input_circuit):
            decoder_name = "bposd"
        elif is_herald.any():
            decoder_name = "pymatching-correlated"
        else:
            decoder_name = "matching"
    try:
        arrays = _build_arrays(decoder_name, circuit, parts, is_herald)
    except HyperedgeError as error:
        if is_auto:
            decoder_name, arrays = "bposd", _build_arrays("bposd", circuit, parts, is_herald)
        elif (
            decoder_name == "pymatching-correlated" and input_text and _is_decomposable(input_text)
        ):
            arrays = build_correlated_model(circuit, is_herald, is_strict=False)
        else:
            raise _create_refusal(decoder_name, error) from error
    return decoder_name, arrays | {"defect_count": _count_defects(parts, arrays["node_detectors"])}


def _is_decomposable(text: str | bytes) -> bool:
    try:
        _analyze_errors(normalize_circuit_text(text).decode(), should_decompose=True)
    except ValueError:
        return False
    return True


def _build_arrays(
    decoder_name: str, circuit: Circuit, parts: ErrorModel, is_herald: Array
) -> dict[str, Array]:
    if decoder_name == "pymatching-correlated":
        return build_correlated_model(circuit, is_herald, is_strict=True)
    if decoder_name in ("matching", "pymatching"):
        edges, flips = remove_likely_faults(split_hyperedges(parts))
        return {"target_flips": flips, **build_matching_graph(edges)}
    _check_bposd_size(parts)
    return _build_bposd_arrays(circuit)


def _count_defects(parts: ErrorModel, node_detectors: Array) -> Array:
    """Return about how many of `node_detectors` fire in a shot, with shape (1,)."""
    weights = np.repeat(
        np.minimum(parts.probabilities, 1 - parts.probabilities), parts.faults.sizes
    )
    rates = np.bincount(parts.faults.elements, weights, parts.detector_count)[node_detectors]
    return np.array([np.sum(rates / (1 + 2 * rates))])


def _check_bposd_size(model: ErrorModel) -> None:
    if (entry_count := len(model.faults.elements)) > MAX_BPOSD_ENTRY_COUNT:
        raise RefusalError(
            f"the error model has at least {entry_count:,} entries, and the limit for "
            f'decoder "bposd" is {MAX_BPOSD_ENTRY_COUNT:,}; use decoder = "none"'
        )


def _build_bposd_arrays(circuit: Circuit) -> dict[str, Array]:
    model = build_error_model(circuit, should_decompose=False)
    _check_bposd_size(model)
    model, flips = remove_likely_faults(model)
    return {"target_flips": flips, **build_check_matrix(model)}


def _build_stim_arrays(decoder_name: str, circuit: Circuit, text: str) -> dict[str, Array]:
    """Return Stim's error model over all detectors, as sinter would give it to the decoder."""
    propagate_deterministic(circuit)
    try:
        error_model, is_graphlike = _analyze_errors_for_plugin(text)
    except ValueError as error:
        raise _create_refusal(decoder_name, error) from error
    return {
        "node_detectors": np.arange(len(circuit.detectors), dtype=np.int32),
        "error_model": encode_text(_format_likeliest_first(error_model)),
        "hypergraph_fault_count": np.array([0 if is_graphlike else error_model.num_errors]),
    }


def _format_likeliest_first(error_model: Any) -> str:
    """PyMatching gives parallel edges the observables of the first, however unlikely it is."""

    def get_probability(line: str) -> float:
        return float(match[1]) if (match := _ERROR_LINE.match(line)) else 0.0

    lines = str(error_model.flattened()).split("\n")
    return "\n".join(sorted(lines, key=get_probability, reverse=True))


def _analyze_errors(text: str, *, should_decompose: bool) -> Any:
    return stim.Circuit(text).detector_error_model(
        decompose_errors=should_decompose, approximate_disjoint_errors=True
    )


def _analyze_errors_for_plugin(text: str) -> tuple[Any, bool]:
    """Return Stim's model, and whether it is decomposed."""
    try:
        return _analyze_errors(text, should_decompose=True), True
    except ValueError:
        return _analyze_errors(text, should_decompose=False), False


def load_kernels() -> None:
    """Compile or load the kernels that only some decoders need."""
    circuit = parse_circuit("X_ERROR(0.1) 0\nM 0\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-1]")
    build_decoder_model("pymatching-correlated", circuit)
