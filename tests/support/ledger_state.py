"""The state machine on a real database, without a cluster."""

from contextlib import closing

import pytest

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import Record, RecordId
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.tables import Checkpoint
from qpunet.control.ledger.transitions import apply_record
from tests.support.ledger_entries import create_plan, create_sweep, get_key


class Ledger:
    """A state on a real database, to which each entry is applied in its stored form."""

    def __init__(self, database):
        self.database = database
        self.state = LedgerState(database, Position())
        self.head = RecordId()

    def apply(self, entry):
        record = Record.decode(Record.create(self.head, Position(), "", [entry]).encode())
        self.head = record.id
        return apply_record(self.state, record)[0]

    def start_configuration(self, name="sweep", decoder=None, reuse_key=None, **options):
        sweep = create_sweep(name, **options)
        assert self.apply(sweep).status == "applied"
        assert (
            self.apply(create_plan(get_key(sweep), decoder=decoder, reuse_key=reuse_key)).status
            == "applied"
        )
        return get_key(sweep)

    def reload(self):
        groups = Checkpoint(self.state.tables).encode_groups()
        self.database.write_checkpoint(groups, self.state.position, 0)
        self.state = LedgerState(self.database, self.state.position)


@pytest.fixture
def ledger(tmp_path):
    with closing(Database(tmp_path / "replica.sqlite")) as database:
        yield Ledger(database)
