"""The document of `qpunet fit`. The terminal, the report and the dashboard only display it.

It names results by their parameters and never by index, so it is the same however they were filed.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from qpunet.analysis.bases import Combination
from qpunet.analysis.curves import CurveFamily, Omission, list_curve_families
from qpunet.analysis.fitting import fit_suppression_factor, fit_threshold
from qpunet.analysis.formatting import format_list, format_parameter, make_printable
from qpunet.analysis.keys import DISTANCE_KEY, ENGINE_KEY, VARIANT_KEY
from qpunet.analysis.naming import describe_rows, get_natural_order, list_varying_keys
from qpunet.analysis.plan_changes import list_plan_changes
from qpunet.analysis.rows import Row, group_by, group_rows, is_function
from qpunet.analysis.saturation import get_displayed_points, is_saturated
from qpunet.analysis.slopes import ASSUMED_SCATTER
from qpunet.spec.aliases import Document
from qpunet.spec.series import CONTINUOUS_KEYS

_NO_ROUNDS_REASON = "the circuit's file has no `rounds`"


def _encode_x(x: float | None) -> float | str | None:
    return "inf" if x == math.inf else x


def _list_seeds(row: Row) -> list[int]:
    values = (result["parameters"]["seed"] for result in row.results)
    return sorted({s for value in values for s in (value if isinstance(value, list) else [value])})


def _is_pooled(row: Row) -> bool:
    return any(isinstance(result["parameters"]["seed"], list) for result in row.results)


def _describe_points(rows: Iterable[Row], keys: Sequence[str]) -> tuple[list[str], str]:
    """Return the values of `keys` for each row, and a summary, in which a full grid is one item."""
    names = {describe_rows([row], keys): row for row in rows}
    ordered = sorted(names, key=get_natural_order)
    counts = (len({str(row.parameters.get(key)) for row in names.values()}) for key in keys)
    if math.prod(counts) == len(names):
        return ordered, describe_rows([names[name] for name in ordered], keys)
    return ordered, format_list(ordered, "; ")


def _list_omissions(omissions: Sequence[Omission], keys: Sequence[str]) -> list[Document]:
    """Return an entry for each reason, with the parameters of each row that it applies to."""
    entries = []
    for group in group_by(sorted(omissions, key=lambda o: o.reason), lambda o: o.reason):
        rows = {row for omission in group for row in omission.rows}
        parts = group_rows(
            sorted(rows, key=lambda r: r.settings[DISTANCE_KEY] or 0), [DISTANCE_KEY]
        )
        names, summaries = zip(*(_describe_points(part, keys) for part in parts), strict=True)
        reason = make_printable(group[0].reason)
        note = f"Left out ({reason}): {'; '.join(summaries) or 'the only configuration'}."
        entries.append(
            {"reason": reason, "configurations": [*itertools.chain(*names)], "note": note}
        )
    return entries


def _find_unusable_rows(rows: Sequence[Row], metric: str) -> Iterator[Omission]:
    for row in rows:
        if (point := row.points.get("rate")) is None:
            states = {result["state"] for result in row.results} - {"completed"}
            yield Omission([row], ", ".join(["no error rate", *sorted(states)]))
        elif not point.low:
            yield Omission([row], "no errors")
        elif is_saturated(row, metric):
            yield Omission([row], "saturated: an observable is as wrong as a random one")


def _find_varying_values(family: CurveFamily) -> tuple[Document, Document]:
    """Return the values of each key that follows the distance, and of each other varying key."""
    rows = family.list_rows()
    with_distance, with_x = {}, {}
    for key in list_varying_keys(rows):
        if key in (DISTANCE_KEY, family.x_key, "label", VARIANT_KEY):
            continue
        pairs = [(row.settings[DISTANCE_KEY], row.parameters.get(key)) for row in rows]
        if is_function(pairs):
            with_distance[key] = [*map(dict(pairs).get, family.distances)]
        else:
            with_x[key] = [*{str(value): value for _, value in pairs}.values()]
    return with_distance, with_x


def _describe_values(values: Document) -> str:
    return "; ".join(
        f"{key} = {format_list([format_parameter(key, value) for value in values[key]])}"
        for key in values
    )


def _list_notes(family: CurveFamily, fit: Document, point_keys: Sequence[str]) -> Iterator[str]:
    rows = family.list_rows()
    if values := fit["varies_with_distance"]:
        yield f"Varies with the distance: {_describe_values(values)}."
    if values := fit["varies_with_x"]:
        yield f"Varies with {family.x_key}: {_describe_values(values)}."
    for group in group_by(filter(_is_pooled, rows), lambda row: tuple(_list_seeds(row))):
        _, points = _describe_points(group, point_keys)
        seeds = format_list([*map(str, _list_seeds(group[0]))])
        yield f"Pooled seeds {seeds} at {'every point' if len(group) == len(rows) else points}."
    yield from (entry["note"] for entry in fit["left_out"])
    if family.x_key and family.x_key in CONTINUOUS_KEYS:
        by_distance = sorted(rows, key=lambda row: row.settings[DISTANCE_KEY])
        for curve in group_rows(by_distance, [DISTANCE_KEY]):
            if changes := [*map(str, list_plan_changes(curve, family.x_key))]:
                distance = curve[0].settings[DISTANCE_KEY]
                yield f"The plan of distance {distance} changes {format_list(changes)}."
    if any(factor["scatter"] is None for factor in fit["suppression_factors"]):
        yield (
            "Two distances cannot show the scatter between cuts, so an interval from two assumes "
            f"the largest known, a factor of {math.exp(ASSUMED_SCATTER):.1f}."
        )


def _fit_family(family: CurveFamily) -> Document:
    rows = family.list_rows()
    has_rounds = all(row.settings["circuit.rounds"] for row in rows)
    metric = "round_rate" if has_rounds else "rate"
    threshold, reason = fit_threshold(family, "rate")
    round_threshold, round_reason = (
        fit_threshold(family, metric) if has_rounds else (None, _NO_ROUNDS_REASON)
    )
    with_distance, with_x = _find_varying_values(family)
    point_keys = [DISTANCE_KEY, *filter(None, [family.x_key])]
    fit = {
        "label": family.label,
        "parameters": family.parameters,
        ENGINE_KEY: rows[0].settings[ENGINE_KEY],
        "x_key": family.x_key,
        "distances": family.distances,
        "threshold": threshold,
        "reason": reason,
        "threshold_per_round": round_threshold,
        "reason_per_round": round_reason,
        "is_per_round": has_rounds,
        "suppression_factors": [
            {"x": _encode_x(x), **factor}
            for x, by_distance in family.rows.items()
            if (factor := fit_suppression_factor(by_distance, metric))
        ],
        "points": [
            {
                "x": _encode_x(x),
                "distance": distance,
                "rate": list(get_displayed_points(row)[metric]) if metric in row.points else None,
                "committed_shots": min(result["committed_shots"] for result in row.results),
                "seeds": _list_seeds(row),
            }
            for x, by_distance in family.rows.items()
            for distance, row in by_distance.items()
        ],
        "varies_with_distance": with_distance,
        "varies_with_x": with_x,
        "left_out": _list_omissions([*_find_unusable_rows(rows, metric)], point_keys),
    }
    return fit | {"notes": [*_list_notes(family, fit, point_keys)]}


def fit_rows(
    rows: Sequence[Row], combination: Combination, **options: Any
) -> tuple[Document, list[list[int | str]]]:
    """Return the document of `Results.fit` with its `options`, and the row indices of each fit."""
    families, omissions = list_curve_families(rows, combination, **options)
    keys = [key for key in list_varying_keys(rows) if key != "label"] if omissions else []
    document = {"fits": [*map(_fit_family, families)], "left_out": _list_omissions(omissions, keys)}
    return document, [[row.index for row in family.list_rows()] for family in families]
