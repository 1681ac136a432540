"""Finds the Python files that a decoder plug-in may execute, without importing it."""

import ast
import functools
import re
import sys
from importlib.util import find_spec
from pathlib import Path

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


@functools.lru_cache(maxsize=1024)
def _list_words(source: bytes) -> frozenset[str] | None:
    """Return the words of `source`, or None if it may execute a file that it does not name."""
    try:
        tree = ast.parse(source)
        words = frozenset(re.findall(r"\w+", ast.unparse(tree)))
    except (SyntaxError, ValueError, RecursionError):
        return None
    return None if any(map(_DYNAMIC_NAMES.fullmatch, words)) else words


@functools.lru_cache(maxsize=1024)
def _list_unknown_imports(source: bytes) -> frozenset[str]:
    """Return the top-level modules that `source` imports, without `_KNOWN_LIBRARIES`."""
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            names.append(node.module)
    return frozenset(name.partition(".")[0] for name in names) - _KNOWN_LIBRARIES


def _list_package_files(package_name: str) -> list[Path]:
    if (spec := find_spec(package_name)) is None:
        return []
    directories = dict.fromkeys(Path(d).resolve() for d in spec.submodule_search_locations or ())
    paths = [path for directory in directories for path in sorted(directory.rglob("*"))]
    paths = paths or [Path(spec.origin or "")]
    return [path for path in paths if path.parent.name != "__pycache__" and path.is_file()]


def list_plugin_sources(entry_point_value: str) -> list[Path]:
    """Return the Python files of an entry point's top-level package, except unreachable ones.

    A file is reachable if the entry point or a reachable file contains its name, in code or in a
    string. All files are if the plug-in may compute a name, or pass it to an unknown library.
    """
    package_name, *other_names = re.findall(r"\w+", entry_point_value)
    all_paths = _list_package_files(package_name)
    paths = [path for path in all_paths if path.suffix == ".py"] or all_paths
    if any(path.suffix in _BINARY_SUFFIXES for path in all_paths):
        return paths
    words = {"__init__", "__main__", package_name, *other_names}
    unreached = {path: set(re.findall(r"\w+", path.stem)) for path in paths}
    while reached := [path for path in unreached if unreached[path] <= words]:
        for path in reached:
            new_words = _list_words(source := path.read_bytes())
            if new_words is None or _list_unknown_imports(source) - {package_name}:
                return paths
            words |= new_words
            del unreached[path]
    return [path for path in paths if path not in unreached]
