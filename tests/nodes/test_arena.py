"""Payloads in shared memory, between real transports of one machine."""

import errno
import os
import resource

import numpy as np
import pytest

from qpunet.compute.nodes import arena as arena_module
from qpunet.compute.nodes.arena import Arena, choose_arena_bytes
from qpunet.compute.nodes.connection import retain_payload
from qpunet.compute.nodes.messages import NodeAddress
from qpunet.compute.nodes.sockets import SocketDirectory
from qpunet.compute.nodes.transport import Transport

ARENA_BYTES, SIZE = 1 << 22, 100_000
LABEL = (3, 1, 2, 3)


class Peer:
    """A transport that keeps a view of a view of each payload that it receives."""

    def __init__(self, directory):
        self.payloads = []
        self.transport = Transport(directory, None, self.handle_frame, lambda _: None, ARENA_BYTES)
        names = (self.transport.machine, self.transport.socket_name)
        self.address = NodeAddress("node", "qpu", "host", 0, *names, 1)

    def handle_frame(self, connection, attempt_id, label, payload):
        assert (attempt_id, label) == (7, LABEL)
        self.connection = connection
        self.payloads.append(retain_payload(payload).view(np.uint32).reshape(2, -1)[1])

    def send_value(self, value, *receivers):
        """Send a payload that is filled with `value`, and return the sender's view of it."""
        payload = self.transport.allocate_payload(SIZE + 64)[64:]
        payload.view(np.uint32)[:] = value
        for receiver in receivers:
            self.transport.send(receiver.address, 7, LABEL, payload.data)
        self.transport.flush()
        return payload.view(np.uint32)

    def receive_values(self):
        for _ in range(3):
            self.transport.poll(0)
        return [set(payload.tolist()) for payload in self.payloads]


@pytest.fixture
def peers(tmp_path):
    directory = SocketDirectory(str(tmp_path))
    return [Peer(directory) for _ in range(3)]


def test_receiver_reads_the_memory_of_the_sender(peers):
    payload = peers[0].send_value(1, peers[1])
    assert peers[1].receive_values() == [{1}]
    payload[:] = 2
    assert peers[1].receive_values() == [{2}]


def test_region_is_reused_only_after_every_receiver_has_dropped_it(peers):
    sender, prompt, paused = peers
    address = sender.send_value(1, prompt, paused).ctypes.data
    assert prompt.receive_values() == [{1}]
    prompt.payloads.clear()
    assert sender.send_value(2).ctypes.data != address
    assert paused.receive_values() == [{1}]
    assert sender.send_value(3).ctypes.data != address
    paused.payloads.clear()
    assert sender.send_value(4).ctypes.data == address


def test_payload_outlives_its_connection_and_later_ones_are_still_shared(peers):
    sender, receiver, _ = peers
    sender.send_value(1, receiver)
    sender.transport.close_outgoing()
    assert receiver.receive_values() == [{1}]
    sender.send_value(2, receiver)[:] = 3
    assert receiver.receive_values() == [{1}, {3}]


def test_closed_receiver_keeps_its_payload_and_pins_no_part_of_the_arena(peers):
    sender, closed, other = peers
    sender.send_value(1, closed, other)
    assert closed.receive_values() == [{1}]
    closed.transport.close(closed.connection)
    sender.transport.poll(0)
    assert sender.transport.allocate_payload(ARENA_BYTES) is not None
    sender.send_value(2, other)[:] = 3
    assert (closed.receive_values(), other.receive_values()) == ([{1}], [{1}, {3}])


def test_queued_frames_still_leave_when_the_arena_is_replaced(peers):
    sender, receiver, closed = peers
    sender.send_value(1, closed)
    sender.transport.send(receiver.address, 7, LABEL, np.zeros(1 << 24, np.uint8).data)
    sender.send_value(2, receiver)
    assert closed.receive_values() == [{1}]
    closed.transport.close(closed.connection)
    sender.transport.poll(0)
    assert sender.transport.allocate_payload(ARENA_BYTES) is not None
    assert sender.transport.has_output(7)
    while sender.transport.has_output(7):
        receiver.transport.poll(0)
        sender.transport.poll(0)
    assert receiver.receive_values() == [{0}, {2}]


def test_discarded_frames_pin_no_part_of_the_arena(peers):
    sender, paused, _ = peers
    sender.transport.send(paused.address, 7, LABEL, np.zeros(1 << 24, np.uint8).data)
    sender.send_value(1, paused)
    assert sender.transport.allocate_payload(ARENA_BYTES) is None
    sender.transport.discard_output(7)
    assert sender.transport.allocate_payload(ARENA_BYTES) is not None


@pytest.mark.parametrize("function_name", ["ftruncate", "posix_fallocate"])
def test_sockets_copy_payloads_if_the_system_refuses_memory(tmp_path, monkeypatch, function_name):
    def refuse_memory(*arguments):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr(os, function_name, refuse_memory)
    sender, receiver = (Peer(SocketDirectory(str(tmp_path))) for _ in range(2))
    assert sender.transport.allocate_payload(SIZE) is None
    sender.transport.send(receiver.address, 7, LABEL, np.ones(SIZE // 4, np.uint32).data.cast("B"))
    sender.transport.flush()
    assert receiver.receive_values() == [{1}]


@pytest.mark.parametrize("limited_kind", [resource.RLIMIT_AS, resource.RLIMIT_FSIZE])
def test_arenas_share_a_quarter_of_the_memory_limit_and_yield_to_ulimits(monkeypatch, limited_kind):
    limits = {}
    monkeypatch.setattr(arena_module, "get_limit", lambda kind: limits.get(kind, float("inf")))
    assert choose_arena_bytes(1 << 30, 64) == 4 << 20
    assert choose_arena_bytes(1 << 40, 64) == 1 << 30
    limits[limited_kind] = 1 << 40
    assert choose_arena_bytes(1 << 30, 64) == 0


def test_full_arena_refuses_until_a_region_is_free():
    arena = Arena(1 << 20)
    regions = [arena.allocate(1 << 18) for _ in range(4)]
    assert arena.allocate(1) is None
    address = regions.pop(1).ctypes.data
    assert arena.allocate((1 << 18) + 1) is None
    assert arena.allocate(1 << 18).ctypes.data == address
