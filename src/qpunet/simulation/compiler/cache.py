"""Caches of compiler stages on disk, which the subprocesses of a sweep share."""

import contextlib
import dataclasses
import hashlib
import mmap
import os
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVarTuple

import numpy as np
import psutil
import xxhash
from pydantic import BaseModel

from qpunet.spec.code_digest import hash_installation
from qpunet.support.arrays import Array, pack_arrays, unpack_arrays
from qpunet.support.file_locks import FileLock
from qpunet.support.paths import create_directory

_Arguments = TypeVarTuple("_Arguments")

MAX_CACHE_BYTES = 2 << 30
MAX_ENTRY_COUNT = 1024
"""Eviction scans all entries, and small circuits would leave 300,000 within the byte limit."""

_SMALL_ENTRY_BYTES = 1 << 20
"""Only one in 16 entries up to this size triggers an eviction, which takes longer than they do."""

_MAX_DISK_FRACTION = 1 / 8
"""Of the space that the disk has for a cache. Programs and results need the rest."""

_LOW_SPACE_BYTES = 512 << 20
"""With less free space, every use of a cache triggers an eviction."""

_ENTRY_SUFFIX = ".qpunet-stage"
"""Only files whose name has it are evicted, because the directory may hold a user's own."""

_CHECKSUM_BYTES = 16
_LOCK_POLL_INTERVAL_S = 0.01

_MAX_CALL_CACHE_BYTES = 512 << 20
_MIN_ARGUMENT_BYTES = 1 << 20
"""A call with smaller arguments takes about as long as storing its result."""
_HASH_CHUNK_BYTES = 1 << 19
"""These stay in the processor's cache while their fields are hashed one by one."""


class StageCache:
    """Arrays that are pure functions of one circuit and a key.

    Args:
        directory: where entries are stored; None keeps them in memory.
        circuit_digest: identifies the circuit.
        call_directory: the `directory` of `call_cached` in the same compilation.
    """

    def __init__(
        self, directory: Path | None, circuit_digest: str, call_directory: Path | None = None
    ) -> None:
        self.call_directory = call_directory
        self._directory = directory
        self._circuit_digest = circuit_digest
        self._entries: dict[str, dict[str, Array]] = {}

    def select_circuit(self, circuit_digest: str) -> "StageCache":
        """Return the cache of another circuit in the same directory."""
        return StageCache(self._directory, circuit_digest, self.call_directory)

    def compute_key(self, key_parts: tuple[object, ...]) -> str:
        """Return an entry's digest. A part is an array, or a value with an exact `repr`."""
        digest = hashlib.sha256(f"{hash_installation()} {self._circuit_digest}".encode())
        for part in key_parts:
            exact = (part.shape, part.tobytes()) if hasattr(part, "shape") else part  # type: ignore[attr-defined]
            digest.update(f"{exact!r}\n".encode())
        return digest.hexdigest()

    def get_arrays(
        self, key_parts: tuple[object, ...], build: Callable[[], dict[str, Array]]
    ) -> dict[str, Array]:
        """Return the entry for `key_parts`, calling `build` if no process has built it yet.

        Callers must not modify the result.
        """
        key = self.compute_key(key_parts)
        if key not in self._entries:
            directory = self._directory
            self._entries[key] = (
                _load_or_build(directory, key, build, MAX_CACHE_BYTES) if directory else build()
            )
        return self._entries[key]


def call_cached(
    directory: Path | None,
    function: Callable[[*_Arguments], dict[str, Array]],
    *arguments: *_Arguments,
) -> dict[str, Array]:
    """Return `function(*arguments)`, computed once for equal contents of `arguments`.

    Args:
        directory: None disables the cache.
        function: a module's function that reads nothing but its arguments. It may be a `partial`
            of one with keywords that do not affect the result.
    """
    if directory is not None:
        source = function.func if isinstance(function, partial) else function
        name = f"{hash_installation()} {source.__module__} {source.__qualname__}"
        digest = xxhash.xxh3_128(name.encode())
        if _hash_value(digest, arguments) >= _MIN_ARGUMENT_BYTES:
            key, build = digest.hexdigest(), lambda: function(*arguments)
            return _load_or_build(directory, key, build, _MAX_CALL_CACHE_BYTES)
    return function(*arguments)


