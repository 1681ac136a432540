"""Frames over one non-blocking stream socket."""

import array
import os
import socket
import ssl
import struct
import time
from collections import deque
from collections.abc import Callable
from itertools import islice
from typing import Any

import numpy as np

from qpunet.compute.nodes.arena import Arena, PeerArena
from qpunet.compute.nodes.messages import FRAME_HEADER, FRAME_SIZE_FIELD, MAX_PAYLOAD_SIZE, Label
from qpunet.support.arrays import Array
from qpunet.support.network.framing import FrameReader

_HEADER_SIZE = FRAME_HEADER.size
_SEND_TIME = struct.Struct("<Q")
_MAX_FRAMES_PER_SEND = 256
_TLS_RECORD_SIZE = 16384

MIN_SHARED_SIZE = 1 << 14
"""A smaller payload costs less to copy than to share."""
_IS_REFERENCE = 1 << 31
"""Added to the kind of a frame whose payload is a reference into the sender's arena."""
_ARENA_FRAME = FRAME_HEADER.pack(0, 0, 0, _IS_REFERENCE, 0, 0, 0)
"""Carries the arena's file descriptor. Only a connection's first frame can."""

FrameHandler = Callable[["Connection", int, Label, memoryview], None]
"""Takes the connection, attempt ID, label and payload. See `retain_payload` for its lifetime."""


def retain_payload(payload: memoryview) -> Array:
    """Return a received payload as an aligned uint8 array that outlives the frame handler.

    Small frames are views of a buffer that the next read overwrites, and are copied. Large frames
    have their own array, which may be in the sender's arena.
    """
    return payload.obj if isinstance(payload.obj, np.ndarray) else np.array(payload)


