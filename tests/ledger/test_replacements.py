"""Configurations and estimates that run again because a worker's results may be wrong."""

import json

import pytest
from msgspec.structs import replace

from qpunet.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    CommitResults,
    DiscardPlan,
    EndConfiguration,
    ReuseBatches,
    SettleDispute,
)
from qpunet.scheduler.estimate_publisher import build_publication
from qpunet.spec.batches import combine_digests
from qpunet.spec.estimates import RunResult
from tests.support.ledger_entries import create_batch, create_plan


def create_right_batch(key, index, errors=1):
    return replace(create_batch(None, index, errors=errors), key=key)


def commit_wrong_batches(ledger, key, count, errors=7):
    batches = [create_batch(key, index, errors=errors) for index in range(count)]
    ledger.apply(CommitResults([], batches))


def get_replacement_key(ledger, key):
    [new_key] = [x for x in ledger.state.active_statuses if x.sweep_id == key.sweep_id and x != key]
    return new_key


def run_replacement(ledger, key, errors=1):
    """Commit the right batches, and check that the sweep's count never falls."""
    ledger.reload()
    new_key = get_replacement_key(ledger, key)
    ledger.apply(create_plan(new_key, decoder=b"new model", reuse_key="shared"))
    for index in range(10):
        shot_count = ledger.state.sweeps[key.sweep_id].committed_shots
        ledger.apply(create_right_batch(new_key, index, errors))
        assert ledger.state.sweeps[key.sweep_id].committed_shots >= shot_count


def check_right_result(ledger, key):
    status, sweep = ledger.state.get_status(key), ledger.state.sweeps[key.sweep_id]
    digests = [create_right_batch(key, index).result.shot_digest for index in range(10)]
    assert (status.state, status.reason) == ("completed", None)
    assert status.outcome_digest == combine_digests(digests)
    assert list(ledger.state.get_batch_digests(key).values()) == digests
    assert ledger.state.get_totals(key).tally.errors == 10
    assert (sweep.state_counts, sweep.committed_shots, sweep.skipped_shots) == (
        {"completed": 1},
        1000,
        0,
    )


@pytest.mark.parametrize("wrong_count", [3, 10])
def test_a_refuted_worker_batch_is_replaced_with_all_others(ledger, wrong_count):
    key = ledger.start_configuration(decoder=b"model", reuse_key="shared")
    commit_wrong_batches(ledger, key, wrong_count)
    ledger.apply(create_right_batch(key, 1))
    commit_wrong_batches(ledger, key, 10)
    status = ledger.state.get_status(key)
    assert (status.state, status.committed_shots) == ("running", 100 * wrong_count)
    assert "may be wrong" in status.reason
    run_replacement(ledger, key)
    check_right_result(ledger, key)
    assert not ledger.state.active_statuses
    assert not ledger.state.blob_references.rows


@pytest.mark.parametrize("is_upheld", [False, True])
def test_a_dispute_between_workers_stays_open_across_a_restart(ledger, is_upheld):
    key = ledger.start_configuration()
    commit_wrong_batches(ledger, key, 10)
    ledger.apply(CommitResults([], [create_right_batch(key, 1)]))
    ledger.reload()
    [dispute_id] = ledger.state.disputes.rows
    assert ledger.state.get_status(key).state == "completed"
    ledger.apply(SettleDispute(dispute_id, is_upheld))
    assert ledger.apply(SettleDispute(dispute_id, True)).status == "duplicate"
    assert ledger.state.get_status(key).state == ("running" if is_upheld else "completed")


def test_nothing_reuses_the_discarded_results_of_a_completed_configuration(ledger):
    first = ledger.start_configuration("first", reuse_key="shared")
    commit_wrong_batches(ledger, first, 10)
    ledger.apply(DiscardPlan(first))
    assert ledger.state.get_status(first).state == "completed"
    second = ledger.start_configuration("second", reuse_key="shared")
    assert ledger.state.get_status(second).committed_shots == 0


def test_a_refuted_replacement_is_replaced_in_turn(ledger):
    key = ledger.start_configuration(reuse_key="of a wrong plan")
    commit_wrong_batches(ledger, key, 2)
    ledger.apply(DiscardPlan(key))
    for create_entry in (DiscardPlan, lambda new_key: create_right_batch(new_key, 0)):
        ledger.apply(create_plan(new_key := get_replacement_key(ledger, key), reuse_key="shared"))
        commit_wrong_batches(ledger, new_key, 4)
        ledger.apply(create_entry(new_key))
        commit_wrong_batches(ledger, new_key, 10)
    run_replacement(ledger, key)
    check_right_result(ledger, key)


def test_a_configuration_that_reused_a_refuted_batch_runs_again_too(ledger):
    first = ledger.start_configuration("first", reuse_key="shared")
    commit_wrong_batches(ledger, first, 3)
    second = ledger.start_configuration("second", reuse_key="shared")
    assert ledger.state.get_status(second).reused_shots == 300
    ledger.apply(create_right_batch(first, 1))
    for key in (first, second):
        run_replacement(ledger, key)
        check_right_result(ledger, key)


