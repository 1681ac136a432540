"""Audits of workers' results, and the replacement of refuted ones."""

import pytest
from msgspec.structs import replace

from qpunet.ledger.entries import (
    CancelSweep,
    CommitEstimateRun,
    CommitResults,
    EndConfiguration,
    RecomputeConfiguration,
    RefuteBatch,
    RequestEstimates,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.ledger.model import Plan
from qpunet.ledger.reuse import renew_reuse_key
from qpunet.ledger.state import format_row_key
from qpunet.scheduler.attestations import attest_result
from qpunet.scheduler.estimate_publisher import build_publication
from qpunet.scheduler.reuse_keys import add_reuse_keys, format_runs_key
from qpunet.scheduler.traits import find_plan_source
from qpunet.server.snapshots import read_row
from qpunet.spec.estimates import RunResult
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key

PLAN = Plan(b"", "{}", "", 1, 7, 100, 2)


def commit(ledger, entry, worker_id, *, is_audit=False, plan=PLAN, is_plugin=False):
    entries = [attest_result(entry, plan, worker_id, is_audit, is_plugin)]
    return ledger.apply(CommitResults([], entries) if worker_id else CommitResults(entries, []))


def commit_batch(ledger, key, index, worker_id, *, errors=1, seed=0, **options):
    entry = replace(create_batch(None, index, errors=errors, seed=seed), key=key)
    commit(ledger, entry, worker_id, **options)


def get_counts(ledger, key):
    status = ledger.state.get_status(key)
    return status.state, status.committed_shots, ledger.state.get_totals(key).tally.errors


def run_replacement(ledger, key, errors=1):
    """Return the counts that a reader sees after each batch of a host."""
    hidden_key, history = ledger.state.replacements[format_row_key(key)].key, []
    ledger.apply(create_plan(hidden_key, decoder=b"new model", reuse_key="shared"))
    while ledger.state.is_being_replaced(key):
        ledger.reload()
        index = ledger.state.get_status(hidden_key).prefix_length
        commit_batch(ledger, hidden_key, index, None, errors=errors)
        history.append(get_counts(ledger, key))
    return history


def test_a_configuration_completes_once_each_worker_has_passed_an_audit(ledger):
    key = ledger.start_configuration(shots=300)
    for index, worker_id in enumerate("aab"):
        commit_batch(ledger, key, index, worker_id)
    commit_batch(ledger, key, 1, "a")
    commit_batch(ledger, key, 2, "a", is_audit=True)
    assert get_counts(ledger, key) == ("running", 300, 3)
    commit_batch(ledger, key, 1, "b", is_audit=True)
    assert get_counts(ledger, key) == ("completed", 300, 3)


@pytest.mark.parametrize("fault", [{"errors": 0}, {"seed": 1, "errors": 0}])
def test_a_refuted_worker_is_replaced_wherever_its_batches_count(ledger, fault):
    options = {"reuse_key": "shared", "decoder": b"model"}
    key = ledger.start_configuration(shots=200, **options)
    unrelated = ledger.start_configuration("unrelated", shots=300)
    for other, index in [(key, 0), (key, 1), (unrelated, 0)]:
        commit_batch(ledger, other, index, "faulty", **fault)
    reusing = ledger.start_configuration("reusing", shots=100, **options)
    cancelled = ledger.start_configuration("cancelled", shots=900, **options)
    ledger.apply(CancelSweep(cancelled.sweep_id))
    assert get_counts(ledger, reusing) == ("running", 100, 0)
    commit_batch(ledger, key, 1, None, is_audit=True)
    assert run_replacement(ledger, key) == [("running", 200, 0), ("completed", 200, 2)]
    assert run_replacement(ledger, reusing) == [("completed", 100, 1)]
    assert run_replacement(ledger, cancelled) == [("cancelled", 200, 0), ("cancelled", 200, 2)]
    assert run_replacement(ledger, unrelated)[1:] == [("running", 100, 0), ("completed", 300, 3)]
    assert ledger.state.get_sweep(key.sweep_id).state_counts == {"completed": 1}
    assert ledger.state.get_sweep(cancelled.sweep_id).skipped_shots == 700
    assert not ledger.state.sweeps.active and not ledger.state.blob_references.rows
    later = ledger.start_configuration("later", shots=100, **options)
    commit_batch(ledger, later, 0, "faulty", **fault)
    assert get_counts(ledger, later) == ("running", 0, 0)


@pytest.mark.parametrize("arbiter_id", [None, "third"])
@pytest.mark.parametrize(("first_errors", "refuted_id"), [(1, "second"), (0, "first")])
def test_a_third_machine_decides_between_two_workers(ledger, arbiter_id, first_errors, refuted_id):
    key = ledger.start_configuration(shots=100)
    commit_batch(ledger, key, 0, "first", errors=first_errors)
    for worker_id, errors in [("second", 1 - first_errors), ("first", first_errors)] * 2:
        commit_batch(ledger, key, 0, worker_id, errors=errors, is_audit=True)
    assert ledger.state.get_phase(key) == "sample" and not ledger.state.refuted_workers.rows
    commit_batch(ledger, key, 0, arbiter_id, is_audit=True)
    assert list(ledger.state.refuted_workers.rows) == [refuted_id]
    assert ledger.state.is_being_replaced(key) == (refuted_id == "first")


@pytest.mark.parametrize(("errors", "is_refuted"), [(45, False), (0, True)])
def test_the_errors_of_a_plugin_have_a_tolerance(ledger, errors, is_refuted):
    key = ledger.start_configuration(shots=100)
    commit_batch(ledger, key, 0, "worker", errors=errors, is_plugin=True)
    commit_batch(ledger, key, 0, None, errors=60, is_audit=True, is_plugin=True)
    assert ledger.state.is_being_replaced(key) == is_refuted


@pytest.mark.parametrize("is_replay", [False, True])
def test_a_batch_that_the_audit_missed_is_replaced_in_completed_configurations(ledger, is_replay):
    key = ledger.start_configuration(shots=200, reuse_key="shared")
    commit_batch(ledger, key, 0, "worker", errors=0, seed=1)
    commit_batch(ledger, key, 1, "worker")
    commit_batch(ledger, key, 1, None, is_audit=True)
    keys = [key, *(ledger.start_configuration(x, shots=200, reuse_key="shared") for x in "ab")]
    assert [get_counts(ledger, other) for other in keys] == [("completed", 200, 1)] * 3
    batch = replace(create_batch(None, 0), key=key)
    refutation = RefuteBatch(key, 0, batch.result.shot_digest)
    ledger.apply(refutation if is_replay else CommitResults([batch], []))
    for other in keys:
        assert run_replacement(ledger, other) == [("running", 200, 1), ("completed", 200, 2)]


def test_a_replacement_with_max_errors_covers_the_shots_that_were_shown(ledger):
    key = ledger.start_configuration(shots=300, max_errors=5, reuse_key="shared")
    for index in range(3):
        commit_batch(ledger, key, index, "faulty", errors=0)
    commit_batch(ledger, key, 2, None, is_audit=True)
    assert run_replacement(ledger, key, errors=9)[-1] == ("completed", 300, 27)


def replace_undercounted_batches(ledger, errors):
    """Refute 3 batches without errors under `max_errors = 5`, whose batches each have `errors`."""
    key = ledger.start_configuration(shots=600, max_errors=5)
    for index in range(3):
        commit_batch(ledger, key, index, "faulty", errors=0)
    commit_batch(ledger, key, 2, None, errors=errors, is_audit=True)
    run_replacement(ledger, key, errors)
    return ledger.state.get_status(key)


@pytest.mark.parametrize(("errors", "expected_shots"), [(9, 100), (3, 200), (2, 300), (1, 500)])
def test_only_a_replacement_beyond_the_shortest_prefix_has_a_reason(ledger, errors, expected_shots):
    status = replace_undercounted_batches(ledger, errors)
    assert status.state == "completed"
    if expected_shots < 300:
        assert f"a new run ends after {expected_shots} shots" in status.reason
    else:
        assert (status.committed_shots, status.reason) == (expected_shots, None)


@pytest.mark.xfail(reason="committed_shots cannot fall below what was shown", strict=True)
def test_a_replacement_with_max_errors_ends_at_the_shortest_prefix(ledger):
    assert replace_undercounted_batches(ledger, errors=9).committed_shots == 100


@pytest.mark.parametrize(("refuted_shots", "other_shots"), [(100, 30), (30, 100), (30, 40)])
def test_a_replay_refutes_no_batch_of_another_length(ledger, refuted_shots, other_shots):
    key = ledger.start_configuration(shots=refuted_shots, reuse_key="shared")
    commit(ledger, create_batch(key, 0, shot_count=refuted_shots, seed=1), "faulty")
    other = ledger.start_configuration("other", shots=other_shots, reuse_key="shared")
    commit(ledger, create_batch(other, 0, shot_count=other_shots, seed=2), None)
    ledger.apply(RefuteBatch(key, 0, "another digest"))
    assert ledger.state.is_being_replaced(key)
    assert ledger.state.get_sweep(other.sweep_id).state == "completed"


def test_no_batch_counts_beyond_max_errors_during_an_audit(ledger):
    key = ledger.start_configuration(max_errors=1)
    for index in range(2):
        commit_batch(ledger, key, index, "worker")
    commit_batch(ledger, key, 0, None, is_audit=True)
    assert get_counts(ledger, key) == ("completed", 100, 1)


def test_the_batches_that_replace_refuted_ones_are_reused(ledger):
    key = ledger.start_configuration(shots=100, reuse_key="shared")
    plan = ledger.state.get_plan(key)
    commit_batch(ledger, key, 0, "faulty", errors=0)
    commit_batch(ledger, key, 0, None, is_audit=True)
    hidden_key = ledger.state.replacements[format_row_key(key)].key
    ledger.apply(create_plan(hidden_key, reuse_key=renew_reuse_key(ledger.state, plan).reuse_key))
    commit_batch(ledger, hidden_key, 0, None)
    later_plan = renew_reuse_key(ledger.state, plan)
    later = ledger.start_configuration("later", shots=100, reuse_key=later_plan.reuse_key)
    assert get_counts(ledger, later) == get_counts(ledger, key) == ("completed", 100, 1)
    assert format_runs_key(later, later_plan) == format_runs_key(key, plan)


def test_a_cancellation_keeps_no_refuted_counts(ledger):
    key = ledger.start_configuration()
    commit_batch(ledger, key, 0, "faulty", errors=0)
    commit_batch(ledger, key, 0, None)
    ledger.apply(CancelSweep(key.sweep_id))
    assert run_replacement(ledger, key) == [("cancelled", 100, 1)]


@pytest.mark.parametrize("is_cancelled_first", [False, True])
def test_refuted_counts_of_a_cancelled_configuration_have_a_reason(ledger, is_cancelled_first):
    key, audited = ledger.start_configuration(), ledger.start_configuration("audited")
    for other in (key, audited):
        commit_batch(ledger, other, 0, "faulty", errors=0)
    if is_cancelled_first:
        ledger.apply(CancelSweep(key.sweep_id))
    commit_batch(ledger, audited, 0, None)
    ledger.apply(CancelSweep(key.sweep_id))
    assert "has refuted" in read_row(ledger.state, key).status.reason
    run_replacement(ledger, key)
    assert "has refuted" not in str(read_row(ledger.state, key).status.reason)


@pytest.mark.parametrize("has_shots", [False, True])
def test_a_rejected_plan_of_a_cancelled_configurations_estimate_is_replaced(ledger, has_shots):
    key = ledger.start_configuration()
    if has_shots:
        commit_batch(ledger, key, 0, "worker")
    ledger.apply(CancelSweep(key.sweep_id))
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.3, ledger.state.position.index))
    ledger.apply(RecomputeConfiguration(key, "a wrong model", needs_host_plan=True))
    assert ledger.state.replacements[format_row_key(key)].keeps_counts != has_shots


