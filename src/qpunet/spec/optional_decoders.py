"""The decoders that a machine may lack: those of extras, and plug-ins."""

from importlib.metadata import entry_points
from importlib.util import find_spec

from qpunet.spec.code_digest import get_library_versions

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


def is_optional_decoder(name: str) -> bool:
    """Return whether the value `name` of the key `decoder` needs another package."""
    return name in OPTIONAL_MODULES or name.startswith(PLUGIN_PREFIX)


def list_optional_decoders() -> frozenset[str]:
    """Return the optional decoders that are installed, without importing them."""
    extras = [name for name, module in OPTIONAL_MODULES.items() if find_spec(module)]
    plugins = [PLUGIN_PREFIX + name for name in entry_points(group=ENTRY_POINT_GROUP).names]
    return frozenset(extras + plugins)


def get_decoder_versions() -> dict[str, str]:
    """Return the version of the package of each of `list_optional_decoders`."""
    versions = {
        name: get_library_versions().get(module.replace("_", "-")) or "unknown"
        for name, module in OPTIONAL_MODULES.items()
        if find_spec(module)
    }
    for point in entry_points(group=ENTRY_POINT_GROUP):
        versions[PLUGIN_PREFIX + point.name] = (point.dist and point.dist.version) or "unknown"
    return versions
