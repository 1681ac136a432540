"""Reused batches must leave exactly the state that a fresh run leaves."""

import random

import pytest
from msgspec.structs import replace

from qpunet.control.ledger import reuse
from qpunet.control.ledger.batch_groups import can_share_sums
from qpunet.control.ledger.entries import (
    APPLIED,
    CancelSweep,
    CommitResults,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.control.ledger.model import Totals
from qpunet.spec.batches import LinkStatistics, combine_digests
from tests.support.ledger_entries import (
    BATCH_SIZE,
    create_batch,
    create_result,
    create_sweep,
    get_key,
    wrap_results,
)


def create_shared_result(index, shot_count=BATCH_SIZE):
    """Return a batch whose result depends only on `index` and `shot_count`."""
    generator = random.Random(f"{index} {shot_count}")
    result = create_result(shot_count, index, shot_count=shot_count, errors=generator.randrange(3))
    statistics = LinkStatistics(
        max_pair_age=generator.randrange(1000) * BATCH_SIZE // shot_count,
        link_attempt_count=[generator.randrange(1000), index],
    )
    return replace(result, link_statistics=statistics, costs={"qpu_cpu_ns": shot_count})


def compute_fresh_results(shots, max_errors):
    totals, digests = Totals(), []
    while totals.shot_count < shots and totals.tally.errors < (max_errors or float("inf")):
        shot_count = min(BATCH_SIZE, shots - totals.shot_count)
        result = create_shared_result(len(digests), shot_count)
        totals = totals.merge(Totals.from_result(result))
        digests.append(result.shot_digest)
    return replace(totals, costs={}), combine_digests(digests)


def advance_configuration(ledger, key, first_index, max_batch_count=1, step=1):
    """Reuse or run some batches, as a host would. They may overlap committed ones."""
    if reuse.find_batch(ledger.state, key, first_index):
        assert ledger.apply(ReuseBatches(key, (first_index,))) == APPLIED
        return
    status, entries = ledger.state.get_status(key), []
    for index in range(first_index, status.batch_count, step)[:max_batch_count]:
        result = create_shared_result(index, status.get_shot_count(index))
        entry = wrap_results(key, {index: result})
        if entries and can_share_sums(status, entries[-1].sums.batches[-1], *entry.sums.batches):
            entry = replace(entry, sums=entries.pop().sums.merge(entry.sums))
        entries.append(entry)
    new_sums = [x.sums for x in entries if not any(map(status.has_batch, x.sums.indices))]
    assert ledger.apply(CommitResults(entries)) == APPLIED
    # That outcome hides the rejection of a single result.
    if (status := ledger.state.get_status(key)).is_active:
        assert all(status.has_batch(index) for sums in new_sums for index in sums.indices)


def run_configuration(ledger, name, **options):
    key = ledger.start_configuration(name, reuse_key="shared", **options)
    while (status := ledger.state.get_status(key)).is_active:
        advance_configuration(ledger, key, status.prefix_length)
    return status


@pytest.mark.parametrize("max_shared_bytes", [0, reuse.MAX_SHARED_BYTES])
@pytest.mark.parametrize("max_batch_count", [1, 9])
@pytest.mark.parametrize("seed", range(4))
def test_interleaved_configurations_equal_fresh_runs(
    ledger, monkeypatch, seed, max_batch_count, max_shared_bytes
):
    monkeypatch.setattr(reuse, "MAX_SHARED_BYTES", max_shared_bytes)
    generator, keys = random.Random(seed), []
    while len(keys) < 30 or ledger.state.active_statuses:
        if len(keys) < 30 and len(ledger.state.active_statuses) < 3:
            shots = generator.choice([37, 100, 750, 800, 7037, 9000, 27_050])
            max_errors = generator.choice([None, None, 5, 60, 61])
            options = {"shots": shots, "max_errors": max_errors, "reuse_key": "shared"}
            keys.append(ledger.start_configuration(str(len(keys)), **options))
            continue
        status = generator.choice(list(ledger.state.active_statuses.values()))
        index = min(status.prefix_length + generator.randrange(4), status.batch_count - 1)
        batch_count, step = generator.randint(1, max_batch_count), generator.choice([1, 1, 2])
        advance_configuration(ledger, status.key, index, batch_count, step)
        if generator.random() < 0.005:
            ledger.apply(CancelSweep(status.key.sweep_id))
            ledger.reload()
    statuses = [ledger.state.get_status(key) for key in keys]
    for status in statuses:
        totals = ledger.state.get_totals(status.key)
        assert totals.costs.get("qpu_cpu_ns", 0) == status.committed_shots - status.reused_shots
        if status.state == "completed":
            expected = compute_fresh_results(status.requested_shots, status.max_errors)
            assert (replace(totals, costs={}), status.outcome_digest) == expected
    assert sum(s.reused_shots for s in statuses) > sum(s.committed_shots for s in statuses) / 2


def test_a_top_up_runs_only_new_batches_even_after_eviction(ledger, monkeypatch):
    monkeypatch.setattr(reuse, "MAX_SHARED_BYTES", 0)
    assert run_configuration(ledger, "first", shots=30_050).reused_shots == 0
    assert run_configuration(ledger, "more", shots=60_000).reused_shots == 30_000
    assert run_configuration(ledger, "again", shots=30_050).reused_shots == 30_050
    ledger.reload()
    assert len(ledger.database.read_rows("shared_batches")) < 100


def test_a_configuration_is_reused_whole_or_not_at_all(ledger):
    source = run_configuration(ledger, "source", shots=250, decoder=b"model")
    for shots, expected in [(250, ("completed", 250)), (251, ("queued", 0))]:
        ledger.apply(sweep := create_sweep(str(shots), shots=shots))
        for _ in range(2):
            ledger.apply(ReuseConfiguration(get_key(sweep), source.key))
            status = ledger.state.get_status(get_key(sweep))
            assert (status.state, status.committed_shots) == expected
    assert ledger.state.blob_references.rows == {}


@pytest.mark.parametrize("reuse_key", [None, "other"])
def test_other_plans_reuse_nothing(ledger, reuse_key):
    run_configuration(ledger, "source")
    key = ledger.start_configuration("other", reuse_key=reuse_key)
    ledger.apply(ReuseBatches(key, (0, 1)))
    assert ledger.state.get_status(key).committed_shots == 0


def test_irreproducible_batches_are_not_reused(ledger):
    source = run_configuration(ledger, "source")
    assert "not reproducible" in ledger.apply(create_batch(source.key, 0)).reason
    assert run_configuration(ledger, "again").reused_shots == 0


def test_a_source_that_reaches_max_errors_before_its_last_batch_is_not_copied_whole(ledger):
    error_counts = [create_shared_result(index).tally.errors for index in range(20)]
    batch_count = error_counts.index(0, 3) + 1
    shots, max_errors = batch_count * BATCH_SIZE, sum(error_counts[:batch_count])
    run_configuration(ledger, "source", shots=shots)
    status = run_configuration(ledger, "limited", shots=shots, max_errors=max_errors)
    totals, digest = compute_fresh_results(shots, max_errors)
    assert (status.committed_shots, status.outcome_digest) == (totals.shot_count, digest)
    assert status.committed_shots < shots


def test_a_top_up_does_not_list_the_short_last_batch_of_its_source(ledger):
    run_configuration(ledger, "source", shots=2 * BATCH_SIZE + 1)
    key = ledger.start_configuration("more", shots=3 * BATCH_SIZE, reuse_key="shared")
    assert list(ledger.state.get_batch_digests(key)) == [0, 1]
