"""Chooses a configuration's decoder and builds the arrays that decoder nodes load.

Every model has these arrays, and those of its decoder:

    decoder: the decoder's name.
    options: JSON: the value of each of its options.
    node_detectors: int32: the detectors that the decoder reads. A defect indexes this array.
    target_flips: uint8, one per detector and then per observable: inverted before decoding.
"""

import dataclasses
import json
import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qpunet.simulation.circuit.model import Circuit, Parities
from qpunet.simulation.circuit.parser import parse_circuit
from qpunet.simulation.decoding.bundles import create_bundle, decode_text, encode_text
from qpunet.simulation.decoding.correlated.matcher import build_correlated_tables
from qpunet.simulation.decoding.correlated.model import build_weighted_model
from qpunet.simulation.decoding.correlations import build_correlated_model
from qpunet.simulation.decoding.decoders import create_refusal, load_decoder
from qpunet.simulation.decoding.detector_selection import find_heralds, remove_redundant_detectors
from qpunet.simulation.decoding.graph import (
    WEIGHT_SCALE,
    build_matching_graph,
    remove_likely_faults,
)
from qpunet.simulation.decoding.hypergraphs import MAX_ENTRY_COUNT, build_hypergraph_model
from qpunet.simulation.decoding.matchability import (
    has_dependent_heralded_edges,
    is_matchable,
    is_y_biased,
)
from qpunet.simulation.decoding.matching import build_matching_tables
from qpunet.simulation.decoding.matching.tables import MIN_LEVEL_COUNT
from qpunet.simulation.decoding.stim_models import (
    build_chromobius_model,
    build_plugin_model,
    is_decomposable,
)
from qpunet.simulation.error_model.decomposition import HyperedgeError, split_hyperedges
from qpunet.simulation.error_model.detector_model import (
    ErrorModel,
    build_error_model,
    propagate_deterministic,
)
from qpunet.spec.decoder_options import DECODER_NAMES, PLUGIN_PREFIX, DecoderOptions
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import InvalidInputError

_DENSE_DEFECT_FRACTION = 0.08
_DEEP_LEVEL_COUNT = 24
_MAX_DEEP_NODE_COUNT = 100_000
"""Deep tables take 3.3 KB a node."""

_CORRELATED_MATCHERS = ("matching-correlated", "pymatching-correlated")
_DEFAULT_OPTIONS = DecoderOptions()


class _Analysis(NamedTuple):
    """A distributed circuit with and without its redundant detectors, and the latter's parts."""

    circuit: Circuit
    reduced_circuit: Circuit
    parts: ErrorModel
    is_herald: Array
    has_dependent_edges: bool


def build_decoder_model(
    decoder_name: str,
    circuit: Circuit,
    export_text: Callable[[], str] | None = None,
    input_circuit: Circuit | None = None,
    *,
    input_text: str | bytes | None = None,
    options: DecoderOptions = _DEFAULT_OPTIONS,
    check_matchable: Callable[[Circuit], bool] = is_matchable,
    get_parts: Callable[[], ErrorModel] | None = None,
) -> dict[str, Array]:
    """Return a distributed circuit's decoder model, which is stored until its last batch.

    A circuit without observables has nothing to predict, and gets the decoder `none`.

    Args:
        export_text: returns `circuit` as Stim text. Required only for plug-ins and `chromobius`.
        input_circuit: the circuit before the cut. With it, `auto` also avoids matching where that
            would mispredict single faults of the code itself.
        input_text: its text. A correlated matcher accepts every cut of one that Stim decomposes.
        check_matchable: returns `is_matchable` of `input_circuit`, possibly from a cache.
        get_parts: returns the decomposed error model of `circuit`, likewise.

    Raises:
        RefusalError: the circuit has no error model, or the decoder cannot represent it.
    """
    is_plugin = decoder_name.startswith(PLUGIN_PREFIX)
    if not is_plugin and decoder_name not in DECODER_NAMES:
        raise InvalidInputError(f"decoder is {decoder_name!r}, expected one of {DECODER_NAMES}")
    if decoder_name == "none" or not len(circuit.observables):
        decoder_name, arrays = "none", {"node_detectors": np.zeros(0, np.int32)}
    elif is_plugin or decoder_name == "chromobius":
        if export_text is None:
            raise ValueError(f"decoder {decoder_name!r} needs export_text")
        propagate_deterministic(circuit)
        try:
            arrays = (build_plugin_model if is_plugin else build_chromobius_model)(export_text())
        except ValueError as error:
            raise create_refusal(decoder_name, error) from error
    else:
        decoder_name, arrays = _build_native_arrays(
            decoder_name, circuit, input_circuit, input_text, options, check_matchable, get_parts
        )
    target_count = len(circuit.detectors) + len(circuit.observables)
    arrays.setdefault("target_flips", np.zeros(target_count, np.uint8))
    arrays["options"] = encode_text(json.dumps(options.resolve_values(decoder_name)))
    return create_bundle(decoder=encode_text(decoder_name), **arrays)


