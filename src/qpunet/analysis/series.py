"""Groups rows into series along one key. docs/analysis.md has the summary for users.

Each rule computes an identity from one row, and a series is the rows with equal identities. A row
may be in several series, so a further row adds to series and takes no other row out of one.

A sweep declares each configuration's `series`. *Size keys* are `circuit.rounds`, those of
`[network]`, `budget.max_ebits`, `budget.max_duration`, `plan.effort`, `plan.partition`, `plan.file`
and `postselected_detectors`. It has:

- Each size key in the entry of `[sweep]` that sets `circuit.distance`. Of `network.topology`,
  `plan.partition` and `postselected_detectors`, only lists and files may differ.
- `circuit` for a circuit file, `circuit.rounds` if it is the default, and `network.qpu_count` if it
  is "auto". Files of one series have names that differ only in numbers.
- Two or more physical quantities of one `case`. Points whose quantities have a fixed ratio to
  `x_key`, or to its inverse, are one noise scale. A fidelity F counts as 1 - F.

An explicit `series` replaces the first and third item. It is null, which stands for all of these
keys, if no entry sets the distance, and in results of 0.4 and earlier.

A series with one size at each distance is a fit, whatever other results there are. A result that
this leaves out joins:

1. All results that differ from it only in their sizes, if each distance has one size.
2. Those with its sizes, or with the same multiples of the distance, the fewest QPUs, or file names
   that differ only in the distance and the noise.
3. Those with its `label`.
4. The distances at which its series has only one size.
"""

import functools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence

from qpunet.analysis.keys import (
    BASIS_KEY,
    DIGEST_KEYS,
    DISTANCE_KEY,
    NOISE_KEY,
    SERIES_KEY,
    convert_to_strength,
)
from qpunet.analysis.naming import split_numbers
from qpunet.analysis.rows import Row, group_by, group_rows, is_function
from qpunet.spec.series import CONTINUOUS_KEYS

_NAME_KEYS = {digest_key: name_key for name_key, digest_key in DIGEST_KEYS.items()}
_CIRCUIT_DIGEST_KEY = DIGEST_KEYS["circuit"]


def _identify_fixed_settings(row: Row, free_keys: Collection[str]) -> Hashable:
    return row.identify_settings(free_keys), "circuit" in free_keys or row.parameters[BASIS_KEY]


def _group_by_each(
    rows: Iterable[Row], list_identities: Callable[[Row], Iterable[Hashable]]
) -> list[list[Row]]:
    entries = ((identity, row) for row in rows for identity in dict.fromkeys(list_identities(row)))
    return [[row for _, row in group] for group in group_by(entries, lambda entry: entry[0])]


def _list_ratios(row: Row, key: str, x_key: str) -> Iterator[Hashable]:
    """Yield the value of `key` and, if its series has both keys, its ratios to that of `x_key`."""
    yield row.settings[key]
    is_declared = any({key, x_key} <= keys for keys in row.declared_series)
    if is_declared and None not in (row.settings[key], row.settings[x_key]):
        value, x = (convert_to_strength(k, float(row.settings[k])) for k in (key, x_key))
        if 0 < x < math.inf and 0 < value < math.inf:
            yield from ((1, f"{value / x:.9g}"), (-1, f"{value * x:.9g}"))


def group_along_key(
    rows: Iterable[Row], x_key: str | None, free_keys: Collection[str]
) -> list[list[Row]]:
    """Return the lists of `rows` whose settings differ only in `x_key` and `free_keys`.

    A list with one value of `x_key` is replaced by the noise scales that include it. Along one,
    the physical quantities of a row's series are proportional to `x_key` or to its inverse.
    """
    free_keys = {*free_keys, *filter(None, [x_key])}
    groups = group_by(rows, lambda row: _identify_fixed_settings(row, free_keys))
    if x_key is None or x_key not in CONTINUOUS_KEYS:
        return groups

    def is_curve(group: Sequence[Row]) -> bool:
        return any(row.settings[x_key] != group[0].settings[x_key] for row in group)

    if not (isolated := {row for group in groups if not is_curve(group) for row in group}):
        return groups
    keys = [key for key in CONTINUOUS_KEYS if key not in free_keys]
    scales = group_by(
        (row for group in groups for row in group),
        lambda row: _identify_fixed_settings(row, {*free_keys, *keys}),
    )
    for key in keys:
        if len({group[0].settings[key] for group in groups}) > 1:
            list_ratios = functools.partial(_list_ratios, key=key, x_key=x_key)
            parts = (part for scale in scales for part in _group_by_each(scale, list_ratios))
            scales = [*filter(is_curve, parts)]
    # Without a declaration, two values in a ratio can be a coincidence in an incomplete grid.
    scales = [
        scale
        for scale in scales
        if is_curve(scale) and not isolated.isdisjoint(scale)
        if isolated.issuperset(scale)
        or len(group_rows(scale, [x_key])) > 2
        or all(row.parameters[SERIES_KEY] for row in scale)
    ]
    replaced = isolated.intersection(row for scale in scales for row in scale)
    return [group for group in groups if not replaced.issuperset(group)] + scales


