"""The addresses of buffers."""

import ctypes
from typing import Any

_view_first_byte = ctypes.c_char.from_buffer


def get_address(buffer: Any) -> int:
    """Return the address of a non-empty, writable and contiguous `buffer`.

    Unlike an array's `ctypes.data`, this runs no further Python code.
    """
    return ctypes.addressof(_view_first_byte(buffer))
