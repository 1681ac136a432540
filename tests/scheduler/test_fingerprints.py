"""Correct machines' fingerprints are equal, and every wrong value changes one."""

import json

import pytest
from msgspec.structs import asdict, replace

from qpunet.compute.worker.subprocess_operations import run_task
from qpunet.compute.worker.subprocess_tasks import CompileTask
from qpunet.control.scheduler.fingerprints import (
    compute_plan_fingerprint,
    compute_result_fingerprint,
)
from qpunet.control.scheduler.reuse_keys import add_reuse_keys
from qpunet.control.scheduler.session_lease import _copy_alternatives
from tests.support.ledger_entries import create_plan, create_result

CIRCUIT = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.002}


def create_task(directory, **settings):
    text = json.dumps({"circuit": CIRCUIT, "network": {"qpu_count": 2}} | settings)
    return CompileTask(text, None, str(directory), str(directory))


def change_summary(plan, **values):
    return replace(plan, summary_json=json.dumps(json.loads(plan.summary_json) | values))


@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"network": {"qpu_count": 1}},
        {"network": {"qpu_count": 4, "topology": "line"}, "qpu": {"t1": 20}},
        {"plan": {"partition": "random", "remote_gate": "state"}},
        {"plan": {"objective": "accuracy"}, "link": {"fidelity": 0.9}},
        {"decoder": "none"},
        {"decoder": "bposd", "postselected_detectors": [0]},
        {"circuit": CIRCUIT | {"generator": "color_code:memory_xyz"}},
    ],
    ids=str,
)
def test_a_plan_has_one_fingerprint_however_it_is_built(tmp_path, settings):
    task = create_task(tmp_path, **settings)
    plan = run_task(task).plan
    repeated = run_task(replace(task, cache_directory=str(tmp_path / "other"), thread_count=3)).plan
    rebuilt = run_task(replace(task, serialized_plan=plan.serialized_plan)).plan
    plans = plan, repeated, _copy_alternatives(rebuilt, plan)
    assert len(set(map(compute_plan_fingerprint, plans))) == 1


def test_an_audit_covers_each_key_of_a_summary(tmp_path):
    plan = run_task(create_task(tmp_path)).plan
    summary, expected = json.loads(plan.summary_json), compute_plan_fingerprint(plan)
    assert summary["alternatives"]
    for key in summary:
        assert compute_plan_fingerprint(change_summary(plan, **{key: 1 << 70})) != expected, key


@pytest.mark.parametrize(("factor", "is_equal"), [(1 + 1e-14, True), (1.001, False)])
def test_only_the_last_bits_of_a_prediction_may_differ(tmp_path, factor, is_equal):
    plan = run_task(create_task(tmp_path)).plan
    plans = [change_summary(plan, alternatives=[{"objective": x / 3}]) for x in (1, factor)]
    first, second = map(compute_plan_fingerprint, plans)
    assert first.exact_digest == second.exact_digest and (first == second) == is_equal


def test_an_audit_covers_each_count_of_a_batch_exactly():
    result = create_result(None, 0, errors=40)
    expected = compute_result_fingerprint(result)
    assert compute_result_fingerprint(replace(result, costs={"qpu_cpu_ns": 1})) == expected
    for part in ("tally", "link_statistics"):
        for name, value in asdict(getattr(result, part)).items():
            other = value + 1 if isinstance(value, int) else type(value)({1: 1})
            changed = replace(result, **{part: replace(getattr(result, part), **{name: other})})
            assert compute_result_fingerprint(changed) != expected, name


def test_a_plan_with_another_gate_count_reuses_no_batches():
    plans = [change_summary(create_plan(None).plan, remote_gate_count=count) for count in (21, 22)]
    assert len({add_reuse_keys(plan, "{}").reuse_key for plan in plans}) == 2
