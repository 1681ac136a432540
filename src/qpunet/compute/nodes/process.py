"""Linux process settings of the fork server and its nodes."""

import contextlib
import ctypes
import functools
import os
import resource
from collections.abc import Callable
from pathlib import Path

import msgspec

from qpunet.compute.nodes.core_arbiter import CoreArbiter
from qpunet.compute.nodes.messages import Role, TlsFiles
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT
from qpunet.support.processes.resources import count_cores

NODE_ENVIRONMENT = {
    **SINGLE_THREAD_ENVIRONMENT,
    # By default glibc unmaps every large buffer when it is freed, and the next batch faults its
    # pages in again. These keep the pages until `release_free_memory`.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
}

_OOM_SCORE_ADJUSTMENT = 20
"""The OOM killer takes a node before an agent or etcd, but after a process with 2% more memory."""

_EXTRA_SLOT_COUNT = 32
_PR_SET_NAME = 15
_CPU_COUNT = os.cpu_count() or 1
_libc = ctypes.CDLL(None)


class ForkServerSettings(msgspec.Struct, frozen=True):
    """The fork server's argument, as JSON. Its standard input is the arbiter's memory file."""

    host: str
    socket_directory: str
    node_counts: dict[Role, int]
    memory_limit_bytes: int
    listen_host: str | None
    tls: TlsFiles | None

    @property
    def subprocess_slots(self) -> range:
        """The slots of the `CoreArbiter` that follow those of the nodes."""
        node_count = sum(self.node_counts.values())
        return range(node_count, 2 * node_count + _EXTRA_SLOT_COUNT)

    def open_arbiter(self, descriptor: int) -> CoreArbiter:
        """Return the arbiter of the host's share of the cores, which is one for each link node."""
        core_count = min(self.node_counts["link"] or count_cores(), count_cores())
        return CoreArbiter(descriptor, self.subprocess_slots.stop, core_count)


def set_process_name(name: str) -> None:
    _libc.prctl(_PR_SET_NAME, name.encode())


@functools.cache
def _open_statistics(name: str) -> int:
    return os.open(f"/proc/{name}", os.O_RDONLY)


def measure_data_bytes() -> int:
    """Return the size of this process's private writable memory, which `MemoryLimit` limits."""
    statistics = os.pread(_open_statistics(f"{os.getpid()}/statm"), 256, 0)
    return int(statistics.split()[5]) * resource.getpagesize()


def raise_oom_score() -> None:
    """Make the OOM killer prefer this process to an agent or etcd."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(str(_OOM_SCORE_ADJUSTMENT))


class MemoryLimit:
    """Gives each batch on a node `limit_bytes`, whatever the node holds for other batches."""

    _SPARE_BATCH_COUNT = 2
    """Room for loaded programs and a fragmented heap."""

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self._initial_bytes = measure_data_bytes()
        self._inherited_limits = resource.getrlimit(resource.RLIMIT_DATA)
        self._peak_batch_count = 0

    def run_step(self, step: Callable[[], None], allowed_bytes: int, batch_count: int) -> int:
        """Call `step`, whose allocations fail beyond `allowed_bytes`. Return the bytes it kept.

        Args:
            batch_count: the node's batches. With their peak it bounds what a plug-in can leak.
        """
        self._peak_batch_count = max(self._peak_batch_count, batch_count)
        total_bytes = (self._peak_batch_count + self._SPARE_BATCH_COUNT) * self.limit_bytes
        start_bytes = measure_data_bytes()
        max_bytes = min(start_bytes + max(allowed_bytes, 0), self._initial_bytes + total_bytes)
        with contextlib.suppress(ValueError):  # The hard limit is lower already.
            resource.setrlimit(resource.RLIMIT_DATA, (max_bytes, self._inherited_limits[1]))
        try:
            step()
        finally:
            resource.setrlimit(resource.RLIMIT_DATA, self._inherited_limits)
        return measure_data_bytes() - start_bytes


def measure_overload() -> float:
    """Return the number of runnable threads per core at this instant."""
    thread_counts = os.pread(_open_statistics("loadavg"), 256, 0).split()[3]
    return int(thread_counts.partition(b"/")[0]) / _CPU_COUNT
