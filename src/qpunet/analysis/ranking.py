"""Ranks one group of cuts, and says what the ranking proves.

A cut without errors can beat others, but is on no Pareto front. The verdict advises `qpunet
estimate` only if estimates at the default precision can separate the best cut from every tied one,
and never for a result that already had an estimate. Where pairs are erased or late, the ranks stay
those per shot, and the verdict names the cuts that beat the first one per second.
"""

import bisect
import math
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence

from qpunet.analysis.estimate_advice import can_estimates_separate
from qpunet.analysis.keys import BASIS_KEY
from qpunet.analysis.naming import format_indices
from qpunet.analysis.rows import (
    COST_METRICS,
    ERASED_METRIC,
    Point,
    Row,
    are_distinguishable,
    has_erasures,
)
from qpunet.analysis.saturation import get_displayed_points, is_saturated
from qpunet.spec.aliases import Document
from qpunet.spec.bases import BASES
from qpunet.spec.states import ACTIVE_STATES

_PREDICTION_RESOLUTION = 3
"""Two predictions within this ratio tie, since their cuts can be in the other order."""


def _score_point(point: Point) -> float:
    """Without errors, a rate counts at a tenth of its bound: below one error in as many shots."""
    return point.value or point.high / 10


def _score_row(row: Row) -> float:
    """Return the measured rate, or the prediction of a row that has none."""
    point = row.measured_point or row.points.get("predicted")
    return _score_point(point) if point else math.inf


def _find_pareto_fronts(rows: Iterable[Row], metric: str) -> Document:
    """Return, for each cost and by rising cost, the rows that no other beats in `metric` and cost.

    A row without errors has only a bound, so it can beat others but is on no front itself.
    """
    # Rates per round have the order of rates per shot, so a chart's front is the table's.
    points = {
        row: row.points[metric.replace("round_", "")]
        for row in rows
        if metric in row.points and not ("second" in metric and is_saturated(row, "rate"))
    }
    fronts = {}
    for cost in COST_METRICS:
        entries = sorted(
            (row.points[cost].value, _score_point(point), row.index, point.value == 0 < point.high)
            for row, point in points.items()
            if cost in row.points
        )
        front: list[tuple[float, float, int | str, bool]] = []
        for entry in entries:
            if not front or entry[1] < front[-1][1] or entry[:2] == front[-1][:2]:
                front.append(entry)
        fronts[cost] = [index for _, _, index, is_bound in front if not is_bound]
    return fronts


def _is_active(result: Mapping[str, object] | None) -> bool:
    return bool(result and result["state"] in ACTIVE_STATES)


def _omit_refused_rows(rows: Iterable[Row]) -> list[Row]:
    return [row for row in rows if all(result["state"] != "refused" for result in row.results)]


def _get_basis(row: Row) -> str:
    """Return "X" or "Z" if `row` measures only that basis, and otherwise the empty text."""
    basis = row.parameters[BASIS_KEY]
    return str(basis).upper() if basis in BASES else ""


def _describe_basis(row: Row) -> str:
    return f" in the {basis} basis" if (basis := _get_basis(row)) else ""


def has_other_basis(row: Row) -> bool:
    """Return whether the rate of `row` leaves out the logical errors of another basis."""
    if row.parameters[BASIS_KEY] or row.parameters["circuit.generator"]:
        return bool(_get_basis(row))
    plan = row.results[0]["plan"] or {}
    # In earlier results, only the applied objective shows an unmeasured logical class.
    is_inferred = plan.get("objective") == "accuracy" and plan.get("observable_count")
    return bool(plan.get("has_other_basis", is_inferred))


def _describe_unpaired_rows(best: Row) -> str:
    remedy = "add its circuit, set circuit.basis of both"
    if best.parameters["circuit.generator"]:
        remedy = 'sweep "circuit.basis" = ["x", "z"]'
    return (
        f"No overall winner: the other basis can have another order, so {remedy} and compare "
        "X plus Z."
    )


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
        quantity += _describe_basis(best)
        return f"{subject} has the lowest {quantity}, by more than sampling error."
    limit = "the estimates' precision" if point and point.is_estimated else "the shots taken"
    sentences = [f"{subject} cannot be told apart from {format_indices(tied)} at {limit}."]
    if all(can_estimates_separate(best, row) for row in tied):
        sentences.append(f"To settle it, {estimate_hint}.")
    return " ".join(sentences)


