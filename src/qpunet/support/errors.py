"""Exceptions that reach users."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

THREAD_ERRORS = (MemoryError, RuntimeError)
"""What `asyncio.to_thread` raises if the process has no memory, or cannot start a thread."""


class QpunetError(Exception):
    """A failure with a message that is meant for the user."""


class InvalidInputError(QpunetError, ValueError):
    """A malformed or oversized sweep, circuit, partition or option."""


class RefusalError(QpunetError):
    """A valid configuration that cannot run as specified. The message is the reason."""


class UnavailableError(QpunetError):
    """A request got no answer. A write may still have taken effect, and is safe to repeat."""


class StorageFullError(UnavailableError):
    """Too few hosts have free disk space."""


class SweepDeletedError(QpunetError):
    """The sweep has been deleted. The HTTP status is 410."""


@functools.cache
def _create_file_error_class(base: type[OSError]) -> type[OSError]:
    # `pickle` cannot import this class, so another process receives the original one.
    members = {"__reduce__": lambda error: (base, *base.__reduce__(error)[1:])}
    return type(base.__name__, (base, QpunetError), members)


@contextlib.contextmanager
def convert_file_errors() -> Iterator[None]:
    """Raise an `OSError` of the block as a `QpunetError` that also keeps its class and errno."""
    try:
        yield
    except OSError as error:
        if isinstance(error, QpunetError):
            raise
        base: Any = type(error)
        raise _create_file_error_class(base)(*error.__reduce__()[1]) from error
