"""Batches that share their sums count together, and only where no outcome depends on that."""

import pytest

from qpunet.control.ledger.entries import ReuseBatches
from qpunet.spec.states import DisputeCause
from tests.support.ledger_entries import create_result, wrap_results


def create_entry(key, error_counts, seed=0, shot_counts=None):
    """`error_counts` and `shot_counts` are by batch index."""
    results = {
        i: create_result(None, i, shot_count=(shot_counts or {}).get(i, 100), errors=n, seed=seed)
        for i, n in error_counts.items()
    }
    return wrap_results(key, results)


def test_an_overlap_rejects_the_whole_entry_and_a_retry_counts_nothing(ledger):
    key = ledger.start_configuration()
    entry = create_entry(key, {2: 1, 3: 1, 5: 1})
    assert [ledger.apply(entry).status for _ in range(2)] == ["applied", "duplicate"]
    assert "[2] are committed" in ledger.apply(create_entry(key, {0: 1, 1: 1, 2: 1})).reason
    assert list(ledger.state.get_batch_digests(key)) == [2, 3, 5]
    ledger.apply(create_entry(key, {0: 1, 1: 1}))
    status = ledger.state.get_status(key)
    assert (status.prefix_length, status.later_batches, status.committed_shots) == (4, (5,), 500)


@pytest.mark.parametrize(
    ("max_errors", "error_counts"),
    [(None, {8: 0, 9: 0}), (None, {1: 0, 0: 0}), (5, {0: 1, 1: 0}), (5, {0: 0, 2: 0})],
    ids=["short batch", "descending", "error before the end", "gap"],
)
def test_sums_that_the_counts_may_end_within_are_rejected(ledger, max_errors, error_counts):
    key = ledger.start_configuration(shots=937, max_errors=max_errors)
    outcome = ledger.apply(create_entry(key, error_counts, shot_counts={9: 37}))
    assert "cannot share their sums" in outcome.reason


def test_held_sums_count_up_to_the_batch_that_reaches_max_errors(ledger):
    key = ledger.start_configuration(max_errors=3)
    for error_counts in [{6: 0, 7: 0}, {3: 0, 4: 0, 5: 2}, {0: 0, 1: 0, 2: 1}]:
        assert ledger.state.get_status(key).committed_shots == 0
        ledger.apply(create_entry(key, error_counts))
        ledger.reload()
    status = ledger.state.get_status(key)
    assert (status.state, status.committed_shots) == ("completed", 600)
    assert ledger.database.read_rows("held_results") == []


@pytest.mark.parametrize("max_errors", [None, 3])
def test_a_mismatch_inside_recorded_sums_disputes_them(ledger, max_errors):
    key = ledger.start_configuration(max_errors=max_errors)
    ledger.apply(create_entry(key, {3: 0, 4: 0, 5: 0}))
    assert ledger.apply(create_entry(key, {4: 0})).status == "duplicate"
    assert "not reproducible" in ledger.apply(create_entry(key, {5: 0, 6: 0}, seed=1)).reason
    assert ledger.state.get_status(key).dispute is DisputeCause.DUPLICATE_MISMATCH


@pytest.mark.parametrize(
    ("options", "reused_shots"),
    [({"shots": 400}, 400), ({"shots": 350}, 200), ({"max_errors": 2}, 200)],
)
def test_reuse_takes_only_whole_sums(ledger, options, reused_shots):
    source = ledger.start_configuration("source", reuse_key="shared")
    for error_counts in [{0: 0, 1: 1}, {2: 1, 3: 0}]:
        ledger.apply(create_entry(source, error_counts))
    key = ledger.start_configuration("other", reuse_key="shared", **options)
    ledger.apply(ReuseBatches(key, (0, 1, 2, 3)))
    status = ledger.state.get_status(key)
    assert status.committed_shots == status.reused_shots == reused_shots
