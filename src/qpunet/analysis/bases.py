"""Combines an experiment's X and Z bases into the probability of either logical error."""

import functools
import itertools
import math
import re
from collections.abc import Hashable, Iterator, Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

from qpunet.analysis.keys import DIGEST_KEYS, USED_DECODER_KEY
from qpunet.analysis.rows import COST_METRICS, LABEL_SEPARATOR, Point, Row, group_by
from qpunet.spec.aliases import Document

_BASIS_LETTER = re.compile(r"(?<![a-z])[xz](?![a-z])(?!(?<=\d.)\d)", re.IGNORECASE)
"""The basis in a circuit's name, as in `rotated_memory_x` or `Z_d5.stim`, but not in `3x3`."""

AMBIGUOUS_BASIS_REASON = (
    "a letter of the circuits' names could be the basis, but the names and the observables do not "
    "confirm it; name the bases as in `basis_x`"
)
_COMBINED_BASIS = "x+z"
_CIRCUIT_KEYS = ("circuit.generator", "circuit.digest")
_FILE_KEYS = (*_CIRCUIT_KEYS, *DIGEST_KEYS.values())


class _Role(IntEnum):
    """What a neighbouring word says about a letter, by rising evidence that it is the basis."""

    NOISE = 0
    BEFORE_NOISE_STRENGTH = 1
    UNKNOWN = 2
    BASIS = 3


_WORD_ROLES = dict.fromkeys(("basis", "mem", "memory"), _Role.BASIS)
_WORD_ROLES |= dict.fromkeys(("bias", "biased", "noise"), _Role.NOISE)


class _Letter(NamedTuple):
    """A lone x or z at `offset` in a circuit's name. The greatest is the likeliest basis."""

    role: _Role
    offset: int


class _Content(NamedTuple):
    """The `noiseless_digest` and `logical_operators` of a plan. Releases up to 0.3.0 have none."""

    digest: str | None
    operators: tuple[str, ...] | None

    @property
    def is_certain(self) -> bool:
        """Whether no change of local bases alters `operators`. Others can only rule out a pair."""
        return not any("?" in text for text in self.operators or ())


class Combination(NamedTuple):
    """The rows of X plus Z, and the pairs of bases that have none.

    Attributes:
        mismatches: the pairs whose plans differ.
        ambiguous_rows: the rows that may or may not be each other's bases.
    """

    rows: list[Row]
    mismatches: list[tuple[Row, Row]]
    ambiguous_rows: list[Row]


@functools.lru_cache(maxsize=4096)
def _find_basis_letters(name: str) -> tuple[_Letter, ...]:
    """Return the letters of `name`, each with the role of the word before it, or else after it.

    In `z_memory_x_noise`, where each letter has a word after it, that word gives the role.
    """
    letters: list[_Letter] = []
    matches = [*_BASIS_LETTER.finditer(name)]
    shared_role = None
    for match, following in itertools.zip_longest(matches, matches[1:]):
        offset = match.start()
        suffix = name[offset + 1 :].lower().lstrip("_- ")
        before = _WORD_ROLES.get(re.split("[^a-z]", name[:offset].lower().rstrip("_-= ."))[-1])
        after = _WORD_ROLES.get(re.split("[^a-z]", suffix)[0])
        if shared_role is not None and after not in (None, shared_role):
            before = None
        elif shared_role is _Role.NOISE:
            letters[-1] = letters[-1]._replace(role=_Role.UNKNOWN)
        if re.match(r"noise[-_= .]*p?\d", suffix):
            after = _Role.BEFORE_NOISE_STRENGTH
        role = next(role for role in (before, after, _Role.UNKNOWN) if role is not None)
        letters.append(_Letter(role, offset))
        between = name[offset + 1 : following.start()] if following and before is None else ""
        shared_role = _WORD_ROLES.get(between.lower().strip("_-= ."))
    return tuple(letters)


def get_basis(row: Row) -> str:
    """Return "x", "z", "x+z", or "" for a circuit whose name has no basis."""
    if len(row.results) > 1:
        return _COMBINED_BASIS
    name: str = row.parameters["circuit"]
    letters = _find_basis_letters(name)
    return name[max(letters).offset].lower() if letters else ""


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


