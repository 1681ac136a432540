"""The comparison of cuts as tables for a terminal or a notebook."""

import io
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from rich import box
from rich.console import Console, ConsoleOptions, Group, RenderableType, RenderResult
from rich.table import Table
from rich.text import Text

from qpunet.analysis.comparison import Result, compare_configurations
from qpunet.analysis.formatting import (
    MISSING,
    format_figure,
    format_rate,
    make_printable,
    shorten_key,
)
from qpunet.spec.aliases import Document

UNLIMITED_WIDTH = 1000
"""The console width for output that no terminal wraps."""

_MAX_OUTCOME_COUNT = 4
_COLUMN_GAP = 2
_OPTIONAL_COLUMNS = ("errors", "faults", "duration", "95% interval")
"""In the order in which they are left out."""


def build_table(headers: Sequence[str], rows: Iterable[Sequence[str]]) -> Table:
    """Return a table whose cells are plain text. Cells wrap, and are never cut off."""
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False, collapse_padding=True)
    for header in headers:
        table.add_column(Text(header), justify="right", overflow="fold")
    for row in rows:
        table.add_row(*map(Text, row))
    return table


@dataclass(frozen=True)
class _FittedTable:
    """A table without empty columns, or optional ones for which the terminal is too narrow."""

    rows: list[dict[str, str]]

    def __rich_console__(self, console: Console, options: ConsoleOptions) -> RenderResult:
        rows = self.rows
        widths = {
            key: max(len(shorten_key(key)), *(len(row[key]) for row in rows)) + _COLUMN_GAP
            for key in rows[0]
            if any(row[key] not in (MISSING, "") for row in rows)
        }
        for key in _OPTIONAL_COLUMNS:
            if sum(widths.values()) - _COLUMN_GAP > options.max_width:
                widths.pop(key, None)
        yield build_table([*map(shorten_key, widths)], ([row[k] for k in widths] for row in rows))


def _format_interval(interval: Sequence[float] | None) -> str:
    if interval is None:
        return MISSING
    low, high = (f"{bound:.1e}".replace("e-0", "e-") for bound in interval)
    return f"{low}..{high}" if interval[0] else f"below {high}"


def _format_rank(index: int, group: Document) -> str:
    if index not in group["ranking"]:
        return ""
    is_tied = group["tied_with_best"] and index in (group["ranking"][0], *group["tied_with_best"])
    is_optimal = index in group["pareto_fronts"]["ebits_per_shot"]
    return f"{group['ranking'].index(index) + 1}{'~' * bool(is_tied)}{'*' * is_optimal}"


def _format_figures(result: Result, expected_faults: float | None) -> dict[str, str]:
    has_rate = result["logical_error_rate"] is not None
    return {
        "shots": f"{result['committed_shots']:,}" if result["committed_shots"] else MISSING,
        "discards": f"{result['discards']:,}" if result["discards"] else MISSING,
        "errors": f"{result['errors']:,}" if has_rate else MISSING,
        "error rate": format_rate(result["logical_error_rate"]),
        "95% interval": _format_interval(result["confidence_interval"]),
        "impossible": format_rate(result.get("impossible_fraction")),
        "ebits": format_figure("ebits_per_shot", result["ebits_per_shot"]),
        "duration": format_figure("mean_duration_s", result["mean_duration_s"]),
        "faults": format_figure("expected_faults", expected_faults),
        "state": MISSING if result["state"] == "completed" else result["state"],
    }


def _describe_outcomes(result: Result) -> str:
    outcomes = sorted(result["outcome_counts"].items(), key=lambda item: -item[1])
    counts = ", ".join(f"{bits}: {count:,}" for bits, count in outcomes[:_MAX_OUTCOME_COUNT])
    return f"#{result['index']} has {len(outcomes):,} outcomes, most often {counts}"


def _build_group(
    group: Document, comparison: Document, results: Mapping[int, Result]
) -> Iterator[RenderableType]:
    entries = {entry["index"]: entry for entry in comparison["configurations"]}
    indices = [*group["ranking"], *group["unranked"], *group["references"]]
    rows = [
        {
            "rank": "uncut" if entries[index]["is_uncut"] else _format_rank(index, group),
            "#": str(index),
            **{
                key: "" if entries[index]["is_uncut"] else entries[index]["values"][key]
                for key in comparison["row_keys"]
            },
            **_format_figures(results[index], entries[index]["expected_faults"]),
        }
        for index in indices
    ]
    shot_counts = {row["shots"] for row in rows}
    title = [group["label"]]
    if len(shot_counts) == 1 and shot_counts != {MISSING}:
        title.append(f"{shot_counts.pop()} committed shots{' each' * (len(rows) > 1)}")
        rows = [row | {"shots": MISSING} for row in rows]
    if any(title):
        yield Text("; ".join(filter(None, title)), style="bold")
    yield _FittedTable(rows)
    for result in map(results.__getitem__, indices):
        if result["reason"]:
            yield Text(make_printable(f"#{result['index']} {result['state']}: {result['reason']}"))
        if result.get("outcome_counts"):
            yield Text(_describe_outcomes(result))
    yield Text(group["verdict"] + "\n" if group["verdict"] else "")


def build_comparison(results: Mapping[str, Any]) -> RenderableType:
    """Return one ranked table for each group of comparable configurations."""
    comparison = compare_configurations(results)
    by_index = {result["index"]: result for result in results["configurations"]}
    status = f"{results['state']} (sweep {results['sweep_id']})" if results["sweep_id"] else "plans"
    legend = (
        "ebits, duration and expected faults are per shot.\n"
        "* on the Pareto front against ebits   ~ not distinguishable from rank 1"
    )
    return Group(
        Text(make_printable(f"{results['name']}: {status}") + "\n", style="bold"),
        *(
            part
            for group in comparison["groups"]
            for part in _build_group(group, comparison, by_index)
        ),
        Text(legend, style="dim"),
    )


def _record_output(renderable: RenderableType) -> Console:
    console = Console(file=io.StringIO(), width=UNLIMITED_WIDTH, record=True, force_jupyter=False)
    console.print(renderable)
    return console


def render_text(renderable: RenderableType) -> str:
    """Return `renderable` as plain text."""
    return _record_output(renderable).export_text().rstrip()


def render_html(renderable: RenderableType) -> str:
    """Return `renderable` as an HTML fragment."""
    return _record_output(renderable).export_html(
        inline_styles=True, code_format="<pre>{code}</pre>"
    )
