"""An upgrade of the code or of a library that computes results changes every reuse key."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

import qpunet
from qpunet.control.scheduler import reuse_keys
from qpunet.spec.plans import ConfigurationKey, Plan

PLAN = Plan(b"", "{}", "programs", 1, 7, 100, 2)
SCRIPT = """
from qpunet.control.scheduler.reuse_keys import add_reuse_keys, format_runs_key
from qpunet.spec.plans import ConfigurationKey, Plan
plan = add_reuse_keys(Plan(b"", "{}", "programs", 1, 7, 100, 2), "{}")
print(plan.input_digest, plan.reuse_key, format_runs_key(ConfigurationKey("sweep", 0), plan))
"""


def test_keys_follow_the_installation(tmp_path):
    def compute_keys():
        environment = os.environ | {"PYTHONPATH": str(tmp_path)}
        return set(subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment).split())

    def append_text(name, text="# A change.\n"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        with (tmp_path / name).open("a") as file:
            file.write(text)

    ignore_caches = shutil.ignore_patterns("__pycache__")
    shutil.copytree(Path(qpunet.__file__).parent, tmp_path / "qpunet", ignore=ignore_caches)
    keys = compute_keys()
    for name in ("cli/__init__", "host/agent", "compute/worker/connection", "support/logs"):
        append_text(f"qpunet/{name}.py")
    assert compute_keys() == keys
    for change in [
        ("qpunet/spec/__init__.py",),
        ("qpunet/support/arrays.py",),
        ("qpunet/compute/nodes/qpu_task.py",),
        ("qpunet/simulation/decoding/__init__.py",),
        ("ldpc-99.dist-info/METADATA", "Name: ldpc\nVersion: 99\n"),
    ]:
        append_text(*change)
        previous_keys, keys = keys, compute_keys()
        assert len(keys - previous_keys) == 3, change


@pytest.mark.parametrize(
    "change",
    [
        {"program_digest": "b"},
        {"decoder_digest": "b"},
        {"stream_key": 8},
        {"batch_size": 50},
        {"decoder_version": "2"},
    ],
)
def test_reuse_key_follows_everything_that_determines_a_batch(change):
    plans = [reuse_keys.add_reuse_keys(plan, "{}") for plan in (PLAN, replace(PLAN, **change))]
    assert plans[0].reuse_key != plans[1].reuse_key


def test_a_stored_plan_does_not_share_runs_between_estimator_versions(monkeypatch):
    key, plan = ConfigurationKey("sweep", 0), reuse_keys.add_reuse_keys(PLAN, "{}")
    runs_key = reuse_keys.format_runs_key(key, plan)
    monkeypatch.setattr(reuse_keys, "ESTIMATOR_VERSION", reuse_keys.ESTIMATOR_VERSION + 1)
    assert reuse_keys.format_runs_key(key, plan) != runs_key


@pytest.mark.parametrize(
    ("changed_field", "is_shared"), [("tick_s", False), ("sum_unit_s", False), ("ebits", True)]
)
def test_only_plans_with_equal_time_units_share_batches(changed_field, is_shared):
    def compute_reuse_key(summary):
        plan = replace(PLAN, summary_json=json.dumps(summary))
        return reuse_keys.add_reuse_keys(plan, "{}").reuse_key

    summary = {"tick_s": 1e-9, "sum_unit_s": 1e-9, "ebits": 3}
    changed_summary = summary | {changed_field: 2 * summary[changed_field]}
    assert (compute_reuse_key(summary) == compute_reuse_key(changed_summary)) == is_shared
