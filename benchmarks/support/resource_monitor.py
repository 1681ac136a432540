"""Measures the CPU time and memory of a local cluster's processes, by role."""

import contextlib
import threading
from collections import Counter, defaultdict
from dataclasses import dataclass

import psutil

from qpunet import Client

_SAMPLE_INTERVAL_S = 2.0
_ROLES_BY_PROCESS_NAME = {
    "qpunet-link": "link",
    "qpunet-qpu": "qpu",
    "qpunet-decoder": "decoder",
    "qpunet-fork": "fork server",
    "etcd": "etcd",
}


@dataclass
class ResourceUsage:
    """The totals of all processes of one role. Memory is the proportional set size (PSS)."""

    user_s: float = 0.0
    system_s: float = 0.0
    peak_memory_bytes: int = 0


class ResourceMonitor:
    """Samples the agents and all of their descendants in a thread, from its creation to `stop`.

    Attributes:
        peak_memory_bytes: the largest sample's sum over all roles.
    """

    def __init__(self, client: Client) -> None:
        self.peak_memory_bytes = 0
        rows = client.get_cluster_status()["processes"]
        self._agent_pids = [row["pid"] for row in rows if row["role"] == "agent"]
        self._usage: defaultdict[str, ResourceUsage] = defaultdict(ResourceUsage)
        self._sizes: dict[int, tuple[int, int]] = {}  # RSS and PSS by process ID.
        self._add_cpu_times(sign=-1)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_memory, daemon=True)
        self._thread.start()

    def stop(self) -> dict[str, ResourceUsage]:
        """Return the usage by role."""
        self._is_stopped.set()
        self._thread.join()
        self._add_cpu_times(sign=1)
        return dict(self._usage)

    def _list_processes(self) -> list[tuple[str, psutil.Process]]:
        """Return each process with its role."""
        children: defaultdict[int, list[psutil.Process]] = defaultdict(list)
        processes = []
        for process in psutil.process_iter(["ppid", "name"]):
            children[process.info["ppid"]].append(process)
            if process.pid in self._agent_pids:
                processes.append(("agent", process))
        for _, parent in processes:  # The list grows by each generation of descendants.
            processes += [
                (_ROLES_BY_PROCESS_NAME.get(child.info["name"], "compiler"), child)
                for child in children[parent.pid]
            ]
        return processes

    def _add_cpu_times(self, sign: int) -> None:
        for role, process in self._list_processes():
            with contextlib.suppress(psutil.Error):
                times = process.cpu_times()
                self._usage[role].user_s += sign * (times.user + times.children_user)
                self._usage[role].system_s += sign * (times.system + times.children_system)

    def _measure_pss(self, process: psutil.Process) -> int:
        """Read the PSS only if the RSS has changed: a thousand readings take over a second."""
        rss = process.memory_info().rss
        if self._sizes.get(process.pid, (None,))[0] != rss:
            self._sizes[process.pid] = rss, process.memory_full_info().pss
        return self._sizes[process.pid][1]

    def _sample_memory(self) -> None:
        while True:
            sizes: Counter[str] = Counter()
            for role, process in self._list_processes():
                with contextlib.suppress(psutil.Error):
                    sizes[role] += self._measure_pss(process)
            for role, size in sizes.items():
                usage = self._usage[role]
                usage.peak_memory_bytes = max(usage.peak_memory_bytes, size)
            self.peak_memory_bytes = max(self.peak_memory_bytes, sizes.total())
            if self._is_stopped.wait(_SAMPLE_INTERVAL_S):
                return
