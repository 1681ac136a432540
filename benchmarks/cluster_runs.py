"""Times a sweep on a cluster through the public client."""

import contextlib
import threading
import time
from dataclasses import dataclass
from typing import Any

import psutil

from qpunet import Client, Sweep

ROLES = ("link", "qpu", "decoder")
PLANES = ("link", "correction", "record")
_SAMPLE_INTERVAL_S = 2.0


@dataclass
class ClusterRun:
    """One sweep, from submission to its last commit.

    Attributes:
        cpu_s: CPU time of all of the cluster's processes on this machine, compilation included.
        peak_memory_bytes: the largest sum of their proportional set sizes (PSS).
    """

    results: list[dict[str, Any]]
    total_s: float
    first_commit_s: float
    cpu_s: float
    peak_memory_bytes: int


def get_shot_cpu_s(result: dict[str, Any], roles: tuple[str, ...] = ROLES) -> float:
    """Return the CPU time per shot that the nodes of `roles` spent on a configuration."""
    cpu_ns: int = sum(result["costs"][f"{role}_cpu_ns"] for role in roles)
    return cpu_ns / 1e9 / int(result["committed_shots"])


class ResourceMonitor:
    """Samples the memory and CPU time of a local cluster's process trees in a thread."""

    def __init__(self, client: Client) -> None:
        self.peak_memory_bytes = 0
        self._agents = []
        for process in client.get_cluster_status()["processes"]:
            with contextlib.suppress(psutil.Error):
                if process["role"] == "agent":
                    self._agents.append(psutil.Process(process["pid"]))
        self._start_cpu_s = self._sum_cpu_time()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_memory, daemon=True)
        self._thread.start()

    def stop(self) -> float:
        """Return the CPU time since the start."""
        self._is_stopped.set()
        self._thread.join()
        return self._sum_cpu_time() - self._start_cpu_s

    def _list_processes(self) -> list[psutil.Process]:
        return [
            process
            for agent in self._agents
            for process in (agent, *agent.children(recursive=True))
        ]

    def _sum_cpu_time(self) -> float:
        cpu_s = 0.0
        for process in self._list_processes():
            with contextlib.suppress(psutil.Error):
                cpu_s += sum(process.cpu_times()[:4])  # Its own, and its reaped children's.
        return cpu_s

    def _sample_memory(self) -> None:
        while True:
            memory_bytes = 0
            for process in self._list_processes():
                with contextlib.suppress(psutil.Error):
                    memory_bytes += process.memory_full_info().pss
            self.peak_memory_bytes = max(self.peak_memory_bytes, memory_bytes)
            if self._is_stopped.wait(_SAMPLE_INTERVAL_S):
                return


def run_on_cluster(client: Client, sweep: Sweep) -> ClusterRun:
    """Run `sweep`, and check that every requested shot was committed."""
    monitor = ResourceMonitor(client)
    start_s = time.monotonic()
    sweep_id = client.submit(sweep)
    commit_times_s = [
        time.monotonic() - start_s
        for progress in client.watch_progress(sweep_id)
        if progress["committed_shots"]
    ]
    results = client.get_results(sweep_id, is_detailed=False).configurations
    total_s = time.monotonic() - start_s
    cpu_s = monitor.stop()
    for result in results:
        if result["committed_shots"] != result["requested_shots"]:
            raise SystemExit(
                f"configuration {result['index']} is {result['state']}: {result['reason']}"
            )
    return ClusterRun(results, total_s, commit_times_s[0], cpu_s, monitor.peak_memory_bytes)
