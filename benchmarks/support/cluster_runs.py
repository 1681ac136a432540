"""Times a sweep on a cluster through the public client."""

import time
from dataclasses import dataclass, replace
from typing import Any

from benchmarks.support.resource_monitor import ResourceMonitor, ResourceUsage
from qpunet import Client, Sweep
from qpunet.operations.client_file import ClientSettings

ROLES = ("link", "qpu", "decoder")
PLANES = ("link", "correction", "record")


@dataclass
class ClusterRun:
    """One sweep, from submission to its last commit.

    Attributes:
        peak_memory_bytes: the largest sum of the proportional set sizes (PSS) of all of the
            cluster's processes on this machine.
        usage: the resources of those processes, by role.
    """

    results: list[dict[str, Any]]
    total_s: float
    first_commit_s: float
    peak_memory_bytes: int
    usage: dict[str, ResourceUsage]

    @property
    def cpu_s(self) -> float:
        """The CPU time of all processes, compilation included."""
        return sum(usage.user_s + usage.system_s for usage in self.usage.values())


def get_shot_cpu_s(result: dict[str, Any], roles: tuple[str, ...] = ROLES) -> float:
    """Return the CPU time per shot that the nodes of `roles` spent on a configuration."""
    cpu_ns: int = sum(result["costs"][f"{role}_cpu_ns"] for role in roles)
    return cpu_ns / 1e9 / max(result["committed_shots"] - result["reused_shots"], 1)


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
    usage = monitor.stop()
    for result in results:
        if result["committed_shots"] != result["requested_shots"]:
            raise SystemExit(
                f"configuration {result['index']} is {result['state']}: {result['reason']}"
            )
    return ClusterRun(results, total_s, commit_times_s[0], monitor.peak_memory_bytes, usage)


def add_user(administrator: Client, name: str) -> ClientSettings:
    """Add the user `name`, and return the settings of that user's clients."""
    token = administrator.request("POST", "/v1/users", json={"name": name}).json()["token"]
    return replace(administrator.settings, token=token)
