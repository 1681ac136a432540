"""Shared memory in which nodes of one machine read each other's payloads without a copy.

A sender computes a payload in its own arena, and sends only a reference. Each reference has a flag
at the start of the arena, which the sender sets and the receiver clears when it has dropped its
last view of the payload. A region is reused only when the sender has no view of it and all of its
flags are clear. A receiver that is paused or dead therefore never reads overwritten bytes.
"""

import bisect
import contextlib
import math
import mmap
import os
import resource
import struct
import weakref
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from qpunet.support.arrays import Array
from qpunet.support.buffers import get_address
from qpunet.support.processes.linux import create_memory_file
from qpunet.support.resource_limits import get_limit

_MAX_ARENA_BYTES = 1 << 30
"""Only the pages that have been used take memory."""
_MEMORY_LIMIT_FRACTION = 1 / 4
"""The part of a host's memory limit for all of its arenas: the payloads of the batches in flight,
which would otherwise be in the nodes' heaps. `MemoryLimit` does not count arenas, but the resident
size of each node that reads them does."""

_FLAG_COUNT = 1 << 16
_REFERENCE = struct.Struct("<QQQ")
"""A payload's offset and size, and the index of its flag."""
_MADV_POPULATE_WRITE = 23


def choose_arena_bytes(memory_limit_bytes: int, arena_count: int) -> int:
    """Return the size of each of a host's arenas: 0 if a `ulimit` restricts files or mappings."""
    if min(get_limit(resource.RLIMIT_AS), get_limit(resource.RLIMIT_FSIZE)) < math.inf:
        return 0
    return min(int(_MEMORY_LIMIT_FRACTION * memory_limit_bytes / arena_count), _MAX_ARENA_BYTES)


class _Region(NamedTuple):
    """A range of an arena. `array` is the base of all of the sender's views of it."""

    start: int
    stop: int
    array: weakref.ref[Array]
    flags: list[int]


class Arena:
    """The sender's side. Receivers map the file `descriptor`."""

    def __init__(self, size: int) -> None:
        self.descriptor = create_memory_file("arena")
        weakref.finalize(self, os.close, self.descriptor)
        os.ftruncate(self.descriptor, _FLAG_COUNT + size)
        self._memory = mmap.mmap(self.descriptor, 0)
        self._address = get_address(self._memory)
        self._regions: list[_Region] = []  # In ascending order.
        self._populated_size = _FLAG_COUNT
        self._last_flag = 0

    def allocate(self, size: int) -> Array | None:
        """Return `size` uninitialized bytes at the lowest free page, or None if they do not fit."""
        memory, start, index = self._memory, _FLAG_COUNT, 0
        self._regions = [
            region
            for region in self._regions
            if region.array() is not None or any(map(memory.__getitem__, region.flags))
        ]
        for region in self._regions:
            if start + size <= region.start:
                break
            start, index = region.stop, index + 1
        stop = start + size + -size % mmap.PAGESIZE
        if stop > len(memory):
            return None
        if stop > self._populated_size:
            new_range = (self._populated_size, stop - self._populated_size)
            try:
                os.posix_fallocate(self.descriptor, *new_range)
            except OSError:  # A write to a page that the system refuses would raise SIGBUS.
                return None
            # One call costs less than a fault for each page. Linux has it since version 5.14.
            with contextlib.suppress(OSError):
                memory.madvise(_MADV_POPULATE_WRITE, *new_range)
            self._populated_size = stop
        array = np.frombuffer(memory, np.uint8, size, start)
        self._regions.insert(index, _Region(start, stop, weakref.ref(array), []))
        return array

    def create_reference(self, payload: memoryview) -> bytes | None:
        """Return a reference to `payload`, unless it is outside the arena or no flag is free."""
        offset = get_address(payload) - self._address
        flag = self._last_flag = (self._last_flag + 1) % _FLAG_COUNT
        if not 0 <= offset < len(self._memory) or self._memory[flag]:
            return None
        self._memory[flag] = 1
        index = bisect.bisect(self._regions, offset, key=itemgetter(0)) - 1
        self._regions[index].flags.append(flag)
        return _REFERENCE.pack(offset, len(payload), flag)

    def cancel_reference(self, reference: memoryview) -> None:
        """Release a result of `create_reference` that no receiver will get."""
        self._memory[_REFERENCE.unpack(reference)[2]] = 0


class PeerArena:
    """The receiver's side of the arena with the file `descriptor`."""

    def __init__(self, descriptor: int) -> None:
        self._memory = memory = mmap.mmap(descriptor, 0)
        views: dict[int, tuple[weakref.ref[Array], int]] = {}

        def clear_flag(view: weakref.ref[Array]) -> None:
            memory[views.pop(id(view))[1]] = 0

        self._views, self._clear_flag = views, clear_flag

    def resolve_reference(self, reference: memoryview) -> Array:
        """Return the payload of `reference`, which stays valid for as long as it has a view."""
        offset, size, flag = _REFERENCE.unpack(reference)
        payload = np.frombuffer(self._memory, np.uint8, size, offset)
        view = weakref.ref(payload, self._clear_flag)
        self._views[id(view)] = (view, flag)
        return payload
