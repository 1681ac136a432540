"""Arranges a sweep over several code distances into one family of curves for each cut."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from qpunet.analysis.bases import combine_bases
from qpunet.analysis.comparison import split_references
from qpunet.analysis.dimensions import DISTANCE_KEY, ParameterSpace
from qpunet.analysis.formatting import describe_parameters
from qpunet.analysis.rows import Row, build_rows, group_rows
from qpunet.errors import InvalidInputError


@dataclass(frozen=True)
class CurveFamily:
    """The rows of one cut and one basis, which differ in the distance and in the value of `x_key`.

    Attributes:
        parameters: the values that vary in the sweep and are fixed in the family.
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


def _choose_x_key(space: ParameterSpace, rows: Sequence[Row], x_key: str | None) -> str | None:
    if x_key is None:
        return space.find_continuous_key()
    keys = [
        key
        for dimension in space.dimensions
        for key in dimension.all_keys
        if DISTANCE_KEY not in dimension.keys
        and space.count_values(key) == space.count_values(*dimension.keys)
        and all(isinstance(v := r.parameters.get(key), int | float) or v == "inf" for r in rows)
    ]
    for key in keys:
        if x_key.strip().lower() in (key, key.rpartition(".")[2]):
            return key
    raise InvalidInputError(
        f"x_key = {x_key!r}: expected a numeric key that varies apart from the distance; "
        f"the results have {', '.join(keys) or 'none'}"
    )


def _build_families(
    rows: Sequence[Row], space: ParameterSpace, x_key: str | None, label_prefix: str
) -> Iterator[CurveFamily]:
    fixed = [d for d in space.dimensions if not {DISTANCE_KEY, x_key}.intersection(d.all_keys)]
    keys = [key for dimension in fixed for key in dimension.all_keys]
    naming_keys = [k for d in fixed for k in (["label"] if "label" in d.keys else d.all_keys)]
    combined = [row for row in combine_bases(rows) if not row.has_different_plans]
    for members in group_rows([*rows, *combined], keys):
        table: dict[float | None, dict[int, Row]] = {}
        for row in members:
            x = row.parameters.get(x_key) if x_key else None
            if (distance := row.parameters.get(DISTANCE_KEY)) and (x is not None or not x_key):
                table.setdefault(x and float(x), {})[distance] = row
        parameters = {key: members[0].parameters.get(key) for key in keys}
        names = describe_parameters(parameters, naming_keys if parameters.get("label") else keys)
        label = ", ".join(filter(None, [label_prefix, names]))
        ordered = {x: table[x] for x in sorted(table, key=lambda x: x or 0)}
        if len((family := CurveFamily(label, parameters, x_key, ordered)).distances) > 1:
            yield family


def list_curve_families(results: Mapping[str, Any], x_key: str | None = None) -> list[CurveFamily]:
    """Return the families that have two or more distances, those of X plus Z included.

    Args:
        x_key: by default, the continuous key with the most values.
    """
    cuts, references = split_references(build_rows(results["configurations"]))
    space = ParameterSpace(cuts, results["swept_keys"])
    x_key = _choose_x_key(space, cuts, x_key)
    families = [*_build_families(cuts, space, x_key, "")]
    if references:
        space = ParameterSpace(references, results["swept_keys"])
        x_key = x_key if x_key in space.varying_keys else None
        families += _build_families(references, space, x_key, "uncut")
    return families
