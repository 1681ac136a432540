"""The cores and memory that this process may use, under cgroup and Slurm limits."""

import contextlib
import functools
import math
import os
import re
from pathlib import Path

import psutil

_CGROUP_ROOT = Path("/sys/fs/cgroup")
_MEMBERSHIP_FILE = Path("/proc/self/cgroup")


@functools.cache
def _list_cgroups(controller: str) -> list[Path]:
    """Return this process's cgroups of version 1 or 2, and their ancestors, whose limits apply."""
    directories = []
    for line in _read_text(_MEMBERSHIP_FILE).splitlines():
        _, controllers, name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            path = Path(name.lstrip("/"))
            # The mount of `cpuacct,cpu` may be named `cpu,cpuacct`, with a link for each.
            for mount_name in dict.fromkeys([controllers, controllers and controller]):
                directories += [_CGROUP_ROOT / mount_name / part for part in (path, *path.parents)]
    return directories


def _read_text(*paths: Path) -> str:
    """Return the concatenated contents of those of `paths` that exist."""
    text = ""
    for path in paths:
        with contextlib.suppress(OSError):
            text += path.read_text()
    return text


def _read_slurm_variable(name: str) -> int:
    """Return the value of `SLURM_<name>`, or 0 for no limit."""
    value = os.environ.get(f"SLURM_{name}", "")
    return int(value) if value.isdecimal() else 0


def _count_slurm_tasks() -> int:
    """Return how many tasks `srun` has started on this node, or 1 outside of a job step.

    The variable has one count for each node, and `2(x3),1` means 2, 2, 2 and 1.
    """
    node_index = _read_slurm_variable("NODEID")
    text = os.environ.get("SLURM_STEP_TASKS_PER_NODE", "")
    for task_count, node_count in re.findall(r"(\d+)(?:\(x(\d+)\))?", text):
        node_index -= int(node_count or 1)
        if node_index < 0:
            return max(int(task_count), 1)
    return 1


def _count_slurm_cores() -> int:
    """Return this task's share of the allocation, or 0 for no limit."""
    node_core_count = _read_slurm_variable("CPUS_ON_NODE")
    share = node_core_count and max(node_core_count // _count_slurm_tasks(), 1)
    return _read_slurm_variable("CPUS_PER_TASK") or share


def count_cores() -> int:
    """Return the lowest of the affinity mask's size, the CPU quotas and the Slurm allocation."""
    counts = [len(os.sched_getaffinity(0)), _count_slurm_cores()]
    for cgroup in _list_cgroups("cpu"):
        names = ("cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
        match _read_text(*(cgroup / name for name in names)).split():
            case [quota, period] if quota.isdecimal():
                counts.append(math.ceil(int(quota) / int(period)))
    return min(filter(None, counts))


def _read_memory_limits() -> dict[Path, int]:
    """Above `memory.high`, Linux throttles a cgroup almost to a stop."""
    limits: dict[Path, int] = {}
    for cgroup in _list_cgroups("memory"):
        names = ("memory.max", "memory.high", "memory.limit_in_bytes")
        texts = (_read_text(cgroup / name).strip() for name in names)
        if values := [int(text) for text in texts if text.isdecimal()]:
            limits[cgroup] = min(values)
    return limits


def get_memory_bytes() -> int:
    """Return the lowest of the machine's memory, the cgroups' limits and the Slurm allocation.

    The tasks of a Slurm step on one node share these equally.
    """
    shared_limits = [
        os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"),
        _read_slurm_variable("MEM_PER_NODE") << 20,
        _read_slurm_variable("MEM_PER_CPU") * _read_slurm_variable("CPUS_ON_NODE") << 20,
        *_read_memory_limits().values(),
    ]
    share = min(filter(None, shared_limits)) // _count_slurm_tasks()
    return min(share, _read_slurm_variable("MEM_PER_CPU") * _count_slurm_cores() << 20 or share)


def get_available_memory_fraction() -> float:
    """Return the lowest fraction of the machine's or a cgroup's memory that can be allocated."""
    memory = psutil.virtual_memory()
    fractions = [memory.available / memory.total]
    for cgroup, limit_bytes in _read_memory_limits().items():
        if limit_bytes < memory.total:
            sizes = dict(map(str.split, _read_text(cgroup / "memory.stat").splitlines()))
            names = ("anon", "shmem") if "anon" in sizes else ("total_rss", "total_shmem")
            fractions.append(1 - sum(int(sizes.get(name, 0)) for name in names) / limit_bytes)
    return min(fractions)
