"""Finds and runs the `sinter.Decoder` plug-ins that the operator has installed."""

import importlib
import math
import tempfile
from collections.abc import Callable
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any

import numpy as np

from qpunet.simulation.decoding.bundles import Predict, load_error_model
from qpunet.simulation.decoding.packed_rows import convert_to_bytes, convert_to_words
from qpunet.spec.optional_decoders import (
    ENTRY_POINT_GROUP,
    PLUGIN_PREFIX,
    OptionalDecoder,
    get_optional_decoders,
)
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import QpunetError, RefusalError


def find_plugin(name: str) -> OptionalDecoder:
    """Return the plug-in called `name`, without importing it.

    Raises:
        RefusalError: there is none.
    """
    decoders = get_optional_decoders()
    if PLUGIN_PREFIX + name not in decoders:
        names = (x.removeprefix(PLUGIN_PREFIX) for x in decoders if x.startswith(PLUGIN_PREFIX))
        installed = ", ".join(sorted(names)) or "none"
        raise RefusalError(f"decoder plug-in {name!r} is not installed; installed: {installed}")
    return decoders[PLUGIN_PREFIX + name]


def import_plugin(name: str) -> Any:
    """Return the target of the entry point. Code outside the copy does not have its version."""
    plugin = find_plugin(name)
    point = EntryPoint(name, plugin.target, ENTRY_POINT_GROUP)
    path = importlib.import_module(point.module).__file__ or ""
    if plugin.directories and not path.startswith(plugin.directories):
        raise QpunetError(
            f"decoder plug-in {name!r} imported {point.module} from {path!r}, which was not "
            "copied when the machine started; reinstall it as a wheel and restart the machine"
        )
    return point.load()


def load_plugin(name: str, model: ArrayBundle, observable_count: int) -> Predict:
    """Return the plug-in called `name`, compiled for `model`."""
    decode = _compile_plugin(import_plugin(name)(), load_error_model(model))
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
        predictions = np.fromfile(output_path, np.uint8)
    # Unlike the compiled interface, the file has no byte for discards.
    shape = len(events), -(-error_model.num_observables // 8)
    if predictions.size != math.prod(shape):
        raise QpunetError(
            f"decode_via_files of the decoder plug-in wrote {predictions.size} bytes, expected "
            f"bit-packed predictions of shape {shape}"
        )
    return predictions.reshape(shape)
