"""Gives one value to parameters that differ only by a rounding error, as from `numpy.linspace`."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import Any

from qpunet.analysis.keys import FLOAT_KEYS, convert_to_strength
from qpunet.analysis.rows import Row

_KEYS = frozenset({*FLOAT_KEYS, "link.override", "qpu.override", "network.switch"})
_RELATIVE_TOLERANCE = 1e-12
_FIDELITY_TOLERANCE = 2e-15
"""An infidelity has the absolute rounding error of a number near 1."""


def _map_numbers(key: str, value: Any, convert: Callable[[str, float], object]) -> Any:
    """Return `value` with each number converted. A member of an entry has the key that it sets."""
    if isinstance(value, list) and key.endswith((".override", ".switch")):
        table = "qpu." if key == "qpu.override" else "link."
        return [
            {name: _map_numbers(table + name, item, convert) for name, item in entry.items()}
            for entry in value
        ]
    return convert(key, value) if type(value) in (int, float) else value


def _choose_replacements(key: str, values: Iterable[float]) -> dict[float, float]:
    """Map each of `values` to the one with the fewest digits among those that are close to it."""
    tolerance = _FIDELITY_TOLERANCE if key.endswith("fidelity") else 0
    groups: list[list[float]] = []
    for value in sorted(values):
        if groups and math.isclose(
            convert_to_strength(key, value),
            convert_to_strength(key, groups[-1][-1]),
            rel_tol=_RELATIVE_TOLERANCE,
            abs_tol=tolerance,
        ):
            groups[-1].append(value)
        else:
            groups.append([value])
    replacements: dict[float, float] = {}
    for group in groups:
        shortest = min(group, key=lambda value: len(repr(value)))
        replacements |= {value: shortest for value in group if value != shortest}
    return replacements


def create_value_unifier(rows: Iterable[Row]) -> Callable[[Row], Row]:
    """Return a function that gives a row the common form of each nearly equal value of `rows`."""
    values_by_key = defaultdict[str, set[float]](set)
    for row in rows:
        for key in _KEYS:
            _map_numbers(key, row.parameters.get(key), lambda k, x: values_by_key[k].add(x))
    replacements: Mapping[tuple[str, float], float] = {
        (key, value): replacement
        for key, values in values_by_key.items()
        for value, replacement in _choose_replacements(key, values).items()
    }

    def convert_number(key: str, value: float) -> float:
        return replacements.get((key, value), value)

    def unify_values(row: Row) -> Row:
        if not replacements:
            return row
        keys = _KEYS.intersection(row.parameters)
        values = {key: _map_numbers(key, row.parameters[key], convert_number) for key in keys}
        return replace(row, parameters={**row.parameters, **values})

    return unify_values