def list_ambiguous_keys(rows: Sequence[Row], axis_key: str, keys: Iterable[str]) -> list[str]:
    """Return those of `keys` that have several values at one value of `axis_key`."""

    def get_position(row: Row, key: str) -> Hashable:  # A circuit file includes its noise.
        return row.settings[axis_key], key == _CIRCUIT_DIGEST_KEY and row.settings[NOISE_KEY]

    return [k for k in keys if not is_function((get_position(r, k), r.settings[k]) for r in rows)]


def _list_declarations(row: Row, size_keys: Sequence[str]) -> Iterator[Hashable]:
    """Yield the sizes that each declared series of `row` fixes, and its circuit's family."""
    family = tuple(split_numbers(row.parameters["circuit"])[::2])
    for keys in row.declared_series:
        fixed = tuple((key, row.settings[key]) for key in size_keys if key not in keys)
        yield fixed, _CIRCUIT_DIGEST_KEY in size_keys and family


def _scale_size(row: Row, key: str, axis_key: str) -> Hashable:
    """Return the size `key` relative to the position, or its value if it has no such form."""
    value, plan = row.settings[key], row.results[0]["plan"]
    if key in _NAME_KEYS and value:
        parts = split_numbers(str(row.parameters[_NAME_KEYS[key]]))
        for number in (row.settings[axis_key], row.settings[NOISE_KEY]):
            indices = (i for i in range(1, len(parts), 2) if float(parts[i]) == number)
            if index := next(indices, None):
                parts[index] = "nan"
        return tuple(parts)
    if key == "network.qpu_count":
        capacity = row.parameters["network.data_qubits"]
        has_capacity = plan and capacity and isinstance(capacity, int)
        if has_capacity and value == math.ceil(plan["qubit_count"] / capacity):
            return "auto"
    is_proportional = isinstance(value, int | float) and axis_key == DISTANCE_KEY
    size: Hashable = value / row.settings[axis_key] if is_proportional else value
    return size


def _list_candidates(
    rows: list[Row], axis_key: str, size_keys: Sequence[str]
) -> Iterator[list[Row]]:
    """Yield the lists of `rows` that share a declaration, then those that share another rule."""
    declared = [rows]
    if axis_key == DISTANCE_KEY:
        declared = _group_by_each(rows, lambda row: _list_declarations(row, size_keys))
    yield from declared
    yield rows
    keys = list_ambiguous_keys(rows, axis_key, size_keys)
    by_size = group_rows(rows, keys)
    by_size += group_by(rows, lambda row: tuple(_scale_size(row, k, axis_key) for k in keys))
    # The sort is stable, so a fixed size precedes a scaled one with as many positions.
    yield from sorted(by_size, key=lambda group: -len(group_rows(group, [axis_key])))
    yield from _group_by_each(rows, lambda row: row.labels)
    for group in declared:
        positions = group_rows(group, [axis_key])
        yield [r for p in positions if not list_ambiguous_keys(p, axis_key, keys) for r in p]


def split_by_size(rows: list[Row], axis_key: str, size_keys: Sequence[str]) -> list[list[Row]]:
    """Return the series of `rows` in which the value of `axis_key` determines all `size_keys`.

    A series is returned if it adds a row to the earlier ones, and no later one includes it.
    """
    if not size_keys:
        return [rows]
    series: dict[frozenset[Row], list[Row]] = {}
    remaining = set(rows)
    for group in _list_candidates(rows, axis_key, size_keys):
        if remaining.isdisjoint(group) or len(group_rows(group, [axis_key])) < 2:
            continue
        if not list_ambiguous_keys(group, axis_key, size_keys):
            members = frozenset(group)
            series = {other: series[other] for other in series if not other < members}
            series[members] = group
            if not (remaining := remaining - members):
                break
    return [*series.values()]
