"""One HTTP connection of a bounded listener."""

import uvicorn
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from qpunet.network.listener import AcceptedConnection

_MAX_HEADER_BYTES = 64 << 10


class HttpConnection(HttpToolsProtocol):
    """Its requests find it as `connection` in their ASGI state."""

    def __init__(self, server: uvicorn.Server, accepted: AcceptedConnection) -> None:
        super().__init__(server.config, server.server_state, {"connection": self})
        self._accepted = accepted
        self._header_byte_count: int | None = None
        """Of the request whose headers are arriving, or None between requests and in a body."""

    def record_use(self, user_name: str | None) -> None:
        """Count this connection towards the share of `user_name`. None is no valid token."""
        if not self.transport.is_closing():
            self._accepted.record_use(user_name)

    def send_heartbeat(self) -> None:
        """Send an interim response. The final response must not have started."""
        self.transport.write(b"HTTP/1.1 102 Processing\r\n\r\n")

    def connection_lost(self, exc: Exception | None) -> None:
        self._accepted.release()
        super().connection_lost(exc)

    def data_received(self, data: bytes | memoryview) -> None:
        """httptools buffers headers of any size, before a token can be checked."""
        super().data_received(data)
        if self._header_byte_count is not None and not self.transport.is_closing():
            self._header_byte_count += len(data)
            if self._header_byte_count > _MAX_HEADER_BYTES:
                self.send_400_response(f"the headers exceed {_MAX_HEADER_BYTES:,} bytes")

    def on_message_begin(self) -> None:
        self._header_byte_count = 0
        super().on_message_begin()

    def on_headers_complete(self) -> None:
        self._header_byte_count = None
        super().on_headers_complete()
