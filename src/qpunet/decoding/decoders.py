"""The decoders, behind one interface. Each imports its library when it is first used."""

import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding.bundles import decode_text
from qpunet.decoding.matching import Matcher
from qpunet.decoding.packed_rows import convert_to_bytes, convert_to_words, list_defects
from qpunet.decoding.plugins import find_plugin
from qpunet.decoding.set_table import SetTable
from qpunet.decoding.syndrome_cache import MAX_NODE_COUNT, SyndromeCache
from qpunet.errors import QpunetError

Predict = Callable[[Array], Array]
"""Maps syndromes (uint64, shape (shot_count, ceil(node_count / 64))) to observable flips (uint64,
shape (shot_count, ceil(observable_count / 64))). A further column, where present, is nonzero for
shots to discard."""

BPOSD_OPTIONS = {
    "bp_method": "minimum_sum",
    "ms_scaling_factor": 0.625,
    "schedule": "serial",
    "max_iter": 10,
}
BPOSD_ORDER = 7
MAX_SWEEP_COLUMNS = 1 << 13
"""ldpc's combination sweep (OSD-CS) takes memory and time quadratic in the number of columns."""


def load_decoder(model: ArrayBundle, observable_count: int) -> Predict | None:
    """Return the decoder of a `decoder.bin`, or None if it never predicts a flip."""
    name, _, plugin_name = decode_text(model["decoder"]).partition(":")
    node_count = len(model["node_detectors"])
    if plugin_name:
        # A plug-in may keep state, or predict a flip without a defect, so it sees every shot.
        return _load_plugin(plugin_name, model, observable_count)
    if not node_count:
        return None
    predict = _LOADERS[name](model, observable_count)
    if node_count > MAX_NODE_COUNT:
        return predict
    return SyndromeCache(predict, _count_words(node_count), _count_words(observable_count)).predict


def check_installed(model: ArrayBundle) -> None:
    """Raise `RefusalError` unless this machine has the library of the model's decoder."""
    if plugin_name := decode_text(model["decoder"]).partition(":")[2]:
        find_plugin(plugin_name)


def _count_words(bit_count: int) -> int:
    return -(-bit_count // 64)


def _load_error_model(model: ArrayBundle) -> Any:
    import stim

    return stim.DetectorErrorModel(decode_text(model["error_model"]))


def _load_matcher(model: ArrayBundle, _observable_count: int) -> Predict:
    matcher = Matcher(model)
    return lambda syndromes: matcher.decode(*list_defects(syndromes))[0]


def _wrap_pymatching(matching: Any, observable_count: int, *, is_correlated: bool) -> Predict:
    def predict(syndromes: Array) -> Array:
        flips = matching.decode_batch(
            convert_to_bytes(syndromes, matching.num_detectors),
            bit_packed_shots=True,
            bit_packed_predictions=True,
            enable_correlations=is_correlated,
        )
        return convert_to_words(flips, observable_count)

    return predict


def _load_pymatching(model: ArrayBundle, observable_count: int) -> Predict:
    from qpunet.decoding.matching.fallback import build_pymatching

    edges = model["edge_nodes"], model["edge_weights"], model["edge_observables"]
    matching = build_pymatching(len(model["node_detectors"]), *edges)
    return _wrap_pymatching(matching, observable_count, is_correlated=False)


def _load_correlated_pymatching(model: ArrayBundle, observable_count: int) -> Predict:
    from pymatching import Matching

    matching = Matching.from_detector_error_model(
        _load_error_model(model), enable_correlations=True
    )
    return _wrap_pymatching(matching, observable_count, is_correlated=True)


def _load_bposd(model: ArrayBundle, _observable_count: int) -> Predict:
    from ldpc.bposd_decoder import BpOsdDecoder

    node_count = len(model["node_detectors"])
    columns = SetTable(model["column_offsets"], model["column_nodes"])
    decoder = BpOsdDecoder(
        columns.to_matrix(node_count).T,
        error_channel=model["column_probabilities"].tolist(),
        osd_method="OSD_CS" if columns.set_count <= MAX_SWEEP_COLUMNS else "OSD_E",
        # The order counts columns outside a basis, and ldpc does not check that it has so many.
        osd_order=min(BPOSD_ORDER, max(columns.set_count - node_count, 0)),
        **BPOSD_OPTIONS,
    )
    observables = model["column_observables"]

    def predict(syndromes: Array) -> Array:
        flips = np.zeros((len(syndromes), observables.shape[1]), np.uint64)
        for shot in np.flatnonzero(syndromes.any(axis=1)):
            packed = syndromes[shot].view(np.uint8)
            faults = decoder.decode(np.unpackbits(packed, count=node_count, bitorder="little"))
            flips[shot] = np.bitwise_xor.reduce(observables[faults != 0])
        return flips

    return predict


def _load_plugin(name: str, model: ArrayBundle, observable_count: int) -> Predict:
    decode = _compile_plugin(find_plugin(name).load()(), _load_error_model(model))
    byte_count = -(-observable_count // 8)

    def predict(syndromes: Array) -> Array:
        events = convert_to_bytes(syndromes, len(model["node_detectors"]))
        output = np.asarray(decode(events))
        # As in sinter, one more byte marks the shots to discard.
        shapes = [(len(events), byte_count), (len(events), byte_count + 1)]
        if output.dtype != np.uint8 or output.shape not in shapes:
            raise QpunetError(
                f"decoder plug-in {name!r} returned {output.dtype} of shape {output.shape}, "
                f"expected uint8 of shape {shapes[0]}"
            )
        flips = convert_to_words(output[:, :byte_count], observable_count)
        return np.column_stack((flips, output[:, byte_count:]))

    return predict


def _compile_plugin(decoder: Any, error_model: Any) -> Callable[[Array], Any]:
    """Return a function from b8 detection events to b8 predictions, for a `sinter.Decoder`."""
    try:
        compiled = decoder.compile_decoder_for_dem(dem=error_model)
    except NotImplementedError:
        return lambda events: _decode_via_files(decoder, error_model, events)
    return lambda events: compiled.decode_shots_bit_packed(bit_packed_detection_event_data=events)


def _decode_via_files(decoder: Any, error_model: Any, events: Array) -> Array:
    with tempfile.TemporaryDirectory(prefix="qpunet-decoder-") as name:
        model_path, input_path, output_path = (
            Path(name, file_name) for file_name in ("model.dem", "events.b8", "flips.b8")
        )
        error_model.to_file(model_path)
        events.tofile(input_path)
        decoder.decode_via_files(
            num_shots=len(events),
            num_dets=error_model.num_detectors,
            num_obs=error_model.num_observables,
            dem_path=model_path,
            dets_b8_in_path=input_path,
            obs_predictions_b8_out_path=output_path,
            tmp_dir=Path(name),
        )
        return np.fromfile(output_path, np.uint8).reshape(len(events), -1)


_LOADERS: dict[str, Callable[[ArrayBundle, int], Predict]] = {
    "matching": _load_matcher,
    "pymatching": _load_pymatching,
    "pymatching-correlated": _load_correlated_pymatching,
    "bposd": _load_bposd,
}