def test_a_rejected_plan_is_also_replaced_in_a_cancelled_configuration(ledger):
    keys = []
    for name in ("cancelled", "audited"):
        ledger.apply(sweep := create_sweep(name))
        keys.append(key := get_key(sweep))
        entry = create_plan(key)
        ledger.apply(replace(entry, plan=replace(entry.plan, planner_id="worker")))
        commit_batch(ledger, key, 0, "worker")
    ledger.apply(CancelSweep(keys[0].sweep_id))
    ledger.apply(RecomputeConfiguration(keys[1], "a wrong model", needs_host_plan=True))
    assert all(map(ledger.state.is_being_replaced, keys))


def test_a_refutation_during_another_replacement_outlasts_a_cancellation(ledger):
    key, audited = ledger.start_configuration(), ledger.start_configuration("audited")
    for other in (key, audited):
        commit_batch(ledger, other, 0, "faulty", errors=0)
    ledger.apply(RecomputeConfiguration(key, "another decoder version"))
    commit_batch(ledger, audited, 0, None)
    ledger.apply(CancelSweep(key.sweep_id))
    assert ledger.state.is_being_replaced(key)


def test_a_refutation_finds_counts_whose_replacement_was_cancelled(ledger):
    key, audited = ledger.start_configuration(), ledger.start_configuration("audited")
    for other in (key, audited):
        commit_batch(ledger, other, 0, "faulty", errors=0)
    ledger.apply(RecomputeConfiguration(key, "another decoder version"))
    ledger.apply(CancelSweep(key.sweep_id))
    assert not ledger.state.is_being_replaced(key)
    commit_batch(ledger, audited, 0, None)
    assert "has refuted" in read_row(ledger.state, key).status.reason
    assert run_replacement(ledger, key) == [("cancelled", 100, 1)]
    assert not ledger.state.get_audits(format_row_key(key))


