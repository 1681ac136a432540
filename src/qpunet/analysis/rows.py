"""The figures of a configuration that rankings, fits and plots use."""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple, TypeVar

from qpunet.analysis.identity import (
    Identity,
    Result,
    count_kept_shots,
    extract_settings,
    identify_result,
    identify_routing,
    read_parameters,
)
from qpunet.analysis.keys import SERIES_KEY
from qpunet.spec.aliases import Document
from qpunet.spec.estimates import find_count_conflict
from qpunet.spec.rates import compute_confidence_interval
from qpunet.spec.series import CONTINUOUS_KEYS, SIZE_SETTINGS

COST_METRICS = ("ebits_per_shot", "mean_duration_s")
ERASED_METRIC = "erased_pairs_per_shot"
LABEL_SEPARATOR = " | "
"""Joins the labels of pooled runs."""

_Item = TypeVar("_Item")


class Point(NamedTuple):
    """A value and its 95% interval. For a value without sampling error, all three are equal."""

    value: float
    low: float
    high: float
    is_estimated: bool = False

    @property
    def plotted_value(self) -> float:
        """The value, or the upper bound where no error was seen."""
        return self.value or self.high

    @property
    def is_lower_bound(self) -> bool:
        """Whether the point is a saturated rate per round, which has no upper bound."""
        return 0 < self.value == self.low < self.high == 1

    @property
    def width(self) -> tuple[float, float]:
        """Orders intervals from the tightest, by their ratio and then by their upper bound."""
        return self.high / self.low if self.low else math.inf, self.high


def are_distinguishable(first: Point, second: Point) -> bool:
    """Return whether the 95% interval of the difference of two rates excludes zero.

    The interval combines both rates' own intervals in quadrature (Newcombe's method). Shared waits
    correlate two rates positively, which only makes their difference more precise.
    """
    lower, higher = sorted((first, second))
    margin = math.hypot(lower.high - lower.value, higher.value - higher.low)
    return higher.value - lower.value > margin


@dataclass(frozen=True, eq=False)
class Row:
    """A result with its seeds pooled, or X plus Z of two, whose `index` is such as "0+6".

    Attributes:
        parameters: as `read_parameters` returns them.
        points: by metric. A metric without a value is absent.
        results: the pooled result of each basis.
        sources: the document's results that the row stands for.
    """

    index: int | str
    parameters: Mapping[str, Any]
    points: Mapping[str, Point]
    results: tuple[Result, ...]
    sources: tuple[Result, ...] = ()

    @cached_property
    def settings(self) -> Mapping[str, Any]:
        return extract_settings(self.parameters)

    @cached_property
    def identity(self) -> Identity:
        experiments, options = zip(
            *(identify_result(result, self.settings) for result in self.results), strict=True
        )
        return Identity(experiments, options)

    @cached_property
    def routing(self) -> str | None:
        return identify_routing(self.results[0])

    @property
    def labels(self) -> list[str]:
        label: str | None = self.parameters["label"]
        return label.split(LABEL_SEPARATOR) if label else []

    @cached_property
    def declared_series(self) -> list[frozenset[str]]:
        """The settings that may vary in each series of the row. Pooled runs can have several."""
        return [
            frozenset(SIZE_SETTINGS.get(key, key) for key in keys)
            for keys in list_series(self.parameters[SERIES_KEY])
        ]

    @property
    def measured_point(self) -> Point | None:
        """The logical error rate or, without observables, the fraction of impossible shots."""
        return self.points.get("rate") or self.points.get("impossible")

    def identify_settings(self, ignored_keys: Collection[str]) -> Hashable:
        """Return a value that is equal for rows whose settings differ only in `ignored_keys`."""
        settings = dict(self.settings)
        for key in ignored_keys:
            settings.pop(key, None)
        return (*settings, *settings.values())


def list_series(value: list[Any] | None) -> list[list[str]]:
    """Return each list of keys in a `series` parameter. None stands for all keys that can vary."""
    series = value if value and not isinstance(value[0], str) else [value]
    return [[*SIZE_SETTINGS, *CONTINUOUS_KEYS] if keys is None else keys for keys in series]


def unite_series(rows: Iterable[Row]) -> list[Any] | None:
    """Return the `series` parameter of a row that stands for all of `rows`."""
    values = [row.parameters[SERIES_KEY] for row in rows]
    if values.count(values[0]) == len(values):
        return list(values[0]) if values[0] is not None else None
    return [*map(list, sorted({tuple(keys) for value in values for keys in list_series(value)}))]


