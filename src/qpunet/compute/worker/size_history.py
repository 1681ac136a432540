"""Predicts the memory or disk space of a compilation from earlier ones of its circuit."""

from collections.abc import Hashable

import cachetools
import msgspec

_CAPACITY = 4096
_DECAY_FACTOR = 0.9


class _CircuitSize(msgspec.Struct, frozen=True):
    generator: str = ""
    distance: object = None
    rounds: object = None


class _Settings(msgspec.Struct):
    circuit: _CircuitSize


def get_size_key(configuration_json: str, circuit: Hashable) -> Hashable:
    """Return a key that ignores noise and basis. `circuit` identifies a stored circuit."""
    size = msgspec.json.decode(configuration_json, type=_Settings).circuit
    return circuit, size.generator.partition(":")[0], size.distance, size.rounds


class SizeHistory:
    """The recent maximum of the sizes that were recorded under each key."""

    def __init__(self) -> None:
        self._sizes = cachetools.LRUCache[Hashable, int](_CAPACITY)

    def get_size(self, key: Hashable, default_bytes: int) -> int:
        return self._sizes.get(key, default_bytes)

    def record_size(self, key: Hashable, size_bytes: int) -> None:
        self._sizes[key] = max(size_bytes, int(_DECAY_FACTOR * self._sizes.get(key, 0)))
