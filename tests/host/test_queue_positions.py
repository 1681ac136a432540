from contextlib import closing

from qpunet.control.ledger.database import Database
from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus, Position, StoredSweep
from qpunet.control.ledger.state import LedgerState
from qpunet.host.server.queue_positions import explain_queue


def create_queued_sweep(sweep_id, owner, queued_count):
    sweep_id = sweep_id.ljust(16)
    return StoredSweep(
        sweep_id, "", owner, (), 0, "", queued_count, 1, 0, 0, {"queued": queued_count}
    )


def test_users_take_turns_and_a_sweep_follows_its_users_older_ones(tmp_path):
    own = create_queued_sweep("own", "ada", 3)
    others = [
        create_queued_sweep("sibling", "ada", 1),
        create_queued_sweep("older", "ada", 1),
        create_queued_sweep("first", "grace", 100),
        create_queued_sweep("second", "grace", 100),
        create_queued_sweep("short", "alan", 1),
    ]
    states = ["running", "queued", "queued", "queued"]
    statuses = [
        ConfigurationStatus(ConfigurationKey("own", index), 1, None, 0, state)
        for index, state in enumerate(states)
    ]
    with closing(Database(tmp_path / "replica.sqlite")) as database:
        sweeps = LedgerState(database, Position()).sweeps
        for sweep in (own, *others):
            sweeps[sweep.sweep_id] = sweep
    queue = explain_queue(own, statuses, sweeps, compiling={statuses[1].key})
    # The order is older, grace, alan, own, grace, sibling, grace, own, grace, own.
    assert {index: position for index, (position, _) in queue.items()} == {1: 4, 2: 8, 3: 10}
    assert queue[1][1] == "compiling"
    assert "position 8" in queue[2][1]
