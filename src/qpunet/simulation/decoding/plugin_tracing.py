"""Finds the files and libraries that a plug-in uses outside of its copy, by running it once."""

import builtins
import contextlib
import os
import re
import signal
import sys
import sysconfig
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from importlib.metadata import packages_distributions
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from qpunet.simulation.decoding.bundles import decode_text, load_error_model
from qpunet.simulation.decoding.frozen_imports import use_frozen_imports
from qpunet.simulation.decoding.plugins import build_probe_events, load_probed_plugin
from qpunet.spec.optional_decoders import (
    PLUGIN_PREFIX,
    get_optional_decoders,
    read_installed_version,
)
from qpunet.spec.plugin_inputs import INPUTS_ARRAY_NAME, PluginInputs, hash_input_file
from qpunet.support.arrays import Array, ArrayBundle, pack_arrays
from qpunet.support.processes.failure_causes import LOCAL_ERRORS
from qpunet.support.processes.fork_server import fork_child
from qpunet.support.processes.linux import create_memory_file

_SYSTEM_DIRECTORIES = (
    "/proc/",
    "/sys/",
    "/dev/",
    "/bin/",
    "/usr/bin/",
    sys.executable,
    "<",  # Frozen modules.
    f"{sysconfig.get_path('stdlib')}/",
    f"{Path(__file__).parents[2]}/",
)
_DECODE_TIMEOUT_S = 4
"""A compilation is never interrupted, so it does not wait for a slow or blocked plug-in."""
_CTIME_RESOLUTION_NS = 20_000_000
_COMMAND_WORD = re.compile(r""">+\s*\S+|"([^"]+)"|'([^']+)'|(?:-\w(?=/))?([^\s=,;&|<>()"']+)""")
"""Captures the words of a shell command or an option, except where it redirects output."""


def _is_library_file(path: str) -> bool:
    return path.startswith(_SYSTEM_DIRECTORIES) or any(
        f"/{name}-packages/" in path for name in ("site", "dist")
    )


def _list_event_paths(event: str, arguments: tuple[Any, ...]) -> list[str]:
    """Return the absolute paths that an audit event may name."""
    if event in ("subprocess.Popen", "os.posix_spawn"):
        names = [arguments[0], *arguments[1]]
    elif event in ("open", "ctypes.dlopen", "sqlite3.connect", "os.system"):
        names = [arguments[0]]
    else:
        return []
    paths = [os.fsdecode(name) for name in names if isinstance(name, str | bytes | os.PathLike)]
    if event not in ("open", "ctypes.dlopen", "sqlite3.connect"):
        paths += [path.partition("=")[2] for path in paths] + [
            "".join(groups) for path in paths for groups in _COMMAND_WORD.findall(path)
        ]
    directory = os.fsdecode(arguments[2] or "") if event == "subprocess.Popen" else ""
    return [os.path.abspath(os.path.join(directory, x)) for x in paths if not x.endswith(".pyc")]


