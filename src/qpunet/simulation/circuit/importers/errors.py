"""Why and where an importer refuses an operation."""

from typing import NamedTuple

from qpunet.simulation.circuit import limits
from qpunet.support.errors import InvalidInputError


class UnsupportedOperationError(Exception):
    """The message says why an operation cannot be simulated, such as "is not Clifford"."""


class Location(NamedTuple):
    """An `operation` inside the outermost circuit's instruction or moment number `top_index`."""

    top_index: int
    position: str
    operation: object


class LocatedError(InvalidInputError):
    def __init__(self, location: Location, problem: object) -> None:
        operation = " ".join(str(location.operation).split())
        super().__init__(f"{location.position}: {operation:.80} {problem}")
        self.top_index = location.top_index


def check_operation_count(count: int) -> None:
    """Raise `InvalidInputError` if an imported circuit may not have `count` operations."""
    limits.check_limit(count, limits.MAX_IMPORTED_OPERATION_COUNT, "or more imported operations")
