"""Copies the decoder plug-ins when a machine starts, and derives their versions from the copy.

The copy is in a host's data directory, or in a worker's `$TMPDIR`, and is deleted when the machine
stops. What a plug-in writes into its own files stays in the copy. Hidden directories, `__pycache__`
and virtual environments are omitted. A relative path that leaves the package finds no file. This is
copied:

- Of an installed distribution: its files in `site-packages`, and all other files in its package's
  directory.
- Of an editable installation, or one on `PYTHONPATH`: all modules and packages of its source
  directory, with the packages' data files.
- Of an entry point's module that is in no package: also the files beside it.
- Of a dependency that is pure Python or editable: the same as of a plug-in.
- Of a dependency with native code, or one of qpunet's own: nothing.

The dependencies are the installed distributions that the metadata requires, with any extra and
transitively, but not beyond qpunet's own.
"""

import contextlib
import hashlib
import logging
import os
import secrets
import shutil
import stat
from collections.abc import Iterator
from importlib.metadata import Distribution, distribution, distributions
from pathlib import Path

import msgspec
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from qpunet.spec.distribution_files import is_editable, list_distribution_files, read_record
from qpunet.spec.optional_decoders import (
    DECODERS_VARIABLE,
    PLUGIN_PREFIX,
    OptionalDecoder,
    find_installed_decoders,
    find_plugins,
)

_DIRECTORY_PREFIX = "plugin-copy."
_logger = logging.getLogger(__name__)


def _list_requirements(dependent: Distribution, extras: set[str]) -> list[Requirement]:
    return [
        requirement
        for requirement in map(Requirement, dependent.requires or ())
        if requirement.marker is None
        or any(requirement.marker.evaluate({"extra": extra}) for extra in {"", *extras})
    ]


def _find_dependencies(plugin: Distribution, own_libraries: set[str]) -> dict[str, Distribution]:
    """Return the installed distributions that `plugin` or one of its extras requires, transitively.

    The search stops at `own_libraries`: sinter alone would add Matplotlib and its dependencies.
    """
    dependencies: dict[str, Distribution] = {}
    pending = _list_requirements(plugin, set(plugin.metadata.get_all("Provides-Extra", ())))
    visited = set()
    while pending:
        requirement = pending.pop()
        name = canonicalize_name(requirement.name)
        if name == "qpunet" or (key := (name, frozenset(requirement.extras))) in visited:
            continue
        visited.add(key)
        if dependency := next(iter(distributions(name=name)), None):
            dependencies[name] = dependency
            if name not in own_libraries:
                pending += _list_requirements(dependency, requirement.extras)
    return dependencies


def _is_copyable(dependency: Distribution) -> bool:
    """An installed native library can have gigabytes, and links to others by relative paths."""
    record = read_record(dependency)
    is_pure = bool(record) and not any(".so" in path.suffixes for path in record)
    return is_pure or is_editable(dependency)


def _copy_distribution(source: Distribution, module_names: list[str], directory: Path) -> str:
    """Copy `source` to `directory`, and return the digest of the copy."""
    digest = hashlib.sha256()
    for relative_path, path in sorted(list_distribution_files(source, module_names).items()):
        (copy_path := directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(path, copy_path)
        copy_path.chmod(stat.S_IRUSR | stat.S_IWUSR | path.stat().st_mode & stat.S_IXUSR)
        with copy_path.open("rb") as file:
            digest.update(
                bytes(relative_path) + b"\0" + hashlib.file_digest(file, "sha256").digest()
            )
    # With these, `importlib.metadata` describes the copy too.
    metadata_directory = (
        directory / f"{directory.name.replace('-', '_')}-{source.version}.dist-info"
    )
    metadata_directory.mkdir(parents=True, exist_ok=True)
    metadata = source.read_text("METADATA") or source.read_text("PKG-INFO")
    (metadata_directory / "METADATA").write_text(metadata or "", "utf-8")
    entry_points = source.read_text("entry_points.txt")
    (metadata_directory / "entry_points.txt").write_text(entry_points or "", "utf-8")
    return digest.hexdigest()


class _PluginCopier:
    """Copies each distribution once, to its own subdirectory of `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._plugins = find_plugins()
        self._digests: dict[str, str] = {}

    def copy_plugin(self, plugin_name: str, installed: OptionalDecoder) -> OptionalDecoder:
        """Return `installed` with the version, directories and libraries of its copy."""
        source = self._plugins[plugin_name].dist
        assert source is not None
        requirements = _list_requirements(distribution("qpunet"), set())
        own_libraries: set[str] = {canonicalize_name(x.name) for x in requirements}
        dependencies = _find_dependencies(source, own_libraries)
        sources = {
            name: dependency
            for name, dependency in dependencies.items()
            if name not in own_libraries and _is_copyable(dependency)
        } | {canonicalize_name(source.name): source}
        for name in sources.keys() - self._digests.keys():
            module_names = [
                point.module
                for point in self._plugins.values()
                if point.dist and canonicalize_name(point.dist.name) == name
            ]
            directory = self._directory / name
            self._digests[name] = _copy_distribution(sources[name], module_names, directory)
        versions = {name: x.version for name, x in sorted(dependencies.items())}
        digests = {name: self._digests[name] for name in sorted(sources)}
        identity = installed.target, installed.is_nondeterministic, digests, versions
        digest = hashlib.sha256(msgspec.json.encode(identity)).hexdigest()
        return msgspec.structs.replace(
            installed,
            version=f"{installed.version}+{digest[:12]}",
            directories=tuple(str(self._directory / name) for name in digests),
            library_versions={name: x for name, x in versions.items() if name not in sources},
        )


@contextlib.contextmanager
def freeze_decoders(parent_directory: Path) -> Iterator[None]:
    """Fix the optional decoders of this process and of those that it starts in this context.

    The plug-ins are copied into `parent_directory`, which no other running machine may use.
    """
    for stale_directory in parent_directory.glob(f"{_DIRECTORY_PREFIX}*"):
        shutil.rmtree(stale_directory, ignore_errors=True)
    directory = parent_directory.absolute() / (_DIRECTORY_PREFIX + secrets.token_hex(4))
    copier, decoders = _PluginCopier(directory), find_installed_decoders()
    try:
        for name in [name for name in decoders if name.startswith(PLUGIN_PREFIX)]:
            try:
                decoders[name] = copier.copy_plugin(
                    name.removeprefix(PLUGIN_PREFIX), decoders[name]
                )
            except (OSError, ValueError) as error:  # The machine still serves other decoders.
                _logger.error('decoder "%s" is unavailable: cannot copy it: %s', name, error)
                del decoders[name]
        os.environ[DECODERS_VARIABLE] = msgspec.json.encode(decoders).decode()
        yield
    finally:
        os.environ.pop(DECODERS_VARIABLE, None)
        shutil.rmtree(directory, ignore_errors=True)
