"""Error rates by code distance, with their fits, as tables for a terminal or a notebook."""

import math
from collections.abc import Iterator

from rich.console import Group, RenderableType
from rich.text import Text

from qpunet.analysis.formatting import (
    MISSING,
    format_parameter,
    is_time_key,
    make_printable,
    shorten_key,
)
from qpunet.analysis.rows import Point, group_by
from qpunet.analysis.tables import build_table, format_point
from qpunet.spec.aliases import Document

_WIDE_INTERVAL_RATIO = 100
_LEGEND = (
    "Brackets and +- give 95% intervals. <, >: a bound. est.: estimated, not sampled.\n"
    "suppression: the factor by which the rate falls when the distance grows by 2.\n"
    "A fit's interval includes the scatter between the cuts of different distances."
)


def _format_fitted_value(figure: Document | None, interval: str = "confidence_interval") -> str:
    """Show the digits that the interval resolves."""
    if figure is None:
        return MISSING
    value, (low, high) = figure["value"], figure[interval]
    if high > _WIDE_INTERVAL_RATIO * low:
        return f"{value:.2g} ({low:.2g}..{high:.2g})"
    decimals = max(1 - math.floor(math.log10(min(high - low, value) or value)), 0)
    return f"{value:.{decimals}f} ({low:.{decimals}f}..{high:.{decimals}f})"


def _format_cell(entry: Document) -> str:
    point = entry["rate"] and Point(*entry["rate"])
    if point is None or not point.value or point.is_lower_bound:
        return format_point(point)
    return f"{format_point(point)} +-{(point.high - point.low) / 2 / point.value:.0%}"


def _mark_estimates(points: list[Document]) -> str:
    """A point whose interval starts at zero is in no fit."""
    rates = (Point(*point["rate"]) for point in points if point["rate"])
    return "est. " * any(rate.is_estimated and rate.low > 0 for rate in rates)


def _describe_thresholds(fit: Document) -> Iterator[str]:
    mark = _mark_estimates(fit["points"])
    x_unit = " s" if is_time_key(fit["x_key"]) else ""
    for unit, suffix in (("shot", ""), ("round", "_per_round"))[: 1 + fit["is_per_round"]]:
        if threshold := fit[f"threshold{suffix}"]:
            yield (
                f"Threshold of the rate per {unit}: {fit['x_key']} = {mark}"
                f"{_format_fitted_value(threshold)}{x_unit}; with sampling error alone, "
                f"{_format_fitted_value(threshold, 'sampling_interval')}{x_unit}."
            )
        else:
            yield f"No threshold of the rate per {unit}: {fit[f'reason{suffix}']}."


def _build_fit(fit: Document) -> Iterator[RenderableType]:
    factors = {factor["x"]: factor for factor in fit["suppression_factors"]}
    x_key, unit = fit["x_key"], "round" if fit["is_per_round"] else "shot"

    def format_cells(points: list[Document]) -> list[str]:
        cells = {point["distance"]: _format_cell(point) for point in points}
        factor = factors.get(points[0]["x"])
        return [
            format_parameter(x_key, points[0]["x"]) if x_key else "",
            *(cells.get(distance, MISSING) for distance in fit["distances"]),
            _mark_estimates(points) * bool(factor) + _format_fitted_value(factor),
            _format_fitted_value(factor, "sampling_interval"),
        ]

    if fit["label"]:
        yield Text(make_printable(fit["label"]), style="bold")
    counts = sorted(point["committed_shots"] for point in fit["points"])
    shots = " to ".join(f"{count:,}" for count in dict.fromkeys([counts[0], counts[-1]]))
    yield Text(f"Logical error rate per {unit}; {shots} committed shots each")
    distances = (f"d={distance}" for distance in fit["distances"])
    headers = [
        shorten_key(x_key or ""),
        *distances,
        f"suppression per {unit}",
        "sampling error alone",
    ]
    yield build_table(headers, map(format_cells, group_by(fit["points"], lambda p: p["x"])))
    if x_key:
        yield from map(Text, _describe_thresholds(fit))
    yield from map(Text, [*fit["notes"], ""])


def build_curve_tables(document: Document) -> RenderableType:
    """Return the `fits` of `document` with their rates by distance, and its `left_out`."""
    parts = (part for fit in document["fits"] for part in _build_fit(fit))
    notes = (Text(entry["note"]) for entry in document["left_out"])
    return Group(*parts, *notes, Text(_LEGEND, style="dim"))
