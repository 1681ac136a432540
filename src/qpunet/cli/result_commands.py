"""The commands that read results, from a cluster or from files."""

from __future__ import annotations

import os
import re
import shlex
from pathlib import Path
from typing import Annotated

import typer

import qpunet
from qpunet.analysis.output_files import write_output_file
from qpunet.cli.output import (
    Format,
    FormatOption,
    OutputDirectoryOption,
    ResultsFormat,
    ResultsFormatOption,
    exit_if_disputed,
    exit_with_verdict,
    print_json,
    print_message,
    print_results,
    print_rich,
)
from qpunet.cli.stored_results import save_only_copies

_SOURCE_HELP = "A sweep's ID, a results.json, or the directory that holds one."
SourceArgument = Annotated[str, typer.Argument(metavar="RESULTS", help=_SOURCE_HELP)]
SourcesArgument = Annotated[list[str], typer.Argument(metavar="RESULTS...", help=_SOURCE_HELP)]


def is_sweep_id(source: str) -> bool:
    """Return whether `source` names a sweep of the configured cluster, and not a file."""
    from qpunet.operations.client_file import find_client_file

    if re.fullmatch(r"[0-9a-f]{16}", source):  # `download` may have made a directory of that name.
        return not (os.path.isfile(source) or os.path.exists(Path(source, "results.json")))
    return not (os.path.exists(source) or re.search(r"[./]", source)) and bool(find_client_file())


def _get_estimate_argument(source: str) -> str:
    """Return the directory of a results.json, because `estimate` updates only a directory."""
    return str(Path(source).parent) if Path(source).name == "results.json" else source


def _load_results(source: str, *, is_detailed: bool = True) -> qpunet.Results:
    if not is_sweep_id(source):
        return qpunet.Results.from_file(source)
    with qpunet.Client() as client:
        return client.get_results(source, is_detailed=is_detailed)


def show_results(
    source: SourceArgument,
    rankings: Annotated[
        bool, typer.Option("--rankings", help="Add every configuration's row to the curves.")
    ] = False,
    output_format: ResultsFormatOption = ResultsFormat.TEXT,
) -> None:
    """Print a sweep's results, partial or final."""
    results = _load_results(source, is_detailed=output_format == ResultsFormat.JSON)
    argument = shlex.quote(_get_estimate_argument(source)) if results.sweep_id else None
    print_results(results, output_format, with_rankings=rankings, sweep_argument=argument)
    exit_with_verdict(results.configurations)


def write_report(
    source: SourceArgument,
    output: Annotated[
        Path, typer.Option("--output", "-o", dir_okay=False, help="The HTML file to write.")
    ],
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Write a sweep's self-contained HTML report."""
    path = None if is_sweep_id(source) else _get_estimate_argument(source)
    write_output_file(output, _load_results(source).to_html(source=path))
    if output_format == Format.JSON:
        print_json({"path": str(output)})
    else:
        print_message(f"Wrote {output}")


def merge_results(
    sources: SourcesArgument,
    output: OutputDirectoryOption,
    name: Annotated[str | None, typer.Option(help="The report's title.")] = None,
    output_format: ResultsFormatOption = ResultsFormat.TEXT,
) -> None:
    """Merge results into one set. Independent seeds pool, and no shot counts twice."""
    first, *others = map(_load_results, sources)
    merged = first.merge(*others, name=name)
    save_only_copies(output, merged)
    merged.write_files(output)
    print_results(merged, output_format)
    print_message(f"Wrote results.json, results.csv and report.html to {output}")
    exit_if_disputed(merged.configurations)


def fit_results(
    sources: SourcesArgument,
    x_key: Annotated[
        str | None,
        typer.Option(help="The threshold's key. Default: the physical key with the longest curve."),
    ] = None,
    min_distance: Annotated[int, typer.Option(min=2, help="Leave out smaller codes.")] = 2,
    vary: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY", help="Let a key differ between a fit's points. Repeatable."),
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Fit the threshold and the error-suppression factor, for each cut and for X plus Z."""
    first, *others = (_load_results(source, is_detailed=False) for source in sources)
    document = first.merge(*others).fit(x_key=x_key, min_distance=min_distance, vary=vary or ())
    if output_format == Format.JSON:
        print_json(document)
    else:
        from qpunet.analysis.curve_tables import build_curve_tables

        print_rich(build_curve_tables(document))
