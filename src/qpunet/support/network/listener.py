"""A TCP listener that holds a bounded number of connections, TLS handshakes included."""

import asyncio
import logging
import resource
import select
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from qpunet.support.errors import QpunetError
from qpunet.support.network.concurrency import TaskSet
from qpunet.support.resource_limits import get_limit

_MAX_CAPACITY = 4096
_MAX_ANONYMOUS_FRACTION = 1 / 4
_ANONYMOUS_TIMEOUT_S = 60.0
_ACCEPT_BATCH_SIZE = 16
_ACCEPT_RETRY_DELAY_S = 0.1
_HANDSHAKE_BATCH_SIZE = 4
_MAX_CLIENT_HELLO_BYTES = 4096

BACKGROUND_ALPN_PROTOCOL = "qpunet-background"
"""A TLS client that offers it gets a handshake only while no other client waits for one."""

_logger = logging.getLogger(__name__)


def get_address_family(address: str) -> socket.AddressFamily:
    """Return the family of an IP address. A host name counts as IPv4."""
    return socket.AF_INET6 if ":" in address else socket.AF_INET


class _ConnectionTable:
    """Connections by owner, each owner's least recently used one first."""

    def __init__(self) -> None:
        self.owners: dict[AcceptedConnection, str] = {}
        self._groups: dict[str, dict[AcceptedConnection, None]] = {}

    def __len__(self) -> int:
        return len(self.owners)

    def add(self, connection: "AcceptedConnection", owner: str) -> None:
        self.owners[connection] = owner
        self._groups.setdefault(owner, {})[connection] = None

    def discard(self, connection: "AcceptedConnection") -> None:
        if (owner := self.owners.pop(connection, None)) is not None:
            del self._groups[owner][connection]
            if not self._groups[owner]:
                del self._groups[owner]

    def evict_connection(self) -> None:
        largest_group = max(self._groups.values(), key=len)
        next(iter(largest_group)).abort()


class AcceptedConnection:
    """A connection that counts towards its listener's capacity until `release`."""

    def __init__(self, listener: "Listener", stream: socket.socket, address: str) -> None:
        self.socket = stream
        self.transport: asyncio.Transport | None = None
        self._listener = listener
        self._address = address
        self._expiry: asyncio.TimerHandle | None = None
        self.record_use(None)

    def record_use(self, user_name: str | None) -> None:
        """Count this connection as the newest of `user_name`, or for None of its address."""
        self.release()
        if user_name is not None:
            self._listener.authenticated.add(self, user_name)
            return
        self._listener.anonymous.add(self, self._address)
        self._expiry = asyncio.get_running_loop().call_later(_ANONYMOUS_TIMEOUT_S, self.abort)

    def release(self) -> None:
        """Stop counting this connection, because it is closed or its peer is trusted."""
        self._listener.anonymous.discard(self)
        self._listener.authenticated.discard(self)
        if self._expiry:
            self._expiry.cancel()

    def abort(self) -> None:
        """Close this connection, and drop its unsent data."""
        self.release()
        if self.transport:
            self.transport.abort()
        else:
            with suppress(OSError):
                self.socket.shutdown(socket.SHUT_RDWR)
            if self._listener.handshakes:
                self._listener.handshakes.end_wait(self)


class _HandshakeQueue:
    """Starts at most `rate` TLS handshakes a second, which run on the event loop.

    The newest connection goes first, so in a burst some peers succeed before their timeouts.
    """

    def __init__(self, rate: float) -> None:
        self._interval_s = _HANDSHAKE_BATCH_SIZE / rate
        self._free_count = _HANDSHAKE_BATCH_SIZE
        self._turns: dict[AcceptedConnection, asyncio.Event] = {}
        self._background_turns: dict[AcceptedConnection, asyncio.Event] = {}

    async def wait_for_turn(self, connection: "AcceptedConnection") -> None:
        """Return once `connection` may start its handshake, or has been closed by either end."""
        self._turns[connection] = turn = asyncio.Event()
        self._start_turns()
        await turn.wait()

    def end_wait(self, connection: "AcceptedConnection") -> None:
        """End `wait_for_turn` of `connection`, if it waits."""
        if turn := self._turns.pop(connection, None) or self._background_turns.pop(
            connection, None
        ):
            turn.set()

    def _start_turns(self, freed_count: int = 0) -> None:
        self._free_count += freed_count
        while self._free_count and (turns := self._turns or self._background_turns):
            connection = next(reversed(turns))
            if turns is self._turns and _is_background(connection.socket):
                self._background_turns[connection] = turns.pop(connection)
                continue
            self.end_wait(connection)
            if not _is_shut_down(connection.socket):
                self._free_count -= 1
                asyncio.get_running_loop().call_later(self._interval_s, self._start_turns, 1)


