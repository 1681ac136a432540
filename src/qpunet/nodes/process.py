"""Linux process settings of the fork server and its nodes."""

import contextlib
import ctypes
import os
import resource
from pathlib import Path

import msgspec

from qpunet.nodes.messages import Role, TlsFiles
from qpunet.processes.linux import SINGLE_THREAD_ENVIRONMENT

NODE_ENVIRONMENT = {
    **SINGLE_THREAD_ENVIRONMENT,
    # By default glibc unmaps every large buffer when it is freed, and the next batch faults its
    # pages in again. These keep the pages until `release_free_memory`.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
}

_OOM_SCORE_ADJUSTMENT = 20
"""The OOM killer takes a node before an agent or etcd, but after a process with 2% more memory."""

_PR_SET_NAME = 15
_libc = ctypes.CDLL(None)


class ForkServerSettings(msgspec.Struct, frozen=True):
    """The fork server's only argument, as JSON."""

    host: str
    socket_directory: str
    node_counts: dict[Role, int]
    memory_limit_bytes: int
    listen_host: str | None
    tls: TlsFiles | None


def set_process_name(name: str) -> None:
    _libc.prctl(_PR_SET_NAME, name.encode())


def measure_data_bytes() -> int:
    """Return the size of this process's private writable memory, which `limit_memory` limits."""
    return int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()


def limit_memory(limit_bytes: int) -> None:
    """Make allocations fail beyond `limit_bytes` more than this process has now."""
    data_size = measure_data_bytes()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_DATA)
    with contextlib.suppress(ValueError):  # The hard limit is lower already.
        resource.setrlimit(resource.RLIMIT_DATA, (data_size + limit_bytes, hard_limit))
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(str(_OOM_SCORE_ADJUSTMENT))


def measure_overload() -> float:
    """Return the number of runnable threads per core at this instant."""
    runnable_count = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])
    return runnable_count / (os.cpu_count() or 1)
