"""Lists the code and data of an installed distribution, without importing or parsing them."""

import csv
import itertools
import json
import os
from collections.abc import Collection, Iterator
from importlib.machinery import ModuleSpec, all_suffixes
from importlib.metadata import Distribution, distributions
from importlib.util import find_spec
from pathlib import Path

FileMap = dict[Path, Path]
"""Maps a path relative to an entry of `sys.path` to the file that provides it."""

_MODULE_SUFFIXES = tuple(all_suffixes())
_ENVIRONMENT_MARKERS = ("pyvenv.cfg", "conda-meta")


def is_editable(distribution: Distribution) -> bool:
    """Return whether `distribution` is imported from its source directory (PEP 610)."""
    origin = json.loads(distribution.read_text("direct_url.json") or "{}")
    return bool(origin.get("dir_info", {}).get("editable"))


def read_record(distribution: Distribution) -> list[Path]:
    """Return the paths in the RECORD of `distribution`, relative to its `site-packages`."""
    rows = csv.reader((distribution.read_text("RECORD") or "").splitlines())
    return [Path(row[0]) for row in rows if row]


def _list_entries(directory: Path) -> list[Path]:
    """Omit bytecode caches, hidden directories such as `.git`, and Python environments."""
    return [
        path
        for path in sorted(directory.iterdir())
        if not path.is_dir()
        or not (
            path.name.startswith((".", "__pycache__"))
            or any(os.path.exists(path / name) for name in _ENVIRONMENT_MARKERS)
        )
    ]


def _walk_files(path: Path, is_package: bool, ancestors: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Yield all files of packages, and the modules of other directories. Follow symbolic links."""
    if not path.is_dir():
        if is_package or path.name.endswith(_MODULE_SUFFIXES):
            yield path
    elif is_package or (path.name.isidentifier() and os.access(path, os.R_OK | os.X_OK)):
        is_package = is_package or (path / "__init__.py").exists()
        if (real_path := path.resolve()) not in ancestors:
            for entry in _list_entries(path):
                yield from _walk_files(entry, is_package, (*ancestors, real_path))


def _find_outermost_module(module_name: str) -> ModuleSpec | None:
    """Return the first part of `module_name` that is no namespace package. This runs no code."""
    for name in itertools.accumulate(module_name.split("."), "{}.{}".format):
        if (spec := find_spec(name)) is None or spec.origin:
            return spec
    return None


def _list_source_directory(root: Path) -> FileMap:
    """Return the modules and packages in `root`, except those that another location shadows."""
    files: FileMap = {}
    for entry in _list_entries(root):
        name = entry.name.partition(".")[0]
        if not name.isidentifier() or name == "__main__":
            continue
        spec = _find_outermost_module(name)
        if spec is None or entry in (Path(spec.origin or ""), Path(spec.origin or "").parent):
            files |= {path.relative_to(root): path for path in _walk_files(entry, is_package=False)}
    return files


def _list_adjacent_data_files(directory: Path) -> list[Path]:
    """Return the files in `directory` that are no modules, and that no distribution installed."""
    installed_paths = {
        directory / path for x in distributions(path=[str(directory)]) for path in read_record(x)
    }
    return [
        path
        for path in directory.glob("[!.]*")
        if path not in installed_paths and not path.name.endswith((".pth", *_MODULE_SUFFIXES))
    ]


def _list_installed_files(distribution: Distribution) -> FileMap:
    """Return the files of the RECORD, without metadata, scripts, bytecode and import hooks."""
    hook_suffixes = (".pth", ".py") if is_editable(distribution) else (".pth",)
    return {
        path: Path(str(distribution.locate_file(path)))
        for path in read_record(distribution)
        if not (path.is_absolute() or path.parts[0].endswith(("..", ".dist-info")))
        if "__pycache__" not in path.parts
        if path.parent.name or path.suffix not in hook_suffixes
    }


def _list_path_extensions(distribution: Distribution) -> set[Path]:
    """Return the directories that the `.pth` files of `distribution` add to `sys.path`."""
    site_directory = Path(str(distribution.locate_file("")))
    return {
        site_directory / line
        for path in read_record(distribution)
        if path.suffix == ".pth" and not path.parent.name
        for line in (site_directory / path).read_text("utf-8-sig").splitlines()
        if line and os.path.isdir(site_directory / line)
    }


def list_distribution_files(distribution: Distribution, entry_modules: Collection[str]) -> FileMap:
    """Return the installed files of `distribution`, and all files of its packages.

    A source directory has no list of files, so all of its modules and packages are included.

    Args:
        entry_modules: the modules of its entry points. One that is in no package has its data
            files beside it.
    """
    files, roots = _list_installed_files(distribution), _list_path_extensions(distribution)
    is_installed = bool(files) and not is_editable(distribution)
    top_level_names = (distribution.read_text("top_level.txt") or "").split()
    if is_editable(distribution) and not top_level_names:
        top_level_names = [distribution.name.lower().replace("-", "_")]
    for name in sorted({*entry_modules, *top_level_names}):
        if not ((spec := _find_outermost_module(name)) and spec.origin and spec.has_location):
            continue
        origin, is_package = Path(spec.origin), spec.submodule_search_locations is not None
        package_names = spec.name.split(".")[: None if is_package else -1]
        if is_package or (package_names and not is_installed):  # It may lack `__init__.py`.
            paths = list(_walk_files(origin.parent, is_package=True))
        else:
            data_paths = _list_adjacent_data_files(origin.parent) if name in entry_modules else []
            paths = [origin, *data_paths]
        files |= {Path(*package_names, path.relative_to(origin.parent)): path for path in paths}
        if not is_installed:
            roots.update(origin.parents[len(package_names) :][:1])
    for root in sorted(roots):
        if root.name not in ("site-packages", "dist-packages"):
            files = _list_source_directory(root) | files
    return {relative_path: path for relative_path, path in files.items() if path.is_file()}
