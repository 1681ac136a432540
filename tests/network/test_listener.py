import asyncio
import contextlib
import resource
import ssl

from qpunet.network.listener import BULK_ALPN_PROTOCOL, Listener
from qpunet.resource_limits import get_limit
from tests.support.ledger_cluster import run_async

CAPACITY = 8


class LoginProtocol(asyncio.Protocol):
    """Echoes each byte, which is a user's name or `?` for none."""

    def __init__(self, connection):
        self.connection = connection

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.connection.record_use(None if data == b"?" else data.decode())
        self.transport.write(data)

    def connection_lost(self, _):
        self.connection.release()


async def list_survivors(names):
    """Connect as each of `names` in turn, and return those whose connection stays open."""
    fraction = (CAPACITY - 0.5) / get_limit(resource.RLIMIT_NOFILE)
    listener = Listener(("127.0.0.1", 0), LoginProtocol, None, fraction)

    async def exchange(name, reader, writer):
        writer.write(name.encode())
        try:
            return (await reader.read(1)).decode()
        except ConnectionError:
            return ""

    connections = []
    for name in names:
        connections.append((name, *await asyncio.open_connection(*listener._socket.getsockname())))
        assert await exchange(*connections[-1]) == name
    survivors = "".join([await exchange(*connection) for connection in connections])
    await listener.close()
    for *_, writer in connections:
        writer.close()
    return survivors


@run_async
async def test_a_full_listener_evicts_from_whoever_holds_the_most():
    assert await list_survivors("ab" + "?" * 30 + "c") == "ab?????c"
    assert await list_survivors("?aa" + "b" * 30 + "c") == "?aabbbbc"


@run_async
async def test_a_handshake_does_not_wait_for_those_of_bulk_peers():
    async def start_handshake(protocols):
        """The server has no certificate, so a handshake fails as soon as it gets its turn."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.set_alpn_protocols(protocols)
        with contextlib.suppress(OSError):
            await asyncio.open_connection(*listener._socket.getsockname(), ssl=context)

    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    listener = Listener(("127.0.0.1", 0), LoginProtocol, server_context, 0.5, handshake_rate=1e-3)
    pending = {asyncio.create_task(start_handshake([BULK_ALPN_PROTOCOL])) for _ in range(8)}
    while len(pending) > 4:
        _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    await asyncio.wait_for(start_handshake(["http/1.1"]), 30)
    assert sum(task.cancel() for task in pending) == 4
    await listener.close()