class Connection:
    """A Unix socket with a queue of outgoing frames. No method blocks.

    Attributes:
        first_send_ns: the peer's send time of the first frame of the last `read`, or 0.
        is_waiting_for_input: whether writing can only continue after a read.
        arena: the sender's arena, if the peer maps it.
    """

    _has_buffered_input = False

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(False)
        self.socket = stream
        self.first_send_ns = 0
        self.is_waiting_for_input = False
        self._frames: deque[tuple[int, bytearray, memoryview]] = deque()
        self._sent_size = 0  # Of the first frame in `_frames`.
        self.arena: Arena | None = None
        self._peer_arena: PeerArena | None = None
        self._may_receive_arena = stream.family == socket.AF_UNIX
        self._reader = FrameReader(
            FRAME_HEADER,
            FRAME_SIZE_FIELD,
            MAX_PAYLOAD_SIZE,
            lambda size: np.empty(size, np.uint8).data,
        )

    def share_arena(self, arena: Arena) -> None:
        """Before the first frame, let the peer map `arena`. Payloads in it are then not copied."""
        socket.send_fds(self.socket, [_ARENA_FRAME], [arena.descriptor])
        self.arena = arena

    def enqueue(self, attempt_id: int, label: Label, payload: memoryview) -> int:
        """Queue a frame, and return how many bytes of `payload` the socket has to copy.

        `payload` is a view of bytes that do not change afterwards.
        """
        if (
            len(payload) >= MIN_SHARED_SIZE
            and self.arena is not None
            and (reference := self.arena.create_reference(payload))
        ):
            label, payload = (label[0] + _IS_REFERENCE, *label[1:]), memoryview(reference)
        header = bytearray(FRAME_HEADER.pack(0, len(payload), attempt_id, *label))
        self._frames.append((attempt_id, header, payload))
        return len(payload)

    def has_output(self, attempt_id: int) -> bool:
        return any(frame[0] == attempt_id for frame in self._frames)

    def discard_output(self, attempt_id: int) -> None:
        """Drop the queued frames of `attempt_id`, but for the first, which may be partly sent."""
        frames, self._frames = self._frames, deque()
        for index, frame in enumerate(frames):
            if index == 0 or frame[0] != attempt_id:
                self._frames.append(frame)
            elif self.arena is not None and FRAME_HEADER.unpack(frame[1])[3] >= _IS_REFERENCE:
                self.arena.cancel_reference(frame[2])

    def write(self) -> bool:
        """Send as much as the socket takes, and return whether the queue is empty."""
        frames = self._frames
        while frames:
            try:
                self._sent_size += self._send_buffers()
            except BlockingIOError:
                return False
            while frames and self._sent_size >= (frame_size := _HEADER_SIZE + len(frames[0][2])):
                self._sent_size -= frame_size
                frames.popleft()
        return True

    def read(self, buffer: memoryview, handle_frame: FrameHandler) -> None:
        """Pass every frame that has arrived to `handle_frame`. `buffer` is scratch memory.

        Raises:
            OSError: the connection has ended.
        """
        self.first_send_ns = 0
        try:
            may_have_input = True
            while may_have_input or self._has_buffered_input:
                if target := self._reader.missing_payload:
                    may_have_input = self._read_payload(target, handle_frame)
                else:
                    may_have_input = self._read_frames(buffer, handle_frame)
        except BlockingIOError:
            pass

    def _read_frames(self, buffer: memoryview, handle_frame: FrameHandler) -> bool:
        size = self._receive_bytes(buffer)
        for header, payload in self._reader.split_frames(buffer[:size]):
            self.first_send_ns = self.first_send_ns or header[0]
            self._deliver_frame(header, payload, handle_frame)
        if partial_frame := self._reader.partial_frame:
            self.first_send_ns = self.first_send_ns or partial_frame[0][0]
        return size == len(buffer)

    def _read_payload(self, target: memoryview, handle_frame: FrameHandler) -> bool:
        if frame := self._reader.advance_payload(self._receive_bytes(target)):
            header, payload = frame
            self._deliver_frame(header, payload, handle_frame)
        return frame is not None

    def _deliver_frame(
        self, header: tuple[Any, ...], payload: memoryview, handle_frame: FrameHandler
    ) -> None:
        if header[3] < _IS_REFERENCE:
            handle_frame(self, header[2], header[3:], payload)
        elif payload:  # `_ARENA_FRAME` has none.
            if self._peer_arena is None:
                raise ConnectionError("a frame refers to an arena that this node has not received")
            label = (header[3] - _IS_REFERENCE, *header[4:])
            handle_frame(self, header[2], label, self._peer_arena.resolve_reference(payload).data)

    def _get_unsent_part(self) -> list[bytearray | memoryview]:
        _, header, payload = self._frames[0]
        return [header[self._sent_size :], payload[max(self._sent_size - _HEADER_SIZE, 0) :]]

    def _send_buffers(self) -> int:
        buffers = self._get_unsent_part()
        for _, header, payload in islice(self._frames, 1, _MAX_FRAMES_PER_SEND):
            buffers += (header, payload)
        if self._sent_size == 0:
            # Set as late as possible: the receiver counts all time after it as its own delay.
            _SEND_TIME.pack_into(buffers[0], 0, time.monotonic_ns())
        return self.socket.sendmsg(buffers)

    def _receive_bytes(self, target: memoryview) -> int:
        receive = self._receive_first_bytes if self._may_receive_arena else self.socket.recv_into
        if size := receive(target):
            return size
        raise ConnectionResetError("the peer closed the connection")

    def _receive_first_bytes(self, target: memoryview) -> int:
        descriptors = array.array("i")
        size, messages, _, _ = self.socket.recvmsg_into(
            [target], socket.CMSG_LEN(descriptors.itemsize)
        )
        self._may_receive_arena = False
        for _, _, data in messages:
            descriptors.frombytes(data)
        for descriptor in descriptors:
            try:
                self._peer_arena = PeerArena(descriptor)
            finally:
                os.close(descriptor)
        return size


class TlsConnection(Connection):
    """A TCP socket with TLS. The first reads and writes perform the handshake.

    Frames have no send time, because the peer has another clock.
    """

    _has_buffered_input = True

    def __init__(self, stream: socket.socket, is_revoked: Callable[[str], bool]) -> None:
        super().__init__(stream)
        self._is_revoked = is_revoked
        self.is_verified = False

    def _send_buffers(self) -> int:
        header, payload = self._get_unsent_part()
        data = header + payload[: _TLS_RECORD_SIZE - len(header)] if header else payload  # type: ignore[operator]
        try:
            return self.socket.send(data)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
            self.is_waiting_for_input = isinstance(error, ssl.SSLWantReadError)
            raise BlockingIOError from error

    def _receive_bytes(self, target: memoryview) -> int:
        try:
            size = super()._receive_bytes(target)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
            raise BlockingIOError from error
        if not self.is_verified:
            serial = self.socket.getpeercert()["serialNumber"]  # type: ignore[attr-defined]
            if self._is_revoked(serial):
                raise ConnectionError(f"the peer's certificate {serial} is revoked")
            self.is_verified = True
        return size
