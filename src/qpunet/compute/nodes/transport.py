"""All sockets of one node, on one epoll instance.

A node always reads what arrives and never waits for a socket to take its output, so no cycle of
full buffers can form. Queues are bounded because coordinators bound the batches in flight.
"""

import contextlib
import logging
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from qpunet.compute.nodes.arena import Arena
from qpunet.compute.nodes.connection import MIN_SHARED_SIZE, Connection, FrameHandler, TlsConnection
from qpunet.compute.nodes.messages import Label, NodeAddress, TlsFiles
from qpunet.compute.nodes.sockets import SocketDirectory, configure_tcp_socket, create_tls_context
from qpunet.support.arrays import Array
from qpunet.support.resource_limits import HANDSHAKE_FILE_FRACTION, get_limit

_READ_BUFFER_SIZE = 1 << 16
_SEND_BUFFER_SIZE = 1 << 21
_MAX_UNFLUSHED_SIZE = 1 << 19
"""Output of this size is written at once, while it is in the cache, and its memory is reused."""

_logger = logging.getLogger(__name__)


class TlsEndpoint:
    """The address and certificates with which a host's nodes reach other machines."""

    def __init__(self, listen_host: str, files: TlsFiles) -> None:
        self.listen_host = listen_host
        self.server_context = create_tls_context(files, is_server=True)
        self.client_context = create_tls_context(files, is_server=False)
        self._revoked_path = Path(files.revoked_serials) if files.revoked_serials else None

    def is_revoked(self, serial: str) -> bool:
        """Return whether the certificate `serial` belongs to a host that has been removed."""
        path = self._revoked_path
        return path is not None and path.exists() and serial in path.read_text("ascii").split()


def _resolve_address(host: str, port: int) -> tuple[socket.AddressFamily, tuple[object, ...]]:
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    return family, address


