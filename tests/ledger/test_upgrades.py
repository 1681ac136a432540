"""The test plans have engine version 1."""

import json

import pytest
from msgspec.structs import replace

from qpunet.analysis.rows import get_own_estimate
from qpunet.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    CommitResults,
    EndConfiguration,
    RecomputeConfiguration,
    RequestEstimates,
    SetEngineVersion,
)
from qpunet.ledger.model import Attestation
from qpunet.ledger.state import format_row_key
from qpunet.ledger.upgrades import has_other_engine
from qpunet.scheduler.estimate_publisher import build_judgement, build_publication
from qpunet.spec.estimates import RunResult
from tests.support.ledger_entries import create_batch, create_plan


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
    assert ledger.apply(create_plan(key, qpu_count=3)).status == "applied"
    for index in range(2):
        assert ledger.apply(create_batch(key, index, qpu_count=3)).status == "applied"
    assert ledger.state.get_totals(key).tally.errors == 2
    assert ledger.state.get_phase(key) == "estimate"


def test_a_stored_entry_of_an_earlier_release_still_fails_unfinished_work(ledger):
    half_run = ledger.start_configuration("half-run")
    sampled = ledger.start_configuration("sampled", shots=100, estimate_precision=1.3)
    for key in (half_run, sampled):
        ledger.apply(create_batch(key, 0))
    ledger.apply(SetEngineVersion(1))
    assert [ledger.state.get_phase(key) for key in (half_run, sampled)] == ["sample", "estimate"]
    ledger.apply(SetEngineVersion(2))
    status, estimate = ledger.state.get_status(half_run), ledger.state.get_estimate(sampled)
    assert (status.state, status.committed_shots) == ("failed", 100)
    assert (ledger.state.get_status(sampled).state, estimate.state) == ("completed", "failed")
    assert f"qpunet rerun {half_run.sweep_id}" in status.reason
    assert f"qpunet rerun {sampled.sweep_id}" in estimate.reason


def plan_replacement(ledger, key):
    """Commit a plan of engine 4 for the replacement of `key`, and return the replacement's key."""
    entry = create_plan(ledger.state.replacements[format_row_key(key)].key, decoder=b"new model")
    ledger.apply(replace(entry, plan=replace(entry.plan, engine_version=4)))
    return entry.key


def test_a_half_run_configuration_gets_only_the_new_engines_shots(ledger):
    key = ledger.start_configuration(shots=200, decoder=b"model", estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=50))
    ledger.apply(SetEngineVersion(4))
    assert ledger.apply(create_batch(key, 1, errors=50)).status == "rejected"
    hidden_key = plan_replacement(ledger, key)
    for index in range(2):
        ledger.reload()
        assert ledger.state.get_sweep(key.sweep_id).state_counts == {"running": 1}
        assert ledger.state.get_totals(key).tally.errors == 50
        ledger.apply(create_batch(hidden_key, index))
    status = ledger.state.get_status(key)
    assert (status.state, status.reason, status.committed_shots) == ("completed", None, 200)
    assert ledger.state.get_totals(key).tally.errors == 2
    assert ledger.state.get_plan(key).engine_version == 4
    assert ledger.state.get_phase(key) == "estimate"


@pytest.mark.parametrize(
    ("state", "rate"), [("cancelled", None), ("completed", 0.5), ("conflict", 1e-9)]
)
def test_an_unfinished_estimate_runs_on_the_new_engine(ledger, state, rate):
    key = ledger.start_configuration(shots=100, decoder=b"model", estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=50))
    ledger.apply(SetEngineVersion(4))
    hidden_key = plan_replacement(ledger, key)
    ledger.apply(create_batch(hidden_key, 0, errors=round(100 * (rate or 0))))
    ledger.reload()
    ledger.apply(publication := build_publication(ledger.state, hidden_key))
    if is_cancelled := state == "cancelled":
        ledger.apply(CancelSweep(key.sweep_id))
    else:
        for index in range(12):
            run = RunResult(rate, 0, 0, 1)
            ledger.apply(CommitEstimateRun(hidden_key, publication.runs_key, index, run))
        ledger.apply(build_publication(ledger.state, hidden_key))
        assert "counts are those of version 1" in ledger.state.get_estimate(key).reason
    estimate = ledger.state.get_estimate(key)
    assert (estimate.state, estimate.run_count) == (state, 0 if is_cancelled else 12)
    document = json.loads(estimate.document_json)
    assert document.get("has_other_plan", False) != is_cancelled
    assert document.get("logical_error_rate") == (rate if state == "completed" else None)
    assert ledger.state.get_totals(key).tally.errors == 50
    assert has_other_engine(ledger.state, key, 4)
    assert not (ledger.state.active_estimates or ledger.state.sweeps.active)
    assert not ledger.state.blob_references.rows


@pytest.mark.parametrize("state", ["refused", "failed"])
def test_an_estimate_keeps_its_figures_if_the_new_engine_cannot_run_it(ledger, state):
    key = ledger.start_configuration(shots=100, decoder=b"model", estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=0))
    ledger.apply(publication := build_publication(ledger.state, key))
    ledger.apply(CommitEstimateRun(key, publication.runs_key, 0, RunResult(1e-9, 0, 0, 1)))
    ledger.apply(build_publication(ledger.state, key))
    ledger.apply(SetEngineVersion(4))
    (hidden_key,) = ledger.state.active_statuses
    ledger.apply(EndConfiguration(hidden_key, state, "over budget"))
    estimate = ledger.state.get_estimate(key)
    assert (estimate.state, estimate.run_count) == (state, 1)
    assert json.loads(estimate.document_json)["logical_error_rate"] == 1e-9
    assert not (ledger.state.active_estimates or ledger.state.sweeps.active)


