"""The comparison of cuts as tables for a terminal or a notebook."""

import io
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from rich import box
from rich.console import Console, ConsoleOptions, Group, RenderableType, RenderResult
from rich.table import Table
from rich.text import Text

from qpunet.analysis.comparison import REFERENCE_IGNORED_PREFIXES
from qpunet.analysis.formatting import (
    MISSING,
    format_figure,
    format_list,
    format_rate,
    make_printable,
    shorten_key,
)
from qpunet.analysis.identity import Result
from qpunet.analysis.ranking import rank_group
from qpunet.analysis.rows import ERASED_METRIC, Point
from qpunet.spec.aliases import Document

UNLIMITED_WIDTH = 1000
"""The console width for output that no terminal wraps."""

_MAX_OUTCOME_COUNT = 4
_COLUMN_GAP = 2
_NARROW_INTERVAL_RATIO = 1.1
_OPTIONAL_COLUMNS = ("faults", "errors", "duration", "per round", "erased", "95% interval")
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


def _format_interval(point: Point | None) -> str:
    if point is None:
        return MISSING
    # Two digits would round both bounds of a narrow interval to one side of its value.
    decimals = 1 + (point.high < _NARROW_INTERVAL_RATIO * point.low)
    low, high = (f"{bound:.{decimals}e}".replace("e-0", "e-") for bound in (point.low, point.high))
    return f"{low}..{high}" if point.low else f"below {high}"


def format_point(point: Point | None) -> str:
    """Format a rate, or its upper bound where no error was seen. An estimate is marked."""
    if point is None:
        return MISSING
    sign = "<" * (point.value < point.plotted_value) + ">" * point.is_lower_bound
    text = sign + format_rate(point.plotted_value)
    return f"est. {text}" if point.is_estimated else text


def _format_ranks(group: Document) -> dict[int | str, str]:
    tied = {*group["ranking"][:1], *group["tied_with_best"]}
    front = set(group["pareto_fronts"]["ebits_per_shot"])
    ranks = {
        index: f"{rank}{'~' * (index in tied and len(tied) > 1)}{'*' * (index in front)}"
        for index, rank in zip(group["ranking"], group["ranks"], strict=True)
        if len(group["ranking"]) > 1
    }
    return ranks | dict.fromkeys([*group["references"], *group["unmatched_uncut"]], "uncut")


def _format_value(entry: Document, key: str) -> str:
    is_ignored = entry["is_uncut"] and key.startswith((*REFERENCE_IGNORED_PREFIXES, "label"))
    return "" if is_ignored else str(entry["values"][key])


def _format_counts(entry: Document) -> dict[str, str]:
    return {
        "shots": f"{entry['committed_shots']:,}" if entry["committed_shots"] else MISSING,
        "discards": f"{entry['discards']:,}" if entry["discards"] else MISSING,
        "errors": f"{entry['errors']:,}" if "sampled_rate" in entry["points"] else MISSING,
    }


def _format_figures(entry: Document, has_erasures: bool) -> dict[str, str]:
    """A prediction is shown only where no rate is measured."""
    points = entry["points"]
    values = {metric: point.value for metric, point in points.items()}
    return {
        **({"shots": MISSING} if entry["is_combined"] else _format_counts(entry)),
        "error rate": "0" if values.get("rate") == 0 else format_point(points.get("rate")),
        "impossible": format_point(points.get("impossible")),
        "95% interval": _format_interval(points.get("rate") or points.get("impossible")),
        "per round": format_point(points.get("round_rate")),
        "per second": format_point(points.get("second_rate") if has_erasures else None),
        "predicted": MISSING if values.get("rate") else format_rate(values.get("predicted")),
        "ebits": format_figure("ebits_per_shot", values.get("ebits_per_shot")),
        "erased": format_figure(ERASED_METRIC, values.get(ERASED_METRIC) if has_erasures else None),
        "duration": format_figure("mean_duration_s", values.get("mean_duration_s")),
        "faults": format_figure("faults", values.get("faults")),
        "state": entry["state"] if entry["state"] != "completed" else MISSING,
    }


def _describe_outcomes(result: Result) -> str:
    outcomes = sorted(result["outcome_counts"].items(), key=lambda item: -item[1])
    counts = ", ".join(f"{bits}: {count:,}" for bits, count in outcomes[:_MAX_OUTCOME_COUNT])
    return f"#{result['index']} has {len(outcomes):,} outcomes, most often {counts}"


