"""Which decoder nodes are killed to keep one free for fast decoders."""

from types import SimpleNamespace

import pytest

from qpunet.compute.gangs import node_blocking
from qpunet.compute.gangs.node_directory import NodeDirectory
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.nodes.messages import Hello, NodeAddress
from qpunet.compute.nodes.task_marker import RunningTask


@pytest.fixture
def directory(tmp_path):
    """Three decoder nodes, each in a long step of a slow decoder."""
    options = NodeOptions("host", str(tmp_path), NodeCounts(0, 0, 3))
    directory = NodeDirectory(options, None, tuple, lambda: None, bool, lambda _: None)
    for name in "abc":
        node = NodeHandle(name, directory, is_local=True)
        node.address = NodeAddress(name, "decoder", "host", 0, directory.machine, name, 0)
        node.long_step = RunningTask(1, 1)
        node.attempts[1] = SimpleNamespace(cost_model=SimpleNamespace(has_long_steps=True))
        directory.handle_hello(node, Hello(node.address, (0, 0), 0, None))
    yield directory
    directory.close([])


def test_no_other_node_is_killed_while_the_reserved_one_restarts(directory, monkeypatch):
    killed_nodes = []

    def kill_node(node, reason):
        killed_nodes.append(node)
        directory.handle_disconnection(node)

    monkeypatch.setattr(node_blocking, "kill_node", kill_node)
    for _ in range(2):
        nodes = directory.list_usable_nodes("decoder")
        node_blocking.vacate_reserved_nodes(nodes, directory.list_decoder_ids())
    assert len(killed_nodes) == 1
