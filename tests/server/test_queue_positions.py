from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus, Sweep
from qpunet.server.queue_positions import explain_queue


def create_queued_sweep(sweep_id, owner, queued_count):
    return Sweep(sweep_id, "", owner, (), 0, "", queued_count, 1, 0, 0, {"queued": queued_count})


def test_users_take_turns_and_so_do_their_sweeps():
    own = create_queued_sweep("own", "ada", 3)
    others = [
        create_queued_sweep("sibling", "ada", 1),
        create_queued_sweep("first", "grace", 100),
        create_queued_sweep("second", "grace", 100),
        create_queued_sweep("short", "alan", 1),
    ]
    states = ["running", "queued", "queued", "queued"]
    statuses = [
        ConfigurationStatus(ConfigurationKey("own", index), 1, None, 0, state)
        for index, state in enumerate(states)
    ]
    queue = explain_queue(own, statuses, [own, *others], compiling={statuses[1].key})
    # The order is own, grace, alan, sibling, grace, own, grace, own.
    assert {index: position for index, (position, _) in queue.items()} == {1: 1, 2: 6, 3: 8}
    assert queue[1][1] == "compiling"
    assert "position 6" in queue[2][1]
