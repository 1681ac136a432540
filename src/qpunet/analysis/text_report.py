"""What a terminal or a notebook shows of a results document."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from rich.console import Group, RenderableType
from rich.text import Text

from qpunet.analysis.comparison import compare_configurations
from qpunet.analysis.curve_tables import build_curve_tables
from qpunet.analysis.curves import list_curve_families
from qpunet.analysis.formatting import format_cpu_time, make_printable
from qpunet.analysis.ranking import describe_estimate_command
from qpunet.analysis.rows import Result, build_row, predict_cpu_seconds
from qpunet.analysis.tables import build_rankings, list_notes


def _describe_origin(results: Mapping[str, Any]) -> str:
    if results["sweep_id"]:
        return f"{results['state']} (sweep {results['sweep_id']})"
    return f"{results['state']} (merged)" if "merged_from" in results else "plans"


def _describe_costs(plans: Sequence[Result]) -> Iterator[Text]:
    """Yield each decoder that `plans` use, and the expected CPU time of their shots."""
    costs = defaultdict(list)
    for plan in plans:
        if plan["plan"]:
            costs[plan["decoder"]].append(predict_cpu_seconds(plan))
    for decoder, seconds in costs.items():
        total = "unknown" if None in seconds else format_cpu_time(sum(filter(None, seconds)))
        yield Text(
            f"Decoder {decoder} for {len(seconds):,} of the plans; expected CPU time: {total}"
        )
    yield Text()


def build_text_report(
    results: Mapping[str, Any], *, with_rankings: bool = False, sweep_argument: str | None = None
) -> RenderableType:
    """Return the rankings of the cuts, and the curves by distance if there are several distances.

    Args:
        with_rankings: also rank a threshold sweep, whose curves hold every configuration.
        sweep_argument: what names the sweep in `qpunet estimate`, if not its ID.
    """
    configurations = results["configurations"]
    rates = [point for result in configurations if (point := build_row(result).points.get("rate"))]
    families = list_curve_families(results) if rates else []
    title = make_printable(f"{results['name']}: {_describe_origin(results)}")
    parts: list[RenderableType] = [Text(f"{title}\n", style="bold")]
    if _describe_origin(results) == "plans":
        parts += _describe_costs(configurations)
    if families:
        parts += [build_curve_tables(families), Text()]
    shown = {row.index for family in families if family.x_key for row in family.list_rows()}
    sampled = {result["index"] for result in configurations if result["committed_shots"]}
    if with_rankings or not shown or sampled - shown:
        comparison = compare_configurations(results, sweep_argument)
        return Group(*parts, build_rankings(comparison, configurations))
    parts += [note for result in configurations for note in list_notes(result)]
    if not all(point.value for point in rates):
        command = describe_estimate_command(configurations, sweep_argument or results["sweep_id"])
        parts.append(Text(make_printable(f"For rates in place of the upper bounds, {command}.")))
    parts.append(Text("`qpunet results --rankings` lists every configuration.", style="dim"))
    return Group(*parts)