def test_refuted_counts_of_a_failed_configuration_have_a_reason(ledger):
    key, audited = ledger.start_configuration(), ledger.start_configuration("audited")
    for other in (key, audited):
        commit_batch(ledger, other, 0, "faulty", errors=0)
    ledger.apply(EndConfiguration(key, "failed", "a node has crashed"))
    commit_batch(ledger, audited, 0, None)
    status = ledger.state.get_status(key)
    assert status.state == "failed"
    assert status.reason == "a node has crashed; another machine has refuted a worker's batch"


def test_a_rejected_plan_without_an_alternative_is_refused(ledger):
    commit_batch(ledger, key := ledger.start_configuration(), 0, "worker")
    ledger.apply(RecomputeConfiguration(key, "a wrong cut", needs_host_plan=True))
    replacement = ledger.state.replacements[format_row_key(key)]
    ledger.apply(EndConfiguration(replacement.key, "refused", "no plan meets max_ebits"))
    status = ledger.state.get_status(key)
    assert (status.state, status.committed_shots) == ("refused", 100)
    assert "max_ebits" in status.reason


def test_no_figure_covers_a_run_before_its_audit(ledger):
    key = ledger.start_configuration(shots=100, estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=0))
    ledger.apply(build_publication(ledger.state, key))
    runs_key = ledger.state.get_estimate(key).runs_key

    def create_run(index, rate=1e-9):
        return CommitEstimateRun(key, runs_key, index, RunResult(rate, 0, 0, 1))

    for worker_id, rate in [("faulty", 2e-9), ("correct", 1e-9)]:
        for index in range(12):
            commit(ledger, create_run(index, rate), worker_id)
        assert build_publication(ledger.state, key) is None
        commit(ledger, create_run(11), None, is_audit=True)
    commit(ledger, create_run(3, 5e-9), "late")
    publication = build_publication(ledger.state, key)
    assert (publication.state, publication.run_count) == ("completed", 12)
    assert '"logical_error_rate":1e-9,' in publication.document_json


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
@pytest.mark.parametrize("wrong_index", [0, 1, None])
def test_a_short_last_batch_and_a_full_one_are_both_audited(ledger, order, wrong_index):
    key = ledger.start_configuration(shots=101)

    def commit_index(index, worker_id, errors):
        entry = create_batch(key, index, shot_count=(100, 1)[index], errors=errors)
        commit(ledger, entry, worker_id, is_audit=worker_id is None)

    for index in order:
        commit_index(index, "worker", errors=int(index == wrong_index))
    while audit := ledger.state.get_audits(format_row_key(key)).get("worker"):
        ledger.reload()
        commit_index(audit.index, None, errors=0)
    assert ledger.state.is_being_replaced(key) == (wrong_index is not None)
    assert (get_counts(ledger, key) == ("completed", 101, 0)) == (wrong_index is None)


