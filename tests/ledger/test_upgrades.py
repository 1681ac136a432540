"""Superseded work and its successors. The test plans have engine version 1."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    DiscardPlan,
    DisputeBatch,
    PublishEstimate,
    RequestEstimates,
    SetEngineVersion,
    SubmitSweep,
    SupersedePlan,
)
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationSpec
from qpunet.control.ledger.shared_values import extract_shared_values
from qpunet.host.server.outdated_sweeps import is_outdated
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import SupersessionCause
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key


def commit_plan(ledger, key, **fields):
    entry = create_plan(key, decoder=b"model")
    assert ledger.apply(replace(entry, plan=replace(entry.plan, **fields))).status == "applied"


def request_estimate(ledger, key, precision):
    request = [key.configuration_index], precision, ledger.state.position.index
    return ledger.apply(RequestEstimates(key.sweep_id, *request))


def list_states(ledger, sweep_id):
    return [status.state for status in ledger.state.list_statuses(sweep_id)]


def test_a_configuration_without_shots_is_planned_again(ledger):
    options = {"max_errors": 99, "estimate_precision": 1.3, "reuse_key": "old"}
    key = ledger.start_configuration(shots=200, decoder=b"model", **options)
    ledger.apply(create_batch(key, 1, errors=50))  # It is held, and so in no result.
    ledger.apply(SetEngineVersion(2))
    ledger.reload()
    assert ledger.state.get_sweep(key.sweep_id).state == "queued"
    assert ledger.state.sweeps.queued_counts == {"alice": 1}
    assert ledger.state.blob_references.rows == {}
    assert ledger.state.plan_sources.get("old") is None
    plan = replace(create_plan(key).plan, program_digest="new")
    assert ledger.apply(replace(create_plan(key), plan=plan)).status == "applied"
    for index in range(2):
        batch = replace(create_batch(key, index), program_digest="new")
        assert ledger.apply(batch).status == "applied"
    assert ledger.state.get_totals(key).tally.errors == 2
    assert ledger.state.get_phase(key) == "estimate"


def test_half_run_configurations_keep_their_counts_and_get_one_successor(ledger):
    specs = [
        ConfigurationSpec(f'{{"seed":{n}}}', 200, 70, compute_digest(b"H 0")) for n in range(4)
    ]
    ledger.apply(sweep := SubmitSweep("alice", "key", "name", specs, ("seed",), max_queued_count=4))
    keys = [get_key(sweep, index) for index in range(4)]
    for key, batch_count in zip(keys, [2, 1, 0, 1], strict=True):
        commit_plan(ledger, key)
        for index in range(batch_count):
            ledger.apply(create_batch(key, index, errors=30))
    request_estimate(ledger, keys[3], 1.2)
    for _ in range(2):
        ledger.apply(SetEngineVersion(2))
        ledger.reload()
    assert ledger.apply(create_batch(keys[1], 1)).status == "rejected"
    assert list_states(ledger, sweep.sweep_id) == [
        "completed",
        "superseded",
        "queued",
        "superseded",
    ]
    assert [ledger.state.get_totals(key).tally.errors for key in keys] == [60, 30, 0, 30]
    [successor_id] = ledger.state.get_sweep(sweep.sweep_id).successor_ids
    successor = ledger.state.get_sweep(successor_id)
    assert (successor.owner, successor.name, successor.swept_keys) == ("alice", "name", ("seed",))
    assert (successor.predecessor_id, successor.state_counts) == (sweep.sweep_id, {"queued": 2})
    for index, key in enumerate(keys[1::2]):
        status = ledger.state.get_status(key)
        assert status.successor == ConfigurationKey(successor_id, index)
        assert status.supersession is SupersessionCause.ENGINE_CHANGED
        assert successor_id in status.reason
        assert ledger.state.get_spec(status.successor) == specs[key.configuration_index]
    estimates = [ledger.state.get_estimate(ConfigurationKey(successor_id, n)) for n in range(2)]
    assert (estimates[0], estimates[1].precision, estimates[1].is_conditional) == (None, 1.2, True)
    assert ledger.state.get_estimate(keys[3]).state == "superseded"
    assert ledger.state.blob_references.rows == {compute_digest(b"H 0"): 2}


def test_a_decoder_change_supersedes_the_plans_of_that_version_at_once(ledger):
    ledger.apply(sweep := create_sweep("sweep", configuration_count=4))
    keys = [get_key(sweep, index) for index in range(4)]
    for key, version in zip(keys, ["1.0", "1.0", "2.0", None], strict=True):
        commit_plan(ledger, key, decoder_version=version)
        ledger.apply(create_batch(key, 0))
    entries = [SupersedePlan(key, SupersessionCause.DECODER_CHANGED, 0) for key in keys[:2] * 2]
    assert [ledger.apply(entry).status for entry in entries] == ["applied"] + ["duplicate"] * 3
    assert list_states(ledger, sweep.sweep_id) == ["superseded"] * 2 + ["running"] * 2
    ledger.apply(SetEngineVersion(2))
    stored = ledger.state.get_sweep(sweep.sweep_id)
    assert stored.state == "superseded"
    assert [list_states(ledger, other) for other in stored.successor_ids] == [["queued"] * 2] * 2


def test_a_delayed_supersession_spares_a_later_plan(ledger):
    key = ledger.start_configuration()
    entry = SupersedePlan(key, SupersessionCause.PLAN_UNUSABLE, 0)
    assert ledger.apply(entry).status == "applied"
    assert (ledger.state.get_status(key).state, ledger.state.get_plan(key)) == ("running", None)
    ledger.apply(create_plan(key))
    ledger.apply(create_batch(key, 0))
    assert ledger.apply(entry).status == "duplicate"
    ledger.apply(DiscardPlan(key))
    assert ledger.state.get_status(key).state == "running"
    assert len(ledger.state.list_sweeps()) == 1


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_superseded_estimate_keeps_its_figures(ledger, is_cancelled):
    settings, shared_values = {"list": [0] * 1000, "shots": 300}, {}
    stored_json = extract_shared_values(json.dumps(settings), shared_values)
    specs = [ConfigurationSpec(stored_json, 300)]
    ledger.apply(sweep := SubmitSweep("alice", "key", "name", specs, shared_values=shared_values))
    commit_plan(ledger, key := get_key(sweep))
    for index in range(batch_count := 2 if is_cancelled else 3):
        ledger.apply(create_batch(key, index))
    ledger.apply(CancelSweep(key.sweep_id))
    request_estimate(ledger, key, 1.3)
    ledger.apply(PublishEstimate(key, 1.3, "runs", "queued", None, 0, 4, "{}"))
    ledger.apply(CommitEstimateRun(key, "runs", 0, RunResult(1e-9, 0, 0, 1)))
    ledger.apply(PublishEstimate(key, 1.3, "runs", "running", None, 1, 4, '"figures"'))
    ledger.apply(SetEngineVersion(2))
    assert request_estimate(ledger, key, 1.1).status == "duplicate"
    status, estimate = ledger.state.get_status(key), ledger.state.get_estimate(key)
    assert status.state == ("cancelled" if is_cancelled else "completed")
    assert (estimate.state, estimate.run_count, estimate.document_json) == (
        "superseded",
        1,
        '"figures"',
    )
    spec = ledger.state.get_spec(status.successor)
    assert spec.shots == 100 * batch_count
    assert json.loads(spec.configuration_json) == settings | {"shots": spec.shots}
    assert ledger.state.get_estimate(status.successor).precision == 1.3
    assert list(ledger.state.sweeps.active) == [status.successor.sweep_id]
    assert not ledger.state.blob_references.rows


def test_a_cancellation_reaches_the_successors(ledger):
    keys = [ledger.start_configuration()]
    for version in (2, 3):
        ledger.apply(create_batch(keys[-1], 0))
        ledger.apply(SetEngineVersion(version))
        keys.append(ledger.state.get_status(keys[-1]).successor)
        commit_plan(ledger, keys[-1], engine_version=version)
    cancellation = CancelSweep(keys[0].sweep_id, revision=0)
    assert [ledger.apply(cancellation).status for _ in range(2)] == ["applied", "duplicate"]
    states = [ledger.state.get_sweep(key.sweep_id).state for key in keys]
    assert states == ["superseded", "superseded", "cancelled"]


def test_a_superseded_sweep_answers_a_submission_until_its_successor_is_disputed(ledger):
    def check_outdated():
        return asyncio.run(is_outdated(ledger.state, ledger.state.get_sweep(key.sweep_id)))

    ledger.apply(create_batch(key := ledger.start_configuration(shots=200), 0))
    ledger.apply(SetEngineVersion(ENGINE_VERSION))
    successor = ledger.state.get_status(key).successor
    commit_plan(ledger, successor, engine_version=ENGINE_VERSION)
    for index in range(2):
        ledger.apply(create_batch(successor, index))
        assert not check_outdated()
    ledger.apply(DisputeBatch(successor, 0, "another digest"))
    assert check_outdated()


def test_a_configuration_can_end_between_a_discarded_plan_and_the_next(ledger):
    key = ledger.start_configuration()
    ledger.apply(SupersedePlan(key, SupersessionCause.DECODER_CHANGED, 0))
    assert (ledger.state.get_status(key).state, ledger.state.get_plan(key)) == ("running", None)
    assert ledger.apply(CancelSweep(key.sweep_id)).status == "applied"
    assert ledger.state.get_status(key).state == "cancelled"
