"""A client's position names one history."""

import pytest

from qpunet.control.ledger.entries import LabelEpoch
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.transitions import apply_record
from qpunet.operations.backup import back_up_cluster, restore_backup
from qpunet.support.errors import UnavailableError
from tests.support.ledger_cluster import LedgerCluster, run_async
from tests.support.ledger_entries import create_batch


class EmptySource:
    def read_row(self, table_name, key):
        return None

    def read_rows(self, table_name):
        return []

    def list_keys(self, table_name, prefix, max_count):
        return []


def apply_terms(*terms):
    """Return the state and its positions after one record for each (epoch, increment or None)."""
    state, previous, positions = LedgerState(EmptySource(), Position()), RecordId(), []
    for epoch, increment in terms:
        entries = [LabelEpoch(increment)] if increment else []
        apply_record(state, record := Record.create_first_of_term(previous, epoch, "", entries))
        previous = record.id
        positions.append(state.client_position)
    return state, positions


def test_positions_rise_along_one_history_and_stay_valid():
    state, positions = apply_terms((5, None), (6, 900), (6, 7), (7, 1), (2000, 1))
    assert positions == [
        Position(*values) for values in [(5, 1), (906, 2), (906, 3), (907, 4), (2001, 5)]
    ]
    assert all(map(state.includes_client_position, [Position(), *positions]))
    assert not state.includes_client_position(Position(906, 4))


@pytest.mark.parametrize("other_increment", [None, 20], ids=["earlier release", "this release"])
def test_equal_epochs_of_two_histories_are_told_apart(other_increment):
    _, (common, other) = apply_terms((1, None), (2, other_increment))
    state, _ = apply_terms((1, None), (2, 30), (2, 40), (3, 50))
    assert state.includes_client_position(common)
    assert not state.includes_client_position(other)


@run_async
async def test_second_restore_of_a_backup_refuses_the_first_ones_position(tmp_path):
    async with LedgerCluster(tmp_path / "original", 1) as cluster:
        key = await cluster.start_configuration()
        common_position = (await cluster.read(0)).client_position
        await back_up_cluster(cluster.directory, tmp_path / "backup")
    for name in ("first", "second"):
        await restore_backup(tmp_path / "backup", tmp_path / name)
    async with LedgerCluster(tmp_path / "first", 3) as cluster:
        await cluster.append(0, create_batch(key, 0))
        position = (await cluster.read(0, minimum=common_position)).client_position
    async with LedgerCluster(tmp_path / "second", 3) as cluster:
        for index in range(1, position.index):
            await cluster.append(0, create_batch(key, index))
        await cluster.read(0, minimum=common_position)
        with pytest.raises(UnavailableError, match="which this ledger lacks"):
            await cluster.read(0, minimum=position)


@run_async
async def test_a_read_shares_only_a_confirmation_that_started_after_its_arrival(tmp_path):
    async with LedgerCluster(tmp_path, 3) as cluster:
        position = (await cluster.read(0)).position  # Confirmation 1.
        cluster.kill(1, 2)
        assert (await cluster.read(0, timeout=1, since=0)).position >= position
        for since in (1, None):
            with pytest.raises(UnavailableError):
                await cluster.read(0, timeout=1, since=since)
