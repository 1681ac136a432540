from qpunet.control.ledger.model import ConfigurationKey, ConfigurationStatus
from qpunet.host.server.queue_positions import explain_queue


def test_users_take_turns_and_a_sweep_follows_its_users_earlier_ones():
    states = ["running", "queued", "queued", "queued"]
    statuses = [
        ConfigurationStatus(ConfigurationKey("own", index), 1, None, 0, state)
        for index, state in enumerate(states)
    ]
    queued_counts = {"ada": 5, "grace": 200, "alan": 1}
    queue = explain_queue(statuses, "ada", 1, queued_counts, compiling={statuses[1].key})
    # The order is earlier, grace, alan, own, grace, own, grace, own.
    assert {index: position for index, (position, _) in queue.items()} == {1: 4, 2: 6, 3: 8}
    assert queue[1][1] == "compiling"
    assert "position 6" in queue[2][1]
