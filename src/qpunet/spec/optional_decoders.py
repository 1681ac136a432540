"""The decoders that a machine may lack: those of extras, and plug-ins."""

import os
from importlib.metadata import EntryPoint, distributions, entry_points
from importlib.util import find_spec

import msgspec

from qpunet.support.errors import UnavailableError

PLUGIN_PREFIX = "plugin:"
"""Starts the name of a decoder that the operator has installed as an entry point."""

OPTIONAL_MODULES = {
    "relay-bp": "relay_bp",
    "tesseract": "tesseract_decoder",
    "chromobius": "chromobius",
}
"""By decoder, the module that the extra of the same name installs."""

ENTRY_POINT_GROUP = "qpunet.decoders"
"""Each entry point names a callable without arguments that returns a `sinter.Decoder`."""

NONDETERMINISTIC_GROUP = "qpunet.nondeterministic_decoders"
"""As `ENTRY_POINT_GROUP`, for plug-ins whose predictions for one input may differ between runs."""

DECODERS_VARIABLE = "QPUNET_FROZEN_DECODERS"
"""The environment variable in which a machine's processes inherit `get_optional_decoders`."""


class DecoderChangedError(UnavailableError):
    """This machine cannot load a decoder in the expected version."""


class OptionalDecoder(msgspec.Struct, frozen=True):
    """An extra's decoder or a plug-in.

    Attributes:
        version: of its distribution. That of a copied plug-in also has a digest.
        target: the value of a plug-in's entry point.
        directories: the `sys.path` entries of a copied plug-in and of its copied dependencies.
        library_versions: of the distributions that it imports from their installed location.
    """

    version: str
    target: str = ""
    is_nondeterministic: bool = False
    directories: tuple[str, ...] = ()
    library_versions: dict[str, str] = {}


def is_optional_decoder(name: str) -> bool:
    """Return whether the value `name` of the key `decoder` needs another package."""
    return name in OPTIONAL_MODULES or name.startswith(PLUGIN_PREFIX)


def read_installed_version(distribution_name: str) -> str:
    """Return the version of a distribution on the disk, or "unknown" if it has no metadata."""
    return next((x.version for x in distributions(name=distribution_name)), None) or "unknown"


def find_plugins() -> dict[str, EntryPoint]:
    """Map each plug-in's name, without `PLUGIN_PREFIX`, to its entry point, without importing it.

    Of two entry points with one name, a nondeterministic one is used, and otherwise the first.
    """
    points = *entry_points(group=NONDETERMINISTIC_GROUP), *entry_points(group=ENTRY_POINT_GROUP)
    return {point.name: point for point in reversed(points)}


def find_installed_decoders() -> dict[str, OptionalDecoder]:
    """Return the optional decoders that are on the disk now, without importing them."""
    decoders = {}
    for name, module in OPTIONAL_MODULES.items():
        if find_spec(module):
            version = read_installed_version(module)
            decoders[name] = OptionalDecoder(version, library_versions={module: version})
    for name, point in find_plugins().items():
        version = (point.dist and point.dist.version) or "unknown"
        is_nondeterministic = point.group == NONDETERMINISTIC_GROUP
        decoders[PLUGIN_PREFIX + name] = OptionalDecoder(version, point.value, is_nondeterministic)
    return decoders


def get_optional_decoders() -> dict[str, OptionalDecoder]:
    """Return the decoders as of this machine's start. Outside a machine, those on the disk."""
    if encoded := os.environ.get(DECODERS_VARIABLE):
        return msgspec.json.decode(encoded, type=dict[str, OptionalDecoder])
    return find_installed_decoders()


def list_optional_decoders() -> frozenset[str]:
    """Return the names of `get_optional_decoders`."""
    return frozenset(get_optional_decoders())


def list_nondeterministic_decoders() -> frozenset[str]:
    """Return the plug-ins among `list_optional_decoders` that are in `NONDETERMINISTIC_GROUP`."""
    return frozenset(name for name, x in get_optional_decoders().items() if x.is_nondeterministic)


def get_decoder_versions() -> dict[str, str]:
    """Return the version of each of `list_optional_decoders`."""
    return {name: decoder.version for name, decoder in get_optional_decoders().items()}
