"""The values of a pandas series, for the keys at which an entry's position has a meaning."""

from typing import Any

from qpunet.spec.validation import format_value
from qpunet.support.errors import InvalidInputError

_EXPECTED_INDEXES = {
    "plan.partition": "a named index of distinct qubits, as from rename_axis('qubit')",
    "network.data_qubits": "a named index of all QPUs, as from rename_axis('qpu')",
    "network.comm_qubits": "a named index of all QPUs, as from rename_axis('qpu')",
    "link.pair_bias": "the index X, Y, Z",
}


class IndexedList(list[Any]):
    """A series' values, with the `labels` of its index and whether that has a name."""

    def __init__(self, values: list[Any], labels: list[Any], is_named: bool) -> None:
        super().__init__(values)
        self.labels = labels
        self.is_named = is_named


def apply_series_index(key: str, value: object) -> object:
    """Return the value of `key`, read by its labels if it is a series.

    Unnamed labels are ambiguous: they may be row numbers that `sort_values` has permuted.
    """
    if not isinstance(value, IndexedList) or key not in _EXPECTED_INDEXES:
        return value
    positions = list(range(len(value)))
    if value.labels == positions:
        return value
    labels = (label.lower() if isinstance(label, str) else label for label in value.labels)
    table = dict(zip(labels, value, strict=True))
    if len(table) == len(value) and (value.is_named or key == "link.pair_bias"):
        if key == "plan.partition":
            return table
        order: list[Any] = list("xyz") if key == "link.pair_bias" else positions
        if table.keys() == set(order):
            return [table[label] for label in order]
    raise InvalidInputError(
        f"{key} is a series with the index {format_value(value.labels)}: expected "
        f"{_EXPECTED_INDEXES[key]}; pass its tolist() to read it by position"
    )
