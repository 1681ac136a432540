"""Tells a failed allocation in Zstandard from invalid data."""

from collections.abc import Iterator
from contextlib import contextmanager

import zstandard

_ALLOCATION_MESSAGE = "Allocation error"
"""The text of `ZSTD_error_memory_allocation`. The binding exposes no error code."""


@contextmanager
def translate_allocation_errors() -> Iterator[None]:
    """Raise `MemoryError` for a failed allocation, so that a `ZstdError` means invalid data."""
    try:
        yield
    except zstandard.ZstdError as error:
        if _ALLOCATION_MESSAGE in str(error):
            raise MemoryError(str(error)) from error
        raise
