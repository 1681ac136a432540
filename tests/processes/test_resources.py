import os

import pytest

from qpunet.support.processes import resources

MIB = 1 << 20
VERSION_2 = {
    "membership": "0::/job/step\n",
    "job/memory.max": f"{200 * MIB}\n",
    "job/memory.stat": f"anon {100 * MIB}\nfile {90 * MIB}\nshmem {50 * MIB}\n",
    "job/cpu.max": "250000 100000\n",
    "job/step/memory.max": "max\n",
    "job/step/cpu.max": "max 100000\n",
}
VERSION_1 = {
    "membership": "4:memory:/job/step\n2:cpu,cpuacct:/job/step\n0::/\n",
    "memory/job/memory.limit_in_bytes": f"{200 * MIB}\n",
    "memory/job/memory.stat": f"rss 0\ntotal_rss {100 * MIB}\ntotal_shmem {50 * MIB}\n",
    "memory/job/step/memory.limit_in_bytes": "9223372036854771712\n",
    "cpu,cpuacct/job/cpu.cfs_quota_us": "250000\n",
    "cpu,cpuacct/job/cpu.cfs_period_us": "100000\n",
    "cpu,cpuacct/job/step/cpu.cfs_quota_us": "-1\n",
    "cpu,cpuacct/job/step/cpu.cfs_period_us": "100000\n",
}
THROTTLED = VERSION_2 | {"job/memory.max": f"{400 * MIB}\n", "job/memory.high": f"{200 * MIB}\n"}
RENAMED = {
    name.replace("cpu,cpuacct", "cpu"): text.replace("cpu,cpuacct", "cpuacct,cpu")
    for name, text in VERSION_1.items()
}


@pytest.fixture(autouse=True)
def isolate_machine(tmp_path, monkeypatch):
    monkeypatch.setattr(resources, "_CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(resources, "_MEMBERSHIP_FILE", tmp_path / "membership")
    monkeypatch.setattr(resources, "_list_cgroups", resources._list_cgroups.__wrapped__)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    for name in [name for name in os.environ if name.startswith("SLURM_")]:
        monkeypatch.delenv(name)


@pytest.mark.parametrize(
    "files", [VERSION_1, VERSION_2, THROTTLED, RENAMED], ids=["v1", "v2", "high", "renamed"]
)
def test_the_limits_of_an_ancestor_cgroup_apply(tmp_path, files):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert resources.count_cores() == 3
    assert resources.get_memory_bytes() == 200 * MIB
    assert resources.get_available_memory_fraction() <= 0.25


@pytest.mark.parametrize(
    ("variables", "core_count", "memory_mib"),
    [
        ({"CPUS_ON_NODE": 8, "CPUS_PER_TASK": 2, "MEM_PER_CPU": 100}, 2, 200),
        ({"CPUS_ON_NODE": 8, "MEM_PER_NODE": 300}, 8, 300),
        ({"CPUS_ON_NODE": 128, "MEM_PER_NODE": 0, "MEM_PER_CPU": 1}, 64, 128),
    ],
)
def test_a_slurm_allocation_applies_without_cgroups(monkeypatch, variables, core_count, memory_mib):
    for name, value in variables.items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))
    assert (resources.count_cores(), resources.get_memory_bytes()) == (core_count, memory_mib * MIB)


@pytest.mark.parametrize(
    ("variables", "core_count", "memory_mib"),
    [
        ({"STEP_TASKS_PER_NODE": 4, "MEM_PER_CPU": 100}, 2, 200),
        ({"STEP_TASKS_PER_NODE": 4, "MEM_PER_NODE": 400}, 2, 100),
        ({"STEP_TASKS_PER_NODE": 2, "MEM_PER_NODE": 400, "CPUS_PER_TASK": 3}, 3, 200),
        ({"STEP_TASKS_PER_NODE": "4(x12),2,1", "NODEID": 11, "MEM_PER_NODE": 400}, 2, 100),
        ({"STEP_TASKS_PER_NODE": "4(x12),2,1", "NODEID": 12, "MEM_PER_NODE": 400}, 4, 200),
        ({"STEP_TASKS_PER_NODE": "4(x12),2,1", "NODEID": 13, "MEM_PER_NODE": 400}, 8, 400),
        ({"STEP_TASKS_PER_NODE": 16, "MEM_PER_CPU": 100}, 1, 50),  # With `--overcommit`.
        ({"TASKS_PER_NODE": 4, "MEM_PER_CPU": 100}, 8, 800),  # A batch script is one process.
    ],
)
def test_the_tasks_of_a_slurm_step_share_a_node(monkeypatch, variables, core_count, memory_mib):
    for name, value in (variables | {"CPUS_ON_NODE": 8}).items():
        monkeypatch.setenv(f"SLURM_{name}", str(value))
    assert (resources.count_cores(), resources.get_memory_bytes()) == (core_count, memory_mib * MIB)


def test_the_tasks_of_a_slurm_step_share_its_cgroup(tmp_path, monkeypatch):
    (tmp_path / "membership").write_text("0::/\n")
    (tmp_path / "memory.max").write_text(f"{200 * MIB}\n")
    monkeypatch.setenv("SLURM_STEP_TASKS_PER_NODE", "4")
    assert resources.get_memory_bytes() == 50 * MIB
