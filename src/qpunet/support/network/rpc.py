"""Typed calls between hosts, multiplexed on one mutual-TLS connection per peer."""

import asyncio
import itertools
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from typing import Any

import msgspec

from qpunet.support.errors import UnavailableError
from qpunet.support.network.concurrency import TaskSet
from qpunet.support.network.identity import HostIdentity
from qpunet.support.network.listener import AcceptedConnection, Listener
from qpunet.support.network.members import Member
from qpunet.support.network.methods import Method, PeerStoppedError, Request, Response, RpcReply
from qpunet.support.network.streams import MessageStream
from qpunet.support.network.tls import get_server_name
from qpunet.support.resource_limits import HANDSHAKE_FILE_FRACTION

_PROTOCOL = "qpunet/6"
_REVOKED_LABEL = "RevokedCertificate"
_CONNECT_TIMEOUT_S = 2.0
_MAX_UNRESPONSIVE_S = 2.0

_logger = logging.getLogger(__name__)


class _Frame(msgspec.Struct, array_like=True):
    """`label` is the method's name in a request, and the error's class name or "" in a response."""

    call_id: int
    label: str
    body: msgspec.Raw


_FRAME_DECODER = msgspec.msgpack.Decoder(_Frame)


async def _read_frames(stream: MessageStream) -> AsyncIterator[_Frame]:
    """Yield frames until the connection is closed or unusable."""
    with suppress(UnavailableError):
        while True:
            yield await stream.receive(_FRAME_DECODER)


class _Connection:
    """An outgoing connection, and the calls that await a response on it."""

    def __init__(self, stream: MessageStream, sent_bytes: Counter[str]) -> None:
        self.stream = stream
        self.peer_serial: str = stream.writer.get_extra_info("peercert")["serialNumber"]
        self._sent_bytes = sent_bytes
        self._call_ids = itertools.count()
        self._responses: dict[int, asyncio.Future[_Frame | None]] = {}
        self._unanswered_since: float | None = None

    async def receive_responses(self) -> None:
        try:
            async for frame in _read_frames(self.stream):
                self._unanswered_since = None
                if (future := self._responses.get(frame.call_id)) and not future.done():
                    future.set_result(frame)
        finally:
            self.stream.close()
            for future in self._responses.values():
                if not future.done():
                    future.set_result(None)

    async def call(self, method_name: str, request: object) -> _Frame | None:
        if self.stream.writer.is_closing():
            return None
        call_id = next(self._call_ids)
        self._sent_bytes[method_name] += self.stream.send((call_id, method_name, request))
        unanswered_since = self._unanswered_since = self._unanswered_since or time.monotonic()
        self._responses[call_id] = asyncio.get_running_loop().create_future()
        try:
            return await self._responses[call_id]
        finally:
            del self._responses[call_id]
            # After a partition, a new connection is quicker than TCP's retransmission backoff.
            is_unresponsive = self._unanswered_since == unanswered_since
            silent_since = max(unanswered_since, self.stream.received_at)  # A frame may be large.
            if is_unresponsive and time.monotonic() - silent_since > _MAX_UNRESPONSIVE_S:
                self.stream.close()


