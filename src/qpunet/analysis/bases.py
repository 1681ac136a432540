"""Combines an experiment's X and Z bases into the probability of either logical error."""

import functools
import itertools
import math
import re
from collections import Counter
from collections.abc import Hashable, Iterator, Sequence
from typing import NamedTuple

from qpunet.analysis.keys import DIGEST_KEYS, USED_DECODER_KEY
from qpunet.analysis.rows import COST_METRICS, LABEL_SEPARATOR, Point, Row, group_by

_BASIS_LETTER = re.compile(r"(?<![a-z])[xz](?![a-z])(?!(?<=\d.)\d)", re.IGNORECASE)
"""The basis in a circuit's name, as in `rotated_memory_x` or `Z_d5.stim`, but not in `3x3`."""
_BASIS_WORDS = ("basis", "mem", "memory")
_NOISE_WORDS = ("bias", "biased", "noise")

AMBIGUOUS_BASIS_REASON = (
    "two letters of the circuit's name could be the basis; write it as in `basis_x`"
)
_COMBINED_BASIS = "x+z"
_CIRCUIT_KEYS = ("circuit.generator", "circuit.digest")
_FILE_KEYS = (*_CIRCUIT_KEYS, *DIGEST_KEYS.values())


class Combination(NamedTuple):
    """The rows of X plus Z, and the pairs of bases that have none.

    Attributes:
        mismatches: the pairs whose plans differ.
        ambiguous_rows: the rows of which two letters of the circuit's name could be the basis.
    """

    rows: list[Row]
    mismatches: list[tuple[Row, Row]]
    ambiguous_rows: list[Row]


@functools.lru_cache(maxsize=4096)
def _find_basis_letters(name: str) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return the indices of the letters that may follow the basis, and of those that may be it.

    A neighbouring word says what a letter is: the word before it, or else the word after it.
    """
    letters, marked = [], []
    for match in _BASIS_LETTER.finditer(name):
        index = match.start()
        before = re.split("[^a-z]", name[:index].lower().rstrip("_-= ."))[-1]
        after = re.split("[^a-z]", name[index + 1 :].lower().lstrip("_- "))[0]
        word = before if before in _BASIS_WORDS + _NOISE_WORDS else after
        if word not in _NOISE_WORDS:
            letters.append(index)
        if word in _BASIS_WORDS:
            marked.append(index)
    return tuple(letters), tuple(marked or letters)


def get_basis(row: Row) -> str:
    """Return "x", "z", "x+z", or "" for a circuit whose name has no basis."""
    if len(row.results) > 1:
        return _COMBINED_BASIS
    name: str = row.parameters["circuit"]
    _, candidates = _find_basis_letters(name)
    return name[candidates[-1]].lower() if candidates else ""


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


def _identify_pair(row: Row, ignored_keys: Sequence[str], indices: Sequence[int]) -> Hashable:
    """Ignore the letters of the circuit's name at `indices`."""
    name = "".join("\0" if i in indices else c for i, c in enumerate(row.parameters["circuit"]))
    has_values = tuple(row.settings[key] is not None for key in ignored_keys)
    return name, has_values, row.identify_settings(ignored_keys)


def _list_ambiguous_rows(rows: Sequence[Row]) -> list[Row]:
    """Return the rows that have a counterpart in each of two letters that may be the basis."""
    entries = [
        (row, index)
        for row in rows
        if len(candidates := _find_basis_letters(row.parameters["circuit"])[1]) > 1
        for index in candidates
    ]
    counts = Counter(
        row
        for group in group_by(
            entries, lambda entry: _identify_pair(entry[0], _FILE_KEYS, entry[1:])
        )
        if len({row.parameters["circuit"] for row, _ in group}) > 1
        for row, _ in group
    )
    return [row for row in rows if counts[row] > 1]


def _list_pairs(
    rows: Sequence[Row], ignored_keys: Sequence[str], letter_count: int
) -> Iterator[tuple[Row, Row]]:
    """Yield rows whose names differ in the basis alone, or for `letter_count` 0 in more letters."""

    def identify_row(row: Row) -> Hashable:
        letters, candidates = _find_basis_letters(row.parameters["circuit"])
        return _identify_pair(row, ignored_keys, candidates[-1:] if letter_count else letters)

    for group in group_by(rows, identify_row):
        x_rows, z_rows = ([row for row in group if get_basis(row) == basis] for basis in "xz")
        for x, z in itertools.product(x_rows, z_rows):
            letters = zip(*(row.parameters["circuit"].lower() for row in (x, z)), strict=True)
            if ("z", "x") not in letters:
                yield x, z


def _have_same_plan(x: Row, z: Row) -> bool:
    """The routing of engine 1 does not cover the partition that the planner chose."""
    x_partition, z_partition = (row.results[0]["plan"].get("partition") for row in (x, z))
    return x.routing == z.routing and (x_partition or z_partition) == (z_partition or x_partition)


def combine_bases(rows: Sequence[Row]) -> Combination:
    """Pair the rows that have one plan, and differ only in the x and z of their circuits' names."""
    ambiguous = dict.fromkeys(_list_ambiguous_rows(rows))
    unpaired = dict.fromkeys(row for row in rows if get_basis(row) and row not in ambiguous)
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
    return Combination(combined, [*_list_pairs([*unpaired], _FILE_KEYS, 0)], [*ambiguous])