def add_lookup_tables(model_arrays: ArrayBundle, thread_count: int = 1) -> dict[str, Array]:
    """Return the arrays of `decoder.bin` for a result of `build_decoder_model`.

    The matcher's tables are ten times the size of its graph, and integer functions of it, so each
    machine builds its own. `thread_count` changes only the time that this takes.
    """
    node_count = len(model_arrays["node_detectors"])
    if get_decoder_name(model_arrays) == "matching-correlated" and node_count:
        return {**model_arrays, **build_correlated_tables(model_arrays)}
    if get_decoder_name(model_arrays) != "matching" or not node_count:
        return dict(model_arrays)
    edges = (
        model_arrays["edge_nodes"],
        model_arrays["edge_weights"],
        model_arrays["edge_observables"],
    )
    level_count = choose_level_count(node_count, model_arrays["edge_weights"])
    return {**model_arrays, **build_matching_tables(node_count, *edges, level_count, thread_count)}


def choose_level_count(node_count: int, edge_weights: Array) -> int:
    """Give the matcher deep tables where defects are dense: journal/matcher-tuning.md."""
    counts = np.bincount(edge_weights)
    # About exp(-weight / WEIGHT_SCALE), in operations that round alike on every processor.
    odds = np.cumprod(np.full(len(counts), (2 * WEIGHT_SCALE - 1) / (2 * WEIGHT_SCALE + 1)))
    is_dense = 2 * math.fsum(counts * odds) > _DENSE_DEFECT_FRACTION * node_count
    return _DEEP_LEVEL_COUNT if is_dense and node_count <= _MAX_DEEP_NODE_COUNT else MIN_LEVEL_COUNT


def get_decoder_name(model_arrays: ArrayBundle) -> str:
    """Return the name of the decoder that `build_decoder_model` chose."""
    return decode_text(model_arrays["decoder"])


def _build_native_arrays(
    decoder_name: str,
    circuit: Circuit,
    input_circuit: Circuit | None,
    input_text: str | bytes | None,
    options: DecoderOptions,
    check_matchable: Callable[[Circuit], bool],
    get_parts: Callable[[], ErrorModel] | None,
) -> tuple[str, dict[str, Array]]:
    """Return the decoder that `decoder_name` resolves to, and its arrays."""
    parts = get_parts() if get_parts else None
    reduced_circuit, parts = remove_redundant_detectors(circuit, parts=parts)
    is_herald = _find_all_heralds(reduced_circuit, input_circuit or circuit)
    has_dependent_edges = bool(
        decoder_name in ("auto", "bp-ensemble")
        and input_circuit is not None
        and is_herald.any()
        and check_matchable(input_circuit)
        and has_dependent_heralded_edges(input_circuit)
    )
    analysis = _Analysis(circuit, reduced_circuit, parts, is_herald, has_dependent_edges)
    if (name := decoder_name) == "auto":
        name = _choose_decoder(analysis, input_circuit, check_matchable)
    try:
        arrays = _build_arrays(name, analysis, options)
    except HyperedgeError as error:
        if decoder_name == "auto":
            name, arrays = "bp-ensemble", _build_arrays("bp-ensemble", analysis, options)
        elif name in _CORRELATED_MATCHERS and input_text and is_decomposable(input_text):
            arrays = _build_correlated_arrays(name, analysis, is_strict=False)
        else:
            raise create_refusal(name, error) from error
    return name, arrays | {"defect_count": _count_defects(parts, arrays["node_detectors"])}