def _list_pairs(
    bases: Mapping[Row, _Letter], ignored_keys: Sequence[str], min_role: _Role | None
) -> Iterator[tuple[Row, Row]]:
    """Yield rows whose names differ in the basis, and else only in letters from `min_role` on."""

    def identify_row(row: Row) -> Hashable:
        offsets = [
            letter.offset
            for letter in _find_basis_letters(row.parameters["circuit"])
            if letter == bases[row] or (min_role is not None and letter.role >= min_role)
        ]
        return _identify_pair(row, ignored_keys, offsets)

    for group in group_by(bases, identify_row):
        x_rows, z_rows = (
            [row for row in group if row.parameters["circuit"][bases[row].offset] in letters]
            for letters in ("xX", "zZ")
        )
        for x, z in itertools.product(x_rows, z_rows):
            letters = zip(*(row.parameters["circuit"].lower() for row in (x, z)), strict=True)
            if ("z", "x") not in letters:
                yield x, z


def _have_same_plan(x: Row, z: Row) -> bool:
    """The routing of engine 1 does not cover the partition that the planner chose."""
    x_partition, z_partition = (row.results[0]["plan"].get("partition") for row in (x, z))
    return x.routing == z.routing and (x_partition or z_partition) == (z_partition or x_partition)


def combine_pair(x: Row, z: Row) -> Row | None:
    """Return X plus Z of the planned bases `x` and `z`, or None if their plans differ."""
    return _combine_rows(x, z) if _have_same_plan(x, z) else None


def _find_counterparts(rows: Sequence[Row]) -> dict[Row, dict[_Letter, list[Row]]]:
    """Return, for each letter of each row, the rows whose names differ in that letter alone."""
    entries = [(r, letter) for r in rows for letter in _find_basis_letters(r.parameters["circuit"])]
    counterparts: dict[Row, dict[_Letter, list[Row]]] = {row: {} for row, _ in entries}
    for group in group_by(entries, lambda e: _identify_pair(e[0], _FILE_KEYS, [e[1].offset])):
        is_x = {row: row.parameters["circuit"][letter.offset] in "xX" for row, letter in group}
        others = {value: [row for row in is_x if is_x[row] != value] for value in (False, True)}
        for row, letter in group:
            counterparts[row][letter] = others[is_x[row]]
    return counterparts


def _anticommute(first: Mapping[str, str], second: Mapping[str, str]) -> bool:
    """Return whether two operators, as factors by qubit, are known to anticommute."""
    factors = [(first[qubit], second[qubit]) for qubit in first.keys() & second.keys()]
    return all(a[1:] == b[1:] for a, b in factors) and sum(a != b for a, b in factors) % 2 == 1


@functools.lru_cache(maxsize=4096)
def _have_conjugate_observables(*contents: _Content) -> bool:
    """Return whether a logical operator of one circuit anticommutes with one of the other."""
    first, second = (
        [{f[1:].partition(":")[0]: f for f in text.split()} for text in content.operators or ()]
        for content in contents
    )
    return any(itertools.starmap(_anticommute, itertools.product(first, second)))


def _declares_basis(row: Row) -> bool:
    """Return whether `row` is a generator's, or one letter of its name can only be the basis."""
    name = row.parameters["circuit"].lower()
    offsets = [letter.offset for letter in _find_basis_letters(name) if letter.role == _Role.BASIS]
    if len({name[offset] for offset in offsets}) == 1:
        return any(
            name[:offset].rstrip("_-= .").endswith("basis")
            or not re.match(r"[-_ ]*(noise|bias)", name[offset + 1 :])
            for offset in offsets
        )
    return bool(row.parameters["circuit.generator"])


def _is_denied_by_name(name: str, letter: _Letter) -> bool:
    """Return whether `name` rules out `letter`, as `basis_z_x`, `z_d3_bias_x` and `x_noise` do.

    In `z_biased_x`, the word can describe either letter.
    """
    best = max(_find_basis_letters(name))
    if best.role == _Role.BASIS or letter.role >= _Role.UNKNOWN:
        return letter.role < best.role
    if re.fullmatch(r"[-_ ]noise(\.[a-z]+)?", name[letter.offset + 1 :].lower()):
        return True
    between = name[best.offset + 1 : letter.offset].lower().strip("_-= .")
    return best.role == _Role.UNKNOWN and between not in _WORD_ROLES


def _differ_before_word(x: Row, z: Row) -> bool:
    """Return whether a word follows a letter in which the names differ, as in `x_checks_first`."""
    x_name, z_name = (row.parameters["circuit"].lower() for row in (x, z))
    matches = re.finditer(r"x(?=[-_ ]+[a-z]{2})", x_name)
    return any(z_name.startswith("z", match.start()) for match in matches)


