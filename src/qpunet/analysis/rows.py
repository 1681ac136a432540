"""The figures of a configuration that rankings, fits and plots use."""

import math
import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from qpunet.spec.rates import compute_confidence_interval

Result = Mapping[str, Any]
"""One entry of a results document's `configurations`."""

COST_METRICS = ("ebits_per_shot", "mean_duration_s")
_PLAN_IDENTITY_KEYS = ("routing_digest", "partition", "pairs_by_style")
"""Results stored by earlier versions have only the last two."""
_CONTAINERS = {list, dict}
_NUMBER = re.compile(r"(\d+)")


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
    def width(self) -> tuple[float, float]:
        """Orders intervals from the tightest, by their ratio and then by their upper bound."""
        return self.high / self.low if self.low else math.inf, self.high


@dataclass(frozen=True)
class Row:
    """A configuration, or the X plus Z combination of two, whose `index` is such as "0+6".

    Attributes:
        points: by metric. A metric without a value is absent.
    """

    index: int | str
    parameters: Mapping[str, Any]
    points: Mapping[str, Point]
    results: tuple[Result, ...]

    @property
    def measured_point(self) -> Point | None:
        """The logical error rate or, without observables, the fraction of impossible shots."""
        return self.points.get("rate") or self.points.get("impossible")

    @property
    def has_different_plans(self) -> bool:
        """Whether it combines two bases whose plans differ, so that no plan has its rate."""
        first, last = self.results[0]["plan"], self.results[-1]["plan"]
        if not first or not last or first is last:
            return False
        return any(first.get(key) != last.get(key) for key in _PLAN_IDENTITY_KEYS)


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
    kept_shots: int = result["committed_shots"] - result["discards"]
    return round(float(result.get("impossible_fraction") or 0) * kept_shots)


def read_rate(figures: Result | None, suffix: str = "") -> Point | None:
    """Return the rate of a result or of its `estimate`. `suffix` may be "_per_round"."""
    if not figures or not (interval := figures[f"confidence_interval{suffix}"]):
        return None
    low, high = interval
    return Point(figures[f"logical_error_rate{suffix}"] or 0.0, low, high, "run_count" in figures)


def _read_points(result: Result) -> dict[str, Point]:
    sampled, estimated = read_rate(result), read_rate(result.get("estimate"))
    is_estimate_tighter = estimated and (not sampled or estimated.width < sampled.width)
    tightest = result["estimate"] if is_estimate_tighter else result
    points = {
        "rate": read_rate(tightest),
        "round_rate": read_rate(tightest, "_per_round"),
        "sampled_rate": sampled,
    }
    if (fraction := result.get("impossible_fraction")) is not None:
        kept_shots = result["committed_shots"] - result["discards"]
        interval = compute_confidence_interval(count_impossible_shots(result), kept_shots)
        points["impossible"] = Point(fraction, *interval)
    values = {
        "predicted": result.get("predicted_error_rate"),
        "faults": sum_expected_faults(result),
        **{metric: result[metric] for metric in COST_METRICS},
    }
    points |= {metric: Point(v, v, v) for metric, v in values.items() if v is not None}
    return {metric: point for metric, point in points.items() if point}


def build_row(result: Result) -> Row:
    """Return the row of `result`, with the tighter of the sampled and the estimated rate."""
    return Row(result["index"], result["parameters"], _read_points(result), (result,))


def _name_circuit_family(rows: Sequence[Row]) -> Iterator[Row]:
    """In names that differ only in numbers, write * for each number that follows the distance."""
    names = [_NUMBER.split(row.parameters["circuit"]) for row in rows]
    distances = [row.parameters.get("circuit.distance") for row in rows]
    follows_distance = [
        len(set(parts)) > 1 and len(set(zip(parts, distances, strict=True))) == len(set(distances))
        for parts in zip(*names, strict=True)
    ]
    for row, parts in zip(rows, names, strict=True):
        name = "".join("*" if follows_distance[i] else part for i, part in enumerate(parts))
        yield replace(row, parameters={**row.parameters, "circuit": name})


def build_rows(results: Iterable[Result]) -> list[Row]:
    """Return the rows of `results`. `x_d3.stim` and `x_d5.stim` become one circuit, `x_d*.stim`."""
    families = defaultdict(list)
    for row in map(build_row, results):
        families[_NUMBER.sub("0", row.parameters["circuit"])].append(row)
    rows = (row for family in families.values() for row in _name_circuit_family(family))
    return sorted(rows, key=lambda row: row.index)


def identify_values(parameters: Mapping[str, Any], keys: Iterable[str]) -> tuple[Hashable, ...]:
    """Return the values of `keys` in a hashable form."""
    return tuple([repr(v) if type(v) in _CONTAINERS else v for v in map(parameters.get, keys)])


def group_rows(rows: Iterable[Row], keys: Sequence[str]) -> list[list[Row]]:
    """Return the rows that share the values of `keys`, in the order of first appearance."""
    groups = defaultdict(list)
    for row in rows:
        groups[identify_values(row.parameters, keys)].append(row)
    return list(groups.values())
