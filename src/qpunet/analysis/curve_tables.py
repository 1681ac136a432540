"""Error rates by code distance, with their fits, as tables for a terminal or a notebook."""

import math
from collections.abc import Iterator, Mapping, Sequence

from rich.console import Group, RenderableType
from rich.text import Text

from qpunet.analysis.curves import CurveFamily
from qpunet.analysis.fitting import fit_family
from qpunet.analysis.formatting import MISSING, format_parameter, make_printable, shorten_key
from qpunet.analysis.rows import Point, Row
from qpunet.analysis.tables import build_table, format_point
from qpunet.spec.aliases import Document

_LEGEND = (
    "Brackets and +- give 95% intervals. <: an upper bound. est.: estimated, not sampled.\n"
    "suppression: the factor by which the rate falls when the distance grows by 2."
)


def _format_fitted_value(figure: Document | None) -> str:
    """Show the digits that the interval resolves."""
    if figure is None:
        return MISSING
    value, (low, high) = figure["value"], figure["confidence_interval"]
    decimals = max(1 - math.floor(math.log10(min(high - low, value) or value)), 0)
    return f"{value:.{decimals}f} ({low:.{decimals}f}..{high:.{decimals}f})"


def _format_cell(point: Point | None) -> str:
    if point is None or not point.value:
        return format_point(point)
    return f"{format_point(point)} +-{(point.high - point.low) / 2 / point.value:.0%}"


def describe_threshold(fit: Document) -> str:
    """Return the thresholds of one entry of a fit's `fits`, or why there is none."""
    sentences = [
        f"Threshold of the rate per {unit}: {fit['x_key']} = {_format_fitted_value(fit[key])}."
        for unit, key in (("shot", "threshold"), ("round", "threshold_per_round"))
        if fit[key]
    ]
    if fit["reason"]:
        sentences.insert(0, f"No threshold of the rate per shot: {fit['reason']}.")
    return "\n".join(sentences)


def _describe_shots(rows: Sequence[Row]) -> str:
    counts = sorted({result["committed_shots"] for row in rows for result in row.results})
    return " to ".join(f"{count:,}" for count in dict.fromkeys([counts[0], counts[-1]]))


def _build_family(family: CurveFamily) -> Iterator[RenderableType]:
    fit = fit_family(family)
    factors = {factor["x"]: factor for factor in fit["suppression_factors"]}
    rows = family.list_rows()
    has_rounds = all(result["rounds"] for row in rows for result in row.results)
    metric, unit = ("round_rate", "round") if has_rounds else ("rate", "shot")

    def format_cells(x: float | None, by_distance: Mapping[int, Row]) -> list[str]:
        points = {distance: row.points.get(metric) for distance, row in by_distance.items()}
        return [
            format_parameter(family.x_key, x) if family.x_key else "",
            *(_format_cell(points.get(distance)) for distance in family.distances),
            _format_fitted_value(factors.get(x)),
        ]

    if family.label:
        yield Text(make_printable(family.label), style="bold")
    yield Text(f"Logical error rate per {unit}; {_describe_shots(rows)} committed shots each")
    headers = [
        shorten_key(family.x_key or ""),
        *(f"d={d}" for d in family.distances),
        "suppression",
    ]
    yield build_table(headers, (format_cells(*entry) for entry in family.rows.items()))
    yield Text(f"{describe_threshold(fit)}\n" if family.x_key else "")


def build_curve_tables(families: Sequence[CurveFamily]) -> RenderableType:
    """Return each family's rates by distance, its suppression factors and its threshold."""
    parts = (part for family in families for part in _build_family(family))
    return Group(*parts, Text(_LEGEND, style="dim"))
