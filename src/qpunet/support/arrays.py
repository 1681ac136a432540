"""Array type aliases, and a byte format for named arrays that is read without copying."""

import json
import mmap
from collections.abc import Mapping
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr
from numpy.typing import NDArray

from qpunet.support.processes.linux import map_file

Array = NDArray[Any]
Row = Any
"""One element of a structured array. Kernels read its fields as attributes."""
ArrayBundle = Mapping[str, Array]

_MAGIC = b"QPUNETA1"
_ALIGNMENT = 64
_HUGE_PAGE_BYTES = 2 << 20
_MIN_PADDED_BYTES = 4 * _HUGE_PAGE_BYTES
_PREFIX_SIZE = len(_MAGIC) + 8


def _align_size(size: int) -> int:
    return size + -size % _ALIGNMENT


def _list_chunks(arrays: ArrayBundle) -> list[bytes | memoryview]:
    header = []
    chunks: list[bytes | memoryview] = []
    offset = 0
    for name, array in sorted(arrays.items()):
        header.append([name, dtype_to_descr(array.dtype), array.shape, offset])
        chunks += [array.ravel().view(np.uint8).data, bytes(-array.nbytes % _ALIGNMENT)]
        offset += _align_size(array.nbytes)
    text = json.dumps(header).encode()
    text = text.ljust(_align_size(_PREFIX_SIZE + len(text)) - _PREFIX_SIZE)
    return [_MAGIC, len(text).to_bytes(8, "little"), text, *chunks]


def pack_arrays(arrays: ArrayBundle) -> bytes:
    """Serialize `arrays`: magic, header length, JSON header, then 64-byte-aligned C-order data."""
    return b"".join(_list_chunks(arrays))


def write_arrays(file: BinaryIO, arrays: ArrayBundle) -> None:
    """Write `pack_arrays(arrays)` to the empty `file`, without a copy of all of it in memory.

    A large file is written in whole huge pages, and padded with zeros to fill the last. Linux then
    caches it in huge pages, and random reads of its mapping miss the TLB less often.
    """
    chunks = _list_chunks(arrays)
    if (size := sum(map(len, chunks))) < _MIN_PADDED_BYTES:
        file.writelines(chunks)
        return
    page, stop = memoryview(bytearray(_HUGE_PAGE_BYTES)), 0
    for chunk in [*chunks, bytes(-size % _HUGE_PAGE_BYTES)]:
        while part := chunk[: _HUGE_PAGE_BYTES - stop]:
            page[stop : stop + len(part)] = part
            chunk, stop = chunk[len(part) :], (stop + len(part)) % _HUGE_PAGE_BYTES
            if stop == 0:
                file.write(page)


def unpack_arrays(buffer: bytearray | mmap.mmap) -> dict[str, Array]:
    """Return views of the arrays in `buffer`.

    The buffer is writable because Numba compiles a kernel a second time for read-only arrays.
    """
    if buffer[: len(_MAGIC)] != _MAGIC:
        raise ValueError(f"array bundle starts with {bytes(buffer[:8])!r}, expected {_MAGIC!r}")
    data_start = _PREFIX_SIZE + int.from_bytes(buffer[len(_MAGIC) : _PREFIX_SIZE], "little")
    arrays = {}
    for name, description, shape, offset in json.loads(buffer[_PREFIX_SIZE:data_start]):
        fields: Any = description if isinstance(description, str) else list(map(tuple, description))
        dtype = descr_to_dtype(fields)
        if dtype.hasobject:
            raise ValueError(f"array {name!r} has dtype {dtype}, which holds pointers")
        arrays[name] = np.ndarray(shape, dtype, buffer, data_start + offset)
    return arrays


def map_arrays(path: Path) -> dict[str, Array]:
    """Map a file of `pack_arrays` copy-on-write, so that processes share its pages."""
    return unpack_arrays(map_file(path))
