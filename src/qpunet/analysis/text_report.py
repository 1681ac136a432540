"""What a terminal or a notebook shows of a results document."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from rich.console import Group, RenderableType
from rich.text import Text

from qpunet.analysis.curve_tables import build_curve_tables
from qpunet.analysis.estimate_advice import lacks_estimate
from qpunet.analysis.formatting import format_circuit_distance, format_cpu_time, make_printable
from qpunet.analysis.identity import Result
from qpunet.analysis.overview import SweepAnalysis
from qpunet.analysis.rows import predict_cpu_seconds
from qpunet.analysis.tables import build_rankings, list_notes


def _describe_origin(results: Mapping[str, Any]) -> str:
    if results["sweep_id"]:
        sweeps = [f"sweep {results['sweep_id']}"]
        sweeps += [f"continued as sweep {x}" for x in results.get("successor_ids", ())]
        if predecessor_id := results.get("predecessor_id"):
            sweeps.append(f"the successor of sweep {predecessor_id}")
        return f"{results['state']} ({', '.join(sweeps)})"
    return f"{results['state']} (merged)" if "merged_from" in results else "plans"


def _describe_costs(plans: Sequence[Result]) -> Iterator[Text]:
    """Yield each decoder that `plans` use with its expected CPU time, and their distances."""
    costs = defaultdict(list)
    for plan in plans:
        if plan["plan"]:
            costs[plan["decoder"]].append(predict_cpu_seconds(plan))
    for decoder, seconds in costs.items():
        total = "unknown" if None in seconds else format_cpu_time(sum(filter(None, seconds)))
        yield Text(
            f"Decoder {decoder} for {len(seconds):,} of the plans; expected CPU time: {total}"
        )
    for plan in plans:
        if distance := (plan["plan"] or {}).get("circuit_distance"):
            yield Text(f"Circuit distance of #{plan['index']}: {format_circuit_distance(distance)}")
    yield Text()


def build_text_report(
    results: Mapping[str, Any], *, with_rankings: bool = False, sweep_argument: str | None = None
) -> RenderableType:
    """Return the rankings of the cuts, and the curves by distance if there are several distances.

    Args:
        with_rankings: also rank a threshold sweep, whose curves hold every configuration.
        sweep_argument: what names the sweep in `qpunet estimate`, if not its ID.
    """
    configurations, analysis = results["configurations"], SweepAnalysis(results, sweep_argument)
    curves, comparison = analysis.summarize_fits(), analysis.compare_cuts()
    title = make_printable(f"{results['name']}: {_describe_origin(results)}")
    parts: list[RenderableType] = [
        Text(title, style="bold"),
        *map(Text, comparison["notes"]),
        Text(),
    ]
    if _describe_origin(results) == "plans":
        parts += _describe_costs(configurations)
    if curves["fits"]:
        parts += [build_curve_tables(curves), Text()]
    fits = zip(curves["fits"], curves["fit_indices"], strict=True)
    shown = {index for fit, indices in fits if fit["x_key"] for index in indices}
    sampled = {row.index for row in analysis.rows if row.results[0]["committed_shots"]}
    if with_rankings or not shown or sampled - shown:
        return Group(*parts, build_rankings(comparison, configurations))
    parts += [note for result in configurations for note in list_notes(result)]
    bounded = (row for row in analysis.rows if "rate" in row.points and not row.points["rate"].low)
    if any(lacks_estimate(row.results[0]) for row in bounded):
        hint = f"For rates in place of the upper bounds, {analysis.estimate_hint}."
        parts.append(Text(make_printable(hint)))
    parts.append(Text("`qpunet results --rankings` lists every configuration.", style="dim"))
    return Group(*parts)
