"""Copies a file between hosts, in chunks."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import BinaryIO

import msgspec

TRANSFER_TIMEOUT_S = 5.0
"""Limit on moving about 1 MiB between hosts."""

_CHUNK_BYTES = 1 << 20


class Chunk(msgspec.Struct, frozen=True):
    """`data` is None if the host does not have the file."""

    data: bytes | None
    is_last: bool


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
