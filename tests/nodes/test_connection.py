import random
import socket

import pytest

from qpunet.compute.nodes.connection import Connection, retain_payload
from qpunet.compute.nodes.messages import CONTROL_LABEL, FRAME_HEADER


@pytest.fixture
def connections():
    left, right = socket.socketpair()
    with left, right:
        left.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        yield Connection(left), Connection(right)


def transfer_frames(sender, receiver, buffer_size):
    frames, buffer = [], memoryview(bytearray(buffer_size))
    is_empty = False
    while not is_empty:
        is_empty = sender.write()
        receiver.read(
            buffer, lambda _, *frame: frames.append((*frame[:2], retain_payload(frame[2])))
        )
    assert all(payload.ctypes.data % 8 == 0 and payload.flags.writeable for *_, payload in frames)
    return [(attempt_id, label, payload.tobytes()) for attempt_id, label, payload in frames]


@pytest.mark.parametrize("buffer_size", [41, 100, 1 << 16])
def test_frames_of_any_size_arrive_whole_and_in_order(connections, buffer_size):
    generator = random.Random(buffer_size)
    sizes = [generator.choice([0, 1, 39, 40, 41, 1000, 70_000]) for _ in range(600)]
    frames = [
        (generator.getrandbits(64), (1, index, 2, 3), generator.randbytes(size))
        for index, size in enumerate(sizes)
    ]
    for attempt_id, label, payload in frames:
        connections[0].enqueue(attempt_id, label, memoryview(payload))
    assert transfer_frames(*connections, buffer_size) == frames


def test_discarding_an_attempt_keeps_the_stream_intact(connections):
    sender, receiver = connections
    for attempt_id in (1, 2, 1, 2):
        sender.enqueue(attempt_id, (1, 0, 0, 0), memoryview(bytes([attempt_id]) * 100_000))
    assert not sender.write()
    sender.discard_output(1)
    frames = transfer_frames(sender, receiver, 1 << 16)
    assert [(frame[0], set(frame[2])) for frame in frames] == [(1, {1}), (2, {2}), (2, {2})]
    assert not sender.has_output(2)


def test_reading_a_closed_connection_raises(connections):
    sender, receiver = connections
    sender.socket.close()
    with pytest.raises(ConnectionError):
        transfer_frames(sender, receiver, 100)


def test_an_impossible_payload_size_ends_the_connection(connections):
    sender, receiver = connections
    sender.socket.send(FRAME_HEADER.pack(0, 1 << 63, 1, *CONTROL_LABEL))
    with pytest.raises(ConnectionError, match="payload size"):
        transfer_frames(sender, receiver, 100)
