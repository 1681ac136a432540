"""Splits a byte stream into frames: a fixed-size header with a payload size, then the payload."""

import struct
from collections.abc import Callable, Iterator
from typing import Any

Frame = tuple[tuple[Any, ...], memoryview]
"""The header's fields, and the payload."""


class FrameReader:
    """The parsing state of one stream. It performs no I/O.

    Args:
        size_field: the index of the payload size among the fields of `header`.
        allocate: returns memory for a payload that arrives in several parts.

    Attributes:
        partial_frame: the frame whose payload is still arriving, or None.
        missing_payload: the unfilled end of that payload, or None. A caller can avoid a copy by
            receiving into it and calling `advance_payload`.
    """

    def __init__(
        self,
        header: struct.Struct,
        size_field: int,
        max_payload_size: int,
        allocate: Callable[[int], memoryview] = lambda size: memoryview(bytearray(size)),
    ) -> None:
        self.missing_payload: memoryview | None = None
        self._header = header
        self._size_field = size_field
        self._max_payload_size = max_payload_size
        self._allocate = allocate
        self._partial_header = b""
        self.partial_frame: Frame | None = None

    def advance_payload(self, byte_count: int) -> Frame | None:
        """Accept `byte_count` bytes in `missing_payload`, and return the frame if that ends it."""
        assert self.missing_payload is not None
        self.missing_payload = self.missing_payload[byte_count:] or None
        if self.missing_payload:
            return None
        frame, self.partial_frame = self.partial_frame, None
        return frame

    def split_frames(self, data: memoryview) -> Iterator[Frame]:
        """Yield the frames that `data` completes. A payload that lies within `data` is not copied.

        Raises:
            ConnectionError: a payload exceeds `max_payload_size`.
        """
        header_size, start, end = self._header.size, 0, len(data)
        while start < end:
            if self.missing_payload:
                size = min(len(self.missing_payload), end - start)
                self.missing_payload[:size] = data[start : start + size]
                start += size
                if frame := self.advance_payload(size):
                    yield frame
                continue
            header_end = start + header_size - len(self._partial_header)
            if header_end > end:
                self._partial_header += data[start:]
                return
            fields = self._header.unpack(self._partial_header + data[start:header_end])
            self._partial_header, start = b"", header_end
            if (size := fields[self._size_field]) > self._max_payload_size:
                raise ConnectionError(f"payload size {size} exceeds {self._max_payload_size}")
            if start + size <= end:
                yield fields, data[start : start + size]
                start += size
            else:
                self.missing_payload = self._allocate(size)
                self.partial_frame = (fields, self.missing_payload)
