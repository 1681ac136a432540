"""The digest and the compressed form of a blob, in which it is both stored and transferred."""

import hashlib
import itertools

import numpy as np
import zstandard

from qpunet.support.errors import UnavailableError
from qpunet.support.zstd_errors import translate_allocation_errors

MAX_BLOB_BYTES = 1 << 30
"""Decompression stops here. A decoder model of the reference circuit has 3 MB."""

_CHUNK_BYTES = 1 << 20
_COMPRESSION_LEVEL = 3
_SHUFFLE_MARKER = bytes.fromhex("502a4d18 00000000")
"""An empty skippable Zstandard frame. It starts a file whose data was transposed."""

_WORD_BYTES = 4
_SAMPLE_BYTES = 256 << 10


def compute_digest(data: bytes | memoryview) -> str:
    """Return the digest that names the blob `data`."""
    return hashlib.sha256(data).hexdigest()


def _transpose_bytes(data: bytes, shape: tuple[int, int]) -> bytes:
    """Transpose the whole words of `data` as a byte matrix of `shape`, and keep the remainder."""
    size = len(data) - len(data) % _WORD_BYTES
    matrix = np.frombuffer(data, np.uint8, size).reshape(shape)
    # Copying along the long axis is several times faster, and does not hold the interpreter's lock.
    transposed = np.stack(list(matrix), axis=1) if shape[0] > 0 else np.stack(list(matrix.T))
    return transposed.tobytes() + data[size:]


@translate_allocation_errors()
def compress_blob(data: bytes) -> bytes:
    """Group the words' bytes by significance if a sample gains: a decoder model shrinks 5 times."""
    sample = data[:_SAMPLE_BYTES]
    plain_size = len(zstandard.compress(sample, 1))
    if len(zstandard.compress(_transpose_bytes(sample, (-1, _WORD_BYTES)), 1)) >= plain_size:
        return zstandard.compress(data, _COMPRESSION_LEVEL)
    shuffled = _transpose_bytes(data, (-1, _WORD_BYTES))
    return _SHUFFLE_MARKER + zstandard.compress(shuffled, _COMPRESSION_LEVEL)


@translate_allocation_errors()
def _decode_file(compressed: bytes) -> bytes:
    # The streaming call does not allocate the size that a corrupt header claims.
    reader = zstandard.ZstdDecompressor().stream_reader(compressed.removeprefix(_SHUFFLE_MARKER))
    chunks = iter(lambda: reader.read(_CHUNK_BYTES), b"")
    data = b"".join(itertools.islice(chunks, MAX_BLOB_BYTES // _CHUNK_BYTES))
    is_shuffled = compressed.startswith(_SHUFFLE_MARKER)
    return _transpose_bytes(data, (_WORD_BYTES, -1)) if is_shuffled else data


def decompress_blob(digest: str, compressed: bytes) -> bytes | None:
    """Return the blob, or None unless it has `digest`. Without memory, raise `UnavailableError`."""
    try:
        data = _decode_file(compressed)
    except zstandard.ZstdError:
        return None
    except MemoryError as error:
        raise UnavailableError(f"not enough memory to decompress blob {digest:.64}") from error
    return data if compute_digest(data) == digest else None