def list_notes(result: Result) -> Iterator[Text]:
    """Yield a configuration's reasons and outcomes, which no table cell has room for."""
    for name, part in (("", result), ("estimate ", result.get("estimate"))):
        if part and part["reason"]:
            note = f"#{result['index']} {name}{part['state']}: {part['reason']}"
            yield Text(make_printable(note))
    if result.get("outcome_counts"):
        yield Text(_describe_outcomes(result))


def _build_unranked_group(entries: Collection[Document]) -> Document:
    return rank_group([], "") | {
        "label": "",
        "unranked": [entry["index"] for entry in entries if not entry["is_uncut"]],
        "references": [entry["index"] for entry in entries if entry["is_uncut"]],
        "unmatched_uncut": [],
    }


def _list_group_notes(
    entries: Sequence[Document], results: Mapping[int | str, Result], changes: Sequence[Document]
) -> Iterator[Text]:
    for entry in entries:
        if entry["unmatched_note"]:
            yield Text(make_printable(f"#{entry['index']} is {entry['unmatched_note']}."))
    entries = [entry for entry in entries if not entry["is_combined"]]
    for entry in entries:
        if others := [f"#{index}" for index in entry["indices"] if index != entry["index"]]:
            note = f"#{entry['index']} is pooled with {format_list(others)}."
            runs = filter(
                lambda run: run["committed_shots"], (results[i] for i in entry["indices"])
            )
            seeds = [str(run["parameters"]["seed"]) for run in runs]
            if len(set(seeds)) < len(seeds):
                note += " For one seed and batch_size, only the longest counts."
            yield Text(note)
        for index in entry["indices"]:
            yield from list_notes(results[index])
    indices = {entry["index"] for entry in entries}
    if notes := [
        f"#{change['before']} to #{change['after']}: {change['note']}"
        for change in changes
        if change["before"] in indices
    ]:
        yield Text(format_list(notes, "\n"))


def _build_groups(
    comparison: Document, results: Mapping[int | str, Result]
) -> Iterator[RenderableType]:
    entries = {entry["index"]: entry for entry in comparison["configurations"]}
    groups, row_keys = comparison["groups"], comparison["row_keys"]
    if len(groups) > 1 and not comparison["has_comparable_cuts"]:
        groups, row_keys = [_build_unranked_group(entries.values())], comparison["varying_keys"]
    changes = defaultdict(list)
    for change in (change for axis in comparison["axes"] for change in axis["plan_changes"]):
        changes[change["after"]].append(change)
    for group in groups:
        indices = [*group["ranking"], *group["unranked"], *group["references"]]
        indices += group["unmatched_uncut"]
        ranks = _format_ranks(group)
        rows = [
            {
                "rank": ranks.get(entry["index"], ""),
                "#": str(entry["index"]),
                **{key: _format_value(entry, key) for key in row_keys},
                **_format_figures(entry, comparison["has_erasures"]),
                "same plan as": ""
                if entry["same_plan_as"] is None
                else f"#{entry['same_plan_as']}",
            }
            for entry in map(entries.__getitem__, indices)
        ]
        shot_counts = {row["shots"] for row in rows}
        title = [group["label"]]
        if len(shot_counts) == 1 and shot_counts != {MISSING}:
            title.append(f"{shot_counts.pop()} committed shots{' each' * (len(rows) > 1)}")
            rows = [row | {"shots": MISSING} for row in rows]
        if any(title):
            yield Text("; ".join(filter(None, title)), style="bold")
        yield _FittedTable(rows)
        group_changes = [change for index in indices for change in changes[index]]
        yield from _list_group_notes([entries[i] for i in indices], results, group_changes)
        yield Text(make_printable(group["verdict"]) + "\n" if group["verdict"] else "")


def build_rankings(comparison: Document, results: Sequence[Result]) -> RenderableType:
    """Return one ranked table for each group of comparable configurations, then for X plus Z."""
    by_index = {result["index"]: result for result in results}
    legend = (
        "Figures are per shot. est.: estimated, not sampled. predicted: analytic, not measured."
        "\n* no higher rank has fewer ebits   ~ not distinguishable from rank 1"
    )
    return Group(
        *_build_groups(comparison, by_index),
        *_build_groups(comparison | comparison["combined"], {}),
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