@pytest.mark.parametrize(("rate", "state"), [(2e-9, "completed"), (0.5, "failed")])
def test_a_recomputed_estimate_keeps_the_figures_of_the_sampled_plan(ledger, rate, state):
    def publish_runs(key, rate):
        ledger.apply(create_batch(key, 0, errors=round(100 * rate)))
        ledger.apply(publication := build_publication(ledger.state, key))
        for index in range(12):
            run = RunResult(rate, 0, 0, 1)
            ledger.apply(CommitEstimateRun(key, publication.runs_key, index, run))
        ledger.apply(build_publication(ledger.state, key))

    key = ledger.start_configuration(shots=100, decoder=b"model", estimate_precision=1.3)
    publish_runs(key, 1e-9)
    ledger.apply(
        RequestEstimates(
            sweep_id=key.sweep_id,
            configuration_indices=[0],
            precision=1.1,
            revision=ledger.state.position.index,
        )
    )
    expected = json.loads(ledger.state.get_estimate(key).document_json)
    assert expected["confidence_interval"]
    ledger.apply(SetEngineVersion(4))
    publish_runs(plan_replacement(ledger, key), rate)
    estimate = ledger.state.get_estimate(key)
    assert estimate.state == state
    own = get_own_estimate({"estimate": json.loads(estimate.document_json)})
    for name in ("logical_error_rate", "confidence_interval", "run_count"):
        assert own[name] == expected[name]
    assert not (ledger.state.active_estimates or ledger.state.sweeps.active)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_further_requests_keep_the_figures_of_the_sampled_decoder_version(ledger, is_cancelled):
    def run_estimate(rate):
        """Run the active estimate, on its replacement if it has one."""
        while entry := build_judgement(ledger.state, key):
            ledger.apply(entry)
        if not ledger.state.active_statuses:
            ledger.apply(RecomputeConfiguration(key, "no machine has the decoder's version"))
        [active_key] = ledger.state.active_statuses
        ledger.apply(create_plan(active_key))
        ledger.apply(create_batch(active_key, 0, errors=0))
        ledger.apply(publication := build_judgement(ledger.state, active_key))
        for index in range(100):
            run = RunResult(rate, 0, 0, 1)
            ledger.apply(CommitEstimateRun(active_key, publication.runs_key, index, run))
        ledger.apply(build_judgement(ledger.state, active_key))

    def request_estimate(precision):
        ledger.apply(RequestEstimates(key.sweep_id, [0], precision, ledger.state.position.index))

    def get_rates():
        document = json.loads(ledger.state.get_estimate(key).document_json)
        own = get_own_estimate({"estimate": document}) or {}
        return own.get("logical_error_rate"), document.get("logical_error_rate")

    key = ledger.start_configuration(shots=100, estimate_precision=2)
    run_estimate(1e-9)
    request_estimate(1.5)
    ledger.apply(RecomputeConfiguration(key, "no machine has the decoder's version"))
    run_estimate(2e-9)
    assert (expected := get_rates()) == pytest.approx((1e-9, 2e-9))
    if is_cancelled:
        request_estimate(1.2)
        ledger.apply(CancelSweep(key.sweep_id))
    request_estimate(1.3)
    ledger.apply(build_judgement(ledger.state, key))
    assert get_rates() == expected
    run_estimate(2e-9)
    assert get_rates() == pytest.approx(expected)
    assert ledger.state.get_estimate(key).state == "completed" and not ledger.state.sweeps.active


def test_refuted_runs_of_another_plan_keep_the_figures_of_the_sampled_one(ledger):
    def publish_runs(key, rate, worker_id=None):
        ledger.apply(create_batch(key, 0, errors=0))
        ledger.apply(publication := build_publication(ledger.state, key))
        for index in range(100):
            run = CommitEstimateRun(key, publication.runs_key, index, RunResult(rate, 0, 0, 1))
            ledger.apply(CommitResults([], [replace(run, attestation=Attestation(worker_id, ""))]))
        ledger.apply(build_publication(ledger.state, key))
        return run

    def get_rates():
        document = json.loads(ledger.state.get_estimate(key).document_json)
        own = get_own_estimate({"estimate": document}) or {}
        return own.get("logical_error_rate"), document.get("logical_error_rate")

    key = ledger.start_configuration(shots=100, estimate_precision=2)
    publish_runs(key, 1e-9)
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.5, ledger.state.position.index))
    ledger.apply(SetEngineVersion(4))
    wrong_run = publish_runs(plan_replacement(ledger, key), 5e-9, "faulty")
    ledger.apply(CommitResults([replace(wrong_run, result=RunResult(2e-9, 0, 0, 1))], []))
    assert get_rates() == (pytest.approx(1e-9), None)
    ledger.apply(build_judgement(ledger.state, key))
    publish_runs(plan_replacement(ledger, key), 2e-9)
    assert get_rates() == pytest.approx((1e-9, 2e-9))
    assert ledger.state.get_estimate(key).state == "completed" and not ledger.state.sweeps.active
