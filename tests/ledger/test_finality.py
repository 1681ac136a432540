"""No sequence of entries lowers a sum, or changes a final state or an ended result."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from qpunet.control.ledger import entries
from qpunet.control.ledger.reuse import renew_reuse_key
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import SupersessionCause
from tests.support.ledger_entries import create_batch, create_plan, create_sweep


def list_statuses(state):
    return [
        status for sweep in state.list_sweeps() for status in state.list_statuses(sweep.sweep_id)
    ]


def draw_progress(generator, state, key):
    """Return an entry that advances `key`. A few of the results are wrong."""
    is_wrong, plan = generator.random() < 0.04, state.get_plan(key)
    if plan is None:
        version = state.versions.get("engine") or 1
        entry = create_plan(key, decoder=b"model", reuse_key=f"{version}-{generator.randrange(4)}")
        plan = renew_reuse_key(state, replace(entry.plan, engine_version=version))
        return replace(entry, plan=plan)
    if state.get_phase(key) != "estimate":
        index = max(state.get_status(key).prefix_length + generator.choice([-1, 0, 0, 1]), 0)
        batch = replace(create_batch(None, index, seed=is_wrong, errors=1 - is_wrong), key=key)
        return generator.choice(
            [entries.CommitResults([batch]), entries.ReuseBatches(key, (index,))]
        )
    estimate, index = state.get_estimate(key), generator.randrange(3)
    if generator.random() < 0.5:
        return entries.CommitEstimateRun(
            key, plan.reuse_key, index, RunResult(is_wrong / 2, 0, 0, 1)
        )
    judgement = "completed" if index == 2 else "running", None, index, 3, str(index)
    return entries.PublishEstimate(key, estimate.precision, plan.reuse_key, *judgement)


def draw_entry(generator, state):
    active_keys = sorted(state.active_statuses.keys() | state.active_estimates.keys())
    if len(active_keys) < 3:
        options = {"max_errors": generator.choice([None, 3]), "estimate_precision": 2.0}
        shots = generator.choice([200, 400])
        return create_sweep(
            str(state.position.index), shots=shots, configuration_count=2, **options
        )
    if generator.random() < 0.88:
        return draw_progress(generator, state, generator.choice(active_keys))
    key = generator.choice(
        [generator.choice(active_keys), generator.choice(list_statuses(state)).key]
    )
    request = [key.configuration_index], generator.choice([1.1, 1.5, 3.0]), state.position.index
    return generator.choice(
        [
            entries.CancelSweep(key.sweep_id),
            entries.DiscardPlan(key),
            entries.DisputeBatch(key, 0, "another digest"),
            entries.EndConfiguration(key, "failed", "a verdict"),
            entries.EndEstimate(key, "failed", "a verdict"),
            entries.RequestEstimates(key.sweep_id, *request),
            entries.SetEngineVersion(state.position.index // 100 + 1),
            entries.SupersedePlan(key, generator.choice(list(SupersessionCause)), 0),
        ]
    )


def read_result(state, key):
    digests = state.get_batch_digests(key)
    return state.get_status(key), state.get_totals(key), digests, state.get_estimate(key)


def check_successive_results(previous, current, is_request):
    old_status, old_totals, old_digests, old_estimate = previous
    status, totals, digests, estimate = current
    assert old_digests.items() <= digests.items()
    assert old_totals.tally.errors <= totals.tally.errors
    assert status.committed_shots == totals.shot_count == 100 * len(digests)
    assert old_status.dispute in (None, status.dispute)
    assert old_status.successor in (None, status.successor)
    if not old_status.is_active:
        assert (status.state, totals, digests) == (old_status.state, old_totals, old_digests)
    assert estimate.run_count >= old_estimate.run_count
    assert old_estimate.dispute in (None, estimate.dispute)
    if old_estimate.run_count == estimate.run_count > 0:
        assert estimate.document_json == old_estimate.document_json
    if not (old_estimate.is_active or is_request):
        assert estimate.state == old_estimate.state


@pytest.mark.parametrize("seed", range(4))
def test_random_and_repeated_entries_never_change_a_result(ledger, seed):
    generator, history, results = random.Random(seed), [], {}
    for _ in range(600):
        is_repeated = history and generator.random() < 0.1
        entry = generator.choice(history) if is_repeated else draw_entry(generator, ledger.state)
        history.append(entry)
        ledger.apply(entry)
        for status in list_statuses(ledger.state):
            current = read_result(ledger.state, status.key)
            previous, results[status.key] = results.get(status.key, current), current
            check_successive_results(previous, current, isinstance(entry, entries.RequestEstimates))
    ledger.reload()
    assert results == {key: read_result(ledger.state, key) for key in results}
    statuses = list_statuses(ledger.state)
    assert Counter(status.state for status in statuses).keys() >= {
        "completed",
        "superseded",
        "failed",
    }
    assert any(status.dispute for status in statuses)
    for sweep in ledger.state.list_sweeps():
        ledger.apply(entries.CancelSweep(sweep.sweep_id))
    assert not (ledger.state.sweeps.active or ledger.state.blob_references.rows)