class Transport:
    """Listens, connects on demand, and moves frames.

    Frames to an unreachable node are dropped. The coordinator notices and starts a new attempt.
    """

    def __init__(
        self,
        directory: SocketDirectory,
        tls: TlsEndpoint | None,
        handle_frame: FrameHandler,
        handle_close: Callable[[Connection], None],
        arena_bytes: int = 0,
    ) -> None:
        self._directory = directory
        self._tls = tls
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self._epoll = select.epoll()
        self._read_buffer = memoryview(bytearray(_READ_BUFFER_SIZE))
        self._listeners: dict[int, socket.socket] = {}
        self._connections: dict[int, Connection] = {}
        self._outgoing: dict[str, Connection] = {}
        self._unflushed: dict[Connection, None] = {}
        self._unflushed_size = 0
        self._blocked: set[Connection] = set()
        self._closing: set[Connection] = set()
        self._newest_accepted: dict[Connection, TlsConnection] = {}
        self._arena_bytes = arena_bytes
        self._arena = self._create_arena()
        self.machine = directory.get_machine_id()
        listener, self.socket_name = directory.create_listener()
        self._add_listener(listener)
        self.tcp_address: tuple[str, int] | None = None
        if tls is not None:
            family, address = _resolve_address(tls.listen_host, 0)
            listener = socket.create_server(address, family=family, backlog=socket.SOMAXCONN)
            self._add_listener(listener)
            self.tcp_address = listener.getsockname()[:2]

    def allocate_payload(self, size: int) -> Array | None:
        """Return `size` bytes that `send` need not copy for nodes of this machine, if possible."""
        return self._arena.allocate(size) if self._arena and size >= MIN_SHARED_SIZE else None

    def send(self, node: NodeAddress, attempt_id: int, label: Label, payload: memoryview) -> None:
        """Queue a frame for `node`. Small frames wait for `flush`, and share one call per peer."""
        connection = self._outgoing.get(node.socket_name)
        if connection is None:
            try:
                connection = self._outgoing[node.socket_name] = self._connect_peer(node)
            except OSError as error:
                _logger.debug("cannot connect to node %s: %s", node.id, error)
                return
        self.reply(connection, attempt_id, label, payload)
        if self._unflushed_size >= _MAX_UNFLUSHED_SIZE:
            self.flush()

    def reply(
        self, connection: Connection, attempt_id: int, label: Label, payload: memoryview
    ) -> None:
        """Queue a frame on `connection`, unless it has been closed."""
        if connection.socket.fileno() < 0:
            return
        self._unflushed_size += connection.enqueue(attempt_id, label, payload)
        if connection not in self._blocked:
            self._unflushed[connection] = None

    def flush(self) -> None:
        """Write the queued frames. What a socket does not take leaves during later polls."""
        self._unflushed_size = 0
        while self._unflushed:
            self._write(self._unflushed.popitem()[0])

    def has_output(self, attempt_id: int) -> bool:
        """Return whether the last `flush` left frames of `attempt_id` in this process."""
        return any(connection.has_output(attempt_id) for connection in self._blocked)

    def discard_output(self, attempt_id: int) -> None:
        for connection in self._blocked:
            connection.discard_output(attempt_id)

    def poll(self, timeout_s: float | None) -> int:
        """Handle the sockets' events, and return the monotonic time in ns of the earliest."""
        events = self._epoll.poll(timeout_s)
        earliest_ns = time.monotonic_ns()
        for descriptor, mask in events:
            if connection := self._connections.get(descriptor):
                if mask != select.EPOLLOUT:
                    self._read_connection(connection)
                    earliest_ns = min(earliest_ns, connection.first_send_ns or earliest_ns)
                if connection in self._blocked:
                    self._write(connection)
            elif descriptor in self._listeners:
                self._accept_connections(self._listeners[descriptor])
        return earliest_ns

    def close(self, connection: Connection) -> None:
        if self._connections.pop(connection.socket.fileno(), None) is None:
            return
        self._epoll.unregister(connection.socket)
        connection.socket.close()
        self._blocked.discard(connection)
        self._closing.discard(connection)
        self._newest_accepted.pop(connection, None)
        self._unflushed.pop(connection, None)
        if connection in self._outgoing.values():
            self._outgoing = {
                name: other for name, other in self._outgoing.items() if other is not connection
            }
            if connection.arena is not None:  # Its peer may never release its payloads.
                self._replace_arena()
        self._handle_close(connection)

    def close_outgoing(self) -> None:
        """Close the connections that this node opened, and start an empty arena."""
        outgoing, self._outgoing = self._outgoing, {}
        for connection in (*outgoing.values(), *self._closing):
            self.close(connection)
        self._replace_arena()

    def _create_arena(self) -> Arena | None:
        """Without an arena, the sockets copy every payload."""
        with contextlib.suppress(OSError):
            return Arena(self._arena_bytes) if self._arena_bytes else None
        return None

    def _replace_arena(self) -> None:
        """Start an empty arena. The system frees the old one when no process maps it.

        The connections that share the old one close once their frames have left.
        """
        for name, connection in list(self._outgoing.items()):
            if connection.arena is None:
                continue
            del self._outgoing[name]
            if connection in self._blocked or connection in self._unflushed:
                self._closing.add(connection)
            else:
                self.close(connection)
        self._arena = self._create_arena()

    def _add_listener(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        self._listeners[listener.fileno()] = listener
        self._epoll.register(listener, select.EPOLLIN)

    def _add_connection(self, connection: Connection) -> Connection:
        self._connections[connection.socket.fileno()] = connection
        self._epoll.register(connection.socket, select.EPOLLIN)
        return connection

    def _accept_connections(self, listener: socket.socket) -> None:
        try:
            while True:
                stream, _ = listener.accept()
                if self._tls is None or stream.family == socket.AF_UNIX:
                    self._add_connection(Connection(stream))
                else:
                    tls_stream = _wrap_socket(stream, self._tls.server_context, is_server=True)
                    self._add_unverified(TlsConnection(tls_stream, self._tls.is_revoked))
        except (BlockingIOError, ConnectionError, ssl.SSLError):
            pass

    def _add_unverified(self, connection: TlsConnection) -> None:
        """Anyone can connect, so only the newest connections may lack a verified certificate."""
        self._add_connection(connection)
        self._newest_accepted[connection] = connection
        if len(self._newest_accepted) > HANDSHAKE_FILE_FRACTION * get_limit(resource.RLIMIT_NOFILE):
            oldest = self._newest_accepted.pop(next(iter(self._newest_accepted)))
            if not oldest.is_verified:
                self.close(oldest)

    def _connect_peer(self, node: NodeAddress) -> Connection:
        if node.machine == self.machine:
            stream = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BUFFER_SIZE)
            try:
                stream.connect(self._directory.get_path(node.socket_name))
            except OSError:
                stream.close()
                raise
            connection = self._add_connection(Connection(stream))
            if self._arena is not None:
                with contextlib.suppress(OSError):  # The system limits the descriptors in flight.
                    connection.share_arena(self._arena)
            return connection
        if self._tls is None or node.tcp_address is None:
            raise ConnectionError("TLS is not configured on both machines")
        family, address = _resolve_address(*node.tcp_address)
        stream = _wrap_socket(socket.socket(family), self._tls.client_context, is_server=False)
        stream.connect_ex(address)
        return self._add_connection(TlsConnection(stream, self._tls.is_revoked))

    def _read_connection(self, connection: Connection) -> None:
        try:
            connection.read(self._read_buffer, self._handle_frame)
        except (OSError, MemoryError, msgspec.DecodeError) as error:
            _logger.debug("closing a connection after a read: %r", error)
            self.close(connection)

    def _write(self, connection: Connection) -> None:
        try:
            is_empty = connection.write()
        except OSError as error:
            _logger.debug("closing a connection after a write: %r", error)
            self.close(connection)
            return
        if not is_empty:
            self._blocked.add(connection)
            output_mask = 0 if connection.is_waiting_for_input else select.EPOLLOUT
            self._epoll.modify(connection.socket, select.EPOLLIN | output_mask)
        elif connection in self._closing:
            self.close(connection)
        elif connection in self._blocked:
            self._blocked.remove(connection)
            self._epoll.modify(connection.socket, select.EPOLLIN)


def _wrap_socket(
    stream: socket.socket, context: ssl.SSLContext, *, is_server: bool
) -> socket.socket:
    stream.setblocking(False)
    configure_tcp_socket(stream)
    return context.wrap_socket(stream, server_side=is_server, do_handshake_on_connect=False)
