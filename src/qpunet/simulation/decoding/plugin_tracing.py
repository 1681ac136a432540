"""Finds the files and libraries that a plug-in uses outside of its copy, by loading it once."""

import builtins
import contextlib
import os
import sys
import sysconfig
import threading
import traceback
from collections.abc import Iterator
from importlib.metadata import packages_distributions
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from qpunet.simulation.decoding.bundles import decode_text, load_error_model
from qpunet.simulation.decoding.frozen_imports import use_frozen_imports
from qpunet.simulation.decoding.plugins import exercise_plugin
from qpunet.spec.optional_decoders import (
    PLUGIN_PREFIX,
    get_optional_decoders,
    read_installed_version,
)
from qpunet.spec.plugin_inputs import INPUTS_ARRAY_NAME, PluginInputs, hash_input_file
from qpunet.support.arrays import ArrayBundle, pack_arrays
from qpunet.support.processes.failure_causes import LOCAL_ERRORS

_SYSTEM_DIRECTORIES = (
    "/proc/",
    "/sys/",
    "/dev/",
    "<",  # Frozen modules.
    f"{sysconfig.get_path('stdlib')}/",
    f"{Path(__file__).parents[2]}/",
)


def _is_library_file(path: str) -> bool:
    return path.startswith(_SYSTEM_DIRECTORIES) or any(
        f"/{name}-packages/" in path for name in ("site", "dist")
    )


class _Trace:
    """Collects what the plug-in's own code opens and imports in the current thread."""

    def __init__(self, copy_directories: tuple[str, ...]) -> None:
        self.read_paths: set[str] = set()
        self.written_paths: set[str] = set()
        self.module_names: set[str] = set()
        self._copy_directories = copy_directories
        self._thread_id: int | None = None

    def is_plugin_code(self, path: str) -> bool:
        return path.startswith(self._copy_directories) or not _is_library_file(path)

    @contextlib.contextmanager
    def record(self) -> Iterator[None]:
        """`sys.addaudithook` reports no import of a loaded module, and cannot be undone."""
        original_import = builtins.__import__

        def record_import(name: str, *arguments: Any, **keywords: Any) -> Any:
            if self.is_plugin_code(sys._getframe(1).f_code.co_filename):
                self.module_names.add(name.partition(".")[0])
            return original_import(name, *arguments, **keywords)

        sys.addaudithook(self._record_open)
        builtins.__import__, self._thread_id = record_import, threading.get_ident()
        try:
            yield
        finally:
            builtins.__import__, self._thread_id = original_import, None

    def _record_open(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event != "open" or self._thread_id != threading.get_ident():
            return
        path, _, flags = arguments
        if isinstance(path, int) or (path := os.path.abspath(os.fsdecode(path))).endswith(".pyc"):
            return
        if flags & os.O_ACCMODE != os.O_RDONLY:
            self.written_paths.add(path)
            return
        for frame, _ in traceback.walk_stack(sys._getframe(1)):
            if self.is_plugin_code(frame.f_code.co_filename):
                self.read_paths.add(path)
            elif frame.f_code.co_name != "<module>":  # A library's start reads its own settings.
                continue
            return


def add_plugin_inputs(model: ArrayBundle) -> bytes | None:
    """Return a plug-in's model with its `PluginInputs`, or None if it has none.

    Call it only in a process of its own. A plug-in that raises will do so in its batches too.
    """
    if not (name := decode_text(model["decoder"])).startswith(PLUGIN_PREFIX):
        return None
    decoders = get_optional_decoders()
    copy_directories = tuple(path for x in decoders.values() for path in x.directories)
    trace, error_model = _Trace(copy_directories), load_error_model(model)
    loaded_names = set(sys.modules)
    try:
        with use_frozen_imports(name), trace.record():
            exercise_plugin(name.removeprefix(PLUGIN_PREFIX), error_model)
    except LOCAL_ERRORS:
        raise
    except Exception:
        traceback.print_exc()
    module_paths = {
        module_name: path
        for module_name, module in list(sys.modules.items())
        if isinstance(path := getattr(module, "__dict__", {}).get("__file__"), str)
    }
    paths = trace.read_paths | {module_paths[x] for x in module_paths.keys() - loaded_names}
    files = {
        path: digest
        for path in sorted(paths - trace.written_paths)
        if not (path.startswith(copy_directories) or _is_library_file(path))
        if (digest := hash_input_file(path))
    }
    distributions = packages_distributions()
    library_names = {
        library
        for module_name in trace.module_names
        if not module_paths.get(module_name, "").startswith(copy_directories)
        for library in distributions.get(module_name, ())
    }
    libraries = {library: read_installed_version(library) for library in sorted(library_names)}
    if not (files or libraries):
        return None
    content = bytearray(msgspec.json.encode(PluginInputs(files, libraries)))
    return pack_arrays({**model, INPUTS_ARRAY_NAME: np.frombuffer(content, np.uint8)})