def _choose_basis(
    row: Row, counterparts: Mapping[_Letter, Sequence[Row]], contents: Mapping[Row, _Content]
) -> tuple[_Letter | None, list[Row]]:
    """Return the basis letter of `row`, and the rows that it may otherwise pair with."""
    confirmed = [
        letter
        for letter, others in counterparts.items()
        if contents[row].is_certain
        and not _is_denied_by_name(row.parameters["circuit"], letter)
        and any(_have_conjugate_observables(contents[row], contents[other]) for other in others)
    ]
    if len(confirmed) == 1:
        return confirmed[0], []
    digest = contents[row].digest
    candidates = {
        letter: others
        for letter, others in counterparts.items()
        if not (digest and any(contents[other].digest == digest for other in others))
    }
    if not candidates:
        best = max(counterparts)
        return None, [*counterparts[best]] if best.role >= _Role.UNKNOWN else []
    best = max(candidates)
    varying = [
        letter
        for letter, others in candidates.items()
        if others and (best.role < _Role.BASIS or letter.role == _Role.BASIS)
    ]
    rivals = [
        other
        for letter in varying
        if letter != best and (letter.role == best.role or best not in varying)
        for other in candidates[letter]
        if not (row.routing and other.routing) or _have_same_plan(row, other)
    ]
    if best.role == _Role.NOISE or (rivals and best in varying):
        return None, [*rivals, *candidates[best]]
    return best, rivals


def combine_bases(
    rows: Sequence[Row], descriptions: Mapping[str, Document] | None = None
) -> Combination:
    """Pair the rows that have one plan, and differ only in the x and z of their circuits' names.

    Args:
        descriptions: the `describe_basis` of each `circuit.digest`, for rows without a plan.
    """
    contents = {}
    for row in rows:
        description = (descriptions or {}).get(row.parameters["circuit.digest"], {})
        plan = row.results[0]["plan"] or description
        operators = tuple(plan["logical_operators"]) if "logical_operators" in plan else None
        contents[row] = _Content(plan.get("noiseless_digest"), operators)
    unpaired: dict[Row, _Letter] = {}
    possible_pairs, pairs = [], []
    for row, counterparts in _find_counterparts(rows).items():
        basis, rivals = _choose_basis(row, counterparts, contents)
        unpaired |= {row: basis} if basis else {}
        possible_pairs += [(row, rival) for rival in rivals]

    def list_pairs(
        bases: Mapping[Row, _Letter], ignored_keys: Sequence[str], min_role: _Role | None
    ) -> list[tuple[Row, Row]]:
        named = _list_pairs(bases, ignored_keys, min_role)
        return [
            (x, z)
            for x, z in named
            if not contents[x].digest or contents[x].digest != contents[z].digest
        ]

    def is_confirmed(x: Row, z: Row) -> bool:
        if contents[x].operators is None or contents[z].operators is None:
            return True
        if _declares_basis(x) and _declares_basis(z):
            return True
        if not (contents[x].is_certain and contents[z].is_certain) and _differ_before_word(x, z):
            return False
        return _have_conjugate_observables(contents[x], contents[z])

    # Closest first: each basis may have its own plan file, and its own directory.
    for min_role in (None, _Role.BEFORE_NOISE_STRENGTH):
        for ignored_keys in (_CIRCUIT_KEYS, _FILE_KEYS):
            for x, z in list_pairs(unpaired, ignored_keys, min_role):
                is_planned = x.routing and z.routing
                is_match = _have_same_plan(x, z) if is_planned else ignored_keys is _CIRCUIT_KEYS
                if not is_confirmed(x, z):
                    possible_pairs.append((x, z))
                elif is_match and x in unpaired and z in unpaired:
                    del unpaired[x], unpaired[z]
                    pairs.append((x, z))
    remaining_pairs = list_pairs(unpaired, _FILE_KEYS, _Role.BEFORE_NOISE_STRENGTH)
    mismatches = [pair for pair in remaining_pairs if is_confirmed(*pair)]
    reported = {row for pair in (*pairs, *mismatches) for row in pair}
    unmarked = {
        row: max(letters)
        for row in rows
        if (letters := _find_basis_letters(row.parameters["circuit"]))
        and max(letters).role < _Role.BASIS
    }
    possible_pairs += list_pairs(unmarked, _FILE_KEYS, _Role.NOISE)
    ambiguous = {row for pair in possible_pairs if reported.isdisjoint(pair) for row in pair}
    combined = [_combine_rows(*pair) for pair in sorted(pairs, key=lambda pair: pair[0].index)]
    return Combination(combined, mismatches, [row for row in rows if row in ambiguous])
