"""Copies a file between machines, in chunks."""

import io
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec

from qpunet.support.errors import UnavailableError
from qpunet.support.network.compression import MAX_BLOB_BYTES
from qpunet.support.network.streams import MessageStream

TRANSFER_TIMEOUT_S = 5.0
"""Limit on moving about 1 MiB between hosts."""

_CHUNK_BYTES = 1 << 20


class Chunk(msgspec.Struct, frozen=True):
    """`data` is None if the host does not have the file."""

    data: bytes | None
    is_last: bool


_CHUNK_DECODER = msgspec.msgpack.Decoder(Chunk)


def read_chunk(path: Path, offset: int) -> Chunk:
    """Return the part of `path` that starts at `offset`. This blocks."""
    try:
        with path.open("rb") as file:
            file.seek(offset)
            data = file.read(_CHUNK_BYTES)
    except FileNotFoundError:
        return Chunk(None, is_last=True)
    return Chunk(data, is_last=len(data) < _CHUNK_BYTES)


async def download_file(fetch_chunk: Callable[[int], Awaitable[Chunk]], file: BinaryIO) -> bool:
    """Write `fetch_chunk(offset)` to `file` until the end, and return whether the file exists."""
    while True:
        chunk = await fetch_chunk(file.tell())
        if chunk.data is None:
            return False
        file.write(chunk.data)
        if chunk.is_last:
            return True


def split_chunks(content: bytes) -> Iterator[Chunk]:
    """Yield the messages from which `receive_file` rebuilds `content`."""
    for offset in range(0, len(content) + 1, _CHUNK_BYTES):
        data = content[offset : offset + _CHUNK_BYTES]
        yield Chunk(data, is_last=len(data) < _CHUNK_BYTES)


async def receive_file(stream: MessageStream) -> bytes:
    """Return a file whose chunks arrive without requests, and so without a round trip each."""

    async def receive_chunk(offset: int) -> Chunk:
        if offset > MAX_BLOB_BYTES:
            raise UnavailableError(f"a file exceeds the limit of {MAX_BLOB_BYTES:,} bytes")
        return await stream.receive(_CHUNK_DECODER)

    await download_file(receive_chunk, buffer := io.BytesIO())
    return buffer.getvalue()
