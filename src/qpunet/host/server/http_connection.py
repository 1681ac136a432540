"""One HTTP connection of a bounded listener."""

from typing import Any

import httptools
import uvicorn
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from qpunet.compute.worker.protocol import UPGRADE_PROTOCOL
from qpunet.host.worker_endpoint import WorkerEndpoint
from qpunet.support.network.listener import AcceptedConnection

_MAX_HEADER_BYTES = 64 << 10


class _RequestParser(httptools.HttpRequestParser):
    """Parses a request again without its `Upgrade` header, if `protocol` has declined that."""

    def __init__(self, protocol: "_UpgradeDecliningProtocol") -> None:
        super().__init__(protocol)
        self.set_dangerous_leniencies(lenient_data_after_close=True)  # As uvicorn's parser does.
        self._protocol = protocol

    def feed_data(self, data: Any) -> None:
        protocol = self._protocol
        while True:
            try:
                return httptools.HttpRequestParser.feed_data(protocol.parser, data)
            except httptools.HttpParserUpgrade as upgrade:
                if not protocol.plain_head:
                    raise
                data = protocol.plain_head + data[upgrade.args[0] :]
                protocol.parser, protocol.plain_head = _RequestParser(protocol), b""


class _UpgradeDecliningProtocol(HttpToolsProtocol):
    """Serves a request that offers HTTP/2, as curl and Java do. httptools would skip its body.

    Attributes:
        plain_head: the request line and the other headers of such a request, until it is parsed.
    """

    plain_head = b""

    def connection_made(self, transport: Any) -> None:
        self.parser = _RequestParser(self)
        super().connection_made(transport)

    def on_headers_complete(self) -> None:
        headers = [b"%s: %s" % header for header in self.headers if header[0] != b"upgrade"]
        is_offer = self.parser.should_upgrade() and len(headers) < len(self.headers)
        if is_offer and not self._should_upgrade():
            version = self.parser.get_http_version().encode()
            request_line = b"%s %s HTTP/%s" % (self.parser.get_method(), self.url, version)
            self.plain_head = b"\r\n".join([request_line, *headers, b"\r\n"])
        else:
            super().on_headers_complete()

    def on_message_complete(self) -> None:
        if not self.plain_head:
            super().on_message_complete()


class HttpConnection(_UpgradeDecliningProtocol):
    """Its requests find it as `connection` in their ASGI state."""

    def __init__(
        self, server: uvicorn.Server, workers: WorkerEndpoint, accepted: AcceptedConnection
    ) -> None:
        super().__init__(server.config, server.server_state, {"connection": self})
        self._accepted = accepted
        self._workers = workers
        self._header_byte_count: int | None = None
        """Since a request's start, its headers' end or its body's last byte. None between them."""
        self._has_progressed = False

    def record_use(self, user_name: str | None) -> None:
        """Count this connection towards the share of `user_name`. None is no valid token."""
        if not self.transport.is_closing():
            self._accepted.record_use(user_name)

    def send_heartbeat(self, *, is_streaming: bool) -> None:
        """Send an interim response or, between two tokens of a chunked JSON reply, a space."""
        self.transport.write(b"1\r\n \r\n" if is_streaming else b"HTTP/1.1 102 Processing\r\n\r\n")

    def connection_lost(self, exc: Exception | None) -> None:
        self._accepted.release()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        """httptools buffers headers and trailers of any size, before a token can be checked."""
        self._has_progressed = False
        super().data_received(data)
        if self._header_byte_count is not None and not self.transport.is_closing():
            self._header_byte_count = (
                0 if self._has_progressed else self._header_byte_count + len(data)
            )
            if self._header_byte_count > _MAX_HEADER_BYTES:
                self.send_400_response(f"the headers exceed {_MAX_HEADER_BYTES:,} bytes")

    def on_message_begin(self) -> None:
        self._header_byte_count = 0
        super().on_message_begin()

    def on_headers_complete(self) -> None:
        self._has_progressed = True
        super().on_headers_complete()

    def on_body(self, body: bytes) -> None:
        self._has_progressed = True
        super().on_body(body)

    def on_message_complete(self) -> None:
        self._header_byte_count = None
        super().on_message_complete()

    def _should_upgrade(self) -> bool:
        return self.cycle is None and self._get_upgrade() == UPGRADE_PROTOCOL.encode()

    def handle_websocket_upgrade(self) -> None:
        """uvicorn calls this after `_should_upgrade`. It hands a worker's connection over."""
        self.connections.discard(self)
        headers = {name.decode("latin-1"): value.decode("latin-1") for name, value in self.headers}
        protocol = self._workers.accept_upgrade(headers, self._accepted.release)
        self.transport.set_protocol(protocol)
        protocol.connection_made(self.transport)
