"""A deletion removes all of a sweep's rows, changes no other sweep, and is never undone."""

import random
from contextlib import closing

import pytest
from msgspec.structs import replace

from qpunet.control.ledger import deletion, entries, unaudited
from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import DeleteSweep, PurgeSweeps
from qpunet.control.ledger.model import ConfigurationSpec, UnauditedResults
from qpunet.control.ledger.shared_values import extract_shared_values
from qpunet.control.ledger.user_storage import estimate_buffered_bytes, measure_user_storage
from qpunet.spec.estimates import RunResult
from qpunet.spec.states import DisputeCause
from qpunet.support.errors import SweepDeletedError
from tests.ledger.test_finality import draw_entry, list_statuses, read_result
from tests.support.ledger_entries import create_batch, create_plan, create_sweep, get_key
from tests.support.ledger_state import Ledger

BOUNDED_TABLES = {"versions", "counters", "shared_counts"}


def read_rows(ledger):
    """Return the keys and values of the tables that have any, after a restart."""
    ledger.reload()
    tables = {t.name: {key: t[key] for key in t.list_keys()} for t in ledger.state.tables}
    return {name: rows for name, rows in tables.items() if rows}


def delete_and_purge(ledger, sweep_id):
    assert ledger.apply(DeleteSweep(sweep_id, request_id=sweep_id)).status == "applied"
    while ledger.apply(PurgeSweeps()).status == "applied":
        pass


def create_worker_batch(key, index, worker_id="worker"):
    results = UnauditedResults(worker_id, key, 0, {index: ("digest", "")})
    return replace(create_batch(None, index), key=key, unaudited=results)