def _is_background(stream: socket.socket) -> bool:
    """Return whether its ClientHello, which is not encrypted, has `BACKGROUND_ALPN_PROTOCOL`."""
    with suppress(OSError):
        hello = stream.recv(_MAX_CLIENT_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        return BACKGROUND_ALPN_PROTOCOL.encode() in hello
    return False


def _is_shut_down(stream: socket.socket) -> bool:
    if stream.fileno() < 0:
        return True
    poller = select.poll()
    poller.register(stream, select.POLLRDHUP)
    return bool(poller.poll(0))


class Listener:
    """Accepts every connection. If it is full, whoever holds the most connections loses one.

    Args:
        create_protocol: its protocol must `release` the connection, at the latest when that closes.
        file_fraction: the capacity, as a part of this process's limit on open files.
        handshake_rate: the most TLS handshakes a second, or None for no limit.
    """

    def __init__(
        self,
        address: tuple[str, int],
        create_protocol: Callable[[AcceptedConnection], asyncio.Protocol],
        tls_context: ssl.SSLContext | None,
        file_fraction: float,
        handshake_rate: float | None = None,
    ) -> None:
        self.anonymous = _ConnectionTable()
        self.authenticated = _ConnectionTable()
        self.handshakes = (
            _HandshakeQueue(handshake_rate) if tls_context and handshake_rate else None
        )
        self._create_protocol = create_protocol
        self._tls_context = tls_context
        self._capacity = min(file_fraction * get_limit(resource.RLIMIT_NOFILE), _MAX_CAPACITY)
        self._tasks = TaskSet()
        self._loop = asyncio.get_running_loop()
        host, port = address
        try:
            family = get_address_family(host)
            self._socket = socket.create_server(address, family=family, backlog=_MAX_CAPACITY)
        except OSError as error:
            raise QpunetError(f"cannot listen on {host} port {port}: {error}") from error
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket, self._accept_connections)

    async def close(self) -> None:
        """Stop listening, and abort the connections that are not released."""
        await self._tasks.cancel()
        self._loop.remove_reader(self._socket)
        self._socket.close()
        for connection in [*self.anonymous.owners, *self.authenticated.owners]:
            connection.abort()

    def _accept_connections(self) -> None:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                stream, peer = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                _logger.warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(self._socket)
                self._tasks.start(self._resume_accepting())
                return
            if len(self.anonymous) + len(self.authenticated) >= self._capacity:
                is_flooded = len(self.anonymous) > _MAX_ANONYMOUS_FRACTION * self._capacity
                (self.anonymous if is_flooded else self.authenticated).evict_connection()
            self._tasks.start(self._open_transport(AcceptedConnection(self, stream, peer[0])))

    async def _resume_accepting(self) -> None:
        await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)
        self._loop.add_reader(self._socket, self._accept_connections)

    async def _open_transport(self, connection: AcceptedConnection) -> None:
        if self.handshakes:
            await self.handshakes.wait_for_turn(connection)
            if _is_shut_down(connection.socket):
                connection.release()
                connection.socket.close()
                return
        try:
            connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.transport, _ = await self._loop.connect_accepted_socket(
                lambda: self._create_protocol(connection), connection.socket, ssl=self._tls_context
            )
        except OSError:  # The TLS handshake failed, and the event loop has closed the socket.
            connection.release()
