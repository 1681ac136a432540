"""Finds the files that a decoder plug-in may execute or read, without importing it."""

import ast
import functools
import os
import re
import sys
from collections.abc import Collection
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

_KNOWN_LIBRARIES = sys.stdlib_module_names | {
    *("ldpc", "networkx", "numba", "numpy", "pymatching", "scipy", "sinter", "stim")
}
"""They execute another package's files only through `_DYNAMIC_NAMES`."""

_DYNAMIC_NAMES = re.compile(
    r"__(file|import|loader|package|path|spec)__|imp|importlib|inspect|pkgutil|pydoc|runpy|site"
    r"|eval|exec([lv]p?e?)?|popen|system|shelve|unittest|\w*(pickle|spawn|subprocess)\w*"
)
"""With these, code can execute a file whose name it does not contain."""

_BINARY_SUFFIXES = (".so", ".pyc")
"""Such a module may import any Python file."""

_EXTENSION_NAME = re.compile(r"(\w+)\.(cpython-[\w-]+|abi3)\.so")

_WRITING_NAMES = re.compile(
    r"(?i)\w*(write|save|dump|cache|sqlite|subprocess|memmap|FileHandler)\w*"
    r"|to_?(file|csv|json|pickle|parquet|hdf)|basicConfig|shelve|dbm|shutil|system|touch|O_CREAT"
)
_WRITING_MODE = re.compile(r"(?i)(open|file)\(.*'([wax][bt+]*|r[bt]?\+[bt]?)'")
"""With either, a file that the code names may be its output, such as a log or a cache."""

_READ_ONLY_NAMES = frozenset({"cache", "cached_property", "dumps", "lru_cache"})
"""They match `_WRITING_NAMES`, but by themselves write no file that the code names."""


class _Source(NamedTuple):
    """What a Python file contains, without its comments. `imports` are top-level names."""

    words: frozenset[str] = frozenset()
    imports: frozenset[str] = frozenset()
    is_dynamic: bool = True
    may_write: bool = False


@functools.lru_cache(maxsize=1024)
def _parse_source(source: bytes) -> _Source:
    try:
        text = ast.unparse(tree := ast.parse(source))
    except (SyntaxError, ValueError, RecursionError):
        return _Source()
    words, names = frozenset(re.findall(r"\w+", text)), []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            names.append(node.module)
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
            node.value.value = ""  # A docstring writes no file.
    code_words = set(re.findall(r"\w+", code := ast.unparse(tree))) - _READ_ONLY_NAMES
    return _Source(
        words,
        frozenset(name.partition(".")[0] for name in names) - _KNOWN_LIBRARIES,
        any(map(_DYNAMIC_NAMES.fullmatch, words)),
        any(map(_WRITING_NAMES.fullmatch, code_words)) or bool(_WRITING_MODE.search(code)),
    )


def _list_files(locations: list[Path]) -> list[Path]:
    """Return the files at or under `locations`, following each symbolic link once."""
    paths, visited = list(locations), set()
    for location in locations:
        for directory, subdirectories, names in os.walk(location, followlinks=True):
            if (real_path := os.path.realpath(directory)) in visited:
                subdirectories.clear()
                continue
            visited.add(real_path)
            subdirectories[:] = sorted(set(subdirectories) - {"__pycache__"})
            paths += [Path(directory, name) for name in sorted(names)]
    return list(filter(Path.is_file, paths))


def _find_package(package_name: str) -> list[Path]:
    if (spec := find_spec(package_name)) is None:
        return []
    return list(map(Path, spec.submodule_search_locations or [spec.origin or ""]))


def _find_sibling(root: Path, name: str, installed_names: Collection[str]) -> list[Path]:
    """Return the locations of the module `name` in `root`, unless another distribution owns it.

    `find_spec` would differ between processes, since a plug-in may extend `sys.path`.
    """
    is_shared = root.name in ("site-packages", "dist-packages")
    if is_shared and not any(x.startswith((f"{name}/", f"{name}.")) for x in installed_names):
        return []
    return [root / name, root / f"{name}.py", *sorted(root.glob(f"{name}.*.so"))]


def _is_named(name: str, words: set[str]) -> bool:
    return words.issuperset(re.findall(r"\w+", name))


def list_plugin_sources(entry_point_value: str, installed_names: Collection[str]) -> list[Path]:
    """Return the reachable files of an entry point's package and of its imported siblings.

    A Python file is reachable if the entry point or a reachable file contains its name, in code or
    in a string. All are if the plug-in may compute a name, or pass it to an unknown library. A data
    file is if it is in `installed_names`, the paths in the distribution's RECORD, or if the code
    names it and writes no file.
    """
    package_name, *other_names = re.findall(r"\w+", entry_point_value)
    locations = _find_package(package_name)
    roots = list(dict.fromkeys(location.parent for location in locations))
    paths, own_names = _list_files(locations), {package_name}
    if not any(path.suffix == ".py" for path in paths):
        return paths
    words, is_dynamic = {"__init__", "__main__", package_name, *other_names}, False
    sources: dict[Path, _Source] = {}
    while reached := [
        path
        for path in paths
        if path.suffix == ".py" and path not in sources
        if is_dynamic or _is_named(path.stem, words)
    ]:
        for path in reached:
            source = sources[path] = _parse_source(path.read_bytes())
            words |= source.words
            for name in sorted(source.imports - own_names):
                siblings = [x for root in roots for x in _find_sibling(root, name, installed_names)]
                if sibling_paths := _list_files(siblings):
                    own_names.add(name)
                    paths += sibling_paths
            is_dynamic |= source.is_dynamic or not source.imports <= own_names
        is_dynamic |= any(path.suffix in _BINARY_SUFFIXES for path in paths)
    may_write = any(source.may_write for source in sources.values())
    installed_paths = {root / name for root in roots for name in installed_names}

    def is_reachable(path: Path) -> bool:
        if path.suffix == ".py":
            return path in sources
        if extension := _EXTENSION_NAME.fullmatch(path.name):
            return extension[1] in words
        is_named = _is_named(path.name, words)
        return is_named or is_dynamic if path in installed_paths else is_named and not may_write

    return list(filter(is_reachable, paths))