def test_an_older_reused_batch_does_not_stand_for_a_newer_one(ledger):
    first, second = (ledger.start_configuration(x, shots=200, reuse_key="shared") for x in "ab")
    commit_batch(ledger, first, 0, "worker")
    commit_batch(ledger, second, 1, "worker", errors=0)
    ledger.apply(ReuseBatches(second, (0,)))
    [audit] = ledger.state.get_audits(format_row_key(second)).values()
    commit_batch(ledger, second, audit.index, None, is_audit=True)
    assert ledger.state.is_being_replaced(second)


def test_a_refutation_reaches_an_unrelated_cancelled_configuration(ledger):
    cancelled, key = (ledger.start_configuration(name, shots=200) for name in "ab")
    commit_batch(ledger, cancelled, 0, "faulty", errors=0)
    ledger.apply(CancelSweep(cancelled.sweep_id))
    ledger.reload()
    commit_batch(ledger, key, 0, "faulty", errors=0)
    commit_batch(ledger, key, 0, None, is_audit=True)
    assert run_replacement(ledger, cancelled) == [("cancelled", 100, 1)]


@pytest.mark.parametrize("arbiter_ids", [[None], ["third", "fourth"]])
def test_two_differently_faulty_workers_refute_no_correct_one(ledger, arbiter_ids):
    key = ledger.start_configuration(shots=100)
    commit_batch(ledger, key, 0, "first", seed=1)
    commit_batch(ledger, key, 0, "second", seed=2, is_audit=True)
    for arbiter_id in arbiter_ids:
        assert not ledger.state.refuted_workers.rows
        commit_batch(ledger, key, 0, arbiter_id, is_audit=True)
    assert set(ledger.state.refuted_workers.rows) == {"first", "second"}
    assert run_replacement(ledger, key) == [("completed", 100, 1)]


