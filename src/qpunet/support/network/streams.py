"""Messages on a byte stream. Each is a 4-byte length and MessagePack, with 64-bit integers."""

import asyncio
import struct
import time
from collections import deque
from typing import TypeVar

import msgspec

from qpunet.support.errors import UnavailableError
from qpunet.support.network.framing import FrameReader

Message = TypeVar("Message")

_FRAME_HEADER = struct.Struct(">I")


class MessageStream:
    """One connection. Only one task at a time may receive.

    Args:
        timeout_s: the longest time for which `receive` waits without any byte arriving.

    Attributes:
        received_at: the monotonic time at which `receive` last read any byte.
    """

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        max_message_bytes: int = 256 << 20,
        timeout_s: float | None = None,
    ) -> None:
        self.writer = writer
        self.timeout_s = timeout_s
        self.received_at = 0.0
        self._reader = reader
        self._read_size = max_message_bytes
        self._frames = FrameReader(_FRAME_HEADER, 0, max_message_bytes)
        self._payloads: deque[memoryview] = deque()

    def send(self, message: object) -> int:
        """Queue `message` unless the stream is closed, and return the number of bytes queued."""
        if self.writer.is_closing():
            return 0
        data = msgspec.msgpack.encode(message)
        self.writer.write(_FRAME_HEADER.pack(len(data)) + data)
        return _FRAME_HEADER.size + len(data)

    async def receive(self, decoder: "msgspec.msgpack.Decoder[Message]") -> Message:
        """Return the next message. Any failure closes the stream and raises `UnavailableError`."""
        try:
            while not self._payloads:
                if not (data := await self._read_bytes()):
                    raise ConnectionError("it was closed")
                self.received_at = time.monotonic()
                frames = self._frames.split_frames(memoryview(data))
                self._payloads.extend(payload for _, payload in frames)
            return decoder.decode(self._payloads.popleft())
        except (OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
            self.close()
            cause = str(error) or f"nothing arrived for {self.timeout_s} s"
            raise UnavailableError(f"the connection ended: {cause}") from error

    async def _read_bytes(self) -> bytes:
        if self.timeout_s is None:  # Even an unlimited timeout costs more than a small message.
            return await self._reader.read(self._read_size)
        async with asyncio.timeout(self.timeout_s):
            return await self._reader.read(self._read_size)

    def close(self) -> None:
        """Close the connection, and drop its unsent data."""
        self.writer.transport.abort()
