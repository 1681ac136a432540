"""The decoders that a machine may lack: those of extras, and plug-ins."""

import csv
import functools
import hashlib
import os
import re
import sys
from collections.abc import Callable
from importlib.metadata import Distribution, EntryPoint, distributions, entry_points
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

from qpunet.errors import UnavailableError
from qpunet.spec.plugin_sources import list_plugin_sources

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

MISSING_VERSION = "uninstalled"
"""The version of a decoder that has been removed or moved under a running machine."""


def _read_import_hook(path: Path) -> bytes:
    """Return the content of `path` without setuptools' finder names, which contain the version."""
    return re.sub(rb"__editable__[\w.+!-]+[._]finder\b", b"", path.read_bytes())


_STARTUP_IMPORT_HOOKS = {
    _read_import_hook(path)
    for directory in sys.path
    for pattern in ("*.pth", "__editable__*.py")
    for path in Path(directory).glob(pattern)
    if path.is_file() and os.access(path, os.R_OK) and path.stat().st_size < 1 << 20
}
"""Python reads these only at its start. A large `.pth` file is a model of PyTorch."""


class DecoderChangedError(UnavailableError):
    """A decoder's files are not, or have not always been, those of the expected version."""


class Installation(NamedTuple):
    """The state of a decoder's files.

    Attributes:
        version: a plug-in's has the digest of its source, since authors edit it under one version.
        change_times_ns: they also show a reinstallation or a reverted edit, during which a process
            may have imported other code.
    """

    version: str
    change_times_ns: tuple[int, ...] = ()


InstallationReader = Callable[[], Installation]


def is_optional_decoder(name: str) -> bool:
    """Return whether the value `name` of the key `decoder` needs another package."""
    return name in OPTIONAL_MODULES or name.startswith(PLUGIN_PREFIX)


def find_plugins() -> dict[str, EntryPoint]:
    """Map each plug-in's name, without `PLUGIN_PREFIX`, to its entry point, without importing it.

    Of two entry points with one name, a nondeterministic one is used, and otherwise the first.
    """
    points = *entry_points(group=NONDETERMINISTIC_GROUP), *entry_points(group=ENTRY_POINT_GROUP)
    return {point.name: point for point in reversed(points)}


def list_nondeterministic_decoders() -> frozenset[str]:
    """Return the plug-ins among `list_optional_decoders` that are in `NONDETERMINISTIC_GROUP`."""
    points = find_plugins().values()
    return frozenset(PLUGIN_PREFIX + x.name for x in points if x.group == NONDETERMINISTIC_GROUP)


def list_optional_decoders() -> frozenset[str]:
    """Return the optional decoders that are installed, without importing them."""
    extras = [name for name, module in OPTIONAL_MODULES.items() if find_spec(module)]
    plugins = [PLUGIN_PREFIX + name for name in find_plugins()]
    return frozenset(extras + plugins)


def _read_extra(module: str) -> Installation:
    if (spec := find_spec(module)) is None:
        return Installation(MISSING_VERSION)
    version = next((distribution.version for distribution in distributions(name=module)), None)
    change_times_ns = (Path(spec.origin).stat().st_mtime_ns,) if spec.origin else ()
    return Installation(version or "unknown", change_times_ns)


def _has_new_import_hook(distribution: Distribution) -> bool:
    """Return whether an editable installation has a location that this process does not search."""
    record = distribution.read_text("RECORD") or ""
    names = re.findall(r"(?m)^([^/,\n]+\.pth|__editable__[^/,\n]+\.py),", record)
    hooks = {_read_import_hook(Path(str(distribution.locate_file(name)))) for name in names}
    return not hooks <= _STARTUP_IMPORT_HOOKS


@functools.lru_cache(maxsize=1024)
def _hash_large_file(path: Path, _stat_key: tuple[int, ...]) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def _read_fingerprint(path: Path) -> bytes:
    """Return a file's content, or its cached digest if it is too large to read for each batch."""
    if (stat := path.stat()).st_size < 1 << 20:
        return path.read_bytes()
    return _hash_large_file(path, (stat.st_ino, stat.st_size, stat.st_ctime_ns))


def _read_plugin(distribution_name: str | None, group: str, plugin_name: str) -> Installation:
    for distribution in distributions(name=distribution_name):
        for point in distribution.entry_points.select(group=group, name=plugin_name):
            if _has_new_import_hook(distribution):
                return Installation(MISSING_VERSION)
            rows = csv.reader((distribution.read_text("RECORD") or "").splitlines())
            paths = list_plugin_sources(point.value, [row[0] for row in rows if row])
            change_times_ns = tuple(path.stat().st_mtime_ns for path in paths)
            digest = hashlib.sha256(
                b"\0".join([point.value.encode(), *map(_read_fingerprint, paths)])
            )
            version = f"{distribution.version or 'unknown'}+{digest.hexdigest()[:12]}"
            return Installation(version, change_times_ns)
    return Installation(MISSING_VERSION)


def create_installation_readers() -> dict[str, InstallationReader]:
    """Map each of `list_optional_decoders` to a function that reads its state from the disk."""
    readers: dict[str, InstallationReader] = {
        name: functools.partial(_read_extra, module)
        for name, module in OPTIONAL_MODULES.items()
        if find_spec(module)
    }
    for point in find_plugins().values():
        name = point.dist.name if point.dist else None
        readers[PLUGIN_PREFIX + point.name] = functools.partial(
            _read_plugin, name, point.group, point.name
        )
    return readers


def get_decoder_versions() -> dict[str, str]:
    """Return the version of the package of each of `list_optional_decoders`."""
    return {name: read().version for name, read in create_installation_readers().items()}