def test_an_audit_between_two_workers_is_void_once_both_are_refuted(ledger):
    key = ledger.start_configuration(shots=100, reuse_key="shared")
    commit_batch(ledger, key, 0, "first", errors=0)
    commit_batch(ledger, key, 0, "second", errors=0, is_audit=True)
    reusing = ledger.start_configuration("reusing", shots=100, reuse_key="shared")
    for worker_id in ("second", "first"):
        assert get_counts(ledger, key) == get_counts(ledger, reusing) == ("completed", 100, 0)
        other = ledger.start_configuration(worker_id, shots=100)
        commit_batch(ledger, other, 0, worker_id, errors=0)
        commit_batch(ledger, other, 0, None, is_audit=True)
    for other in (key, reusing):
        assert run_replacement(ledger, other) == [("completed", 100, 1)]


def test_a_failed_audit_reaches_a_configuration_whose_own_audit_passed(ledger):
    key = ledger.start_configuration(shots=200, reuse_key="shared")
    commit_batch(ledger, key, 0, "worker", errors=0)
    commit_batch(ledger, key, 1, "worker")
    reusing = ledger.start_configuration("reusing", shots=100, reuse_key="shared")
    commit_batch(ledger, key, 1, None, is_audit=True)
    commit_batch(ledger, reusing, 0, None, is_audit=True)
    assert run_replacement(ledger, key)[-1] == ("completed", 200, 2)


def test_a_batch_that_follows_a_challenge_gets_its_own_audit(ledger):
    key = ledger.start_configuration(shots=200)
    commit_batch(ledger, key, 0, "first")
    commit_batch(ledger, key, 0, "second", errors=0)
    commit_batch(ledger, key, 1, "first", errors=0)
    commit_batch(ledger, key, 0, None, is_audit=True)
    assert get_counts(ledger, key) == ("running", 200, 1)
    commit_batch(ledger, key, 1, None, is_audit=True)
    assert run_replacement(ledger, key)[-1] == ("completed", 200, 2)


def test_a_cancellation_keeps_no_counts_of_a_wrong_plan(ledger):
    key = ledger.start_configuration()
    commit_batch(ledger, key, 0, "faulty", errors=0)
    ledger.apply(RecomputeConfiguration(key, "another decoder model", needs_host_plan=True))
    ledger.apply(CancelSweep(key.sweep_id))
    assert run_replacement(ledger, key) == [("cancelled", 100, 1)]


@pytest.mark.parametrize(("discards", "is_refuted"), [(45, False), (0, True)])
def test_the_discards_of_a_plugin_have_a_tolerance(ledger, discards, is_refuted):
    key = ledger.start_configuration(shots=100)
    entry = create_batch(key, 0)
    for worker_id, count in [("worker", discards), (None, 60)]:
        result = replace(entry.result, tally=replace(entry.result.tally, discards=count))
        commit(ledger, replace(entry, result=result), worker_id, is_plugin=True)
    assert ledger.state.is_being_replaced(key) == is_refuted


def test_a_tighter_request_reaches_the_replacement_of_an_estimate(ledger):
    key = ledger.start_configuration(shots=100, estimate_precision=2)
    ledger.apply(create_batch(key, 0))
    ledger.apply(RecomputeConfiguration(key, "another decoder version"))
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.1, ledger.state.position.index))
    hidden_key = ledger.state.replacements[format_row_key(key)].key
    assert ledger.state.get_estimate(hidden_key).precision == 1.1


@pytest.mark.parametrize(("counts", "is_refuted"), [([45, 3], False), ([0, 60], True)])
def test_the_observable_errors_of_a_plugin_have_a_tolerance(ledger, counts, is_refuted):
    key = ledger.start_configuration(shots=100)
    entry = create_batch(key, 0, errors=60)
    for worker_id, observable_errors in [("worker", counts), (None, [60, 0])]:
        tally = replace(entry.result.tally, observable_errors=observable_errors)
        result = replace(entry.result, tally=tally)
        commit(ledger, replace(entry, result=result).pack(), worker_id, is_plugin=True)
    assert ledger.state.is_being_replaced(key) == is_refuted


