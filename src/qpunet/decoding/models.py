"""Chooses a configuration's decoder and builds the arrays that decoder nodes load.

Every model has these arrays, and those of its decoder:

    decoder: the decoder's name.
    node_detectors: int32: the detectors that the decoder reads. A defect indexes this array.
    target_flips: uint8, one per detector and then per observable: inverted before decoding.
"""

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.circuit.model import Circuit
from qpunet.decoding.bundles import create_bundle, decode_text, encode_text
from qpunet.decoding.decomposition import HyperedgeError, split_hyperedges
from qpunet.decoding.error_model import ErrorModel, build_error_model
from qpunet.decoding.graph import build_check_matrix, build_matching_graph, remove_likely_faults
from qpunet.decoding.matching import build_matching_tables
from qpunet.decoding.plugins import find_plugin
from qpunet.errors import InvalidInputError, RefusalError
from qpunet.spec.configuration import DECODER_NAMES, PLUGIN_PREFIX

AUTO_MATCHING_DECODER = "pymatching"
"""What `auto` chooses for a model that matching can represent."""


def build_decoder_model(decoder_name: str, circuit: Circuit) -> dict[str, Array]:
    """Return the arrays of `decoder.bin` for a distributed circuit.

    A circuit without observables has nothing to predict, and gets the decoder `none`.

    Raises:
        RefusalError: the circuit has no error model, the decoder cannot represent it, or the
            decoder is a plug-in that is not installed.
    """
    if decoder_name.startswith(PLUGIN_PREFIX):
        find_plugin(decoder_name.removeprefix(PLUGIN_PREFIX))
    elif decoder_name not in DECODER_NAMES:
        raise InvalidInputError(f"decoder is {decoder_name!r}, expected one of {DECODER_NAMES}")
    if decoder_name == "none" or not len(circuit.observables):
        return _create_model("none", circuit, node_detectors=np.zeros(0, np.int32))
    if decoder_name.startswith(PLUGIN_PREFIX):
        return _build_plugin_model(decoder_name, circuit)
    if decoder_name == "bposd":
        return _build_bposd_model(circuit)
    is_auto = decoder_name == "auto"
    try:
        model = build_error_model(circuit, should_decompose=True)
        model = split_hyperedges(model, allow_ambiguous=not is_auto)
    except HyperedgeError as error:
        if is_auto:
            return _build_bposd_model(circuit)
        raise RefusalError(
            f'decoder "{decoder_name}" cannot represent the error model: {error}; '
            'use decoder = "bposd" or "auto"'
        ) from error
    return _build_matching_model(AUTO_MATCHING_DECODER if is_auto else decoder_name, circuit, model)


def get_decoder_name(model_arrays: ArrayBundle) -> str:
    """Return the name of the decoder that `build_decoder_model` chose."""
    return decode_text(model_arrays["decoder"])


def format_error_model(model: ErrorModel) -> str:
    """Return `model` as the text of a `stim.DetectorErrorModel`."""
    names = [f"D{index}" for index in range(model.detector_count)]
    names += [f"L{index}" for index in range(model.observable_count)]
    components = {
        component: " ".join([names[target] for target in model.components.get_set(component)])
        for component in np.unique(model.mechanisms.elements).tolist()
    }
    parts = [components[component] for component in model.mechanisms.elements.tolist()]
    offsets = model.mechanisms.offsets.tolist()
    lines = [
        f"error({probability!r}) {' ^ '.join(parts[offsets[index] : offsets[index + 1]])}"
        for index, probability in enumerate(model.probabilities.tolist())
        if probability > 0 and offsets[index] < offsets[index + 1]
    ]
    lines += [f"detector {name}" for name in names[: model.detector_count][-1:]]
    lines += [f"logical_observable {name}" for name in names[model.detector_count :][-1:]]
    return "\n".join(lines)


def _create_model(decoder_name: str, circuit: Circuit, **arrays: Array) -> dict[str, Array]:
    target_count = len(circuit.detectors) + len(circuit.observables)
    arrays.setdefault("target_flips", np.zeros(target_count, np.uint8))
    return create_bundle(decoder=encode_text(decoder_name), **arrays)


def _get_text_arrays(model: ErrorModel) -> dict[str, Array]:
    return {
        "node_detectors": np.arange(model.detector_count, dtype=np.int32),
        "error_model": encode_text(format_error_model(model)),
    }


def _build_matching_model(name: str, circuit: Circuit, model: ErrorModel) -> dict[str, Array]:
    model, target_flips = remove_likely_faults(model)
    if name == "pymatching-correlated":
        # Every detector matters here. PyMatching rejects components without detectors.
        is_detectable = (model.count_detectors() > 0)[model.mechanisms.elements]
        mechanisms = model.mechanisms.keep_elements(is_detectable)
        arrays = _get_text_arrays(model._replace(mechanisms=mechanisms))
    else:
        arrays = build_matching_graph(model)
    if name == "matching" and (node_count := len(arrays["node_detectors"])):
        edges = [arrays.pop(key) for key in ("edge_nodes", "edge_weights", "edge_observables")]
        arrays |= build_matching_tables(node_count, *edges)
    return _create_model(name, circuit, target_flips=target_flips, **arrays)


def _build_bposd_model(circuit: Circuit) -> dict[str, Array]:
    model, target_flips = remove_likely_faults(build_error_model(circuit, should_decompose=False))
    return _create_model("bposd", circuit, target_flips=target_flips, **build_check_matrix(model))


def _build_plugin_model(name: str, circuit: Circuit) -> dict[str, Array]:
    """Like sinter, give a plug-in the decomposed model if there is one, else the plain model."""
    try:
        model = build_error_model(circuit, should_decompose=True)
        model = split_hyperedges(model, allow_ambiguous=True)
    except HyperedgeError:
        model = build_error_model(circuit, should_decompose=False)
    return _create_model(name, circuit, **_get_text_arrays(model))
