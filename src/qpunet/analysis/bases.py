"""Combines a memory experiment's X and Z bases into the probability of either logical error."""

import dataclasses
import math
import re
from collections.abc import Sequence

from qpunet.analysis.dimensions import SAMPLING_KEYS
from qpunet.analysis.rows import COST_METRICS, Point, Row, group_rows

BASIS_LETTER = re.compile(r"(?<![a-z])[xz](?![a-z])(?!(?<=\d.)\d)", re.IGNORECASE)
"""The basis in a circuit's name, as in `rotated_memory_x` or `Z_d5.stim`, but not in `3x3`."""

COMBINED_BASIS = "x+z"
_UNPAIRED_KEYS = ("circuit.generator", "circuit.digest", "label", *SAMPLING_KEYS)


def _combine_points(metric: str, x: Point, z: Point) -> Point:
    """Costs are averaged. The distances to the bounds of two rates add in quadrature."""
    if metric in (*COST_METRICS, "faults"):
        mean = (x.value + z.value) / 2
        return Point(mean, mean, mean)
    value = x.value + z.value - x.value * z.value
    below = math.hypot((1 - z.value) * (x.value - x.low), (1 - x.value) * (z.value - z.low))
    above = math.hypot((1 - z.value) * (x.high - x.value), (1 - x.value) * (z.high - z.value))
    is_estimated = x.is_estimated or z.is_estimated
    return Point(value, max(value - below, 0.0), min(value + above, 1.0), is_estimated)


def _combine_rows(x: Row, z: Row) -> Row:
    parameters = {
        key: value if z.parameters.get(key) == value else None
        for key, value in x.parameters.items()
    }
    points = {m: _combine_points(m, x.points[m], z.points[m]) for m in x.points if m in z.points}
    return Row(f"{x.index}+{z.index}", parameters, points, x.results + z.results)


def _get_basis(row: Row) -> str:
    return "".join(BASIS_LETTER.findall(row.results[0]["parameters"]["circuit"])).lower()[-1:]


def _rename_circuit(row: Row) -> Row:
    name = BASIS_LETTER.sub(COMBINED_BASIS, row.parameters["circuit"])
    return dataclasses.replace(row, parameters={**row.parameters, "circuit": name})


def combine_bases(rows: Sequence[Row]) -> list[Row]:
    """Return a row for each two whose circuits' names differ in x and z, with all else equal."""
    keys = {key for row in rows for key in row.parameters}
    paired_keys = [key for key in keys if not key.startswith(_UNPAIRED_KEYS)]
    combined: list[Row] = []
    for group in group_rows(map(_rename_circuit, rows), paired_keys):
        x_rows, z_rows = ([row for row in group if _get_basis(row) == basis] for basis in "xz")
        combined += map(_combine_rows, x_rows, z_rows)
    return combined
