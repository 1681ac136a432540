"""What a plug-in reads outside of its copy. A plan records it, since the version cannot."""

import functools
import hashlib
import os

import msgspec
import xxhash

from qpunet.spec.optional_decoders import read_installed_version
from qpunet.support.arrays import ArrayBundle

INPUTS_ARRAY_NAME = "plugin_inputs"
"""In a decoder model, the JSON of its `PluginInputs`."""


class PluginInputs(msgspec.Struct, frozen=True):
    """The digests of files by absolute path, and the versions of undeclared distributions."""

    files: dict[str, str] = {}
    libraries: dict[str, str] = {}

    @classmethod
    def from_model(cls, model: ArrayBundle) -> "PluginInputs":
        """Return the inputs in a decoder model, which are empty for a built-in decoder."""
        array = model.get(INPUTS_ARRAY_NAME)
        return cls() if array is None else msgspec.json.decode(array.tobytes(), type=cls)

    def describe_change(self) -> str | None:
        """Name an input that differs on this machine. A missing one is not in use here."""
        for path, expected in self.files.items():
            if hash_input_file(path) not in (None, expected):
                return f"the decoder plug-in reads {path}, which has changed since the plan"
        for name, expected in self.libraries.items():
            if (version := read_installed_version(name)) not in ("unknown", expected):
                return f"the decoder plug-in imports {name} {version}, but the plan has {expected}"
        return None


def hash_input_file(path: str) -> str | None:
    """Return the digest of a regular file, or None if there is none. This blocks."""
    if not os.path.isfile(path):
        return None
    status = os.stat(path)
    return _hash_revision(path, (status.st_ino, status.st_size, status.st_ctime_ns))


@functools.lru_cache(4096)
def _hash_revision(path: str, revision: tuple[int, int, int]) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()
