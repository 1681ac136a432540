"""The commands on sweeps that a cluster holds."""

import enum
import json
import math
import sys
from datetime import datetime, timedelta
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import typer

import qpunet
from qpunet.analysis.formatting import format_cpu_time, make_printable
from qpunet.analysis.output_files import open_output_file
from qpunet.cli.output import (
    UNFINISHED_STATES,
    Format,
    FormatOption,
    ResultsFormat,
    ResultsFormatOption,
    exit_with_verdict,
    print_json,
    print_message,
    print_results,
    print_rich,
)
from qpunet.support.errors import InvalidInputError, QpunetError

_FORECAST_KEYS = ("seconds_until_start", "remaining_seconds")
_MAX_COLUMN_WIDTH = 40
_MAX_SHOWN_SECONDS = 3650 * 86_400

SweepIdArgument = Annotated[str, typer.Argument(metavar="ID", show_default=False)]
IdempotencyKeyOption = Annotated[
    str | None, typer.Option(help="Submissions with one key are one sweep.")
]


class SampleKind(enum.StrEnum):
    """Which bits of a shot to write."""

    DETECTORS = "detectors"
    OBSERVABLES = "observables"
    MEASUREMENTS = "measurements"


class SampleFormat(enum.StrEnum):
    """Stim's result formats."""

    B8 = "b8"
    ZERO_ONE = "01"
    R8 = "r8"
    PTB64 = "ptb64"
    HITS = "hits"
    DETS = "dets"


def _format_state(summary: dict[str, Any]) -> str:
    notes = [f"continues as {sweep_id}" for sweep_id in summary.get("successor_ids", ())]
    if predecessor_id := summary.get("predecessor_id"):
        notes.append(f"successor of {predecessor_id}")
    if disputed_count := summary.get("disputed_count"):
        notes.append(f"{disputed_count:,} disputed")
    return ", ".join([summary["state"], *notes])


def _format_expected_time(seconds: float | None) -> str:
    """The local clock gives the time, so that it agrees with the duration."""
    if not seconds:
        return "" if seconds is None else "now"
    if seconds > _MAX_SHOWN_SECONDS:
        return "in over 10 years"
    duration = timedelta(seconds=math.ceil(seconds))
    return f"{datetime.now() + duration:%Y-%m-%d %H:%M} (in {duration})"


def print_dry_run(forecast: dict[str, Any], output_format: Format) -> None:
    """Print the value of `Client.dry_run`. JSON comes with the same in words on stderr."""
    start, finish = (_format_expected_time(forecast[key]) for key in _FORECAST_KEYS)
    times = (
        f"start: {start}; finish: {finish}" if finish else "finish: unknown, as no machine computes"
    )
    text = f"Not submitted. Expected CPU time: {format_cpu_time(forecast['cpu_seconds'])}; {times}"
    if output_format == Format.JSON:
        print_message(text)
        print_json(forecast)
    else:
        print(text)


def _format_summary(summary: dict[str, Any]) -> list[str]:
    return [
        summary["sweep_id"],
        make_printable(summary["name"]),
        make_printable(summary["user"]),
        f"{datetime.fromtimestamp(summary['submitted_at']):%Y-%m-%d %H:%M}",
        _format_state(summary),
        f"{summary['state_counts'].get('completed', 0)} of {summary['configuration_count']}",
        f"{summary['committed_shots']:,}",
        str(summary.get("priority", 0)),
        make_printable(", ".join(summary.get("tags", ()))),
        *(_format_expected_time(summary.get(key)) for key in _FORECAST_KEYS),
    ]


def _print_unwrapped_table(headers: list[str], rows: list[list[str]]) -> None:
    """Print one line for each row. A cell beyond `_MAX_COLUMN_WIDTH` widens only its own."""
    widths = [
        max(len(cell) for cell in column if len(cell) <= _MAX_COLUMN_WIDTH)
        for column in zip(headers, *rows, strict=True)
    ]
    header, *lines = ("  ".join(map(str.rjust, row, widths)) for row in (headers, *rows))
    print(header, "-" * len(header), *lines, sep="\n")


def _print_summaries(summaries: list[dict[str, Any]]) -> None:
    from qpunet.analysis.tables import build_table

    headers = ["ID", "name", "user", "submitted", "state", "completed", "shots", "priority", "tags"]
    headers += ["start", "finish"]
    rows = list(map(_format_summary, summaries))
    if sys.stdout.isatty():
        print_rich(build_table(headers, rows))
    else:
        _print_unwrapped_table(headers, rows)


def _print_summary(summary: dict[str, Any], output_format: Format) -> None:
    if output_format == Format.JSON:
        print_json(summary)
    else:
        _print_summaries([summary])


