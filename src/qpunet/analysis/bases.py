"""Combines an experiment's X and Z bases into the probability of either logical error.

Results of 0.4 and earlier have no `circuit.basis`, so each one's name gives it. There a lone letter
counts too, as in `d5_X.stim`, unless it is beside `bias` or `noise`, or the name has both letters.
In results of 0.4, the stored `plan.logical_operators` of such a pair must anticommute.
"""

import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import NamedTuple

from qpunet.analysis.keys import BASIS_KEY, DIGEST_KEYS, SERIES_KEY, USED_DECODER_KEY
from qpunet.analysis.rows import (
    COST_METRICS,
    ERASED_METRIC,
    LABEL_SEPARATOR,
    Point,
    Row,
    add_second_rates,
    group_by,
    unite_series,
)
from qpunet.spec.bases import BASES, LETTER_PATTERN, find_declared_letters, find_other_letters

_DIFFERENT_PLANS = "the bases have different plans"
_UNDECLARED = "a letter of the circuits' names could be the basis; set circuit.basis"
_SAME_CIRCUIT = "the circuits differ only in their noise; correct circuit.basis"
_SEVERAL_CIRCUITS = "a basis has several circuits; give each pair its own circuit.name"

_COMBINED_BASIS = "x+z"
_CIRCUIT_KEYS = ("circuit.generator", "circuit.digest")
_FILE_KEYS = (*_CIRCUIT_KEYS, *DIGEST_KEYS.values())


class Combination(NamedTuple):
    """The rows of X plus Z, and the rows that could have one but do not, by the reason."""

    rows: list[Row]
    omissions: dict[str, list[Row]]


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
    if metric in (*COST_METRICS, ERASED_METRIC, "faults"):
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


def _combine_names(x_name: str, z_name: str) -> str:
    letters = [*itertools.zip_longest(x_name, z_name, fillvalue="")]
    if x_name != z_name and all(a == b or (a + b).lower() == "xz" for a, b in letters):
        return "".join(a if a == b else _COMBINED_BASIS for a, b in letters)
    return f"{x_name} {_COMBINED_BASIS}" if x_name == z_name else f"{x_name}+{z_name}"


def combine_pair(x: Row, z: Row) -> Row:
    """Return X plus Z of two rows for which `find_obstacle` gives None."""
    parameters = dict(x.parameters)
    for key in (*DIGEST_KEYS, *DIGEST_KEYS.values(), USED_DECODER_KEY):
        if parameters[key] != z.parameters[key]:
            parameters[key] = f"{parameters[key]}+{z.parameters[key]}"
    name = _combine_names(x.parameters["circuit"], z.parameters["circuit"])
    parameters |= {
        BASIS_KEY: _COMBINED_BASIS,
        SERIES_KEY: unite_series([x, z]),
        "circuit": name,
        "circuit.generator": parameters["circuit.generator"] and name,
        "label": LABEL_SEPARATOR.join(sorted({*x.labels, *z.labels})) or None,
    }
    correlation = _bound_correlation(x, z)
    points = {
        metric: _combine_points(metric, point, z.points[metric], correlation)
        for metric, point in x.points.items()
        if metric in z.points and not metric.endswith("second_rate")
    }
    index, points = f"{x.index}+{z.index}", add_second_rates(points)
    return Row(index, parameters, points, x.results + z.results, x.sources + z.sources)


def _anticommute(first: Mapping[str, str], second: Mapping[str, str]) -> bool:
    """Return whether two operators, as factors by qubit, are known to anticommute."""
    factors = [(first[qubit], second[qubit]) for qubit in first.keys() & second.keys()]
    return all(a[1:] == b[1:] for a, b in factors) and sum(a != b for a, b in factors) % 2 == 1


def _are_declared(x: Row, z: Row) -> bool:
    """Release 0.4 had no `circuit.basis`, and stored operators that confirm a lone letter."""
    if all(
        BASIS_KEY in row.results[0]["parameters"]
        or row.parameters["circuit.generator"]
        or find_declared_letters(row.parameters["circuit"])
        for row in (x, z)
    ):
        return True
    plans = [row.results[0]["plan"] or {} for row in (x, z)]
    if not all("logical_operators" in plan for plan in plans):
        return True
    is_uncertain = any("?" in text for plan in plans for text in plan["logical_operators"])
    letter_before_word = rf"(?i){LETTER_PATTERN}[-_ ]+[a-z]{{2}}"  # As in `x_checks_first`.
    if is_uncertain and re.search(letter_before_word, x.parameters["circuit"]):
        return False
    first, second = (
        [{f[1:].partition(":")[0]: f for f in text.split()} for text in plan["logical_operators"]]
        for plan in plans
    )
    return any(itertools.starmap(_anticommute, itertools.product(first, second)))


