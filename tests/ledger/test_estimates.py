"""Estimates in the state machine, with the leader's judgement of their runs."""

import json
import random

import pytest

from qpunet.control.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    EndConfiguration,
    EndEstimate,
    RequestEstimates,
)
from qpunet.control.scheduler.estimate_publisher import build_publication
from qpunet.spec.estimates import EstimateInputs, RunResult, decide_estimate
from qpunet.spec.states import DisputeCause
from qpunet.support.network.compression import compute_digest
from tests.support.ledger_entries import create_batch


def create_run(index):
    return RunResult(1e-9 * random.Random(index).lognormvariate(0, 0.8), 0.0, 0.0, 1)


def compute_expected_document(precision):
    inputs = EstimateInputs(precision=precision, errors=0, kept_shots=100)
    return decide_estimate(list(map(create_run, range(512))), inputs).document


def complete_sampling(ledger, errors=0, **options):
    key = ledger.start_configuration(shots=100, decoder=b"model", **options)
    ledger.apply(create_batch(key, 0, errors=errors))
    return key


def request_estimate(ledger, key, precision):
    entry = RequestEstimates(key.sweep_id, [0], precision, ledger.state.position.index)
    return entry, ledger.apply(entry).status


def run_estimate(ledger, key, seed=0, max_run_count=512):
    """Commit runs out of order and repeatedly, with stale publications and restarts."""
    generator, entries, run_count = random.Random(seed), [], 0
    while (estimate := ledger.state.get_estimate(key)).is_active and run_count < max_run_count:
        assert estimate.run_count >= run_count
        run_count = estimate.run_count
        index = run_count + generator.randrange(8)
        entries.append(CommitEstimateRun(key, estimate.runs_key, index, create_run(index)))
        if generator.random() < 0.5 and (publication := build_publication(ledger.state, key)):
            entries.append(publication)
        for entry in (*entries[-2:], generator.choice(entries)):
            ledger.apply(entry)
        if generator.random() < 0.02:
            ledger.reload()
    return json.loads(estimate.document_json)


@pytest.mark.parametrize("seed", range(3))
def test_an_estimate_stops_at_the_same_prefix_in_any_order(ledger, seed):
    key = complete_sampling(ledger, estimate_precision=1.3)
    assert ledger.state.get_sweep(key.sweep_id).is_active
    assert list(ledger.state.blob_references.rows) == [compute_digest(b"model")]
    assert run_estimate(ledger, key, seed) == compute_expected_document(1.3)
    assert not ledger.state.sweeps.active
    assert not ledger.state.blob_references.rows


def test_only_a_tighter_precision_continues_an_estimate(ledger):
    key = complete_sampling(ledger, estimate_precision=1.5)
    run_estimate(ledger, key)
    assert request_estimate(ledger, key, 1.5)[1] == "duplicate"
    assert request_estimate(ledger, key, 1.2)[1] == "applied"
    assert run_estimate(ledger, key) == compute_expected_document(1.2)


def test_a_cancelled_estimate_keeps_its_runs_and_resumes_only_on_a_new_request(ledger):
    key = complete_sampling(ledger)
    request, _ = request_estimate(ledger, key, 1.2)
    partial = run_estimate(ledger, key, max_run_count=15)
    ledger.apply(CancelSweep(key.sweep_id))
    ledger.apply(request)
    estimate = ledger.state.get_estimate(key)
    assert (estimate.state, estimate.run_count) == ("cancelled", partial["run_count"])
    assert ledger.state.get_status(key).state == "completed"
    request_estimate(ledger, key, 1.2)
    assert run_estimate(ledger, key) == compute_expected_document(1.2)


def test_an_identical_configuration_needs_no_run(ledger):
    keys = [
        complete_sampling(ledger, name="first", reuse_key="shared", estimate_precision=1.2),
        ledger.start_configuration("second", shots=100, reuse_key="shared", estimate_precision=1.3),
    ]
    run_estimate(ledger, keys[0])
    ledger.apply(build_publication(ledger.state, keys[1]))
    assert not ledger.state.sweeps.active
    assert run_estimate(ledger, keys[1]) == compute_expected_document(1.3)


def test_a_requested_estimate_is_skipped_if_the_sampled_interval_suffices(ledger):
    key = complete_sampling(ledger, errors=80)
    request_estimate(ledger, key, 1.3)
    ledger.apply(build_publication(ledger.state, key))
    assert ledger.state.get_estimate(key).state == "skipped"
    assert not ledger.state.sweeps.active


def test_an_estimate_ends_with_its_failed_configuration(ledger):
    key = ledger.start_configuration(decoder=b"model", estimate_precision=1.3)
    ledger.apply(EndConfiguration(key, "failed", "out of memory"))
    assert ledger.state.get_estimate(key).reason == "out of memory"
    assert not ledger.state.sweeps.active
    assert not ledger.state.blob_references.rows


def test_different_runs_and_mixed_versions_are_rejected(ledger):
    key = complete_sampling(ledger, estimate_precision=1.3)
    run_estimate(ledger, key, max_run_count=1)
    published = ledger.state.get_estimate(key)
    runs_key = published.runs_key
    assert "version" in ledger.apply(CommitEstimateRun(key, "other", 99, create_run(99))).reason
    assert (
        "not reproducible"
        in ledger.apply(CommitEstimateRun(key, runs_key, 0, create_run(1))).reason
    )
    estimate = ledger.state.get_estimate(key)
    assert (estimate.state, estimate.document_json) == ("failed", published.document_json)
    assert estimate.dispute is DisputeCause.DUPLICATE_MISMATCH


@pytest.mark.parametrize("final_state", ["cancelled", "failed"])
def test_a_looser_request_keeps_the_published_runs(ledger, final_state):
    key = complete_sampling(ledger, estimate_precision=1.1)
    run_estimate(ledger, key, max_run_count=40)
    is_cancelled = final_state == "cancelled"
    ledger.apply(CancelSweep(key.sweep_id) if is_cancelled else EndEstimate(key, "failed", "crash"))
    published = ledger.state.get_estimate(key)
    assert compute_expected_document(3)["run_count"] < published.run_count
    assert request_estimate(ledger, key, 3)[1] == "applied"
    assert ledger.state.get_estimate(key).document_json == published.document_json
    ledger.apply(build_publication(ledger.state, key))
    estimate = ledger.state.get_estimate(key)
    assert (estimate.state, estimate.run_count) == ("completed", published.run_count)
