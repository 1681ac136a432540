"""Chooses a configuration's decoder and builds the arrays that decoder nodes load.

Every model has these arrays, and those of its decoder:

    decoder: the decoder's name.
    node_detectors: int32: the detectors that the decoder reads. A defect indexes this array.
    target_flips: uint8, one per detector and then per observable: inverted before decoding.
"""

import re
from collections.abc import Callable
from typing import Any

import numpy as np
import stim

from qpunet.arrays import Array, ArrayBundle
from qpunet.circuit.model import Circuit
from qpunet.decoding.bundles import create_bundle, decode_text, encode_text
from qpunet.decoding.decoders import compile_correlated_matching
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.error_model import ErrorModel, build_error_model, propagate_deterministic
from qpunet.decoding.graph import build_check_matrix, build_matching_graph, remove_likely_faults
from qpunet.decoding.matchability import is_matchable, is_small
from qpunet.decoding.matching import build_matching_tables
from qpunet.decoding.plugins import find_plugin
from qpunet.errors import InvalidInputError, RefusalError
from qpunet.spec.configuration import DECODER_NAMES, PLUGIN_PREFIX

MAX_BPOSD_ENTRY_COUNT = 1 << 22
"""Every decoder node holds its own copy of ldpc's matrix, at about 200 bytes an entry."""

_ERROR_LINE = re.compile(r"error(?:\[[^\]]*\])?\(([^)]*)\)")


def build_decoder_model(
    decoder_name: str,
    circuit: Circuit,
    export_text: Callable[[], str] | None = None,
    input_circuit: Circuit | None = None,
) -> dict[str, Array]:
    """Return a distributed circuit's decoder model, which is stored until its last batch.

    A circuit without observables has nothing to predict, and gets the decoder `none`.

    Args:
        export_text: returns `circuit` as Stim text. Required only for the decoders that take a
            `stim.DetectorErrorModel`: `pymatching-correlated` and plug-ins.
        input_circuit: the circuit before the cut. With it, `auto` also avoids matching where that
            would mispredict single faults of the code itself.

    Raises:
        RefusalError: the circuit has no error model, the decoder cannot represent it, or the
            decoder is a plug-in that is not installed.
    """
    is_plugin = decoder_name.startswith(PLUGIN_PREFIX)
    if is_plugin:
        find_plugin(decoder_name.removeprefix(PLUGIN_PREFIX))
    elif decoder_name not in DECODER_NAMES:
        raise InvalidInputError(f"decoder is {decoder_name!r}, expected one of {DECODER_NAMES}")
    if decoder_name == "none" or not len(circuit.observables):
        decoder_name, arrays = "none", {"node_detectors": np.zeros(0, np.int32)}
    elif is_plugin or decoder_name == "pymatching-correlated":
        if export_text is None:
            raise ValueError(f"decoder {decoder_name!r} needs export_text")
        arrays = _build_stim_arrays(decoder_name, circuit, export_text())
    else:
        decoder_name, arrays = _build_native_arrays(decoder_name, circuit, input_circuit)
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
    decoder_name: str, circuit: Circuit, input_circuit: Circuit | None
) -> tuple[str, dict[str, Array]]:
    """Return the decoder that `decoder_name` resolves to, and its arrays."""
    if decoder_name == "bposd":
        return decoder_name, _build_bposd_arrays(circuit)
    is_auto = decoder_name == "auto"
    model = build_error_model(circuit, should_decompose=True)
    if (
        not is_auto
        or input_circuit is None
        or not (is_small(input_circuit) or model.has_hyperedges())
        or is_matchable(input_circuit)
    ):
        try:
            edges, flips = remove_likely_faults(split_hyperedges(model))
            arrays = {"target_flips": flips, **build_matching_graph(edges)}
            return "matching" if is_auto else decoder_name, arrays
        except HyperedgeError as error:
            if not is_auto:
                raise _create_refusal(decoder_name, error) from error
    _check_bposd_size(model)
    return "bposd", _build_bposd_arrays(circuit)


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
        if decoder_name == "pymatching-correlated":
            error_model = _analyze_errors(text, should_decompose=True)
            compile_correlated_matching(error_model)  # Refuse here what a node could not load.
        else:
            error_model = _analyze_errors_for_plugin(text)
    except ValueError as error:
        raise _create_refusal(decoder_name, error) from error
    return {
        "node_detectors": np.arange(len(circuit.detectors), dtype=np.int32),
        "error_model": encode_text(_format_likeliest_first(error_model)),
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


def _analyze_errors_for_plugin(text: str) -> Any:
    try:
        return _analyze_errors(text, should_decompose=True)
    except ValueError:
        return _analyze_errors(text, should_decompose=False)
