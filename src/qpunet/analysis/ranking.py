"""Ranks one group of cuts, and says what the ranking proves."""

import bisect
import math
from collections.abc import Iterable, Mapping, Sequence

from qpunet.analysis.formatting import format_cpu_time, format_list
from qpunet.analysis.identity import Result
from qpunet.analysis.rows import COST_METRICS, Point, Row
from qpunet.spec.aliases import Document
from qpunet.spec.configuration import DEFAULT_PRECISION
from qpunet.spec.estimates import needs_estimate, predict_estimate_cpu_seconds
from qpunet.spec.states import ACTIVE_STATES

_PREDICTION_RESOLUTION = 1.3
"""Two predictions within this ratio tie. Others can still be in the wrong order."""


def are_distinguishable(first: Point, second: Point) -> bool:
    """Return whether the 95% interval of the difference of two rates excludes zero.

    The interval combines both rates' own intervals in quadrature (Newcombe's method). Shared waits
    correlate two rates positively, which only makes their difference more precise.
    """
    lower, higher = sorted((first, second))
    margin = math.hypot(lower.high - lower.value, higher.value - higher.low)
    return higher.value - lower.value > margin


def _score_row(row: Row) -> tuple[float, float]:
    """Without errors, a row counts at its prediction, but at no more than a tenth of its bound.

    That is below the rate of one error in as many shots, so a prediction never outranks a count.
    """
    predicted = row.points["predicted"].value if "predicted" in row.points else math.inf
    if (point := row.measured_point) is None:
        return predicted, predicted
    return point.value or min(predicted, point.high / 10), predicted


def _score_metric(row: Row, metric: str) -> tuple[float, ...]:
    """The measured rates have the ranking's own score, so a chart's front is the table's."""
    if metric in ("rate", "round_rate", "impossible"):
        return _score_row(row)
    value = row.points[metric].value
    return (value, *_score_row(row)) if metric.startswith("sampled_") else (value,)


def _find_pareto_fronts(scored: Iterable[tuple[tuple[float, ...], Row]]) -> Document:
    """Return, for each cost and by rising cost, the rows that no other beats in score and cost."""
    entries = list(scored)
    fronts = {}
    for metric in COST_METRICS:
        points = ((r.points[metric].value, s, r.index) for s, r in entries if metric in r.points)
        front: list[tuple[float, tuple[float, ...], int | str]] = []
        for point in sorted(points):
            if not front or point[1] < front[-1][1] or point[:2] == front[-1][:2]:
                front.append(point)
        fronts[metric] = [index for _, _, index in front]
    return fronts


def _list_indices(rows: Sequence[Row]) -> str:
    return format_list([f"#{row.index}" for row in rows])


def _lacks_estimate(result: Result) -> bool:
    if result["logical_error_rate"] is None or result["state"] != "completed":
        return False
    kept_shots = result["committed_shots"] - result["discards"]
    is_unattempted = (result.get("estimate") or {}).get("state") in (None, "cancelled")
    return is_unattempted and needs_estimate(result["errors"], kept_shots, DEFAULT_PRECISION)


def describe_estimate_command(results: Iterable[Result], sweep_argument: str | None) -> str:
    """Return how to get estimates for all of `results`, and their expected cost."""
    seconds = sum(
        predict_estimate_cpu_seconds(
            result["plan"],
            result["logical_error_rate"] or result.get("predicted_error_rate"),
            DEFAULT_PRECISION,
        )
        for result in filter(_lacks_estimate, results)
    )
    action = "add `[estimate]` to the sweep file"
    if sweep_argument:
        action = f"run `qpunet estimate {sweep_argument}`"
    return f"{action} (about {format_cpu_time(seconds)} for the sweep)"


def _is_active(result: Mapping[str, object] | None) -> bool:
    return bool(result and result["state"] in ACTIVE_STATES)


