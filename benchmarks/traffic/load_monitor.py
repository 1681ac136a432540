"""Samples a local cluster under load: its users' CPU time, and its memory, files and disk space."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import psutil

from qpunet import Client

_ROLES = ("agent", "etcd", "qpu", "link", "decoder", "other")
_DISK_PATTERNS = {
    "etcd db": "host-0/etcd/**/db",
    "etcd": "host-0/etcd/**/*",
    "ledger": "host-0/ledger/**/*",
    "cache": "cache/**/*",
}


class Usage(NamedTuple):
    """Running totals at one time.

    Attributes:
        charged_seconds: by user, the CPU time that the leaders charged, with compilation.
        batch_seconds: by user, the CPU time that nodes measured in the batches of large sweeps.
        shot_count: in those batches.
        idle_seconds: of the cores that this process may use.
    """

    time_s: float
    charged_seconds: Counter[str]
    batch_seconds: Counter[str]
    shot_count: int
    idle_seconds: float


def _sum_file_sizes(directory: Path, pattern: str) -> int:
    byte_count = 0
    with contextlib.suppress(OSError):
        for path in directory.glob(pattern):
            with contextlib.suppress(OSError):
                byte_count += path.stat().st_size
    return byte_count


class ClusterMonitor:
    """Observes the cluster in `directory` through the administrator's `client`."""

    def __init__(self, client: Client, directory: Path) -> None:
        self._client = client
        self._directory = directory
        self._start_s = time.monotonic()
        self._charged_seconds: Counter[str] = Counter()
        self._leader_seconds: Counter[str] = Counter()
        self._has_printed_header = False

    def poll_charges(self) -> None:
        """Add the charges since the last call. A new leader counts from 0, so call it often."""
        users = self._client.get_cluster_status()["users"]
        seconds = Counter({user["user"]: user["cpu_seconds"] for user in users})
        if seconds.total() < self._leader_seconds.total() / 2:
            self._leader_seconds.clear()
        self._charged_seconds += seconds - self._leader_seconds
        self._leader_seconds |= seconds

    def get_usage(self) -> Usage:
        """Return the totals up to now."""
        self.poll_charges()
        time_s, cores = time.monotonic(), psutil.cpu_times(percpu=True)
        batch_seconds, shot_count = Counter[str](), 0
        for sweep in self._client.list_sweeps(limit=10**9):
            if sweep["name"].endswith("sweep") and sweep["committed_shots"]:
                results = self._client.get_results(sweep["sweep_id"], is_detailed=False)
                for result in results.configurations:
                    cpu_ns = sum(n for k, n in result["costs"].items() if k.endswith("_cpu_ns"))
                    batch_seconds[sweep["user"]] += cpu_ns / 1e9
                    shot_count += result["committed_shots"]
        idle_seconds = sum(cores[index].idle for index in os.sched_getaffinity(0))
        return Usage(time_s, self._charged_seconds.copy(), batch_seconds, shot_count, idle_seconds)

    def kill_host(self, is_leader: bool) -> None:
        """Kill the agent of the leader or of a follower. Its other processes exit with it."""
        status = self._client.get_cluster_status()
        name = next(host["host"] for host in status["hosts"] if host["is_leader"] == is_leader)
        [agent] = [p for p in status["processes"] if (p["host"], p["role"]) == (name, "agent")]
        self.poll_charges()
        psutil.Process(agent["pid"]).kill()

    def print_resources(self) -> None:
        """Print a row of proportional set sizes and descriptor counts by role, and file sizes."""
        rows = self._client.get_cluster_status()["processes"]
        roles = {row["pid"]: row["role"] for row in rows}
        memory_bytes, descriptor_counts = Counter[str](), Counter[str]()
        for pid in (pid for pid, role in roles.items() if role == "agent"):
            agent = psutil.Process(pid)
            for process in (agent, *agent.children(recursive=True)):
                with contextlib.suppress(psutil.Error):
                    role = roles.get(process.pid, "other")
                    memory_bytes[role] += process.memory_full_info().pss
                    descriptor_counts[role] += process.num_fds()
        columns = {"seconds": round(time.monotonic() - self._start_s)}
        columns |= {
            role: f"{memory_bytes[role] >> 20}/{descriptor_counts[role]}" for role in _ROLES
        }
        for name, pattern in _DISK_PATTERNS.items():
            columns[f"{name} MiB"] = f"{_sum_file_sizes(self._directory, pattern) / 2**20:.1f}"
        if not self._has_printed_header:
            self._has_printed_header = True
            print("MiB/descriptors of all processes of a role; one host's files and the cache")
            print(*(f"{name:>11}" for name in columns))
        print(*(f"{value:>11}" for value in columns.values()), flush=True)