def start_worker_plan(ledger, name, planner_id, shots=200):
    ledger.apply(sweep := create_sweep(name, shots=shots))
    entry = create_plan(get_key(sweep))
    plan = replace(add_reuse_keys(entry.plan, "{}"), is_from_worker=True, planner_id=planner_id)
    ledger.apply(replace(entry, plan=plan))
    return entry.key


@pytest.mark.parametrize("worker_id", [None, "worker"])
def test_no_configuration_completes_before_an_audit_of_its_workers_plan(ledger, worker_id):
    """Hosts run all batches, or repeat the worker's as stragglers. Neither builds the model."""
    key = start_worker_plan(ledger, "first", "worker")
    for index in range(2):
        commit_batch(ledger, key, index, worker_id)
        commit_batch(ledger, key, index, None)
    for other in (key, start_worker_plan(ledger, "reusing", "worker")):
        assert get_counts(ledger, other) == ("running", 200, 2)
        [audit] = ledger.state.get_audits(format_row_key(other)).values()
        commit_batch(ledger, other, audit.index, None, is_audit=True)
        assert get_counts(ledger, other) == ("completed", 200, 2)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_the_unaudited_plans_of_a_refuted_worker_are_replaced(ledger, is_cancelled):
    unsampled, key = (start_worker_plan(ledger, name, "faulty") for name in "ab")
    commit_batch(ledger, key, 1, None, errors=0)
    if is_cancelled:
        ledger.apply(CancelSweep(key.sweep_id))
    other = ledger.start_configuration(shots=100)
    commit_batch(ledger, other, 0, "faulty", errors=0)
    commit_batch(ledger, other, 0, None, is_audit=True)
    assert ledger.state.get_plan(unsampled) is None
    expected = ("cancelled", 100, 1) if is_cancelled else ("completed", 200, 2)
    assert run_replacement(ledger, key)[-1] == expected


def test_a_refuted_workers_audited_plan_stays_but_is_not_copied(ledger):
    key = start_worker_plan(ledger, "first", "faulty", shots=100)
    commit_batch(ledger, key, 0, "faulty")
    commit_batch(ledger, key, 0, None, is_audit=True)
    other = ledger.start_configuration(shots=100)
    assert find_plan_source(ledger.state, other) == key
    commit_batch(ledger, other, 0, "faulty", errors=0)
    commit_batch(ledger, other, 0, None, is_audit=True)
    assert find_plan_source(ledger.state, other) is None
    assert get_counts(ledger, key) == ("completed", 100, 1)


def test_no_worker_confirms_the_cancelled_runs_of_a_refuted_one(ledger):
    key = ledger.start_configuration(shots=100, estimate_precision=1.3)
    ledger.apply(create_batch(key, 0, errors=0))
    ledger.apply(build_publication(ledger.state, key))
    runs_key = ledger.state.get_estimate(key).runs_key
    wrong_run = CommitEstimateRun(key, runs_key, 0, RunResult(0.5, 0, 0, 1))
    commit(ledger, wrong_run, "faulty")
    ledger.apply(CancelSweep(key.sweep_id))
    other = ledger.start_configuration("other", shots=100)
    commit_batch(ledger, other, 0, "faulty", errors=0)
    commit_batch(ledger, other, 0, None, is_audit=True)
    ledger.apply(RequestEstimates(key.sweep_id, [0], 1.3, ledger.state.position.index))
    commit(ledger, wrong_run, "also faulty", is_audit=True)
    assert not ledger.state.get_estimate_runs(runs_key)


@pytest.mark.parametrize("auditor_id", [None, "faulty"])
def test_the_audit_of_a_plan_compares_its_shots_with_the_hosts(ledger, auditor_id):
    key = start_worker_plan(ledger, "sweep", "planner", shots=100)
    plan = ledger.state.get_plan(key)
    commit_batch(ledger, key, 0, None, plan=plan)
    commit_batch(ledger, key, 0, auditor_id, seed=1, is_audit=True, plan=plan)
    assert get_counts(ledger, key) == ("running", 100, 1)
    assert ledger.state.is_being_replaced(key) == (auditor_id is None)
    if auditor_id:
        assert list(ledger.state.refuted_workers.rows) == [auditor_id]
        commit_batch(ledger, key, 0, "correct", is_audit=True, plan=plan)
        assert get_counts(ledger, key) == ("completed", 100, 1)


