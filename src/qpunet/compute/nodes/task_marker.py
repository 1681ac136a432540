"""Shared memory in which each node names the task that it is executing.

A node that has crashed, or is inside one long call, cannot say so over a socket. Its fork server
reads the marker to blame the right batch, and coordinators read it to see what blocks the node.
"""

import mmap
import os
import struct
import zlib
from typing import NamedTuple

from qpunet.compute.nodes.messages import TaskHeader
from qpunet.support.processes.linux import create_memory_file

_MARKER = struct.Struct("QQ")
_MARKER_STRIDE = 64  # A cache line, so that nodes do not contend.


class RunningTask(NamedTuple):
    """Both values are 0 between steps."""

    attempt_id: int
    program_tag: int


def get_program_tag(program_key: str) -> int:
    return zlib.crc32(program_key.encode())


class TaskMarker:
    """One node's marker. `location` is its file descriptor and offset, for `read_marker`."""

    def __init__(self, memory: mmap.mmap, location: tuple[int, int]) -> None:
        self.location = location
        self._memory = memory

    def mark(self, header: TaskHeader) -> None:
        tag = get_program_tag(header.program_key)
        _MARKER.pack_into(self._memory, self.location[1], header.attempt_id, tag)

    def clear(self) -> None:
        _MARKER.pack_into(self._memory, self.location[1], 0, 0)

    def read(self) -> RunningTask:
        return RunningTask(*_MARKER.unpack_from(self._memory, self.location[1]))


def create_markers(count: int) -> list[TaskMarker]:
    """Return markers that this process shares with the children that it forks."""
    descriptor = create_memory_file("task-markers")
    os.ftruncate(descriptor, max(count, 1) * _MARKER_STRIDE)
    memory = mmap.mmap(descriptor, 0)
    return [TaskMarker(memory, (descriptor, index * _MARKER_STRIDE)) for index in range(count)]


def read_marker(pid: int, location: tuple[int, int]) -> RunningTask | None:
    """Return the task that node `pid` is executing, if there is one and it can be read."""
    try:
        with open(f"/proc/{pid}/fd/{location[0]}", "rb", buffering=0) as file:
            task = RunningTask(*_MARKER.unpack(os.pread(file.fileno(), _MARKER.size, location[1])))
    except OSError:
        return None
    return task if task.attempt_id else None