def list_sweeps(
    user: Annotated[str | None, typer.Option(help="List only this user's sweeps.")] = None,
    limit: Annotated[int, typer.Option(min=1, help="The most sweeps to list.")] = 1000,
    tags: Annotated[
        list[str] | None, typer.Option("--tag", help="A tag. If repeated, all must match.")
    ] = None,
    name: Annotated[str | None, typer.Option(help="A part of the name.")] = None,
    states: Annotated[
        list[str] | None,
        typer.Option("--state", help="Such as running. If repeated, any may match."),
    ] = None,
    since: Annotated[
        str | None, typer.Option(help="The earliest submission, such as 2027-01-31 or 12h.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """List the cluster's sweeps, newest first."""
    with qpunet.Client() as client:
        summaries = client.list_sweeps(
            user=user, limit=limit, tags=tags or (), name=name, state=states or (), since=since
        )
    if output_format == Format.JSON:
        print_json({"sweeps": summaries})
    else:
        _print_summaries(summaries)


def watch_sweep(
    sweep_id: SweepIdArgument, output_format: ResultsFormatOption = ResultsFormat.TEXT
) -> None:
    """Show the progress of a sweep and its successors until they end, then the results."""
    with qpunet.Client() as client:
        results = client.wait_for_results(sweep_id, show_progress=True)
    print_results(results, output_format)
    exit_with_verdict(results.configurations, UNFINISHED_STATES)


def cancel_sweep(sweep_id: SweepIdArgument, output_format: FormatOption = Format.TEXT) -> None:
    """Stop a sweep and its successors. Committed batches stay readable."""
    with qpunet.Client() as client:
        _print_summary(client.cancel(sweep_id), output_format)


def prioritize_sweep(
    sweep_id: SweepIdArgument,
    priority: Annotated[int, typer.Argument(help="New sweeps have 0.", show_default=False)],
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Set a sweep's priority. Of one user's sweeps, the highest runs first."""
    with qpunet.Client() as client:
        _print_summary(client.prioritize(sweep_id, priority), output_format)


def download_sweep(
    sweep_id: SweepIdArgument,
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", file_okay=False, help="No file in it is replaced.")
    ],
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Write a sweep file and the files that it names, which submit the same sweep again."""
    with qpunet.Client() as client:
        path = client.download(sweep_id, output_directory)
    if output_format == Format.JSON:
        print_json({"path": str(path)})
    else:
        print(path)


def print_sweep_id(sweep_id: str, output_format: Format) -> None:
    """Print the ID of a new sweep on one line."""
    print(json.dumps({"sweep_id": sweep_id}) if output_format == Format.JSON else sweep_id)


def rerun_sweep(
    sweep_id: SweepIdArgument,
    idempotency_key: IdempotencyKeyOption = None,
    output_format: FormatOption = Format.JSON,
) -> None:
    """Submit a stored sweep again on the current engine, and print the new sweep's ID."""
    with qpunet.Client() as client:
        new_id = client.rerun(sweep_id, idempotency_key=idempotency_key)
    print_sweep_id(new_id, output_format)


def _select_batches(
    client: "qpunet.Client", sweep_id: str, index: int, batch: int | None
) -> list[dict[str, Any]]:
    count = client.get_progress(sweep_id)["configuration_count"]
    if index >= count:
        raise InvalidInputError(f"--index {index}: sweep {sweep_id} has indices 0 to {count - 1}")
    committed = client.list_batches(sweep_id, index)
    if not committed:
        raise QpunetError(f"configuration {index} of sweep {sweep_id} has committed no batch")
    if selected := [entry for entry in committed if batch in (None, entry["batch"])]:
        return selected
    raise InvalidInputError(f"--batch {batch}: configuration {index} has not committed it")


def download_samples(
    sweep_id: SweepIdArgument,
    index: Annotated[int, typer.Option(min=0, help="The configuration's index in the sweep.")],
    kind: Annotated[SampleKind, typer.Option(case_sensitive=False, help="The bits to write.")],
    out: Annotated[Path, typer.Option(dir_okay=False, help="The file to write.")],
    batch: Annotated[
        int | None, typer.Option(min=0, help="One batch. Default: every committed batch, in order.")
    ] = None,
    out_format: Annotated[
        SampleFormat, typer.Option(case_sensitive=False, help="The format of the file.")
    ] = SampleFormat.B8,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Write committed shots to a file.

    They are replayed, and checked against the committed digests.
    """
    from qpunet.analysis.progress import track_items
    from qpunet.client.samples import write_samples

    with qpunet.Client() as client:
        batches = _select_batches(client, sweep_id, index, batch)
        samples = (
            client.get_samples(sweep_id, index, b["batch"], kind=kind.value) for b in batches
        )
        with open_output_file(out) as file:
            tracked = track_items(samples, len(batches), "Replaying batches", is_enabled=True)
            write_samples(file, tracked, kind.value, out_format.value)
    shot_count = sum(entry["shot_count"] for entry in batches)
    if output_format == Format.JSON:
        print_json({"path": str(out), "shot_count": shot_count, "batches": batches})
    else:
        print_message(f"Wrote {shot_count:,} shots to {out}")


def show_dashboard_url(output_format: FormatOption = Format.TEXT) -> None:
    """Print the address of the live dashboard. The address contains your token."""
    with qpunet.Client() as client:
        response = client.request("GET", "/v1/sweeps", params={"limit": 1})
        url = f"{response.url.join('..')}#token={quote(client.settings.token)}"
    if output_format == Format.JSON:
        print_json({"url": url})
    else:
        print(url)
