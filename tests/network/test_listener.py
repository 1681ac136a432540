import asyncio
import resource

from qpunet.support.network.listener import Listener
from qpunet.support.resource_limits import get_limit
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