def test_an_audited_batch_completes_no_other_configuration_before_its_plans_audit(ledger):
    key = start_worker_plan(ledger, "source", "planner")
    plan = ledger.state.get_plan(key)
    commit_batch(ledger, key, 1, "planner", plan=plan)  # The oldest audit verifies the plan.
    commit_batch(ledger, key, 0, "other", plan=plan)
    commit_batch(ledger, key, 0, None, is_audit=True, plan=plan)
    reusing = start_worker_plan(ledger, "reusing", "planner", shots=100)
    assert get_counts(ledger, reusing) == ("running", 100, 1)
    commit_batch(ledger, reusing, 0, None, is_audit=True, plan=plan)
    assert get_counts(ledger, reusing) == ("completed", 100, 1)


def test_a_worker_that_repeats_a_straggler_passes_no_audit(ledger):
    key = ledger.start_configuration(shots=100)
    for worker_id in "ab":
        commit_batch(ledger, key, 0, worker_id, errors=0)
    assert get_counts(ledger, key) == ("running", 100, 0)


def test_only_audits_that_lead_to_a_host_verify_a_worker_until_a_refutation(ledger):
    key = ledger.start_configuration(shots=400)
    for index, (worker_id, auditor_id) in enumerate([("a", "b"), ("b", None), ("c", "b")]):
        commit_batch(ledger, key, index, worker_id)
        commit_batch(ledger, key, index, auditor_id, is_audit=True)
    assert list(ledger.state.verified_workers[key.sweep_id]) == ["b", "c"]
    commit_batch(ledger, key, 3, "d", errors=0)
    commit_batch(ledger, key, 3, None, is_audit=True)
    assert not ledger.state.verified_workers


def run_audits(ledger, key, auditor_id, **options):
    while audits := ledger.state.get_audits(format_row_key(key)):
        [audit] = audits.values()
        commit_batch(ledger, key, audit.index, auditor_id, is_audit=True, **options)


@pytest.mark.xfail(reason="an audit repeats only a worker's latest batch", strict=True)
def test_a_worker_that_miscounts_only_an_earlier_batch_fails_its_audit(ledger):
    key = ledger.start_configuration(shots=200)
    commit_batch(ledger, key, 0, "faulty", errors=0)
    commit_batch(ledger, key, 1, "faulty")
    run_audits(ledger, key, None)
    assert get_counts(ledger, key) != ("completed", 200, 1)


@pytest.mark.xfail(reason="a plug-in's counts have a tolerance", strict=True)
def test_a_worker_that_drops_a_plugins_few_errors_fails_its_audit(ledger):
    key = ledger.start_configuration(shots=1000)
    for index in range(10):
        commit_batch(ledger, key, index, "faulty", errors=0, is_plugin=True)
    run_audits(ledger, key, None, errors=20, is_plugin=True)
    assert get_counts(ledger, key) != ("completed", 1000, 0)


def start_faulty_plan(ledger, name, shots=200, **plan_options):
    ledger.apply(sweep := create_sweep(name, shots=shots))
    entry = create_plan(key := get_key(sweep), **plan_options)
    plan = replace(entry.plan, serialized_plan=name.encode(), planner_id="faulty")
    ledger.apply(replace(entry, plan=replace(plan, is_from_worker=True, needs_audit=True)))
    return key


@pytest.mark.parametrize("is_replay", [False, True])
def test_a_rejected_plan_or_a_replay_refutes_its_worker(ledger, is_replay):
    commit_batch(ledger, key := start_faulty_plan(ledger, "refuted"), 0, "faulty")
    cancelled = start_faulty_plan(ledger, "cancelled")
    commit_batch(ledger, cancelled, 0, "faulty", errors=0)
    ledger.apply(CancelSweep(cancelled.sweep_id))
    rejection = RecomputeConfiguration(key, "a wrong cut", True, refuted_worker_id="faulty")
    ledger.apply(RefuteBatch(key, 0, "another digest") if is_replay else rejection)
    assert "faulty" in ledger.state.refuted_workers.rows
    assert ledger.state.replacements[format_row_key(key)].needs_host_plan != is_replay
    assert run_replacement(ledger, cancelled) == [("cancelled", 100, 1)]


@pytest.mark.parametrize(("index", "expected_ids"), [(0, ["a"]), (2, ["b"]), (4, [])])
def test_a_replay_of_a_reused_batch_refutes_only_the_worker_that_computed_it(
    ledger, index, expected_ids
):
    key = ledger.start_configuration(shots=500, reuse_key="shared")
    for batch_index, worker_id in enumerate([*"aabb", None]):
        commit_batch(ledger, key, batch_index, worker_id)
    for batch_index in (1, 3):
        commit_batch(ledger, key, batch_index, None, is_audit=True)
    reusing = ledger.start_configuration("reusing", shots=500, reuse_key="shared")
    ledger.reload()
    digest = ledger.state.get_batch_digest(reusing, index)
    ledger.apply(RefuteBatch(reusing, index, "another digest", digest))
    assert list(ledger.state.refuted_workers.rows) == expected_ids