def _describe_predictions(best: Row, tied: Sequence[Row]) -> str:
    if tied:
        return (
            f"The predicted error rates of {format_indices([best, *tied])} are too close to order."
        )
    return (
        f"#{best.index} has the lowest predicted error rate{_describe_basis(best)}. "
        "No rate is measured. Predictions can misorder cuts, so run the sweep before you choose."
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
    return f"Outside this table, the {quantity} is lower for {format_indices(better)}."


def _describe_second_rates(ranked: Sequence[Row]) -> str:
    """A deadline shortens the rounds, so the lowest rate per shot need not be that per second."""
    points = {row: get_displayed_points(row).get("second_rate") for row in ranked}
    if not (first := points[ranked[0]]) or not has_erasures(ranked):
        return ""
    lower = [r for r, p in points.items() if p and p < first and are_distinguishable(p, first)]
    return f"Per second, the rate is lower for {format_indices(lower)}." if lower else ""


def _describe_lowered_distances(rows: Sequence[Row]) -> Iterator[str]:
    """Yield a sentence for each loss. A row of X plus Z counts with its lower distance."""
    groups: dict[tuple[int, int], list[Row]] = {}
    for row in rows:
        losses = filter(None, ((x["plan"] or {}).get("lowered_distance") for x in row.results))
        if loss := min(((x["after"], x["before"]) for x in losses), default=None):
            groups.setdefault(loss, []).append(row)
    for (after, before), members in sorted(groups.items()):
        verb = "lower" if members[1:] else "lowers"
        yield f"{format_indices(members)} {verb} the circuit distance from {before} to {after}."


def rank_group(
    rows: Sequence[Row],
    estimate_hint: str,
    excluded_rows: Iterable[Row] = (),
    paired_indices: Container[int | str] = (),
    unpaired_rows: Sequence[Row] = (),
) -> Document:
    """Return the ranking fields of a comparison's group.

    Rows are ranked by their measured rates, or by their predictions while none has one. The
    verdict also names those of `excluded_rows` that beat the group's best row.

    Args:
        paired_indices: the rows of one basis that have an X plus Z. A cut can favour one basis at
            the cost of the other, so a group with any other row of one basis has no winner.
        unpaired_rows: for a group of X plus Z, the cuts that are missing from it.
    """
    cuts, unpaired_rows = _omit_refused_rows(rows), _omit_refused_rows(unpaired_rows)
    measured = [row for row in cuts if row.measured_point]
    ranked = sorted(measured or [r for r in cuts if "predicted" in r.points], key=_get_rank_order)
    scores, ranking = [*map(_score_row, ranked)], {row.index: None for row in ranked}
    identical = [r for r in ranked if r.identity.experiment == ranked[0].identity.experiment]
    tied = [row for row in ranked if row not in identical and _are_tied(ranked[0], row)]
    is_sampling = measured or any(_is_active(r) for row in cuts for r in row.results)
    missing = [r for r in cuts if not (r.measured_point if is_sampling else r.index in ranking)]
    sentences, winner = [], None
    if unpaired_rows:
        sentences.append(f"No winner: there is no X plus Z of {format_indices(unpaired_rows)}.")
    elif len(cuts) > 1 and missing:
        sentences.append(
            f"No winner: there are no shots of {format_indices(missing)}."
            if is_sampling
            else f"No winner: there is no reliable prediction for {format_indices(missing)}. "
            "Run the sweep to compare the cuts."
        )
    elif len(identical) < len(ranked):
        is_unpaired = any(has_other_basis(r) and r.index not in paired_indices for r in ranked)
        winner = None if tied or is_unpaired else ranked[0].index
        sentences += [
            _describe_measurements(ranked, tied, estimate_hint)
            if measured
            else _describe_predictions(ranked[0], tied),
            _describe_unpaired_rows(ranked[0]) if is_unpaired and not tied else "",
            _describe_second_rates(ranked),
            _describe_excluded_rows(ranked[0], excluded_rows),
        ]
    if len(identical) > 1:
        sentences.append(f"{format_indices(identical)} have the same plan.")
    sentences += _describe_lowered_distances(cuts)
    other_metrics = (*COST_METRICS, ERASED_METRIC)
    metrics = dict.fromkeys(m for row in cuts for m in row.points if m not in other_metrics)
    fronts = {
        metric: _find_pareto_fronts(() if measured and metric == "predicted" else cuts, metric)
        for metric in metrics
    }
    ranked_metric = next((m for m in ("rate", "impossible") if m in metrics), "predicted")
    return {
        "ranking": list(ranking),
        "ranks": [bisect.bisect_left(scores, score) + 1 for score in scores],
        "unranked": [row.index for row in rows if row.index not in ranking],
        "tied_with_best": [row.index for row in tied],
        "winner": winner,
        "verdict": " ".join(filter(None, sentences)),
        "pareto_fronts": _find_pareto_fronts(ranked, ranked_metric),
        "pareto_fronts_by_metric": fronts,
    }
