"""Lets one process of a machine compile kernels while the others wait for the cache."""

import contextlib
import socket
import time
from collections.abc import Iterator

import xxhash

from qpunet.simulation.kernels.cache import get_kernel_directory, hash_target
from qpunet.spec.code_digest import hash_installation

_POLL_INTERVAL_S = 0.1
_LOCK_TIMEOUT_S = 600.0
"""The holder may be paused. Compiling without the lock only costs CPU time."""


@contextlib.contextmanager
def lock_kernel_compilation(group_name: str) -> Iterator[bool]:
    """Yield whether the block must compile the kernels `group_name` for this processor type.

    The lock is an abstract Unix socket, so it needs no file locks of a shared home directory, and
    no machine waits for another one.
    """
    directory = get_kernel_directory()
    digest = xxhash.xxh3_64_hexdigest(f"{directory} {hash_target()} {hash_installation()}".encode())
    marker = directory / f"{group_name}-{digest}"
    deadline = time.monotonic() + _LOCK_TIMEOUT_S
    with socket.socket(socket.AF_UNIX) as lock:
        while not marker.exists() and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                lock.bind(f"\0qpunet-kernels/{marker.name}")
                break
            time.sleep(_POLL_INTERVAL_S)
        yield not marker.exists()
        with contextlib.suppress(OSError):
            marker.touch(exist_ok=False)
