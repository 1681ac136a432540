"""Stores the machine code of kernels on disk, in one file for each signature and processor type.

Numba's own cache numbers its files through an index that it does not lock, so two writers can leave
an index that names the wrong code. It also takes several times as long to load: it first prepares
the compiler, and then parses bitcode that only linking needs. See journal/command-start-up.md.
"""

import contextlib
import functools
import pickle
import sys
import uuid
from pathlib import Path
from typing import Any

import llvmlite
import numba
import numpy as np
import xxhash
from llvmlite.binding import parse_assembly
from numba.core.caching import NullCache
from numba.core.compiler import CompileResult
from numba.core.registry import cpu_target
from numba.core.runtime import rtsys
from numba.core.serialize import dumps

from qpunet.support.paths import create_writable_directory, list_cache_directories

_CHECKSUM_BYTES = 8


@functools.cache
def _list_kernel_directories() -> list[Path]:
    """Return the roots of the cache. The first is writable, and the others are only read."""
    configured = [Path(numba.config.CACHE_DIR)] if numba.config.CACHE_DIR else []
    if configured and create_writable_directory(configured[0]):
        return configured
    return [*(directory / "kernels" for directory in list_cache_directories()), *configured]


def get_kernel_directory() -> Path:
    """Return the writable root of the cache. Machines of any processor types may share it."""
    return _list_kernel_directories()[0]


@functools.cache
def hash_target() -> str:
    """Return the digest of the processor type, and of the libraries that generate its code."""
    versions = [sys.version, *(library.__version__ for library in (llvmlite, numba, np))]
    target = cpu_target.target_context.codegen().magic_tuple()
    return xxhash.xxh3_64_hexdigest(f"{versions} {target} {numba.config.BOUNDSCHECK}".encode())


def _list_entries(directory: Path) -> list[Path]:
    """Return none if `directory` is missing, or private to another account."""
    with contextlib.suppress(OSError):
        return list(directory.glob("*.nbc"))
    return []


def _read_entry(path: Path) -> Any:
    """Return None if the file is missing, damaged as by a power loss, or names a removed class."""
    with contextlib.suppress(OSError, ImportError, AttributeError), path.open("rb") as file:
        checksum, content = file.read(_CHECKSUM_BYTES), file.read()
        if checksum == xxhash.xxh3_64_digest(content):
            return pickle.loads(content)
    return None


def _reduce_result(result: Any) -> tuple[Any, ...]:
    """Return the arguments of `CompileResult._rebuild` for code that no other kernel links to."""
    (name, kind, (object_code, _)), descriptor, *fields, _, hooks, environments = result._reduce()
    # Numba looks up only the symbols that the bitcode defines.
    stub = parse_assembly(f'define void @"{descriptor.llvm_cpython_wrapper_name}"() {{ret void}}')
    library = name, kind, (object_code, stub.as_bitcode())
    # Unpickling an environment imports its module. Callees read nothing but its constants.
    return library, descriptor, *fields, "", hooks, [item for item in environments if item.consts]


class MachineCodeCache(NullCache):  # type: ignore[misc]
    """The cache of the dispatcher of `function`, whose source has `source_digest`."""

    def __init__(self, function: Any, source_digest: str) -> None:
        name = f"{function.__module__}.{function.__name__}-{function.__code__.co_firstlineno}"
        if cells := function.__closure__:
            name += "-" + xxhash.xxh3_64_hexdigest(dumps([cell.cell_contents for cell in cells]))
        relative_path = Path(hash_target(), source_digest, name)
        self._directories = [root / relative_path for root in _list_kernel_directories()]

    def _list_paths(self, signature: object) -> list[Path]:
        digest = xxhash.xxh3_64_hexdigest(repr(signature).encode())
        return [directory / f"{digest}.nbc" for directory in self._directories]

    def list_signatures(self) -> list[Any]:
        """Return the argument types of every entry that `load_overload` finds."""
        return [
            entry[0]
            for directory in self._directories
            for path in _list_entries(directory)
            if (entry := _read_entry(path)) and path in self._list_paths(entry[0])
        ]

    def load_overload(self, signature: object, target_context: Any) -> Any:
        """Return the `CompileResult` for the argument types `signature`, or None."""
        for path in self._list_paths(signature):
            if entry := _read_entry(path):
                rtsys.initialize(target_context)
                return CompileResult._rebuild(target_context, *entry[1])
        return None

    def save_overload(self, signature: object, result: Any) -> None:
        """Store `result`, unless it holds addresses of this process or the disk is full."""
        if result.library.has_dynamic_globals:
            return
        content, path = dumps((signature, _reduce_result(result))), self._list_paths(signature)[0]
        temporary_path = path.with_name(uuid.uuid4().hex)
        with contextlib.suppress(OSError):
            path.parent.mkdir(parents=True, exist_ok=True)
            try:
                temporary_path.write_bytes(xxhash.xxh3_64_digest(content) + content)
                temporary_path.replace(path)
            finally:
                temporary_path.unlink(missing_ok=True)
