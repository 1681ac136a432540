"""Arranges results at several code distances into one family of curves for each cut.

Every row is either in a family or in an omission that gives the reason.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from qpunet.analysis.bases import Combination
from qpunet.analysis.comparison import is_appended_reference
from qpunet.analysis.keys import (
    BASIS_KEY,
    DISTANCE_KEY,
    ENGINE_KEY,
    LINK_PREFIXES,
    SIZE_KEYS,
    USED_DECODER_KEY,
    VARIANT_KEY,
    list_setting_keys,
)
from qpunet.analysis.naming import (
    describe_rows,
    get_natural_order,
    list_varying_keys,
    summarize_values,
)
from qpunet.analysis.rows import Row, group_by, group_rows
from qpunet.analysis.series import group_along_key, list_ambiguous_keys, split_by_size
from qpunet.spec.series import CONTINUOUS_KEYS
from qpunet.support.errors import InvalidInputError

_RESERVED_KEYS = (DISTANCE_KEY, ENGINE_KEY, USED_DECODER_KEY, VARIANT_KEY, "seed")


@dataclass(frozen=True)
class CurveFamily:
    """The rows of one cut and one basis, which differ in the distance and in the value of `x_key`.

    Attributes:
        parameters: the values that tell the family from the others.
        rows: by value of `x_key` and by distance. Without an `x_key`, the only value is None.
    """

    label: str
    parameters: Mapping[str, Any]
    x_key: str | None
    rows: Mapping[float | None, Mapping[int, Row]]

    @property
    def distances(self) -> list[int]:
        return sorted({distance for rows in self.rows.values() for distance in rows})

    def list_rows(self) -> list[Row]:
        return [row for rows in self.rows.values() for row in rows.values()]


class Omission(NamedTuple):
    """Rows that a fit leaves out."""

    rows: Sequence[Row]
    reason: str


def _match_key(option: str, name: str, keys: Sequence[str], expected: str) -> str:
    for key in keys:
        if name.strip().lower() in (key, key.rpartition(".")[2]):
            return key
    raise InvalidInputError(
        f"{option} = {name!r}: expected {expected}; the results have {', '.join(keys) or 'none'}"
    )


def _choose_x_key(rows: Sequence[Row], keys: Sequence[str], name: str | None) -> str | None:
    """Return the key called `name`, or else the physical key with the longest curve."""

    def count_values(key: str, groups: Iterable[list[Row]]) -> int:
        return max(len({row.settings.get(key) for row in group} - {None}) for group in groups)

    by_distance = group_rows(rows, [DISTANCE_KEY])
    numeric_keys = [
        key
        for key in keys
        if all(
            isinstance(v := r.parameters.get(key), int | float | None) or v == "inf" for r in rows
        )
        and count_values(key, by_distance) > 1
    ]
    if name is not None:
        expected = "a numeric key that varies apart from the distance"
        return _match_key("x_key", name, numeric_keys, expected)
    return max(
        (key for key in CONTINUOUS_KEYS if key in numeric_keys),
        key=lambda key: count_values(key, group_along_key(rows, key, SIZE_KEYS)),
        default=None,
    )


def _name_setting(key: str) -> str:
    """Return the sweep file's key for the setting `key`."""
    return "circuit" if key in list_setting_keys("circuit") else key.removesuffix("_digest")


def _explain_single_distances(
    groups: Sequence[Sequence[Row]], free_keys: Iterable[str | None]
) -> Iterator[Omission]:
    """For each group with one distance, name what separates it from the most similar other one."""
    distances = [{row.settings[DISTANCE_KEY] for row in group} for group in groups]
    only_distances = np.array([min(values) if len(values) == 1 else 0 for values in distances])
    settings = [{**row.settings, "circuit": row.parameters[BASIS_KEY]} for row, *_ in groups]
    keys = sorted({key for values in settings for key in values}.difference(free_keys))
    keys = [key for key in keys if len({values.get(key) for values in settings}) > 1]
    texts = [[str(values.get(key)) for key in keys] for values in settings]
    codes = np.unique(texts, return_inverse=True)[1].reshape(len(groups), len(keys))
    for index in np.flatnonzero(only_distances).tolist():
        differences = codes[only_distances != only_distances[index]] != codes[index]
        reason = "there is no other distance"
        if differences.size:
            counts = differences.sum(axis=1)
            nearest = np.flatnonzero(differences[counts == counts.min()].any(axis=0))
            names = dict.fromkeys(_name_setting(keys[column]) for column in nearest)
            reason = f"the other distances differ in {', '.join(names)}"
        yield Omission(groups[index], reason)


def _remove_uncut_rows(rows: list[Row], x_key: str, omissions: list[Omission]) -> list[Row]:
    """A curve without pairs is flat along `x_key`, so its crossing with a cut is no threshold.

    It is not flat if a value of the circuit or the QPUs changes together with `x_key`.
    """

    def is_uncut(row: Row) -> bool:
        plan = row.results[0]["plan"]
        return bool(not plan["ebits_per_shot"] if plan else row.settings["network.qpu_count"] == 1)

    cuts = [row for row in rows if not is_uncut(row)]
    local_keys = [key for key in CONTINUOUS_KEYS if not key.startswith(LINK_PREFIXES)]
    curves = group_rows(rows, [DISTANCE_KEY])
    if len(cuts) in (0, len(rows)) or any(len(group_rows(c, local_keys)) > 1 for c in curves):
        return rows
    omissions.append(Omission([*filter(is_uncut, rows)], f"no pairs, so {x_key} has no effect"))
    if len(group_rows(cuts, [DISTANCE_KEY])) > 1:
        return cuts
    omissions.append(Omission(cuts, "no other distance uses pairs"))
    return []


