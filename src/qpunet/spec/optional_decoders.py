"""The decoders that a machine may lack: those of extras, and plug-ins."""

import functools
import hashlib
import socket
import sys
from collections.abc import Callable
from importlib.metadata import distributions, entry_points
from importlib.util import find_spec
from pathlib import Path

from qpunet.errors import UnavailableError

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

_imported_versions: dict[str, str] = {}
_package_versions: dict[tuple[str | None, str], str] = {}
"""By a plug-in's distribution and top-level module, its version before the module's import."""


class DecoderChangedError(UnavailableError):
    """A process may have another version of a decoder than the expected one, until its restart."""


def is_optional_decoder(name: str) -> bool:
    """Return whether the value `name` of the key `decoder` needs another package."""
    return name in OPTIONAL_MODULES or name.startswith(PLUGIN_PREFIX)


def list_optional_decoders() -> frozenset[str]:
    """Return the optional decoders that are installed, without importing them."""
    extras = [name for name, module in OPTIONAL_MODULES.items() if find_spec(module)]
    plugins = [PLUGIN_PREFIX + name for name in entry_points(group=ENTRY_POINT_GROUP).names]
    return frozenset(extras + plugins)


def _hash_package(module_name: str) -> str:
    """Return the digest of the Python files of a module's top-level package, without an import."""
    digest = hashlib.sha256()
    if spec := find_spec(module_name.partition(".")[0]):
        directories = dict.fromkeys(
            Path(d).resolve() for d in spec.submodule_search_locations or ()
        )
        paths = [path for directory in directories for path in sorted(directory.rglob("*.py"))]
        for path in filter(Path.is_file, paths or [Path(spec.origin or "")]):
            digest.update(path.read_bytes())
    return digest.hexdigest()[:12]


def _read_version(distribution_name: str | None, plugin_module: str | None = None) -> str:
    """A plug-in's has the digest of its source, since its author edits it under one version."""
    found = distributions(name=distribution_name) if distribution_name else ()
    version = next((distribution.version for distribution in found), None) or "unknown"
    return f"{version}+{_hash_package(plugin_module)}" if plugin_module else version


def create_version_readers() -> dict[str, Callable[[], str]]:
    """Map each of `list_optional_decoders` to a function that reads its version from the disk."""
    readers: dict[str, Callable[[], str]] = {
        name: functools.partial(_read_version, module)
        for name, module in OPTIONAL_MODULES.items()
        if find_spec(module)
    }
    for point in entry_points(group=ENTRY_POINT_GROUP):
        name = point.dist.name if point.dist else None
        readers[PLUGIN_PREFIX + point.name] = functools.partial(_read_version, name, point.module)
    return readers


def get_decoder_versions() -> dict[str, str]:
    """Return the version of the package of each of `list_optional_decoders`."""
    return {name: read_version() for name, read_version in create_version_readers().items()}


def _record_package_version(distribution_name: str | None, module: str) -> str:
    """Return the version that this process gets: an earlier one, if it has imported part of it."""
    package = distribution_name, module
    if package not in _package_versions or module not in sys.modules:
        _package_versions[package] = _read_version(*package)
    for (other_name, other_module), version in _package_versions.items():
        is_related = other_name == distribution_name or other_module == module
        if (
            is_related
            and other_module in sys.modules
            and version != _read_version(other_name, other_module)
        ):
            return version
    return _package_versions[package]


def record_importable_versions() -> None:
    """Before this process loads a decoder, record the version of each that it has not imported."""
    for name, module in OPTIONAL_MODULES.items():
        if (name not in _imported_versions or module not in sys.modules) and find_spec(module):
            _imported_versions[name] = _read_version(module)
    for point in entry_points(group=ENTRY_POINT_GROUP):
        _imported_versions[PLUGIN_PREFIX + point.name] = _record_package_version(
            point.dist.name if point.dist else None, point.module.partition(".")[0]
        )


def require_imported_version(name: str, expected_version: str) -> None:
    """Raise `DecoderChangedError` if this process has recorded another version of `name`."""
    if (version := _imported_versions.get(name, expected_version)) != expected_version:
        raise DecoderChangedError(
            f'decoder "{name}" has changed: a node has version {version}, expected '
            f"{expected_version}; restart every host or worker on {socket.gethostname()}"
        )