class RpcEndpoint:
    """Calls hosts and, after `listen`, serves calls; those from its own host use no socket.

    Attributes:
        sent_bytes: of requests and successful responses, by method name, without TLS framing.
        is_revoked: says whether to refuse calls from and to the certificate with a serial number.
        handle_disconnection: called when a peer has closed its connection to this endpoint.
    """

    def __init__(self, identity: HostIdentity) -> None:
        self.sent_bytes: Counter[str] = Counter()
        self.is_revoked: Callable[[str], bool] = lambda _: False
        self.handle_disconnection: Callable[[], object] = lambda: None
        self._identity = identity
        self._refusing_names: set[str] = set()
        self._client_context = identity.credentials.create_context(is_server=False)
        self._handlers: dict[str, tuple[Method[Any, Any], Callable[[Any], Awaitable[Any]]]] = {}
        self._connections: dict[tuple[str, str, int], asyncio.Task[_Connection | OSError]] = {}
        self._listener: Listener | None = None
        self._tasks = TaskSet()

    @property
    def is_refused(self) -> bool:
        """Whether the last answer of some peer refused this endpoint's certificate as revoked."""
        return bool(self._refusing_names)

    def register(
        self, method: Method[Request, Response], handler: Callable[[Request], Awaitable[Response]]
    ) -> None:
        """Serve `method` with `handler`. Calls run concurrently."""
        if method.name in self._handlers:
            raise ValueError(f"method {method.name!r} is already registered")
        self._handlers[method.name] = (method, handler)

    async def listen(self) -> None:
        """Accept connections on the host's address and port."""
        address = self._identity.address, self._identity.port
        context = self._identity.credentials.create_context(is_server=True)
        self._listener = Listener(address, self._create_protocol, context, HANDSHAKE_FILE_FRACTION)

    async def close(self) -> None:
        """Stop listening, and drop every connection and running handler."""
        if self._listener:
            await self._listener.close()
        await self._tasks.cancel()

    def _create_protocol(self, connection: AcceptedConnection) -> asyncio.Protocol:
        def start_serving(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            connection.release()  # The handshake has verified the peer's certificate.
            self._tasks.start(self._serve_connection(MessageStream(reader, writer)))

        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), start_serving)

    async def _serve_connection(self, stream: MessageStream) -> None:
        try:
            serial = stream.writer.get_extra_info("peercert")["serialNumber"]
            frames = _read_frames(stream)
            handshake_frame = await anext(frames, None)
            is_compatible = handshake_frame and handshake_frame.label == _PROTOCOL
            while is_compatible and (frame := await anext(frames, None)):
                if self.is_revoked(serial):
                    message = f"host {self._identity.name} refuses revoked certificate {serial}"
                    stream.send((frame.call_id, _REVOKED_LABEL, message))
                else:
                    self._tasks.start(self._serve_frame(frame, stream))
            self.handle_disconnection()
        finally:
            stream.close()

    async def _serve_frame(self, frame: _Frame, stream: MessageStream) -> None:
        reply = await self.serve_call(frame.label, frame.body)
        byte_count = stream.send((frame.call_id, reply.error_name, reply.body))
        if not reply.error_name:
            self.sent_bytes[frame.label] += byte_count

    async def serve_call(self, method_name: str, body: msgspec.Raw) -> RpcReply:
        """Run the handler of `method_name` on the encoded request `body`."""
        try:
            error_name, response = "", await self._invoke_handler(method_name, body)
        except UnavailableError as error:
            error_name, response = type(error).__name__, str(error)
        return RpcReply(error_name, msgspec.Raw(msgspec.msgpack.encode(response)))

    async def _invoke_handler(self, method_name: str, request: object) -> Any:
        try:
            method, handler = self._handlers[method_name]
            if isinstance(request, msgspec.Raw):
                request = msgspec.msgpack.decode(request, type=method.request_type)
            return await handler(request)
        except UnavailableError:
            raise
        except Exception as error:
            _logger.exception("method %s failed", method_name)
            raise UnavailableError(f"method {method_name} failed: {error!r}") from error

    async def _connect_peer(self, peer: Member) -> _Connection | OSError:
        """Return a new connection, or the reason why there is none."""
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    peer.address,
                    peer.port,
                    ssl=self._client_context,
                    server_hostname=get_server_name(peer.name),
                    local_addr=(self._identity.address, 0),
                )
        except OSError as error:
            return error
        connection = _Connection(MessageStream(reader, writer), self.sent_bytes)
        connection.stream.send((0, _PROTOCOL, None))
        self._tasks.start(connection.receive_responses())
        return connection

    async def _get_connection(self, peer: Member) -> _Connection:
        key = (peer.name, peer.address, peer.port)
        task = self._connections.get(key)
        if task and task.done():
            previous = None if task.cancelled() else task.result()
            if isinstance(previous, _Connection) and not previous.stream.writer.is_closing():
                return previous
        if task is None or task.done():
            task = self._connections[key] = self._tasks.start(self._connect_peer(Member(*key)))
        connection = await asyncio.shield(task)
        if isinstance(connection, OSError):
            is_refused = isinstance(connection, ConnectionRefusedError)
            message = f"cannot connect to host {peer.name}: {connection!r}"
            raise (PeerStoppedError if is_refused else UnavailableError)(message)
        return connection

    async def call(
        self,
        peer: Member,
        method: Method[Request, Response],
        request: Request,
        timeout: float,
    ) -> Response:
        """Call `method` on `peer` once. Every failure raises `UnavailableError`."""
        try:
            async with asyncio.timeout(timeout):
                if self._listener and peer.name == self._identity.name:
                    response: Response = await self._invoke_handler(method.name, request)
                    return response
                connection = await self._get_connection(peer)
                if self.is_revoked(connection.peer_serial):
                    connection.stream.close()
                    raise UnavailableError(
                        f"host {peer.name} has revoked certificate {connection.peer_serial}"
                    )
                frame = await connection.call(method.name, request)
        except TimeoutError:
            message = f"host {peer.name} did not answer {method.name} within {timeout:.3g} s"
            raise UnavailableError(message) from None
        if frame is None:
            raise UnavailableError(f"the connection to host {peer.name} closed")
        if frame.label == _REVOKED_LABEL:
            self._refusing_names.add(peer.name)
        else:
            self._refusing_names.discard(peer.name)
        return RpcReply(frame.label, frame.body).decode(method.response_type)

    async def call_all(
        self,
        peers: list[Member],
        method: Method[Request, Response],
        request: Request,
        timeout: float,
    ) -> dict[str, Response]:
        """Call `method` on all `peers` at once, and return the responses of those that answer."""
        responses = {}

        async def call_peer(peer: Member) -> None:
            with suppress(UnavailableError):
                responses[peer.name] = await self.call(peer, method, request, timeout)

        await asyncio.gather(*map(call_peer, peers))
        return responses
