"""A node process outlives whatever arrives on its socket."""

import asyncio
import contextlib
import random
import socket

import msgspec

from qpunet.compute.nodes import messages
from tests.support.node_pools import start_pool, wait_until


def encode_frame(payload):
    return messages.FRAME_HEADER.pack(0, len(payload), 0, *messages.CONTROL_LABEL) + payload


def encode_requests(*requests):
    requests = (messages.Connect(messages.PROTOCOL_VERSION), *requests)
    return b"".join(encode_frame(msgspec.msgpack.encode(request)) for request in requests)


def send_bytes(socket_name, content):
    """Send `content` on a new connection, and wait until the node has closed it."""
    with socket.socket(socket.AF_UNIX) as stream:
        stream.connect(socket_name)
        stream.sendall(content)
        stream.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionResetError):
            while stream.recv(4096):
                pass


def receive_handshake_frame(socket_name):
    with socket.socket(socket.AF_UNIX) as stream:
        stream.connect(socket_name)
        stream.sendall(encode_requests())
        return stream.recv(4096)


def test_malformed_frames_and_unknown_ids_do_not_end_a_node(tmp_path, monkeypatch):
    generator = random.Random(0)
    contents = [
        *(generator.randbytes(100) for _ in range(50)),
        *(encode_requests() + encode_frame(generator.randbytes(size)) for size in range(50)),
        encode_requests(messages.CloseGang(5), messages.CancelAttempt(6)),
    ]

    async def run():
        async with start_pool(tmp_path, counts=(1, 1, 1)):
            await wait_until(lambda: len(list(tmp_path.rglob("*.sock"))) == 3)
            path = next(tmp_path.rglob("*.sock"))
            monkeypatch.chdir(path.parent)  # The whole path may not fit a socket address.
            for content in contents:
                await asyncio.to_thread(send_bytes, path.name, content)
            # A restarted node would listen under another name.
            assert await asyncio.to_thread(receive_handshake_frame, path.name)

    asyncio.run(run())
