"""What `readout.bin`, `decoder.bin` and the decoders that load it share."""

import json
from collections.abc import Callable
from typing import Any

import numpy as np

from qpunet.support.arrays import Array, ArrayBundle
from qpunet.support.errors import QpunetError

FORMAT_VERSION = 1

_UNSTORED_OPTIONS = {
    "bp_method": "minimum_sum",
    "ms_scaling_factor": 0.625,
    "schedule": "serial",
    "max_iter": 10,
    "osd_method": "auto",
    "osd_order": 7,
}
"""What a `bposd` model means if it was stored without options."""

Predict = Callable[[Array], Array]
"""Maps syndromes (uint64, shape (shot_count, ceil(node_count / 64))) to observable flips (uint64,
shape (shot_count, ceil(observable_count / 64))). A further column, where present, is nonzero for
shots to discard."""


def create_bundle(**arrays: Array) -> dict[str, Array]:
    """Return `arrays` with the format version."""
    return {"version": np.array([FORMAT_VERSION]), **arrays}


def check_version(arrays: ArrayBundle) -> None:
    """Raise `QpunetError` unless this release reads the format of `arrays`."""
    if (version := int(arrays["version"][0])) != FORMAT_VERSION:
        raise QpunetError(f"decoding data has format version {version}, expected {FORMAT_VERSION}")


def encode_text(text: str) -> Array:
    """Return `text` as a uint8 array."""
    return np.frombuffer(bytearray(text.encode()), np.uint8)


def decode_text(array: Array) -> str:
    """Return the text of `encode_text`."""
    return array.tobytes().decode()


def get_options(model: ArrayBundle) -> dict[str, Any]:
    """Return the value of every option of a model's decoder."""
    if "options" not in model:
        return _UNSTORED_OPTIONS
    return dict(json.loads(decode_text(model["options"])))


def load_error_model(model: ArrayBundle) -> Any:
    """Return the `stim.DetectorErrorModel` of a model that has one."""
    import stim

    return stim.DetectorErrorModel(decode_text(model["error_model"]))
