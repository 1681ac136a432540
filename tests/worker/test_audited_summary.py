"""An audit compares a plan's summary with a rebuilt one, so a correct plan's must be equal."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from qpunet.leases.orders import AuditedSummary
from qpunet.scheduler.reuse_keys import add_reuse_keys
from qpunet.worker.subprocess_operations import run_task
from qpunet.worker.subprocess_tasks import CompileTask
from tests.support.ledger_entries import create_plan

CIRCUIT = {"generator": "surface_code:rotated_memory_x", "distance": 3, "noise": 0.002}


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
def test_a_rebuilt_plan_has_the_summary_of_its_search(tmp_path, settings):
    text = json.dumps({"circuit": CIRCUIT, "network": {"qpu_count": 2}} | settings)
    task = CompileTask(text, None, str(tmp_path), str(tmp_path), extra_files=())
    plan = run_task(task).plan
    rebuilt = run_task(
        replace(task, serialized_plan=plan.serialized_plan, is_committed=True, needs_summary=True)
    )
    assert rebuilt.summary == AuditedSummary.from_json(plan.summary_json)
    assert rebuilt.summary.values["batch_size"] == plan.batch_size


def test_a_summary_with_an_oversized_integer_can_be_sent_to_an_auditor():
    summary = AuditedSummary.from_json(json.dumps({"batch_size": 1 << 70, "tick_s": 0.5}))
    content = msgspec.msgpack.encode(summary)
    assert msgspec.msgpack.decode(content, type=AuditedSummary) == summary
    assert summary.values["tick_s"] == 0.5


def test_an_audit_covers_each_key_of_a_summary_but_the_alternatives(tmp_path):
    text = json.dumps({"circuit": CIRCUIT, "network": {"qpu_count": 2}})
    plan = run_task(CompileTask(text, None, str(tmp_path), str(tmp_path), extra_files=())).plan
    summary, expected = json.loads(plan.summary_json), AuditedSummary.from_json(plan.summary_json)
    for key in summary.keys() - {"alternatives"}:
        assert AuditedSummary.from_json(json.dumps(summary | {key: [-1]})) != expected, key


def test_a_plan_with_another_gate_count_reuses_no_batches():
    plans = [
        replace(create_plan(None).plan, summary_json=json.dumps({"remote_gate_count": count}))
        for count in (21, 22)
    ]
    assert len({add_reuse_keys(plan, "{}").reuse_key for plan in plans}) == 2


@pytest.mark.xfail(reason="only a search computes them", strict=True, raises=AssertionError)
def test_an_audit_covers_the_alternatives_of_a_plan():
    first, second = (json.dumps({"alternatives": [{"objective": x}]}) for x in (1.0, 2.0))
    assert AuditedSummary.from_json(first) != AuditedSummary.from_json(second)
