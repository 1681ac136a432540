"""Refuses an oversized body before Pydantic builds all of its values, or an error for each key."""

import re

from qpunet.spec.submission import MAX_CONFIGURATION_COUNT
from qpunet.support.errors import InvalidInputError

_SYMBOL_LIMITS = (
    (b"{", 2_000_000, "objects"),
    (b"[", 10_000_000, "lists"),
    (b",", 20_000_000, "values"),
)
_MAX_KEY_COUNT = MAX_CONFIGURATION_COUNT
"""Of one object. `circuits` may have one for each configuration."""

_OTHER_BYTES = bytes(set(range(256)) - set(b'"{}[:,'))
_STRING = re.compile(rb'"[^"]*"')
_BRACE_AND_KEYS = re.compile(rb"([{}])(:*)")


def _extract_structure(body: bytes) -> bytes:
    """Return the symbols `{}[:,` that are outside the strings of the JSON text `body`."""
    symbols = body.replace(b"\\\\", b"").replace(b'\\"', b"").translate(None, _OTHER_BYTES)
    return _STRING.sub(b"", symbols.replace(b'""', b""))


def _count_most_keys(structure: bytes) -> int:
    """Return the number of keys of the largest object."""
    open_counts, most = [], 0
    for match in _BRACE_AND_KEYS.finditer(structure.translate(None, b"[,")):
        if match[1] == b"{":
            open_counts.append(0)
        elif len(open_counts) > 1:
            open_counts.pop()
        if open_counts:
            open_counts[-1] += len(match[2])
            most = max(most, open_counts[-1])
    return most


def _check_count(count: int, limit: int, unit: str) -> None:
    if count > limit:
        raise InvalidInputError(f"the submission has {count:,} {unit}; the limit is {limit:,}")


def check_body_size(body: bytes) -> None:
    """Raise `InvalidInputError` if `body`, which need not be valid JSON, has too many parts."""
    _check_count(body.count(b'"qpu_count"'), MAX_CONFIGURATION_COUNT, "configurations")
    structure = _extract_structure(body)
    for symbol, limit, unit in _SYMBOL_LIMITS:
        _check_count(structure.count(symbol), limit, unit)
    if structure.count(b":") > _MAX_KEY_COUNT:
        _check_count(_count_most_keys(structure), _MAX_KEY_COUNT, "keys in one object")