def _split_group(
    group: list[Row], x_key: str | None, size_keys: Sequence[str], omissions: list[Omission]
) -> Iterator[list[Row]]:
    """Yield the rows of each family in `group`, and append the other rows to `omissions`."""
    remaining = set(group)
    for series in split_by_size(group, DISTANCE_KEY, size_keys):
        points = group_rows(series, [DISTANCE_KEY, x_key or DISTANCE_KEY])
        rows = [point[0] for point in points if len(point) == 1]
        if len(group_rows(rows, [DISTANCE_KEY])) < 2:
            continue
        remaining.difference_update(rows)
        if x_key and x_key.startswith(LINK_PREFIXES):
            rows = _remove_uncut_rows(rows, x_key, omissions)
        if rows:
            yield sorted(rows, key=lambda r: (r.settings[DISTANCE_KEY], _get_x(r, x_key) or 0))
    if remaining:
        reason = "there are several different results at one point"
        if keys := list_ambiguous_keys(group, DISTANCE_KEY, size_keys):
            reason = (
                f"a distance has several values of {', '.join(map(_name_setting, keys))}; "
                "give the configurations of each cut one label"
            )
        omissions.append(Omission([*remaining], reason))


def _get_x(row: Row, x_key: str | None) -> float | None:
    value = row.parameters.get(x_key or "")
    return None if value is None else float(value)


def _build_families(members: Sequence[list[Row]], x_key: str | None) -> Iterator[CurveFamily]:
    """`members` are the rows of each family, either all cut or all appended references."""
    all_rows = [row for rows in members for row in rows]
    is_uncut, varying_keys = is_appended_reference(all_rows[0]), list_varying_keys(all_rows)
    keys = [
        key
        for key in varying_keys
        if key not in (DISTANCE_KEY, x_key, USED_DECODER_KEY)
        and len({summarize_values(rows, key) for rows in members}) > 1
    ]
    for rows in members:
        has_x = _get_x(rows[0], x_key) is not None and (x_key in varying_keys or not is_uncut)
        family_key = x_key if has_x else None
        table: dict[float | None, dict[int, Row]] = {}
        for row in rows:
            table.setdefault(_get_x(row, family_key), {})[row.settings[DISTANCE_KEY]] = row
        parameters = {key: rows[0].parameters.get(key) for key in keys}
        for key, value in parameters.items():
            if any(row.parameters.get(key) != value for row in rows):
                parameters[key] = summarize_values(rows, key)
        label = ", ".join(filter(None, ["uncut" * is_uncut, describe_rows(rows, keys)]))
        ordered = {x: table[x] for x in sorted(table, key=lambda x: x or 0)}
        yield CurveFamily(label, parameters, family_key, ordered)


def _get_family_order(family: CurveFamily) -> tuple[object, ...]:
    row = family.list_rows()[0]
    return is_appended_reference(row), len(row.results), get_natural_order(family.label)


def list_curve_families(
    rows: Sequence[Row],
    combination: Combination,
    x_key: str | None = None,
    min_distance: int = 2,
    vary: Iterable[str] = (),
) -> tuple[list[CurveFamily], list[Omission]]:
    """Return the families of `rows` and of X plus Z, and what they leave out.

    The options are those of `Results.fit`.
    """
    omissions, eligible = [], []
    for row in (*rows, *combination.rows):
        if (distance := row.settings[DISTANCE_KEY]) is None:
            omissions.append(Omission([row], "the circuit's file needs `distance` beside `path`"))
        elif distance < min_distance:
            omissions.append(Omission([row], f"below min_distance = {min_distance}"))
        else:
            eligible.append(row)
    cuts = [row for row in eligible if len(row.results) == 1]
    cuts = [row for row in cuts if not is_appended_reference(row)] or cuts
    keys = [key for key in list_varying_keys(cuts) if key not in _RESERVED_KEYS]
    varied = [_match_key("vary", name, keys, "a key that varies") for name in vary]
    x_key = _choose_x_key(cuts, [key for key in keys if x_key or key not in varied], x_key)
    free_keys = [setting for key in varied for setting in list_setting_keys(key)]
    size_keys = [key for key in SIZE_KEYS if key not in (x_key, *free_keys)]
    free_keys += [DISTANCE_KEY, *size_keys]
    families: list[CurveFamily] = []
    for part in group_by(eligible, is_appended_reference):
        groups = [
            subgroup
            for group in group_along_key(part, x_key, free_keys)
            for subgroup in group_by(group, lambda row: _get_x(row, x_key) is None)
        ]
        omissions += _explain_single_distances(groups, {x_key, *free_keys})
        groups = [group for group in groups if len(group_rows(group, [DISTANCE_KEY])) > 1]
        if members := [m for g in groups for m in _split_group(g, x_key, size_keys, omissions)]:
            families += _build_families(members, x_key)
    # An omitted row of X plus Z would repeat the omissions of its bases.
    omissions = [omission for omission in omissions if len(omission.rows[0].results) == 1]
    for reason, omitted in combination.omissions.items():
        omissions.append(Omission(omitted, f"no X plus Z, because {reason}"))
    return sorted(families, key=_get_family_order), omissions