def sum_expected_faults(result: Result) -> float | None:
    """Return the plan's expected faults per shot from every source."""
    faults = (result["plan"] or {}).get("expected_faults")
    return sum(faults.values()) if faults else None


def predict_cpu_seconds(result: Result) -> float | None:
    """Return the expected CPU time of all requested shots, where every part of it is known."""
    costs = (result["plan"] or {}).get("cpu_s_per_shot", {}).values()
    return sum(costs) * result["requested_shots"] if costs and None not in costs else None


def count_impossible_shots(result: Result) -> int:
    """Return the shots that the noiseless circuit cannot produce. It is 0 with observables."""
    return round(float(result.get("impossible_fraction") or 0) * count_kept_shots(result))


def read_rate(figures: Result | None, suffix: str = "") -> Point | None:
    """Return the rate of a result or of its `estimate`. `suffix` may be "_per_round"."""
    if not figures or not (interval := figures[f"confidence_interval{suffix}"]):
        return None
    low, high = interval
    return Point(figures[f"logical_error_rate{suffix}"] or 0.0, low, high, "run_count" in figures)


def get_own_estimate(result: Result) -> Document | None:
    """Return the estimate that the plan of `result` computed, unless it is disputed."""
    estimate: Document | None = result.get("estimate")
    if estimate and estimate.get("disputed"):
        return None
    if estimate and estimate.get("has_other_plan"):
        return estimate.get("own_plan_estimate")
    return estimate


def find_estimate_conflict(result: Result, estimated: Point) -> str | None:
    """Return the reason if the sampled counts of `result` refute the `estimated` rate per shot."""
    counts = result["errors"], count_kept_shots(result)
    return find_count_conflict(estimated.value, estimated[1:3], *counts)


def add_second_rates(points: dict[str, Point]) -> dict[str, Point]:
    """Return `points` with their rates per second, which results before release 0.5 lack."""
    seconds = points["mean_duration_s"].value if "mean_duration_s" in points else 0
    return points | {
        f"{prefix}second_rate": Point(p.value / seconds, p.low / seconds, p.high / seconds, p[3])
        for prefix in ("", "sampled_")
        if seconds and (p := points.get(f"{prefix}rate"))
    }


def _read_points(result: Result) -> dict[str, Point]:
    if result.get("disputed"):
        return {}
    sampled, estimated = read_rate(result), read_rate(get_own_estimate(result))
    if estimated and find_estimate_conflict(result, estimated):
        estimated = None
    is_estimate_tighter = estimated and (not sampled or estimated.width < sampled.width)
    tightest = get_own_estimate(result) if is_estimate_tighter else result
    points = {
        "rate": read_rate(tightest),
        "round_rate": read_rate(tightest, "_per_round"),
        "sampled_rate": sampled,
        "sampled_round_rate": read_rate(result, "_per_round"),
    }
    if (fraction := result.get("impossible_fraction")) is not None:
        counts = count_impossible_shots(result), count_kept_shots(result)
        points["impossible"] = Point(fraction, *compute_confidence_interval(*counts))
    values = {
        "predicted": result.get("predicted_error_rate"),
        "faults": sum_expected_faults(result),
        **{metric: result.get(metric) for metric in (*COST_METRICS, ERASED_METRIC)},
    }
    points |= {metric: Point(v, v, v) for metric, v in values.items() if v is not None}
    return add_second_rates({metric: point for metric, point in points.items() if point})


def build_row(result: Result) -> Row:
    """Return the row of `result`, with the tighter of the sampled and the estimated rate."""
    return Row(result["index"], read_parameters(result), _read_points(result), (result,), (result,))


def has_erasures(rows: Iterable[Row]) -> bool:
    """Return whether some of `rows` have erased or late pairs."""
    return any(ERASED_METRIC in row.points and row.points[ERASED_METRIC].value for row in rows)


def group_by(items: Iterable[_Item], get_key: Callable[[_Item], Hashable]) -> list[list[_Item]]:
    """Return the lists of `items` with equal keys, in the order of first appearance."""
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return list(groups.values())


def group_rows(rows: Iterable[Row], keys: Collection[str]) -> list[list[Row]]:
    """Return the lists of `rows` that share the settings of `keys`."""
    return group_by(rows, lambda row: tuple(map(row.settings.get, keys)))


def is_function(pairs: Iterable[tuple[Hashable, object]]) -> bool:
    """Return whether equal first members of `pairs` always have equal second members."""
    values: dict[Hashable, object] = {}
    return all(values.setdefault(argument, value) == value for argument, value in pairs)