def _hash_value(digest: xxhash.xxh3_128, value: object) -> int:
    """Add nested tuples and dataclasses of arrays, numbers and models. Returns the byte count."""
    if isinstance(value, BaseModel):
        value = repr(value)
    if dataclasses.is_dataclass(value):
        value = tuple(getattr(value, field.name) for field in dataclasses.fields(value))
    if isinstance(value, np.ndarray) and value.dtype.isalignedstruct:  # Padding is uninitialized.
        chunks = np.array_split(value.ravel(), 1 + value.nbytes // _HASH_CHUNK_BYTES)
        value = value.shape, *(chunk[name] for chunk in chunks for name in value.dtype.names or ())
    if isinstance(value, tuple):
        digest.update(f"tuple {len(value)}\n".encode())
        return sum(_hash_value(digest, item) for item in value)
    array = np.asarray(value)
    digest.update(f"{array.dtype} {array.shape}\n".encode())
    digest.update(array.ravel().view(np.uint8).data)  # Raises for an array of objects.
    return array.nbytes


def _wait_for_builder(lock_path: Path) -> contextlib.AbstractContextManager[object]:
    """Take the lock and record this process in it, or go on without it if its holder is paused."""
    while True:
        with contextlib.suppress(BlockingIOError):
            lock = FileLock(lock_path, is_blocking=False, create_mode=0o666)
            break
        with contextlib.suppress(ValueError, FileNotFoundError, psutil.Error):
            if psutil.Process(int(lock_path.read_bytes())).status() == psutil.STATUS_STOPPED:
                return contextlib.nullcontext()
        time.sleep(_LOCK_POLL_INTERVAL_S)
    with contextlib.suppress(OSError):
        os.ftruncate(lock.descriptor, os.write(lock.descriptor, b"%d" % os.getpid()))
    return lock


def _load_or_build(
    directory: Path, key: str, build: Callable[[], dict[str, Array]], max_bytes: int
) -> dict[str, Array]:
    """The cache is optional, so no error of its disk is a failure."""
    path = directory / (key + _ENTRY_SUFFIX)
    with contextlib.ExitStack() as cleanup:
        with contextlib.suppress(OSError):
            create_directory(directory)
            lock_path = Path(f"{path}.lock")
            try:
                cleanup.enter_context(_wait_for_builder(lock_path))
            finally:
                cleanup.callback(_remove_file, lock_path)
        arrays, is_eviction_due = _read_entry(path), False
        if arrays is None:
            arrays = build()
            # A larger entry would evict the other stages of its compilation, and they it.
            if (size := sum(array.nbytes for array in arrays.values())) <= max_bytes // 2:
                with contextlib.suppress(OSError):
                    _write_entry(path, arrays)
                    is_eviction_due = size > _SMALL_ENTRY_BYTES or key[0] == "0"
    with contextlib.suppress(OSError):
        free_bytes = shutil.disk_usage(directory).free
        if is_eviction_due or free_bytes < _LOW_SPACE_BYTES:
            _evict_oldest(directory, max_bytes, free_bytes)
    return arrays


def _remove_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()


def _compute_checksum(path: Path, content: bytes | memoryview) -> bytes:
    """The name is part of it, so that no entry passes for another."""
    return xxhash.xxh3_128_digest(content, xxhash.xxh3_64_intdigest(path.name.encode()))


def _read_entry(path: Path) -> dict[str, Array] | None:
    """Return a private copy of the entry, or None if it is missing, unreadable or damaged."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        buffer = mmap.mmap(-1, max(os.fstat(file.fileno()).st_size, 1), mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):  # A kernel may lack huge pages.
            buffer.madvise(mmap.MADV_HUGEPAGE)
        file.readinto(buffer)
        checksum = _compute_checksum(path, memoryview(buffer)[:-_CHECKSUM_BYTES])
        if checksum == buffer[-_CHECKSUM_BYTES:]:
            os.utime(path)
            return unpack_arrays(buffer)
    return None


def _write_entry(path: Path, arrays: dict[str, Array]) -> None:
    """Write the packed `arrays` and their checksum."""
    content, temporary_path = pack_arrays(arrays), Path(f"{path}.{os.getpid()}")
    try:
        with temporary_path.open("wb") as file:
            file.writelines([content, _compute_checksum(path, content)])
        temporary_path.replace(path)
    finally:
        _remove_file(temporary_path)


def _evict_oldest(directory: Path, max_bytes: int, free_bytes: int) -> None:
    entries = []
    for path in directory.glob(f"*{_ENTRY_SUFFIX}*"):
        with contextlib.suppress(FileNotFoundError):
            entries.append((path.stat(), path))
    usable_bytes = free_bytes + sum(status.st_size for status, _ in entries)
    max_bytes = min(max_bytes, int(_MAX_DISK_FRACTION * usable_bytes))
    total_size = 0
    for index, (status, path) in enumerate(sorted(entries, key=lambda entry: -entry[0].st_mtime)):
        total_size += status.st_size
        if total_size > max_bytes or index >= MAX_ENTRY_COUNT:
            _remove_file(path)
