"""What a host and the ledger do with a worker's results and plans."""

import math

import pytest
from msgspec.structs import replace

from qpunet.ledger.entries import CommitResults, DiscardPlan
from qpunet.ledger.errors import RejectionError
from qpunet.ledger.reuse import find_batch
from qpunet.scheduler.result_checks import check_batch, check_run
from qpunet.spec.batches import LinkStatistics, QpuRecord, Tally
from qpunet.spec.estimates import RunResult
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_plan,
    create_sweep,
    get_key,
)


def start_configuration(ledger, name="sweep"):
    ledger.apply(sweep := create_sweep(name))
    ledger.apply(create_plan(get_key(sweep), reuse_key="shared"))
    return get_key(sweep)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tally": Tally(BATCH_SIZE, errors=-1)}, "tally.errors"),
        ({"tally": Tally(BATCH_SIZE, errors=BATCH_SIZE, discards=1)}, "tally.errors"),
        ({"tally": Tally(BATCH_SIZE, qpu_detection_events=[1])}, "lengths"),
        ({"tally": Tally(BATCH_SIZE, outcome_counts={0: BATCH_SIZE + 1})}, "outcome count"),
        ({"link_statistics": LinkStatistics(duration=-1)}, "lowest count"),
        ({"link_statistics": LinkStatistics(qpu_stall_time=[-1])}, "lowest count"),
        ({"qpu_records": []}, "QPU record count"),
        ({"qpu_records": [QpuRecord("0" * 65, BATCH_SIZE, 0)] * 2}, "digest"),
        ({"costs": {"other": 1}}, "unknown key"),
        ({"reused_digest": "0"}, "reused_digest"),
    ],
)
def test_a_malformed_batch_is_rejected(ledger, fields, message):
    entry = create_batch(start_configuration(ledger), 0)
    check_batch(ledger.state, entry.pack(), (0,) * 8)
    malformed = replace(entry, result=replace(entry.result, **fields))
    with pytest.raises(RejectionError, match=message):
        check_batch(ledger.state, malformed.pack(), (0,) * 8)


@pytest.mark.parametrize("rate", [-1.0, math.nan, math.inf])
def test_a_run_with_an_impossible_rate_is_rejected(rate):
    with pytest.raises(RejectionError, match="rate"):
        check_run(RunResult(rate, 0, 0, 1))


def test_only_a_hosts_differing_batch_fails_a_configuration(ledger):
    key = start_configuration(ledger)
    differing = create_batch(key, 0, seed=1)
    ledger.apply(CommitResults([], [create_batch(key, 0), differing, create_batch(key, 1)]))
    status = ledger.state.get_status(key)
    assert (status.state, status.committed_shots) == ("running", 2 * BATCH_SIZE)
    ledger.apply(CommitResults([differing], []))
    assert "not reproducible" in ledger.state.get_status(key).reason


def test_unshared_batches_count_but_are_not_offered(ledger):
    key, other_key = start_configuration(ledger), start_configuration(ledger, "other")
    for index, is_shared in enumerate([True, False]):
        ledger.apply(CommitResults([create_batch(key, index)], [], is_shared))
    assert ledger.state.get_status(key).committed_shots == 2 * BATCH_SIZE
    assert [bool(find_batch(ledger.state, other_key, index)) for index in (0, 1)] == [True, False]


@pytest.mark.parametrize("batch_count", [0, 1])
def test_a_discarded_plan_stays_only_with_committed_shots(ledger, batch_count):
    key = start_configuration(ledger)
    ledger.apply(CommitResults([], [create_batch(key, 0)][:batch_count]))
    ledger.apply(DiscardPlan(key))
    assert ledger.state.get_status(key).state == "running"
    assert bool(ledger.state.get_plan(key)) == bool(batch_count)
    assert ledger.state.plan_sources.get("shared") is None
