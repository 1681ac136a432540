"""Tells without reading some files that their readers still get the same bytes.

Readers get a file's bytes from the page cache. Those change only by a write, which changes the
file's times, or by a new read from the disk after an eviction. An eviction removes a page from
every mapping, so a mapping that is filled once and never touched shows it. A writable mapping
changes the times only with its first write to a page, so no process may have one already.
"""

import ctypes
import fcntl
import math
import mmap
import os
import resource
import signal
import time
import weakref
from collections.abc import Collection
from operator import attrgetter
from pathlib import Path
from typing import Any

from qpunet.support.processes.linux import map_file
from qpunet.support.resource_limits import get_limit

_TIME_RESOLUTION_NS = 2_000_000_000
"""Writes that are closer together may leave a file the same times."""

_ENTRY_BYTES, _PRESENT_BIT = 8, 0x80
"""Of an entry of `/proc/self/pagemap`. The bit is in its last byte."""

_MAX_MAPPING_COUNT = 8192
"""An eighth of the default `vm.max_map_count`. A program has a file for each QPU."""

_mappings = weakref.WeakValueDictionary[int, Any]()
_get_version = attrgetter("st_dev", "st_ino", "st_size", "st_mtime_ns", "st_ctime_ns")


class CachedPages:
    """The present pages of the files `paths`. They count as resident until this object is freed.

    Raises:
        OSError: changes to the files could go unnoticed, or their pages cannot be mapped.
    """

    def __init__(self, paths: Collection[Path]) -> None:
        if get_limit(resource.RLIMIT_AS) < math.inf:
            raise OSError("the address space is limited")
        if len(_mappings) + len(paths) > _MAX_MAPPING_COUNT:
            raise OSError(f"{len(_mappings)} files are mapped already")
        self._files: list[tuple[Path, object, Any]] = []
        for path in paths:
            status = path.stat()
            # Memory and network file systems have no device, and do not time every write.
            if not os.major(status.st_dev):
                raise OSError(f"{path} is on no block device")
            if time.time_ns() - status.st_ctime_ns < _TIME_RESOLUTION_NS:
                raise OSError(f"{path} has just been written")
            _check_no_writer(path)
            pages = map_file(path, mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE)
            _mappings[id(pages)] = pages
            self._files.append((path, _get_version(status), pages))

    def is_unchanged(self) -> bool:
        """Return whether no file has been written or replaced, and no page evicted."""
        try:
            with open("/proc/self/pagemap", "rb", buffering=0) as page_map:
                return all(
                    _get_version(path.stat()) == version and _is_present(page_map.fileno(), pages)
                    for path, version, pages in self._files
                )
        except OSError:
            return False


def _check_no_writer(path: Path) -> None:
    """Raise `OSError` if `path` is open for writing, or if the system grants no read leases."""
    with path.open("rb", buffering=0) as file:
        # A writer that arrives during the lease would otherwise end this process with SIGIO.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)


def _is_present(page_map_descriptor: int, pages: Any) -> bool:
    first_page, page_count = (
        ctypes.addressof(pages) // mmap.PAGESIZE,
        -(-len(pages) // mmap.PAGESIZE),
    )
    entries = os.pread(page_map_descriptor, _ENTRY_BYTES * page_count, _ENTRY_BYTES * first_page)
    flags = entries[_ENTRY_BYTES - 1 :: _ENTRY_BYTES]
    return len(flags.translate(None, bytes(range(_PRESENT_BIT)))) == page_count