def test_a_replacement_with_max_errors_has_at_least_the_shots_that_were_shown(ledger):
    key = ledger.start_configuration(max_errors=4)
    commit_wrong_batches(ledger, key, 4, errors=1)
    ledger.apply(create_right_batch(key, 0))
    run_replacement(ledger, key, errors=5)
    sweep = ledger.state.sweeps[key.sweep_id]
    assert (sweep.state, sweep.committed_shots, sweep.skipped_shots) == ("completed", 400, 600)
    assert ledger.state.get_totals(key).tally.errors == 20


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_refuted_counts_that_are_not_replaced_end_as_failed(ledger, is_cancelled):
    key = ledger.start_configuration(decoder=b"model", estimate_precision=1.3)
    commit_wrong_batches(ledger, key, 10)
    ledger.apply(create_right_batch(key, 1))
    ledger.apply(create_plan(new_key := get_replacement_key(ledger, key), decoder=b"model"))
    ledger.apply(
        CancelSweep(key.sweep_id)
        if is_cancelled
        else EndConfiguration(new_key, "failed", "a defect")
    )
    status = ledger.state.get_status(key)
    assert status.state == "failed"
    assert ("not reproducible" if is_cancelled else "a defect") in status.reason
    assert not (ledger.state.active_statuses or ledger.state.sweeps.active)
    assert not ledger.state.blob_references.rows


def run_estimate(ledger, key, get_rate):
    """Commit a worker's runs until the estimate ends, and check that `run_count` never falls."""
    for index in range(513):
        run_count = ledger.state.get_estimate(key).run_count
        if publication := build_publication(ledger.state, key):
            assert ledger.apply(publication).status == "applied"
        estimate = ledger.state.get_estimate(key)
        assert json.loads(estimate.document_json)["run_count"] == estimate.run_count >= run_count
        if not estimate.is_active:
            break
        assert index < estimate.target_run_count
        run = CommitEstimateRun(key, estimate.runs_key, index, RunResult(get_rate(index), 0, 0, 1))
        ledger.apply(CommitResults([], [run]))
    return estimate


@pytest.mark.parametrize("refuted", ["run", "batch"])
def test_an_estimate_runs_again_and_keeps_its_run_count(ledger, refuted):
    key = ledger.start_configuration(reuse_key="shared", estimate_precision=1.3)
    commit_wrong_batches(ledger, key, 10, errors=0)
    wrong = run_estimate(ledger, key, lambda index: 1e-6 * (index % 2))
    assert wrong.run_count > 20
    if refuted == "run":
        run = CommitEstimateRun(key, wrong.runs_key, 0, RunResult(1e-9, 0, 0, 1))
        ledger.apply(CommitResults([], [run]))
        assert ledger.state.get_estimate(key) == wrong
        ledger.apply(CommitResults([run], []))
    else:
        ledger.apply(create_right_batch(key, 0))
        run_replacement(ledger, key, errors=0)
    right = run_estimate(ledger, key, lambda _: 1e-9)
    assert (right.state, right.run_count) == ("completed", wrong.run_count)
    assert json.loads(right.document_json)["logical_error_rate"] == 1e-9


@pytest.mark.parametrize("wrong_count", [3, 10])
def test_a_completed_copy_of_a_refuted_batch_runs_again_too(ledger, wrong_count):
    first = ledger.start_configuration("first", reuse_key="shared")
    commit_wrong_batches(ledger, first, wrong_count)
    second = ledger.start_configuration("second", reuse_key="shared")
    ledger.apply(CommitResults([], [create_right_batch(first, 1)]))
    ledger.apply(CommitResults([create_batch(second, i) for i in range(wrong_count, 10)], []))
    assert ledger.state.get_status(second).state == "completed"
    ledger.apply(SettleDispute(*ledger.state.disputes.rows, is_upheld=True))
    assert ledger.state.get_status(second).state == "running"
    run_replacement(ledger, second)
    check_right_result(ledger, second)


def test_a_new_plan_does_not_reuse_the_held_batches_of_a_discarded_one(ledger):
    key = ledger.start_configuration(reuse_key="shared", max_errors=100)
    ledger.apply(CommitResults([], [create_batch(key, 1, errors=7)]))
    ledger.apply(DiscardPlan(key))
    ledger.apply(create_plan(key, reuse_key="shared"))
    assert ledger.apply(ReuseBatches(key, [1])).status == "duplicate"


def test_a_replacement_that_passed_max_errors_is_no_source_of_a_prefix(ledger):
    first = ledger.start_configuration("first", reuse_key="of a wrong plan", max_errors=4)
    commit_wrong_batches(ledger, first, 4, errors=1)
    ledger.apply(create_right_batch(first, 0))
    run_replacement(ledger, first, errors=5)
    second = ledger.start_configuration("second", reuse_key="shared", max_errors=4)
    status = ledger.state.get_status(second)
    assert (status.state, status.committed_shots) == ("completed", 100)
