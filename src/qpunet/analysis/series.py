"""The rules by which rows form a series along one key. docs/analysis.md states them for users."""

import math
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence

from qpunet.analysis.bases import get_basis
from qpunet.analysis.keys import (
    CONTINUOUS_KEYS,
    DIGEST_KEYS,
    DISTANCE_KEY,
    NOISE_KEY,
    convert_to_strength,
)
from qpunet.analysis.naming import split_numbers
from qpunet.analysis.rows import Row, group_by, group_rows, is_function

_NAME_KEYS = {digest_key: name_key for name_key, digest_key in DIGEST_KEYS.items()}
_CIRCUIT_DIGEST_KEY = DIGEST_KEYS["circuit"]


def _identify_fixed_settings(row: Row, free_keys: Collection[str]) -> Hashable:
    return row.identify_settings(free_keys), "circuit" in free_keys or get_basis(row)


def _scale_strength(row: Row, key: str, x_key: str, exponent: int) -> Hashable:
    """Return the strength of `key` over that of `x_key` to the power `exponent`."""
    if row.settings[key] is None or row.settings[x_key] is None:
        return None, row.settings[key]
    value, x = (convert_to_strength(k, float(row.settings[k])) for k in (key, x_key))
    return f"{value / x**exponent:.9g}" if 0 < x < math.inf or not exponent else (x, value)


def group_along_key(
    rows: Iterable[Row], x_key: str | None, free_keys: Collection[str]
) -> list[list[Row]]:
    """Return the lists of `rows` whose settings differ only in `x_key` and `free_keys`.

    Lists that have one value of `x_key` are then joined if every physical quantity in which they
    differ is proportional to `x_key` or to its inverse, as in a sweep of one overall noise scale.
    """
    free_keys = {*free_keys, *filter(None, [x_key])}
    groups = group_by(rows, lambda row: _identify_fixed_settings(row, free_keys))
    if x_key is None or x_key not in CONTINUOUS_KEYS:
        return groups
    points = [group for group in groups if len(group_rows(group, [x_key])) == 1]
    exponents = {
        key: min(
            (0, 1, -1), key=lambda e: len({_scale_strength(p[0], key, x_key, e) for p in points})
        )
        for key in CONTINUOUS_KEYS
        if key not in free_keys and len({point[0].settings[key] for point in points}) > 1
    }
    exponents = {key: exponent for key, exponent in exponents.items() if exponent}

    def identify_path(point: list[Row]) -> Hashable:
        ratios = (_scale_strength(point[0], key, x_key, e) for key, e in exponents.items())
        return _identify_fixed_settings(point[0], {*free_keys, *exponents}), *ratios

    paths = [[row for point in path for row in point] for path in group_by(points, identify_path)]
    return [group for group in groups if len(group_rows(group, [x_key])) > 1] + paths


def _get_position(row: Row, key: str, axis_key: str) -> Hashable:
    """Return what must determine `key` in a series. A circuit file includes its noise."""
    return row.settings[axis_key], key == _CIRCUIT_DIGEST_KEY and row.settings[NOISE_KEY]


def list_ambiguous_keys(rows: Sequence[Row], axis_key: str, keys: Iterable[str]) -> list[str]:
    """Return those of `keys` that have several values at one value of `axis_key`."""
    return [
        key
        for key in keys
        if not is_function((_get_position(row, key, axis_key), row.settings[key]) for row in rows)
    ]


def _group_by_file_name(rows: Sequence[Row], key: str, axis_key: str) -> Iterator[list[Row]]:
    """Yield the rows whose files' names differ only in numbers that follow from the position."""
    names = {row: split_numbers(str(row.parameters[_NAME_KEYS[key]])) for row in rows}
    for similar in group_by(rows, lambda row: tuple(names[row][::2])):
        indices = [
            index
            for index in range(1, len(names[similar[0]]), 2)
            if not is_function((_get_position(r, key, axis_key), names[r][index]) for r in similar)
        ]
        numbers = {row: tuple(names[row][index] for index in indices) for row in similar}
        yield from group_by(similar, numbers.get)


def _has_fewest_qpus(row: Row) -> bool:
    """Return whether `network.qpu_count` is the value of "auto"."""
    capacity, plan = row.parameters["network.data_qubits"], row.results[0]["plan"]
    if not isinstance(capacity, int) or not capacity or not plan:
        return False
    return bool(row.settings["network.qpu_count"] == math.ceil(plan["qubit_count"] / capacity))


def _list_rule_groups(rows: Sequence[Row], key: str, axis_key: str) -> Iterator[list[Row]]:
    """Yield each list of `rows` in which `key` obeys one rule, the simplest rules first."""
    ordered = sorted(rows, key=lambda row: (str(row.settings[key]), str(row.settings[axis_key])))
    yield from group_rows(ordered, [key])
    if key in _NAME_KEYS:
        yield from _group_by_file_name(ordered, key, axis_key)
    elif axis_key == DISTANCE_KEY:
        numeric = [row for row in ordered if isinstance(row.settings[key], int | float)]
        yield from group_by(numeric, lambda row: row.settings[key] / row.settings[axis_key])
    if key == "network.qpu_count":
        yield [*filter(_has_fewest_qpus, ordered)]
    positions = group_by(ordered, lambda row: _get_position(row, key, axis_key))
    yield [row for group in positions if len(group_rows(group, [key])) == 1 for row in group]


def _group_by_label(rows: Sequence[Row], axis_key: str, keys: Sequence[str]) -> list[list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        for label in row.labels or [""]:
            groups[label].append(row)
    if any(list_ambiguous_keys(group, axis_key, keys) for group in groups.values()):
        return []
    return [groups[label] for label in sorted(groups)]


def _select_cover(groups: Iterable[list[Row]], axis_key: str) -> list[list[Row]]:
    """Return, from the longest, each of `groups` that spans two positions and adds a row."""
    lengths = [(len(group_rows(group, [axis_key])), group) for group in groups]
    cover, covered = [], set[Row]()
    for length, group in sorted(lengths, key=lambda entry: -entry[0]):
        if length > 1 and not covered.issuperset(group):
            cover.append(group)
            covered.update(group)
    return cover


def _count_covered_rows(cover: Iterable[list[Row]]) -> int:
    return len({row for group in cover for row in group})


def split_by_size(rows: list[Row], axis_key: str, size_keys: Sequence[str]) -> list[list[Row]]:
    """Return the series of `rows` in which the value of `axis_key` determines all `size_keys`.

    A row may be in several series, or in none. Labels decide only where they account for more
    rows than the rules do, or for as many with fewer series.
    """
    if _CIRCUIT_DIGEST_KEY in size_keys and rows[0].settings[_CIRCUIT_DIGEST_KEY]:
        circuits = _select_cover(_group_by_file_name(rows, _CIRCUIT_DIGEST_KEY, axis_key), axis_key)
        if len(circuits) > 1 and _count_covered_rows(circuits) == len(rows):
            return [s for group in circuits for s in split_by_size(group, axis_key, size_keys)]
    if not (keys := list_ambiguous_keys(rows, axis_key, size_keys)):
        return [rows]
    candidates = [_list_rule_groups(rows, key, axis_key) for key in keys]
    covers = (
        _select_cover((group for group in groups if len(group) < len(rows)), axis_key)
        for groups in (*candidates, _group_by_label(rows, axis_key, keys))
    )
    best = max(covers, key=lambda cover: (_count_covered_rows(cover), -len(cover)))
    parts = (series for group in best for series in split_by_size(group, axis_key, keys))
    return _select_cover(parts, axis_key)
