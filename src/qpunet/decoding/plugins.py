"""Finds and runs the `sinter.Decoder` plug-ins that the operator has installed."""

import math
import tempfile
from collections.abc import Callable
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.decoding.bundles import Predict, load_error_model
from qpunet.decoding.packed_rows import convert_to_bytes, convert_to_words
from qpunet.errors import QpunetError, RefusalError
from qpunet.spec.optional_decoders import find_plugins


def find_plugin(name: str) -> EntryPoint:
    """Return the entry point called `name`, without importing it.

    Raises:
        RefusalError: there is none.
    """
    plugins = find_plugins()
    if name not in plugins:
        installed = ", ".join(sorted(plugins)) or "none"
        raise RefusalError(f"decoder plug-in {name!r} is not installed; installed: {installed}")
    return plugins[name]


def load_plugin(name: str, model: ArrayBundle, observable_count: int) -> Predict:
    """Return the plug-in called `name`, compiled for `model`."""
    decode = _compile_plugin(find_plugin(name).load()(), load_error_model(model))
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