def _describe_measurements(ranked: Sequence[Row], tied: Sequence[Row], estimate_hint: str) -> str:
    best = ranked[0]
    point = best.points.get("rate")
    results = [result for row in ranked for result in row.sources]
    is_partial = any(_is_active(result) or _is_active(result.get("estimate")) for result in results)
    subject = f"{'So far, ' * is_partial}#{best.index}"
    if not tied:
        quantity = "share of impossible shots"
        if point:
            quantity = f"{'estimated ' * point.is_estimated}error rate"
        return f"{subject} has the lowest {quantity}, by more than sampling error."
    limit = "the estimates' precision" if point and point.is_estimated else "the shots taken"
    sentences = [f"{subject} cannot be told apart from {_list_indices(tied)} at {limit}."]
    if point and not point.value and "predicted" in best.points:
        sentences.append("Cuts with zero errors are ordered by their predicted error rate.")
    if any(_lacks_estimate(result) for row in (best, *tied) for result in row.results):
        sentences.append(f"To settle it, {estimate_hint}.")
    return " ".join(sentences)


def _describe_predictions(best: Row, tied: Sequence[Row]) -> str:
    if tied:
        return (
            f"The predicted error rates of {_list_indices([best, *tied])} are too close to order."
        )
    return (
        f"#{best.index} has the lowest predicted error rate. No rate is measured. "
        "Predictions can misorder cuts, so run the sweep before you choose."
    )


def _are_tied(best: Row, other: Row) -> bool:
    if best.measured_point and other.measured_point:
        return not are_distinguishable(best.measured_point, other.measured_point)
    return (
        other.points["predicted"].value <= best.points["predicted"].value * _PREDICTION_RESOLUTION
    )


def _get_rank_order(row: Row) -> tuple[object, ...]:
    """Of equal scores, the tighter interval leads, so that the order of rows decides no tie."""
    return _score_row(row), row.measured_point.width if row.measured_point else ()


def _describe_excluded_rows(best: Row, excluded_rows: Iterable[Row]) -> str:
    better = [
        row
        for row in excluded_rows
        if bool(row.measured_point) == bool(best.measured_point)
        and _score_row(row) < _score_row(best)
        and not _are_tied(row, best)
    ]
    better.sort(key=lambda row: (_score_row(row), row.index))
    if not better:
        return ""
    quantity = "rate" if best.measured_point else "predicted rate"
    return f"Outside this table, the {quantity} is lower for {_list_indices(better)}."


def rank_group(
    rows: Sequence[Row], estimate_hint: str, excluded_rows: Iterable[Row] = ()
) -> Document:
    """Return the ranking fields of a comparison's group.

    Rows are ranked by their measured rates, or by their predictions while none has one. The
    verdict also names those of `excluded_rows` that beat the group's best row.
    """
    cuts = [row for row in rows if all(result["state"] != "refused" for result in row.results)]
    measured = [row for row in cuts if row.measured_point]
    ranked = sorted(measured or [r for r in cuts if "predicted" in r.points], key=_get_rank_order)
    scores, ranking = [*map(_score_row, ranked)], {row.index: None for row in ranked}
    identical = [r for r in ranked if r.identity.experiment == ranked[0].identity.experiment]
    tied = [row for row in ranked if row not in identical and _are_tied(ranked[0], row)]
    is_sampling = measured or any(_is_active(r) for row in cuts for r in row.results)
    missing = [r for r in cuts if not (r.measured_point if is_sampling else r.index in ranking)]
    sentences, winner = [], None
    if len(cuts) > 1 and missing:
        sentences.append(
            f"No winner: there are no shots of {_list_indices(missing)}."
            if is_sampling
            else f"No winner: there is no reliable prediction for {_list_indices(missing)}. "
            "Run the sweep to compare the cuts."
        )
    elif len(identical) < len(ranked):
        winner = None if tied else ranked[0].index
        sentences += [
            _describe_measurements(ranked, tied, estimate_hint)
            if measured
            else _describe_predictions(ranked[0], tied),
            _describe_excluded_rows(ranked[0], excluded_rows),
        ]
    if len(identical) > 1:
        sentences.append(f"{_list_indices(identical)} have the same plan.")
    metrics = dict.fromkeys(m for row in cuts for m in row.points if m not in COST_METRICS)
    return {
        "ranking": list(ranking),
        "ranks": [bisect.bisect_left(scores, score) + 1 for score in scores],
        "unranked": [row.index for row in rows if row.index not in ranking],
        "tied_with_best": [row.index for row in tied],
        "winner": winner,
        "verdict": " ".join(filter(None, sentences)),
        "pareto_fronts": _find_pareto_fronts(zip(scores, ranked, strict=True)),
        "pareto_fronts_by_metric": {
            metric: _find_pareto_fronts(
                (_score_metric(row, metric), row) for row in cuts if metric in row.points
            )
            for metric in metrics
        },
    }
