import asyncio
import contextlib
import resource
import socket
import ssl
from types import SimpleNamespace

from qpunet.compute.worker.connection import HostConnector
from qpunet.operations.hosts import create_local_hosts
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


def send_client_hello(address, context):
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="localhost").do_handshake()
    stream = socket.create_connection(address)
    stream.sendall(outgoing.read())
    stream.setblocking(False)
    return stream


@run_async
async def test_a_users_handshake_goes_before_those_of_earlier_and_later_workers(tmp_path):
    context = create_local_hosts(tmp_path, 1)[0].credentials.create_context(is_server=True)
    started_addresses = []

    def create_protocol(connection):
        started_addresses.append(connection.socket.getpeername())
        return asyncio.Protocol()

    listener = Listener(("127.0.0.1", 0), create_protocol, context, 0.5, handshake_rate=20)
    worker_file = SimpleNamespace(endpoints=[], worker_token="", ca_certificate=None)
    contexts = [HostConnector(worker_file)._tls_context] * 40
    contexts[8] = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    streams = [send_client_hello(listener._socket.getsockname(), x) for x in contexts]
    for stream in streams:
        assert await asyncio.get_running_loop().sock_recv(stream, 1)
    assert started_addresses.index(streams[8].getsockname()) < 8
    for stream in streams:
        stream.close()
    await listener.close()