def test_a_replay_of_a_former_plan_refutes_no_worker(ledger):
    commit_batch(ledger, key := ledger.start_configuration(), 0, "correct")
    ledger.apply(RefuteBatch(key, 0, "another digest", recorded_digest="a former digest"))
    assert not ledger.state.refuted_workers.rows


def test_a_replay_that_confirms_a_batch_refutes_the_worker_of_a_differing_one(ledger):
    commit_batch(ledger, key := ledger.start_configuration(shots=100), 0, None)
    digest = ledger.state.get_batch_digest(key, 0)
    ledger.apply(RefuteBatch(key, 0, digest, digest, refuted_worker_id="faulty"))
    assert list(ledger.state.refuted_workers.rows) == ["faulty"]
    assert get_counts(ledger, key) == ("completed", 100, 1)


def test_entries_of_format_7_open_no_audit_and_refute_no_worker(ledger):
    """A replica that applies them after an upgrade must get the state of the other replicas."""
    key = ledger.start_configuration(shots=100, reuse_key="shared")
    entry = attest_result(replace(create_batch(None, 0), key=key), PLAN, "worker", False)
    entry = replace(entry, attestation=replace(entry.attestation, is_attributed=False))
    ledger.apply(CommitResults([], [entry]))
    commit_batch(ledger, key, 0, None, is_audit=True)
    ledger.apply(sweep := create_sweep("reusing", shots=100))
    entry = create_plan(get_key(sweep), reuse_key="shared")
    ledger.apply(replace(entry, plan=replace(entry.plan, is_from_worker=True, planner_id="worker")))
    assert get_counts(ledger, entry.key) == ("completed", 100, 1)
    ledger.apply(RefuteBatch(key, 0, "another digest"))
    assert not ledger.state.refuted_workers.rows


def test_a_workers_plan_with_only_reused_batches_has_an_audit(ledger):
    commit_batch(ledger, ledger.start_configuration(shots=100, reuse_key="shared"), 0, None)
    key = start_faulty_plan(ledger, "reusing", shots=100, reuse_key="shared")
    assert ledger.state.get_status(key).state == "running"
    run_audits(ledger, key, None)
    assert get_counts(ledger, key) == ("completed", 100, 1)


@pytest.mark.parametrize("is_plan_first", [False, True])
def test_single_reused_batches_open_the_audit_of_a_workers_plan(ledger, is_plan_first):
    source = ledger.start_configuration(shots=300, reuse_key="shared")
    if not is_plan_first:
        commit_batch(ledger, source, 0, None)
    key = start_faulty_plan(ledger, "reusing", shots=100, reuse_key="shared")
    commit_batch(ledger, source, 0, None)
    ledger.reload()
    ledger.apply(ReuseBatches(key, (0,)))
    assert get_counts(ledger, key) == ("running", 100, 1)


def test_a_copy_of_a_workers_plan_completes_at_once_only_after_its_audit(ledger):
    commit_batch(ledger, ledger.start_configuration(shots=100, reuse_key="shared"), 0, None)
    source = start_faulty_plan(ledger, "source", shots=100, reuse_key="shared")
    ledger.apply(sweep := create_sweep("copy", shots=100))
    ledger.apply(entry := ReuseConfiguration(get_key(sweep), source))
    assert get_counts(ledger, entry.key) == ("queued", 0, 0)
    commit(ledger, replace(create_batch(None, 0), key=source), None, is_audit=True)
    ledger.apply(entry)
    assert get_counts(ledger, entry.key) == ("completed", 100, 1)


def test_a_rejected_cut_is_replaced_in_a_cancelled_configuration_with_another_seed(ledger):
    keys = []
    for stream_key, cut in enumerate([b"rejected", b"rejected", b"other"]):
        ledger.apply(sweep := create_sweep(str(stream_key)))
        keys.append(key := get_key(sweep))
        entry = create_plan(key)
        plan = replace(entry.plan, serialized_plan=cut, stream_key=stream_key, planner_id="worker")
        ledger.apply(replace(entry, plan=plan))
        commit_batch(ledger, key, 0, "worker", errors=0)
    for key in keys[1:]:
        ledger.apply(CancelSweep(key.sweep_id))
    ledger.apply(RecomputeConfiguration(keys[0], "a wrong cut", needs_host_plan=True))
    assert list(map(ledger.state.is_being_replaced, keys)) == [True, True, False]
    assert run_replacement(ledger, keys[1]) == [("cancelled", 100, 1)]
