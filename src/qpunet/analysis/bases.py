"""Combines an experiment's X and Z bases into the probability of either logical error."""

import itertools
import math
import re
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

from qpunet.analysis.keys import DIGEST_KEYS, USED_DECODER_KEY
from qpunet.analysis.rows import COST_METRICS, LABEL_SEPARATOR, Point, Row, group_by

_BASIS_LETTER = re.compile(r"(?<![a-z])[xz](?![a-z])(?!(?<=\d.)\d)", re.IGNORECASE)
"""The basis in a circuit's name, as in `rotated_memory_x` or `Z_d5.stim`, but not in `3x3`."""

_COMBINED_BASIS = "x+z"
_CIRCUIT_KEYS = ("circuit.generator", "circuit.digest")
_FILE_KEYS = (*_CIRCUIT_KEYS, *DIGEST_KEYS.values())


class Combination(NamedTuple):
    """The rows of X plus Z, and the pairs of bases that have none because their plans differ."""

    rows: list[Row]
    mismatches: list[tuple[Row, Row]]


def get_basis(row: Row) -> str:
    """Return "x", "z", "x+z", or "" for a circuit whose name has no basis."""
    if len(row.results) > 1:
        return _COMBINED_BASIS
    return "".join(_BASIS_LETTER.findall(row.parameters["circuit"])).lower()[-1:]


def _bound_correlation(x: Row, z: Row) -> float:
    """Return an upper bound on the correlation of the errors of two bases' shots.

    Shots that share their waits are independent given the waits. No wait raises the probability of
    an error above m = 1 - 2^-observables, so the waits cause at most the share m of its variance.
    """
    x_digests, z_digests = (
        {run.get("timeline_digest") for run in result.get("pooled_from", [result])} - {None}
        for result in (*x.results, *z.results)
    )
    if x_digests.isdisjoint(z_digests):
        return 0.0
    return 1 - math.pow(0.5, max(len(row.results[0]["observable_errors"]) for row in (x, z)))


def _combine_points(metric: str, x: Point, z: Point, correlation: float) -> Point:
    """Costs are averaged. The margins of two rates add as standard deviations do."""
    if metric in (*COST_METRICS, "faults"):
        mean = (x.value + z.value) / 2
        return Point(mean, mean, mean)

    def add_margins(x_margin: float, z_margin: float) -> float:
        a, b = (1 - z.value) * x_margin, (1 - x.value) * z_margin
        return math.sqrt(a * a + b * b + 2 * correlation * a * b)

    value = x.value + z.value - x.value * z.value
    below = add_margins(x.value - x.low, z.value - z.low)
    above = add_margins(x.high - x.value, z.high - z.value)
    is_estimated = x.is_estimated or z.is_estimated
    return Point(value, max(value - below, 0.0), min(value + above, 1.0), is_estimated)


def _combine_rows(x: Row, z: Row) -> Row:
    parameters = dict(x.parameters)
    for key in (*DIGEST_KEYS, *DIGEST_KEYS.values(), USED_DECODER_KEY):
        if parameters[key] != z.parameters[key]:
            parameters[key] = f"{parameters[key]}+{z.parameters[key]}"
    letters = zip(x.parameters["circuit"], z.parameters["circuit"], strict=True)
    name = "".join(a if a == b else _COMBINED_BASIS for a, b in letters)
    parameters |= {
        "circuit": name,
        "circuit.generator": parameters["circuit.generator"] and name,
        "label": LABEL_SEPARATOR.join(sorted({*x.labels, *z.labels})) or None,
    }
    correlation = _bound_correlation(x, z)
    points = {
        metric: _combine_points(metric, point, z.points[metric], correlation)
        for metric, point in x.points.items()
        if metric in z.points
    }
    index = f"{x.index}+{z.index}"
    return Row(index, parameters, points, x.results + z.results, x.sources + z.sources)


def _identify_pair(row: Row, ignored_keys: Sequence[str], letter_count: int) -> Hashable:
    """Ignore the last `letter_count` basis letters of the circuit's name, or all for 0."""
    name = _BASIS_LETTER.sub("\0", row.parameters["circuit"][::-1], letter_count)
    has_values = tuple(row.settings[key] is not None for key in ignored_keys)
    return name, has_values, row.identify_settings(ignored_keys)


def _list_pairs(
    rows: Sequence[Row], ignored_keys: Sequence[str], letter_count: int
) -> Iterator[tuple[Row, Row]]:
    for group in group_by(rows, lambda row: _identify_pair(row, ignored_keys, letter_count)):
        x_rows, z_rows = ([row for row in group if get_basis(row) == basis] for basis in "xz")
        yield from itertools.product(x_rows, z_rows)


def _have_same_plan(x: Row, z: Row) -> bool:
    """The routing of engine 1 does not cover the partition that the planner chose."""
    x_partition, z_partition = (row.results[0]["plan"].get("partition") for row in (x, z))
    return x.routing == z.routing and (x_partition or z_partition) == (z_partition or x_partition)


def combine_bases(rows: Sequence[Row]) -> Combination:
    """Pair the rows that have one plan, and differ only in the x and z of their circuits' names."""
    unpaired = dict.fromkeys(row for row in rows if get_basis(row))
    pairs = []
    # Closest first: each basis may have its own plan file, and its own directory.
    for letter_count, ignored_keys in itertools.product((1, 0), (_CIRCUIT_KEYS, _FILE_KEYS)):
        for x, z in _list_pairs([*unpaired], ignored_keys, letter_count):
            is_planned = x.routing and z.routing
            is_match = _have_same_plan(x, z) if is_planned else ignored_keys is _CIRCUIT_KEYS
            if is_match and x in unpaired and z in unpaired:
                del unpaired[x], unpaired[z]
                pairs.append((x, z))
    combined = [_combine_rows(*pair) for pair in sorted(pairs, key=lambda pair: pair[0].index)]
    return Combination(combined, [*_list_pairs([*unpaired], _FILE_KEYS, 0)])
