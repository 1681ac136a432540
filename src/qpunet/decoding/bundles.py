"""Fields that `readout.bin` and `decoder.bin` share."""

import numpy as np

from qpunet.arrays import Array, ArrayBundle
from qpunet.errors import QpunetError

FORMAT_VERSION = 1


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
