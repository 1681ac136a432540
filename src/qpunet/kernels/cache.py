"""Stores the machine code of kernels on disk, in one file for each signature and processor type.

Numba's own cache numbers its files through an index that it does not lock, so two writers can leave
an index that names the wrong code. It also takes six times as long to load: it first prepares the
compiler, and then parses bitcode that only linking needs. See journal/command-start-up.md.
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

from qpunet.paths import get_cache_directory

_CHECKSUM_BYTES = 8


@functools.cache
def get_kernel_directory() -> Path:
    """Return the directory for this processor type and these libraries, in a shareable cache."""
    versions = [sys.version, *(library.__version__ for library in (llvmlite, numba, np))]
    target = cpu_target.target_context.codegen().magic_tuple()
    digest = xxhash.xxh3_64_hexdigest(f"{versions} {target} {numba.config.BOUNDSCHECK}".encode())
    return Path(numba.config.CACHE_DIR or get_cache_directory() / "kernels", digest)


def _read_entry(path: Path) -> Any:
    """Return None if the file is missing, or damaged as by a power loss."""
    with contextlib.suppress(OSError), path.open("rb") as file:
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
    """The cache of the dispatcher of `function_name`, whose source has `source_digest`."""

    def __init__(self, function_name: str, source_digest: str) -> None:
        self._directory = get_kernel_directory() / source_digest / function_name

    def _get_path(self, signature: object) -> Path:
        return self._directory / f"{xxhash.xxh3_64_hexdigest(repr(signature).encode())}.nbc"

    def list_signatures(self) -> list[Any]:
        """Return the argument types of every intact entry."""
        return [entry[0] for entry in map(_read_entry, self._directory.glob("*.nbc")) if entry]

    def load_overload(self, signature: object, target_context: Any) -> Any:
        """Return the `CompileResult` for the argument types `signature`, or None."""
        if (entry := _read_entry(self._get_path(signature))) is None:
            return None
        rtsys.initialize(target_context)
        return CompileResult._rebuild(target_context, *entry[1])

    def save_overload(self, signature: object, result: Any) -> None:
        """Store `result`, unless it holds addresses of this process or the disk is full."""
        if result.library.has_dynamic_globals:
            return
        content = dumps((signature, _reduce_result(result)))
        temporary_path = self._directory / uuid.uuid4().hex
        with contextlib.suppress(OSError):
            self._directory.mkdir(parents=True, exist_ok=True)
            try:
                temporary_path.write_bytes(xxhash.xxh3_64_digest(content) + content)
                temporary_path.replace(self._get_path(signature))
            finally:
                temporary_path.unlink(missing_ok=True)