def _find_all_heralds(reduced_circuit: Circuit, input_circuit: Circuit) -> Array:
    """Mark the input's heralds, and the hardware's, which are the detectors beyond the input's."""
    offsets, records = dataclasses.astuple(reduced_circuit.detectors)
    offsets, count = offsets[: len(input_circuit.detectors) + 1], len(reduced_circuit.detectors)
    # A cut moves flags between slots, so they are found in the input.
    source = dataclasses.replace(input_circuit, detectors=Parities(offsets, records[: offsets[-1]]))
    return np.append(find_heralds(source), np.ones(count - len(source.detectors), np.bool_))


def _choose_decoder(
    analysis: _Analysis, input_circuit: Circuit | None, check_matchable: Callable[[Circuit], bool]
) -> str:
    """Apply the rule of `auto`. It judges the input circuit, so that its cuts share a decoder."""
    if input_circuit is not None and not check_matchable(input_circuit):
        return "bp-ensemble"
    if input_circuit is not None and (analysis.has_dependent_edges or is_y_biased(input_circuit)):
        whole = build_error_model(analysis.circuit, should_decompose=False)
        is_within_limit = len(whole.faults.elements) <= MAX_ENTRY_COUNT
        return "bp-ensemble" if is_within_limit else "matching-correlated"
    return "matching-correlated" if analysis.is_herald.any() else "matching"


def _build_arrays(name: str, analysis: _Analysis, options: DecoderOptions) -> dict[str, Array]:
    if name in ("matching", "pymatching"):
        edges, flips = remove_likely_faults(split_hyperedges(analysis.parts))
        return {"target_flips": flips, **build_matching_graph(edges)}
    if name in _CORRELATED_MATCHERS:
        return _build_correlated_arrays(name, analysis, is_strict=True)
    detectors = options.resolve_values(name)["detectors"]
    return build_hypergraph_model(
        analysis.circuit,
        analysis.is_herald,
        detectors,
        has_sectors=name == "bp-ensemble",
        prefers_whole=analysis.has_dependent_edges,
    )


def _build_correlated_arrays(name: str, analysis: _Analysis, is_strict: bool) -> dict[str, Array]:
    build = build_weighted_model if name == "matching-correlated" else build_correlated_model
    return build(analysis.reduced_circuit, analysis.is_herald, is_strict=is_strict)


def _count_defects(parts: ErrorModel, node_detectors: Array) -> Array:
    """Return about how many of `node_detectors` fire in a shot, with shape (1,)."""
    weights = np.repeat(
        np.minimum(parts.probabilities, 1 - parts.probabilities), parts.faults.sizes
    )
    rates = np.bincount(parts.faults.elements, weights, parts.detector_count)[node_detectors]
    return np.array([np.sum(rates / (1 + 2 * rates))])


def load_kernels() -> None:
    """Compile or load the kernels that only some decoders need."""
    circuit = parse_circuit("X_ERROR(0.1) 0\nM 0\nDETECTOR rec[-1]\nOBSERVABLE_INCLUDE(0) rec[-1]")
    build_decoder_model("pymatching-correlated", circuit)
    remove_redundant_detectors(parse_circuit("X_ERROR(0.1) 0\nM 0" + "\nDETECTOR rec[-1]" * 2))
    for name in ("bp-ensemble", "matching-correlated"):
        if predict := load_decoder(add_lookup_tables(build_decoder_model(name, circuit)), 1):
            predict(np.ones((1, 1), np.uint64))
