"""The Stim tag that sets the order in which results are reported: `MPAD[result_order=1 0]`."""

import re
from collections.abc import Sequence

import numpy as np

from qpunet.simulation.circuit.text import build_line_error, normalize_circuit_text
from qpunet.support.arrays import Array

_TAGGED_LINE = re.compile(rb"\n[ \t]*+(?i:mpad\[result_order=)([^\]\n]*+)")
_INDEX_LIST = re.compile(rb"[0-9][0-9 ]*+")


def format_result_order(records: Sequence[int]) -> str:
    """Return the instruction, without targets, that reports `records` in this order."""
    return f"MPAD[result_order={' '.join(map(str, records))}]"


def read_result_order(text: str | bytes, measurement_count: int) -> Array:
    """Return the index in Stim's measurement record of each reported result of valid `text`.

    Raises:
        InvalidInputError: the tag is repeated, or is not a permutation of the record.
    """
    text, order = normalize_circuit_text(text), None
    for match in _TAGGED_LINE.finditer(b"\n" + text):
        is_valid = order is None and _INDEX_LIST.fullmatch(match[1])
        order = np.fromstring(match[1], np.int64, sep=" ") if is_valid else None
        if order is None or not np.array_equal(np.sort(order), np.arange(measurement_count)):
            problem = f"expected one result_order, with each index below {measurement_count} once"
            raise build_line_error(text, text.count(b"\n", 0, match.start()) + 1, problem)
    return np.arange(measurement_count) if order is None else order
