"""Converts Python, NumPy and pandas values to the types that TOML has."""

import datetime
import itertools
import os
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from qpunet.spec.expansion import MAX_LIST_ENTRY_COUNT
from qpunet.spec.indexed_lists import IndexedList
from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError

_FIXED_TIME_UNITS = ("W", "D", "h", "m", "s", "ms", "us", "ns", "ps", "fs")


def _check_entry_count(values: Any) -> None:
    """`len` of a range overflows above 2**63, so the range is sliced instead."""
    limit = MAX_LIST_ENTRY_COUNT
    if values.size > limit if isinstance(values, np.ndarray) else values[limit:]:
        raise InvalidInputError(f"{format_value(values)} exceeds the limit of {limit:,} entries")


def _format_time(value: Any) -> str:
    """Return a duration as text that only a time key accepts, and a date as text that none does."""
    if isinstance(value, datetime.timedelta):  # That of pandas has nanoseconds.
        value = value.to_numpy() if hasattr(value, "to_numpy") else np.timedelta64(value)
    if isinstance(value, np.timedelta64) and np.datetime_data(value.dtype)[0] in _FIXED_TIME_UNITS:
        return f"{float(value / np.timedelta64(1, 's'))} s"
    return repr(value)


def _convert_value(value: Any, copies: dict[int, tuple[Any, Any]]) -> Any:
    """`copies` has each circuit object and its copy by ID. The original keeps its ID in use."""
    if type(value) in (int, float, str):
        return value
    if isinstance(value, os.PathLike):  # Since Python 3.14, `Path` also has a method `copy`.
        return os.fspath(value)
    if isinstance(value, datetime.timedelta | np.timedelta64 | np.datetime64):
        return _format_time(value)
    if isinstance(value, Mapping):
        return {key: _convert_value(item, copies) for key, item in value.items()}
    if isinstance(value, Iterator):
        value = list(itertools.islice(value, MAX_LIST_ENTRY_COUNT + 1))
    if isinstance(value, list | tuple | range | np.ndarray):
        _check_entry_count(value)
    if isinstance(value, list | tuple | range):
        return [_convert_value(item, copies) for item in value]
    if isinstance(value, np.ndarray) and value.dtype.kind in "mM":  # `tolist` drops the unit.
        return _convert_value(list(value) if value.ndim else value[()], copies)
    if hasattr(value, "tolist"):
        values = _convert_value(value.tolist(), copies)
        if hasattr(getattr(value, "index", None), "tolist"):
            return IndexedList(values, value.index.tolist(), value.index.name is not None)
        return values
    if hasattr(value, "copy"):
        if id(value) not in copies:
            copies[id(value)] = value, value.copy()
        return copies[id(value)][1]
    return value


def convert_to_plain_values(value: Any) -> Any:
    """Return `value` with the types that TOML has, and with one copy of each circuit object."""
    return _convert_value(value, {})
