"""Logs of format 8 replay as in release 0.4, from any checkpoint: see `create_logs`."""

import json
import lzma
from collections import Counter
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.entries import CancelSweep, DeleteSweep, PurgeSweeps
from qpunet.control.ledger.model import ConfigurationKey, Position
from qpunet.control.ledger.records import Record
from qpunet.control.ledger.released.state import ReleasedState
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.tables import Checkpoint, encode_value
from qpunet.control.ledger.transitions import apply_record
from qpunet.spec.states import FINAL_STATES, DisputeCause

LOGS_PATH = Path(__file__).with_name("release-0.4-logs.json.xz")


@pytest.fixture(scope="module")
def logs():
    return json.loads(lzma.decompress(LOGS_PATH.read_bytes()))


def open_checkpoint(path, log, index):
    """Return a database with the rows that release 0.4 had after record `index`."""
    database, tables = Database(path), log["checkpoints"].get(str(index), {})
    groups = [
        (name, {key: encode_value(row) for key, row in rows.items()})
        for name, rows in tables.items()
        if rows
    ]
    database.write_checkpoint(groups, Position(0, index), 0)
    return database


def store_state(database, state):
    """Write a checkpoint, and return the state that a restart loads from it."""
    database.write_checkpoint(Checkpoint(state.tables).encode_groups(), state.position, 0)
    return LedgerState(database, state.position)


def replay_log(database, log):
    """Apply the rest of `log`, with restarts, and return the state."""
    state = LedgerState(database, database.metadata.position)
    for index in range(state.position.index + 1, len(log["records"]) + 1):
        payload = encode_value(log["records"][index - 1])
        apply_record(state, Record(Position(0, index), Position(), "", "", payload))
        if index % 140 == 0:
            state = store_state(database, state)
    return state


def upgrade_state(state, entries=()):
    """Apply a record of format 9. The first one converts the state."""
    record = Record.create(
        Record(state.position, Position(), "", "", b"").id, Position(), "", entries
    )
    apply_record(state, record)


def read_tables(database, state):
    """Return all rows, in the types of the tables of `state`."""
    loaded = ReleasedState(store_state(database, state))
    return {
        table.name: {
            key: msgspec.to_builtins(table[key]) for key, _ in database.read_rows(table.name)
        }
        for table in loaded.tables
    }


def test_every_checkpoint_replays_to_the_state_of_the_release(logs, tmp_path):
    for log_index, log in enumerate(logs):
        outcomes = []
        for index in [0, *map(int, log["checkpoints"])]:
            with closing(
                open_checkpoint(tmp_path / f"{log_index}-{index}", log, index)
            ) as database:
                state = replay_log(database, log)
                released_rows = read_tables(database, state)
                upgrade_state(state)
                outcomes.append((released_rows, read_tables(database, state)))
        for outcome in outcomes[:-1]:  # The last checkpoint needs no replay.
            assert outcome[0] == outcomes[-1][0], f"log {log_index}"
            assert outcome[1] == outcomes[-1][1], f"log {log_index}, after the upgrade"


def get_expected_dispute(tables, status):
    """Derive it from the JSON of release 0.4."""
    row_key = format_row_key(ConfigurationKey(*status["key"]))
    replacement, reason = tables["replacements"].get(row_key), status["reason"] or ""
    if not status["committed_shots"]:
        return None
    if "has refuted" in reason or "cannot use" in reason or (replacement or {}).get("is_refuted"):
        return DisputeCause.REFUTED
    if replacement and not replacement["keeps_counts"]:
        return DisputeCause.BEING_REPLACED
    return DisputeCause.UNAUDITED if row_key in tables["audits"] else None


def check_configuration(state, tables, stored):
    """Compare a configuration after the upgrade with its `stored` status."""
    row_key = format_row_key(key := ConfigurationKey(*stored["key"]))
    status, stored_estimate = state.get_status(key), tables["estimates"].get(row_key)
    assert status.committed_shots == stored["committed_shots"]
    assert status.dispute == get_expected_dispute(tables, stored)
    if stored["committed_shots"]:
        assert state.get_totals(key).tally.errors == tables["totals"][row_key]["tally"]["errors"]
    if stored["state"] in FINAL_STATES:
        assert status.state == stored["state"]
    elif stored["committed_shots"]:
        assert status.state == "superseded"
        assert state.get_status(status.successor).state == "queued"
    else:
        assert (status.is_active, state.get_plan(key)) == (True, None)
    if stored_estimate:
        assert state.get_estimate(key).document_json == stored_estimate["document_json"]
    return status


def test_the_upgrade_keeps_all_counts_and_disputes_the_unconfirmed_ones(logs, tmp_path):
    dispute_counts = Counter()
    for log_index, log in enumerate(logs):
        for index, tables in log["checkpoints"].items():
            path = tmp_path / f"{log_index}-{index}"
            with closing(open_checkpoint(path, log, int(index))) as database:
                upgrade_state(state := LedgerState(database, database.metadata.position))
                for stored in tables["statuses"].values():
                    if stored["key"][1] >= 0:
                        dispute_counts[check_configuration(state, tables, stored).dispute] += 1
                loaded = store_state(database, state)
                assert loaded.active_statuses == state.active_statuses
                assert loaded.active_estimates == state.active_estimates
                assert all(len(sweep.successor_ids) <= 1 for sweep in loaded.list_sweeps())
                assert not any(table.rows for table in ReleasedState(loaded).released_tables)
                assert not loaded.blob_references.rows
    assert len(dispute_counts) == 4 and min(dispute_counts.values()) >= 10


def test_deleting_every_upgraded_sweep_leaves_none_of_its_rows(logs, tmp_path):
    for log_index, log in enumerate(logs):
        index = max(map(int, log["checkpoints"]))
        with closing(open_checkpoint(tmp_path / str(log_index), log, index)) as database:
            upgrade_state(state := LedgerState(database, database.metadata.position))
            for sweep in state.list_sweeps():
                upgrade_state(state, [CancelSweep(sweep.sweep_id), DeleteSweep(sweep.sweep_id)])
                upgrade_state(state, [PurgeSweeps()])
            tables = {name for name, rows in read_tables(database, state).items() if rows}
            assert tables <= {"deleted_sweeps", "counters", "versions"}
