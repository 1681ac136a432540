"""Linux process controls that the standard library lacks."""

import contextlib
import ctypes
import mmap
import os
import signal
import weakref
from pathlib import Path
from typing import Any

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_MFD_CLOEXEC = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8

SINGLE_THREAD_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "HWLOC_COMPONENTS": "-x86",
    "HWLOC_THISSYSTEM": "0",
}
"""Keeps numerical libraries from starting a thread per core, which also makes `fork` safe, and
Mt-KaHyPar from waiting for its turn on every core to identify it, and from migrating the process's
pages between NUMA nodes."""

COMPILER_ENVIRONMENT = {
    **SINGLE_THREAD_ENVIRONMENT,
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
}
"""A compilation's threads then reuse each other's freed arrays, which avoids page faults."""

_libc = ctypes.CDLL(None, use_errno=True)
_prctl = _libc.prctl
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64
_libc.munmap.argtypes = ctypes.c_void_p, ctypes.c_size_t


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process when the thread of `parent_pid` that started it ends."""
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def adopt_orphans() -> None:
    """Become the parent of every descendant whose own parent exits."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def create_memory_file(name: str) -> int:
    """Return the descriptor of an anonymous file. conda's Python has no `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def map_file(
    path: Path, protection: int = mmap.PROT_READ | mmap.PROT_WRITE, flags: int = mmap.MAP_PRIVATE
) -> Any:
    """Map `path`, by default copy-on-write. Unlike `mmap.mmap`, the buffer keeps no descriptor."""
    with path.open("rb", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        address = _libc.mmap(None, size, protection, flags, file.fileno(), 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
    buffer = (ctypes.c_char * size).from_address(address)
    weakref.finalize(buffer, _libc.munmap, address, size).atexit = False
    return buffer


def measure_anonymous_bytes(pid: int | None = None) -> int:
    """Return the resident memory of `pid` or this process without mapped files, or 0 if unknown."""
    with contextlib.suppress(OSError):
        _, resident, shared, *_ = Path(f"/proc/{pid or 'self'}/statm").read_bytes().split()
        return (int(resident) - int(shared)) * mmap.PAGESIZE
    return 0


def limit_allocator_retention() -> None:
    """Have the C allocator return large blocks at once, and use one heap for all threads."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(_M_ARENA_MAX, 1)
        _libc.mallopt(_M_MMAP_THRESHOLD, 2 << 20)
        _libc.mallopt(_M_TRIM_THRESHOLD, 4 << 20)


def release_free_memory() -> None:
    """Return the C allocator's free pages to the system."""
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
