"""Output formats and exit codes of the commands. Data goes to stdout, and messages to stderr."""

from __future__ import annotations

import enum
import json
import sys
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from qpunet.analysis.formatting import make_printable

if TYPE_CHECKING:
    from rich.console import RenderableType

    from qpunet.analysis.results import Results

UNFINISHED_STATES = ("failed", "cancelled", "superseded")
"""They fail a wait. An awaited part stays `superseded` only if its successor has been deleted."""


class ExitCode(enum.IntEnum):
    """What the process returns, other than 0."""

    FAILURE = 1
    INVALID_INPUT = 2
    REFUSED = 3


class Format(enum.StrEnum):
    """How a command prints its data."""

    TEXT = "text"
    JSON = "json"


class ResultsFormat(enum.StrEnum):
    """How a command prints results. The CSV is sinter's."""

    TEXT = "text"
    JSON = "json"
    CSV = "csv"


_FORMAT_OPTION = typer.Option("--format", case_sensitive=False, help="The format of stdout.")
FormatOption = Annotated[Format, _FORMAT_OPTION]
ResultsFormatOption = Annotated[ResultsFormat, _FORMAT_OPTION]
OutputDirectoryOption = Annotated[
    Path,
    typer.Option(
        "--output", "-o", file_okay=False, help="For results.json, results.csv and report.html."
    ),
]


def print_message(message: str) -> None:
    """Print `message` on stderr."""
    print(*map(make_printable, message.splitlines()), sep="\n", file=sys.stderr)


def print_json(document: object) -> None:
    """Print `document` on stdout."""
    print(json.dumps(document, indent=2))


def print_rich(renderable: RenderableType) -> None:
    """Print tables and text on stdout. Lines wrap only on a terminal."""
    from rich.console import Console

    from qpunet.analysis.tables import UNLIMITED_WIDTH

    Console(width=None if sys.stdout.isatty() else UNLIMITED_WIDTH).print(renderable)


def print_results(
    results: Results,
    output_format: str,
    *,
    with_rankings: bool = False,
    sweep_argument: str | None = None,
) -> None:
    """Print `results` as text, JSON or CSV. The keywords are those of `build_text_report`."""
    if output_format == ResultsFormat.TEXT:
        from qpunet.analysis.text_report import build_text_report

        print_rich(
            build_text_report(results, with_rankings=with_rankings, sweep_argument=sweep_argument)
        )
    else:
        print(results.to_csv() if output_format == ResultsFormat.CSV else results.to_json(), end="")


def exit_if_disputed(configurations: Iterable[Mapping[str, Any]]) -> None:
    """Exit with an error code if a configuration or its estimate is disputed."""
    parts = (part for row in configurations for part in (row, row.get("estimate") or {}))
    if any(part.get("disputed") for part in parts):
        raise typer.Exit(ExitCode.FAILURE)


def exit_with_verdict(
    configurations: Iterable[Mapping[str, Any]], failure_states: Collection[str] = ("failed",)
) -> None:
    """Exit with an error code for a refusal, a dispute, or a part in `failure_states`."""
    configurations = list(configurations)
    states = {configuration["state"] for configuration in configurations}
    estimates = filter(None, (configuration.get("estimate") for configuration in configurations))
    parts = [*configurations, *estimates]
    exit_if_disputed(configurations)
    if any(part["state"] in failure_states for part in parts):
        raise typer.Exit(ExitCode.FAILURE)
    if "refused" in states:
        raise typer.Exit(ExitCode.REFUSED)
