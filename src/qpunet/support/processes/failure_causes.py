"""Tells a machine's own trouble from that of the work, for nodes, subprocesses and agents alike.

Neither kind ends a configuration here. Only `qpunet.control.scheduler.failures` decides that.
"""

import errno
import signal
from collections.abc import Sequence

from qpunet.support.errors import UnavailableError
from qpunet.support.processes.supervisor import ChildExit

LOCAL_ERRORS = (OSError, UnavailableError)
"""No configuration can cause these in qpunet's own code. For other code see `is_resource_error`."""

AGENT_ERRORS = (OSError, MemoryError, ImportError)
"""An agent's own trouble while it handles the ledger's rows. Another leader would not have it."""

_RESOURCE_ERROR_NUMBERS = frozenset(
    getattr(errno, name)
    for name in (
        "ENOSPC",
        "EDQUOT",
        "EFBIG",
        "EMFILE",
        "ENFILE",
        "ENOMEM",
        "EAGAIN",
        "EIO",
        "ESTALE",
    )
)
_EXTERNAL_SIGNALS = frozenset({signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP})
_MIN_GROWTH_BYTES = 128 << 20
"""A child that is killed with less growth has hardly begun its work."""

_MIN_PEAK_RATIO = 0.7


def is_thread_start_error(error: BaseException) -> bool:
    """Return whether a limit on tasks or memory has kept this process from starting a thread."""
    return isinstance(error, RuntimeError) and str(error) == "can't start new thread"


def is_resource_error(error: BaseException | None) -> bool:
    """Return whether `error` or its cause says that the machine lacks a resource."""
    while error is not None and getattr(error, "errno", None) not in _RESOURCE_ERROR_NUMBERS:
        error = error.__cause__ or error.__context__
    return error is not None


def is_external_kill(exit_code: int) -> bool:
    """Return whether an operator or an out-of-memory killer may have ended a child."""
    return -exit_code in _EXTERNAL_SIGNALS


def find_memory_shortage(exits: Sequence[ChildExit]) -> int:
    """Return the size at which every attempt of some work was killed, or 0 if there is none.

    An out-of-memory killer ends a process at about the same size each time, and other kills do not.
    """
    peak_sizes = [x.peak_memory_bytes for x in exits]
    have_grown = all(x.peak_memory_bytes > x.inherited_bytes + _MIN_GROWTH_BYTES for x in exits)
    if exits and have_grown and min(peak_sizes) > _MIN_PEAK_RATIO * max(peak_sizes):
        return min(peak_sizes)
    return 0


def describe_memory_shortage(size_bytes: int) -> str:
    """Return the reason for a result of `find_memory_shortage`."""
    return (
        f"it was killed repeatedly at about {size_bytes / 2**20:,.0f} MiB, "
        "so it needs more memory than this machine allows"
    )
