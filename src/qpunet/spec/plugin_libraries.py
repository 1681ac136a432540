"""Finds the distributions that provide a plug-in's imports, without importing them."""

import contextlib
import functools
import os
import re
import site
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

_METADATA_NAMES = ("METADATA", "PKG-INFO")
_LISTING_NAMES = ("RECORD", "top_level.txt")


class Library(NamedTuple):
    """An installed distribution. Unlike a digest, its `release` is the same for all builds."""

    release: bytes
    modules: frozenset[str]
    change_time_ns: int


@functools.lru_cache(maxsize=4096)
def _read_library(files: tuple[tuple[str, int, int], ...]) -> Library:
    """Read the metadata `files`, each with the time and size that make it a key of the cache."""
    fields, modules = [], set()
    for path, _, _ in files:
        content = Path(path).read_bytes()
        if path.endswith(_METADATA_NAMES):
            fields += re.findall(rb"(?m)^(?:Name|Version): *(\S+)", content)[:2]
        else:
            modules.update(re.findall(rb"(?m)^(\w+)(?:[/.]|\r?$)", content))
    change_time_ns = max((time_ns for _, time_ns, _ in files), default=0)
    return Library(b" ".join(fields), frozenset(map(bytes.decode, modules)), change_time_ns)


def _iterate_libraries(directory: Path) -> Iterator[Library]:
    for metadata_directory in directory.glob("[!~]*-info"):  # pip prefixes a removed one with `~`.
        files = []
        for name in (*_METADATA_NAMES, *_LISTING_NAMES):
            with contextlib.suppress(OSError):
                stat = os.stat(path := f"{metadata_directory}/{name}")
                files.append((path, stat.st_mtime_ns, stat.st_size))
        with contextlib.suppress(OSError):  # An installer may be removing an unrelated library.
            yield _read_library(tuple(files))


def list_plugin_libraries(modules: Collection[str], plugin_directory: Path) -> list[Library]:
    """Return the providers of the top-level `modules` in `plugin_directory` or site-packages.

    `sys.path` would differ between processes, since a plug-in may extend it.
    """
    libraries, remaining = set[Library](), set(modules)
    for directory in dict.fromkeys([plugin_directory, *map(Path, site.getsitepackages())]):
        if remaining:
            libraries.update(x for x in _iterate_libraries(directory) if x.modules & remaining)
            remaining.difference_update(*(library.modules for library in libraries))
    return sorted(libraries, key=lambda library: (library.release, library.change_time_ns))
