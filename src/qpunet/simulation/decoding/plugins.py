"""Finds and runs the `sinter.Decoder` plug-ins that the operator has installed."""

import contextlib
import errno
import importlib
import itertools
import math
import os
import random
import shutil
import tempfile
from collections.abc import Callable, Iterator
from importlib.metadata import EntryPoint
from pathlib import Path
from typing import Any

import numpy as np

from qpunet.simulation.decoding.bundles import Predict, load_error_model
from qpunet.simulation.decoding.packed_rows import convert_to_bytes, convert_to_words
from qpunet.spec.optional_decoders import (
    ENTRY_POINT_GROUP,
    PLUGIN_PREFIX,
    DecoderChangedError,
    OptionalDecoder,
    get_optional_decoders,
)
from qpunet.spec.plugin_inputs import PluginInputs
from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import QpunetError, RefusalError
from qpunet.support.processes.failure_causes import is_resource_error

_MIN_FREE_BYTES = 1 << 20
_PROBE_FAULT_COUNTS = [0, 1, 2, 4, 8, 16]
_MAX_PROBE_CHOICE_COUNT = 1024
_used_inputs: dict[str, str] = {}
"""The first digest or version of each input with which this process has loaded a plug-in."""


class StalePluginError(DecoderChangedError):
    """This process may still hold a former version of a plug-in's input. A new one would not."""


@contextlib.contextmanager
def _call_plugin() -> Iterator[None]:
    """Make the block raise `OSError` exactly if the machine lacks a resource.

    A plug-in's missing file is its own fault, and it may wrap a full disk in another exception.
    """
    try:
        yield
    except Exception as error:
        if is_resource_error(error) == isinstance(error, OSError):
            raise
        error_type = OSError if is_resource_error(error) else QpunetError
        raise error_type(f"the decoder plug-in raised {type(error).__name__}: {error}") from error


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


def _require_unchanged(inputs: PluginInputs) -> None:
    if change := inputs.describe_change():
        raise DecoderChangedError(change)


def build_probe_events(error_model: Any, *, is_random: bool = False) -> Array:
    """Return the b8 detection events of 0, 1, 2, 4 and so on of the likeliest faults."""
    events = np.zeros((_PROBE_FAULT_COUNTS[-1] + 1, error_model.num_detectors), bool)
    errors = (item for item in error_model.flattened() if item.type == "error")
    faults = list(itertools.islice(errors, _MAX_PROBE_CHOICE_COUNT))
    if is_random:
        random.SystemRandom().shuffle(faults)
    for index, fault in zip(range(1, len(events)), faults, strict=False):
        for target in fault.targets_copy():
            if target.is_relative_detector_id():
                events[index:, target.val] ^= True
    return np.packbits(events[_PROBE_FAULT_COUNTS], axis=1, bitorder="little")


def load_probed_plugin(name: str, error_model: Any) -> tuple[Callable[[Array], Any], bool]:
    """Return a function that decodes b8 events with the plug-in `name`, and whether it is loaded.

    One with only `decode_via_files` loads in each call.
    """
    with _call_plugin():
        decoder = import_plugin(name)()
        with contextlib.suppress(NotImplementedError):
            decode = decoder.compile_decoder_for_dem(dem=error_model).decode_shots_bit_packed
            return lambda events: decode(bit_packed_detection_event_data=events), True
    return lambda events: _decode_via_files(decoder, error_model, events), False


def load_plugin(name: str, model: ArrayBundle, observable_count: int) -> Predict:
    """Return the plug-in called `name`, compiled for `model`.

    Raises:
        DecoderChangedError: an input differs from that of `model`. The result raises it too.
    """
    _require_unchanged(inputs := PluginInputs.from_model(model))
    for key, value in (inputs.files | inputs.libraries).items():
        if _used_inputs.setdefault(key, value) != value:
            raise StalePluginError(f"decoder plug-in {name!r} was loaded before {key} changed")
    with _call_plugin():
        decode = _compile_plugin(import_plugin(name)(), load_error_model(model))
    _require_unchanged(inputs)
    files = PluginInputs(inputs.files)
    byte_count = -(-observable_count // 8)

    def predict(syndromes: Array) -> Array:
        events = convert_to_bytes(syndromes, len(model["node_detectors"]))
        output = np.asarray(decode(events))
        _require_unchanged(files)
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
    decode = _call_plugin()(compiled.decode_shots_bit_packed)
    return lambda events: decode(bit_packed_detection_event_data=events)


@contextlib.contextmanager
def _create_temporary_directory() -> Iterator[Path]:
    """Raise `OSError` if the block fails on a full disk. A plug-in may not check its writes."""
    with tempfile.TemporaryDirectory(prefix="qpunet-decoder-") as name:
        try:
            yield Path(name)
        except Exception as error:
            if shutil.disk_usage(name).free < _MIN_FREE_BYTES:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), name) from error
            raise


def _decode_via_files(decoder: Any, error_model: Any, events: Array) -> Array:
    # Unlike the compiled interface, the file has no byte for discards.
    shape = len(events), -(-error_model.num_observables // 8)
    with _create_temporary_directory() as directory:
        model_path, input_path, output_path = (
            directory / file_name for file_name in ("model.dem", "events.b8", "flips.b8")
        )
        # Stim's `to_file` and NumPy's `tofile` ignore write errors.
        model_path.write_text(f"{error_model}\n", "utf-8")
        input_path.write_bytes(events.tobytes())
        with _call_plugin():
            decoder.decode_via_files(
                num_shots=len(events),
                num_dets=error_model.num_detectors,
                num_obs=error_model.num_observables,
                dem_path=model_path,
                dets_b8_in_path=input_path,
                obs_predictions_b8_out_path=output_path,
                tmp_dir=directory,
            )
            predictions = np.fromfile(output_path, np.uint8)
        if predictions.size != math.prod(shape):
            raise QpunetError(
                f"decode_via_files of the decoder plug-in wrote {predictions.size} bytes, expected "
                f"bit-packed predictions of shape {shape}"
            )
    return predictions.reshape(shape)