def find_obstacle(x: Row, z: Row) -> str | None:
    """Return why the bases `x` and `z` have no X plus Z, or None if they have one."""
    if not _are_declared(x, z):
        return _UNDECLARED
    if not (x.routing and z.routing):
        keys = (key for key in _FILE_KEYS if key not in _CIRCUIT_KEYS)
        return None if all(x.settings[key] == z.settings[key] for key in keys) else _DIFFERENT_PLANS
    x_plan, z_plan = (row.results[0]["plan"] for row in (x, z))
    if x_plan.get("noiseless_digest", "x") == z_plan.get("noiseless_digest", "z"):
        return _SAME_CIRCUIT
    # The routing of engine 1 does not cover the partition that the planner chose.
    partitions = [plan["partition"] for plan in (x_plan, z_plan) if plan.get("partition")]
    is_same = x.routing == z.routing and partitions[:1] == partitions[-1:]
    return None if is_same else _DIFFERENT_PLANS


def _mask_letters(row: Row, letters: Mapping[int, str]) -> str:
    """Return the circuit's name without those of `letters` that spell the basis of `row`."""
    name, basis = row.parameters["circuit"], row.parameters[BASIS_KEY]
    return "".join("\0" if basis and letters.get(i) == basis else c for i, c in enumerate(name))


def _mask_declared_letters(row: Row) -> str:
    return _mask_letters(row, find_declared_letters(row.parameters["circuit"]))


def _mask_all_letters(row: Row) -> str:
    name = row.parameters["circuit"]
    letters = find_declared_letters(name) | find_other_letters(name)
    if row.parameters[BASIS_KEY] not in letters.values():
        letters = {m.start(): m[1].lower() for m in re.finditer(f"(?i){LETTER_PATTERN}", name)}
    return _mask_letters(row, letters)


def _mask_name(row: Row) -> str:
    """Only `circuit.basis` tells the bases apart if their names lack a letter or have both."""
    name: str = row.parameters["circuit"]
    if "\0" not in (masked := _mask_all_letters(row)):
        return ""
    if find_declared_letters(name) or BASIS_KEY not in row.results[0]["parameters"]:
        return masked
    return re.sub(f"(?i){LETTER_PATTERN}", "\0", name)


def _group_by_name(
    rows: Sequence[Row], mask_name: Callable[[Row], str], ignored_keys: Sequence[str]
) -> list[list[Row]]:
    def identify_row(row: Row) -> Hashable:
        has_values = tuple(row.settings[key] is not None for key in ignored_keys)
        return mask_name(row), has_values, row.identify_settings(ignored_keys)

    return group_by(rows, identify_row)


def _list_undeclared_rows(rows: Sequence[Row]) -> Iterator[Row]:
    """Yield the rows without a basis whose names differ from another row's in a lone x or z."""

    def mask_name(row: Row) -> str:
        return re.sub(f"(?i){LETTER_PATTERN}", "\0", row.parameters["circuit"])

    for group in _group_by_name(rows, mask_name, _FILE_KEYS):
        if len({row.parameters["circuit"].lower() for row in group}) > 1:
            yield from (row for row in group if not row.parameters[BASIS_KEY])


def combine_bases(rows: Sequence[Row]) -> Combination:
    """Pair the rows that have one plan, and differ only in their circuits and `circuit.basis`."""
    unpaired = dict.fromkeys(row for row in rows if row.parameters[BASIS_KEY])
    reasons, combined = dict[Row, str](), []
    # Closest first: each basis may have its own plan file, directory or name.
    masks = (_mask_declared_letters, _mask_all_letters, _mask_name)
    for mask_name, ignored_keys in itertools.product(masks, (_CIRCUIT_KEYS, _FILE_KEYS)):
        for group in _group_by_name([*unpaired], mask_name, ignored_keys):
            by_basis = ([row for row in group if row.parameters[BASIS_KEY] == b] for b in BASES)
            obstacles = {(x, z): find_obstacle(x, z) for x, z in itertools.product(*by_basis)}
            counts = Counter(row for pair in obstacles if not obstacles[pair] for row in pair)
            for (x, z), obstacle in obstacles.items():
                if not obstacle and counts[x] == counts[z] == 1:
                    combined.append(combine_pair(x, z))
                    del unpaired[x], unpaired[z]
                for row in (x, z):
                    reasons[row] = _SEVERAL_CIRCUITS if counts[row] or not obstacle else obstacle
    reasons = {row: reasons[row] for row in unpaired if row in reasons}
    others = [row for row in rows if row in unpaired or not row.parameters[BASIS_KEY]]
    reasons |= dict.fromkeys(_list_undeclared_rows(others), _UNDECLARED)
    omissions = {reasons[group[0]]: group for group in group_by(reasons, reasons.get)}
    return Combination(sorted(combined, key=lambda row: row.results[0]["index"]), omissions)