class _Trace:
    """Collects what the plug-in's own code opens and imports.

    A file that native code or another process changes during the trace is no input, unless the
    plug-in has read it while loading.
    """

    def __init__(self, copy_directories: tuple[str, ...]) -> None:
        self._loaded_paths: set[str] = set()
        self._named_paths: set[str] = set()
        self._written_paths: set[str] = set()
        self._imported_names: set[str] = set()
        self._copy_directories = copy_directories
        self._former_module_names = set(sys.modules)
        self._start_ns = time.time_ns() - _CTIME_RESOLUTION_NS
        self._other_thread_ids = {x.native_id for x in threading.enumerate()}
        self._other_thread_ids.discard(threading.get_native_id())
        self._is_decoding = False
        self._inputs: PluginInputs | None = None

    def is_plugin_code(self, path: str) -> bool:
        return path.startswith(self._copy_directories) or not _is_library_file(path)

    @contextlib.contextmanager
    def record(self) -> Iterator[None]:
        """`sys.addaudithook` reports no import of a loaded module, and cannot be undone."""
        original_import = builtins.__import__

        def record_import(name: str, *arguments: Any, **keywords: Any) -> Any:
            if self.is_plugin_code(sys._getframe(1).f_code.co_filename):
                self._imported_names.add(name.partition(".")[0])
            return original_import(name, *arguments, **keywords)

        sys.addaudithook(self._record_open)
        builtins.__import__ = record_import
        try:
            yield
        finally:
            builtins.__import__ = original_import

    def _record_open(self, event: str, arguments: tuple[Any, ...]) -> None:
        paths = _list_event_paths(event, arguments)
        if not paths or threading.get_native_id() in self._other_thread_ids:
            return
        if event == "open" and arguments[2] & os.O_ACCMODE != os.O_RDONLY:
            self._written_paths.update(paths)
            return
        is_loaded = event == "open" and not self._is_decoding
        for frame, _ in traceback.walk_stack(sys._getframe(1)):
            if self.is_plugin_code(frame.f_code.co_filename):
                (self._loaded_paths if is_loaded else self._named_paths).update(paths)
            elif frame.f_code.co_name != "<module>":  # A library's start reads its own settings.
                continue
            return

    def decode_probes(self, decode: Callable[[Array], Any], error_model: Any) -> None:
        """Fixed shots give every machine the same inputs. New ones then change any cache."""
        decode(build_probe_events(error_model))
        self._inputs = self._collect_inputs()
        if self._inputs.files:
            decode(build_probe_events(error_model, is_random=True))

    def encode_inputs(self) -> bytes:
        """Return the JSON of the `PluginInputs` so far."""
        inputs = self._inputs or self._collect_inputs()
        files = {path: x for path, x in inputs.files.items() if hash_input_file(path) == x}
        return msgspec.json.encode(PluginInputs(files, inputs.libraries))

    def _collect_inputs(self) -> PluginInputs:
        module_paths = {
            name: path
            for name, module in list(sys.modules.items())
            if isinstance(path := getattr(module, "__dict__", {}).get("__file__"), str)
        }
        paths = {module_paths[name] for name in module_paths.keys() - self._former_module_names}
        for path in self._named_paths.copy():
            with contextlib.suppress(OSError, ValueError):
                if os.stat(path).st_ctime_ns < self._start_ns:
                    paths.add(path)
        files = {
            path: digest
            for path in sorted((paths | self._loaded_paths) - self._written_paths)
            if not (path.startswith(self._copy_directories) or _is_library_file(path))
            if (digest := hash_input_file(path))
        }
        distributions = packages_distributions()
        library_names = {
            library
            for name in self._imported_names.copy()
            if not module_paths.get(name, "").startswith(self._copy_directories)
            for library in distributions.get(name, ())
        }
        libraries = {library: read_installed_version(library) for library in sorted(library_names)}
        return PluginInputs(files, libraries)

    def trace_in_child(self, name: str, error_model: Any) -> bytes:
        """Return `encode_inputs` after a child has loaded and used the plug-in, or b"" if it fails.

        The fork comes first, since a child has none of the threads that the loading starts.
        """
        finished_event = threading.Event()

        def supervise_decoding() -> None:
            if not finished_event.wait(_DECODE_TIMEOUT_S):
                # An exception lets the plug-in release its locks and end its subprocesses.
                signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)
                finished_event.wait(_DECODE_TIMEOUT_S / 2)
            signal.alarm(0)
            os.write(file.fileno(), self.encode_inputs())
            os._exit(0)

        def run_child() -> None:
            decode, is_loaded = load_probed_plugin(name, error_model)
            if not is_loaded:
                self.decode_probes(decode, error_model)
                os.write(file.fileno(), self.encode_inputs())
                return
            self._is_decoding = True
            signal.signal(signal.SIGINT, signal.default_int_handler)
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(2 * _DECODE_TIMEOUT_S)  # Native code may hold the GIL.
            (thread := threading.Thread(target=supervise_decoding)).start()
            with contextlib.suppress(BaseException):
                self.decode_probes(decode, error_model)
            finished_event.set()
            thread.join()

        with open(create_memory_file("plugin-inputs"), "r+b", buffering=0) as file:
            if os.waitpid(fork_child(run_child), 0)[1]:
                return b""
            file.seek(0)
            return file.read()


def add_plugin_inputs(model: ArrayBundle) -> bytes | None:
    """Return a plug-in's model with its `PluginInputs`, or None if it has none.

    Call it only in a process of its own, while no other thread can hold a lock. A plug-in that
    raises will do so in its batches too.
    """
    if not (name := decode_text(model["decoder"])).startswith(PLUGIN_PREFIX):
        return None
    decoders, error_model = get_optional_decoders(), load_error_model(model)
    trace = _Trace(tuple(path for x in decoders.values() for path in x.directories))
    content, plugin_name = b"", name.removeprefix(PLUGIN_PREFIX)
    try:
        with use_frozen_imports(name), trace.record():
            # This process reports an error of the loading. The batches report one of the decoding.
            if not (content := trace.trace_in_child(plugin_name, error_model)):
                decode, is_loaded = load_probed_plugin(plugin_name, error_model)
                if not is_loaded:
                    trace.decode_probes(decode, error_model)
    except LOCAL_ERRORS:
        raise
    except Exception:
        traceback.print_exc()
    if (content := content or trace.encode_inputs()) == msgspec.json.encode(PluginInputs()):
        return None
    return pack_arrays({**model, INPUTS_ARRAY_NAME: np.frombuffer(bytearray(content), np.uint8)})
