"""Stores a long list once for each sweep, however many configurations have it.

In the stored JSON of a configuration, such a list is its digest between two NUL characters, which
no JSON text contains.
"""

import hashlib
from collections.abc import Callable

import msgspec

_MIN_SHARED_BYTES = 1024
_SEPARATOR = "\0"
_OBJECT_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])


def extract_shared_values(object_json: str, values: dict[str, str]) -> str:
    """Return the compact JSON object `object_json` with its long lists moved into `values`."""
    if len(object_json) < _MIN_SHARED_BYTES:
        return object_json
    members = []
    for key, raw in _OBJECT_DECODER.decode(object_json).items():
        text = bytes(raw).decode()
        if text.startswith("{"):
            text = extract_shared_values(text, values)
        elif len(text) >= _MIN_SHARED_BYTES:
            values.setdefault(digest := hashlib.sha256(raw).hexdigest(), text)
            text = _SEPARATOR + digest + _SEPARATOR
        members.append(f"{msgspec.json.encode(key).decode()}:{text}")
    return "{" + ",".join(members) + "}"


def list_shared_digests(stored_json: str) -> list[str]:
    """Return the digests in a result of `extract_shared_values`."""
    return stored_json.split(_SEPARATOR)[1::2]


def insert_shared_values(stored_json: str, get_value: Callable[[str], str]) -> str:
    """Return the argument of `extract_shared_values` from its result."""
    parts = stored_json.split(_SEPARATOR)
    parts[1::2] = map(get_value, parts[1::2])
    return "".join(parts)