def run_configuration(ledger, name, shots=300, worker_id="worker"):
    """Complete a configuration. A worker computes the batches that it cannot reuse."""
    key = ledger.start_configuration(name, reuse_key="shared", shots=shots)
    for index in range(ledger.state.get_status(key).prefix_length, shots // 100):
        ledger.apply(create_worker_batch(key, index, worker_id))
    assert ledger.state.get_status(key).state == "completed"
    return key


def add_inputs(generator, entry):
    """Give a submission a circuit and a long list that other sweeps have too."""
    values = {}
    text = extract_shared_values(f'{{"list":{[generator.randrange(2)] * 600}}}', values)
    specs = [
        replace(spec, configuration_json=text, circuit_digest=generator.choice("ab") * 64)
        for spec in entry.configurations
    ]
    return replace(entry, configurations=specs, shared_values=values)


def draw_repetition(generator, state):
    worker_id = generator.choice("xy")
    if worker_id not in state.suspect_workers.rows:
        return entries.SuspectWorker(worker_id)
    number = unaudited.list_due_numbers(state, worker_id).start
    return entries.EndRepetition(worker_id, number, generator.choice([(), (), (0,), None]))


def draw_entry_with_deletions(generator, state, purge_probability):
    if generator.random() < purge_probability:
        return PurgeSweeps(generator.choice([None, 2, 2, 4000]))
    if generator.random() < 0.01:
        return draw_repetition(generator, state)
    if len(sweeps := state.list_sweeps()) > 3 and generator.random() < 0.08:
        return DeleteSweep(generator.choice(sweeps).sweep_id)
    match entry := draw_entry(generator, state):
        case entries.SubmitSweep():
            return add_inputs(generator, entry)
        case entries.RequestEntry():
            return replace(entry, request_id=str(state.position.index))
        case entries.CommitResults([batch]):
            fingerprints = dict.fromkeys(batch.sums.indices, ("digest", ""))
            count = state.get_status(batch.key).discard_count
            results = UnauditedResults(generator.choice("xyz"), batch.key, count, fingerprints)
            return replace(batch, unaudited=results)
        case entries.CommitEstimateRun(key):
            runs_key, count = f"{entry.runs_key.rstrip('+')}/1", state.get_status(key).discard_count
            fingerprints = {entry.run_index: ("digest", "")}
            results = UnauditedResults(
                generator.choice("xyz"), key, count, fingerprints, runs_key=runs_key
            )
            return replace(entry, runs_key=runs_key, unaudited=results)
        case entries.PublishEstimate():
            return replace(entry, runs_key=f"{entry.runs_key.rstrip('+')}/1")
    return entry


def read_sweeps(state):
    return {
        status.key: (
            state.sweeps[status.key.sweep_id],
            state.get_spec(status.key),
            state.get_plan(status.key),
            *read_result(state, status.key),
        )
        for status in list_statuses(state)
    }


@pytest.mark.parametrize(("row_count", "purge_probability"), [(5, 0.06), (40, 0.02), (1000, 0.01)])
@pytest.mark.parametrize("seed", range(3))
def test_random_deletions_change_no_other_sweep_and_leave_no_row(
    ledger, tmp_path, monkeypatch, seed, row_count, purge_probability
):
    """A step of the purge covers a part of a configuration, or several whole sweeps."""
    monkeypatch.setattr(deletion, "_ROWS_PER_STEP", row_count)
    generator, history, deleted_ids = random.Random(seed), [], set()
    for _ in range(900):
        is_repeated = history and generator.random() < 0.15
        state = ledger.state
        entry = (
            generator.choice(history)
            if is_repeated
            else draw_entry_with_deletions(generator, state, purge_probability)
        )
        previous = read_sweeps(state) if isinstance(entry, DeleteSweep | PurgeSweeps) else None
        history.append(entry)
        outcome = ledger.apply(entry)
        assert outcome.status != "rejected" or not isinstance(entry, PurgeSweeps), outcome.reason
        if outcome.status == "applied" and isinstance(entry, DeleteSweep):
            deleted_ids.add(entry.sweep_id)
        if previous:
            expected = {k: v for k, v in previous.items() if k.sweep_id not in deleted_ids}
            assert read_sweeps(state) == expected
        assert not any(map(state.get_sweep, deleted_ids))
        if generator.random() < 0.03:
            ledger.reload()
    assert len(deleted_ids) > 10
    with closing(Database(tmp_path / "other.sqlite")) as database:
        other = Ledger(database)  # Its checkpoint lags by all records.
        for entry in history:
            other.apply(entry)
        assert read_rows(other) == read_rows(ledger)
    for sweep in ledger.state.list_sweeps():
        ledger.apply(entries.CancelSweep(sweep.sweep_id))
        assert ledger.apply(DeleteSweep(sweep.sweep_id)).status == "applied"
    while ledger.state.purges.rows:
        assert ledger.apply(PurgeSweeps()).status == "applied"
    rows = read_rows(ledger)
    assert rows.pop("unaudited_counts", {}).keys() <= rows.pop("suspect_workers", {}).keys()
    assert rows.keys() == {"deleted_sweeps", *BOUNDED_TABLES}
    assert rows["shared_counts"]["bytes"] == 0
    assert ledger.database.sum_sweep_bytes(rows["deleted_sweeps"]) == 0


def test_cycles_of_submission_and_deletion_leave_the_file_size_constant(ledger):
    kept_key, sizes = run_configuration(ledger, "kept"), []
    for cycle in range(12):
        sweep = create_sweep(str(cycle), shots=310 + cycle, configuration_count=40, circuit=b"H 0")
        ledger.apply(sweep)
        for index in range(40):
            key, reuse_key = get_key(sweep, index), f"{cycle}-{index}" if index else "shared"
            plan = random.Random(reuse_key).randbytes(4000)
            ledger.apply(create_plan(key, serialized_plan=plan, reuse_key=reuse_key))
            for batch_index in range(3):
                ledger.apply(create_worker_batch(key, batch_index, f"worker-{cycle}"))
            ledger.apply(create_batch(key, 3, shot_count=10 + cycle))
        ledger.reload()
        assert ledger.database.sum_sweep_bytes([sweep.sweep_id]) > 40 * 4000
        delete_and_purge(ledger, sweep.sweep_id)
        row_count = sum(map(len, read_rows(ledger).values()))
        sizes.append((row_count - cycle, ledger.database.path.stat().st_size))
    assert len({row_count for row_count, _ in sizes}) == 1
    assert max(size for _, size in sizes) < 64 << 10
    assert ledger.state.get_status(kept_key).committed_shots == 300


def test_a_sweep_has_about_the_same_size_before_and_after_its_first_checkpoint(ledger):
    sweep = create_sweep("new", configuration_count=20)
    ledger.apply(sweep)
    for index in range(20):
        plan = random.Random(index).randbytes(4000)
        ledger.apply(create_plan(key := get_key(sweep, index), serialized_plan=plan))
        ledger.apply(create_batch(key, 0))
    early_bytes = measure_user_storage(ledger.state, None)[sweep.owner].size_bytes
    assert early_bytes == estimate_buffered_bytes(ledger.state, {sweep.sweep_id}).total()
    ledger.reload()
    assert early_bytes == pytest.approx(ledger.database.sum_sweep_bytes([sweep.sweep_id]), rel=0.1)
    assert not estimate_buffered_bytes(ledger.state, {sweep.sweep_id})


def test_a_deleted_sweep_is_absent_before_its_rows_are_purged(ledger):
    key = run_configuration(ledger, "first")
    ledger.apply(DeleteSweep(key.sweep_id))
    state = ledger.state
    assert (state.get_status(key), state.get_plan(key), state.list_sweeps()) == (None, None, [])
    for read in (state.get_spec, state.get_batch_digests, lambda _: state.sweeps[key.sweep_id]):
        with pytest.raises(SweepDeletedError, match=key.sweep_id):
            read(key)
    assert ledger.apply(create_sweep("first", shots=300)).reason == entries.DELETED_SWEEP


def test_a_delayed_copy_of_a_rejected_deletion_deletes_nothing(ledger):
    sweep = create_sweep("sweep")
    copies = [DeleteSweep(sweep.sweep_id, request_id=name) for name in ("unknown", "queued")]
    assert "does not exist" in ledger.apply(copies[0]).reason
    ledger.apply(sweep)
    assert "is queued" in ledger.apply(copies[1]).reason
    ledger.apply(entries.CancelSweep(sweep.sweep_id))
    assert [ledger.apply(copy).status for copy in copies] == ["rejected"] * 2
    assert ledger.apply(DeleteSweep(sweep.sweep_id, "bob")).reason == entries.NOT_OWNER
    assert ledger.apply(DeleteSweep(sweep.sweep_id, "alice")).status == "applied"


def test_a_sweep_with_a_running_estimate_is_not_deleted(ledger):
    key = run_configuration(ledger, "sweep")
    ledger.apply(entries.RequestEstimates(key.sweep_id, [0], 1.5, ledger.state.position.index))
    assert "is running" in ledger.apply(DeleteSweep(key.sweep_id)).reason


def test_a_remaining_holder_offers_the_results_of_a_deleted_source(ledger):
    first, second = (run_configuration(ledger, name) for name in ("first", "second"))
    delete_and_purge(ledger, first.sweep_id)
    assert ledger.state.reuse_sources["shared"].prefixes == {3: second}
    third = run_configuration(ledger, "third")
    delete_and_purge(ledger, third.sweep_id)
    assert ledger.state.plan_sources["shared"] == second
    delete_and_purge(ledger, second.sweep_id)
    assert ledger.state.get_status(run_configuration(ledger, "fourth")).reused_shots == 0


def test_a_faulty_worker_still_disputes_the_copies_of_a_deleted_sweep(ledger):
    source = run_configuration(ledger, "source")
    copy = run_configuration(ledger, "copy", shots=200)
    ledger.apply(entries.SuspectWorker("worker"))
    ledger.apply(DeleteSweep(source.sweep_id))
    assert ledger.apply(entries.EndRepetition("worker", 1, (1,))).status == "duplicate"
    ledger.apply(PurgeSweeps())
    state = ledger.state
    numbers = unaudited.list_due_numbers(state, "worker")
    records = [unaudited.get_results(state, "worker", number) for number in numbers]
    assert [(x.key, *x.fingerprints) for x in records] == [(copy, 0), (copy, 1)]
    # No sweep could have batch 2 repeated, so it is no longer offered.
    later = run_configuration(ledger, "later", worker_id="other")
    assert state.get_status(later).reused_shots == 200
    ledger.apply(entries.EndRepetition("worker", numbers[1], (1,)))
    assert {state.get_status(key).dispute for key in (copy, later)} == {DisputeCause.FAULTY_WORKER}


def test_one_step_purges_a_copy_and_then_its_source(ledger):
    keys = [run_configuration(ledger, name) for name in ("source", "first copy", "second copy")]
    assert min(keys[1:]) < keys[0]
    survivor = run_configuration(ledger, "survivor")
    for key in keys:
        ledger.apply(DeleteSweep(key.sweep_id))
    assert ledger.apply(PurgeSweeps()).status == "applied" and not ledger.state.purges.rows
    assert {x.key for x in read_rows(ledger)["unaudited_results"].values()} == {survivor}


def test_no_run_is_reused_once_its_record_for_a_repetition_is_gone(ledger, monkeypatch):
    """The only other holder is deleted too, and a later step purges it."""
    monkeypatch.setattr(deletion, "_ROWS_PER_STEP", 1)
    keys = sorted(run_configuration(ledger, name) for name in ("a", "b"))
    for key in keys:
        ledger.apply(entries.RequestEstimates(key.sweep_id, [0], 1.5, ledger.state.position.index))
        ledger.apply(entries.PublishEstimate(key, 1.5, "shared/1", "running", None, 0, 8, "{}"))
    results = UnauditedResults("worker", keys[0], 0, {0: ("digest", "")}, runs_key="shared/1")
    run = RunResult(1e-9, 0, 0, 1)
    ledger.apply(entries.CommitEstimateRun(keys[0], "shared/1", 0, run, unaudited=results))
    for key in keys:
        ledger.apply(entries.CancelSweep(key.sweep_id))
        ledger.apply(DeleteSweep(key.sweep_id))
    assert ledger.state.get_estimate_runs("shared/1") == {0: run}
    ledger.apply(PurgeSweeps())
    assert keys[1].sweep_id in ledger.state.purges.rows
    assert not ledger.state.unaudited_results.list_keys()
    assert not ledger.state.get_estimate_runs("shared/1")


def test_one_step_of_a_purge_changes_a_bounded_number_of_rows(ledger):
    sweep = replace(create_sweep("large"), configurations=[ConfigurationSpec("{}", 1)] * 2000)
    for entry in (sweep, entries.CancelSweep(sweep.sweep_id), DeleteSweep(sweep.sweep_id)):
        ledger.apply(entry)
    while ledger.state.purges.rows:
        ledger.reload()
        ledger.apply(PurgeSweeps())
        assert 0 < sum(len(table.changes) for table in ledger.state.tables) < 1010
    assert not ledger.state.specs.list_keys()


@pytest.mark.parametrize("max_shared_count", [50, None])
def test_one_step_deletes_a_bounded_number_of_shared_batches(ledger, max_shared_count):
    """Without the limit, as in a stored log, one step deletes all of them."""
    key, counts = run_configuration(ledger, "many", shots=12_000), []
    ledger.apply(DeleteSweep(key.sweep_id))
    while ledger.state.purges.rows:
        counts.append(len(ledger.state.shared_batches.list_keys()))
        ledger.apply(PurgeSweeps(max_shared_count))
    assert counts == ([120, 70, 20] if max_shared_count else [120])
    assert read_rows(ledger).keys() <= BOUNDED_TABLES | {"deleted_sweeps"}


@pytest.mark.parametrize("is_one_configuration", [False, True])
def test_one_step_deletes_a_bounded_number_of_unaudited_results(
    ledger, monkeypatch, is_one_configuration
):
    monkeypatch.setattr(deletion, "_ROWS_PER_STEP", 50)
    batch_count = 1000 if is_one_configuration else 10
    sweep = create_sweep("a", shots=100 * batch_count, configuration_count=1000 // batch_count)
    ledger.apply(sweep)
    for index in range(len(sweep.configurations)):
        ledger.apply(create_plan(key := get_key(sweep, index)))
        for batch_index in range(batch_count):
            ledger.apply(create_worker_batch(key, batch_index))
    ledger.apply(DeleteSweep(sweep.sweep_id))
    ledger.apply(PurgeSweeps(50))
    assert 500 < len(ledger.state.unaudited_results.list_keys()) < 1000


@pytest.mark.parametrize("has_other_holder", [False, True])
@pytest.mark.parametrize("step_count", range(12))
def test_every_batch_that_is_copied_during_a_purge_keeps_a_record(
    ledger, monkeypatch, step_count, has_other_holder
):
    monkeypatch.setattr(deletion, "_ROWS_PER_STEP", 7)
    source = run_configuration(ledger, "source", shots=4000)
    if has_other_holder:
        run_configuration(ledger, "other", shots=1000)
    ledger.apply(DeleteSweep(source.sweep_id))
    for _ in range(step_count):
        previous_count = len(ledger.state.shared_batches.list_keys())
        ledger.apply(PurgeSweeps(9))
        assert previous_count - len(ledger.state.shared_batches.list_keys()) <= 9
    key = ledger.start_configuration("later", reuse_key="shared", shots=4000)
    ledger.apply(entries.ReuseBatches(key, tuple(range(40))))
    copied_indices = set(ledger.state.get_batch_digests(key))
    while ledger.state.purges.rows:
        ledger.apply(PurgeSweeps(9))
    records = read_rows(ledger).get("unaudited_results", {}).values()
    assert copied_indices <= {index for record in records for index in record.fingerprints}
    assert all(record.key != source for record in records)


def test_no_run_is_offered_after_a_step_that_ends_within_its_configuration(ledger, monkeypatch):
    monkeypatch.setattr(deletion, "_ROWS_PER_STEP", 300)
    key = run_configuration(ledger, "source", shots=60_000)
    ledger.apply(entries.RequestEstimates(key.sweep_id, [0], 1.5, ledger.state.position.index))
    ledger.apply(entries.PublishEstimate(key, 1.5, "shared/1", "running", None, 0, 8, "{}"))
    results = UnauditedResults("worker", key, 0, {0: ("digest", "")}, runs_key="shared/1")
    run = RunResult(1e-9, 0, 0, 1)
    ledger.apply(entries.CommitEstimateRun(key, "shared/1", 0, run, unaudited=results))
    for entry in (entries.CancelSweep(key.sweep_id), DeleteSweep(key.sweep_id), PurgeSweeps(4000)):
        ledger.apply(entry)
    assert len(ledger.state.unaudited_results.list_keys()) == 301
    assert not ledger.state.get_estimate_runs("shared/1")


def test_a_configuration_that_starts_during_a_purge_gets_the_results_of_a_fresh_run(ledger):
    key = run_configuration(ledger, "deleted", shots=12_000)
    expected = ledger.state.get_packed_totals(key).tally
    ledger.apply(DeleteSweep(key.sweep_id))
    ledger.apply(PurgeSweeps(50))
    later_key = run_configuration(ledger, "later", shots=12_000)
    while ledger.state.purges.rows:
        ledger.apply(PurgeSweeps(50))
    assert ledger.state.get_packed_totals(later_key).tally == expected
