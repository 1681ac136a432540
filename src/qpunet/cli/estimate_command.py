"""The `estimate` command."""

from __future__ import annotations

import contextlib
from pathlib import Path
from typing import Annotated

import typer

import qpunet
from qpunet.cli.output import (
    UNFINISHED_STATES,
    ResultsFormat,
    ResultsFormatOption,
    exit_if_disputed,
    exit_with_verdict,
    print_message,
    print_results,
)
from qpunet.cli.result_commands import is_sweep_id
from qpunet.cli.run_command import connect_or_start
from qpunet.cli.run_records import lock_output
from qpunet.cli.stored_results import restore_only_copies
from qpunet.support.errors import InvalidInputError


def _find_sweep(source: str) -> tuple[str, contextlib.AbstractContextManager[qpunet.Client]]:
    """Return the ID of the sweep that `source` names, and a connection to its cluster."""
    if is_sweep_id(source):
        return source, qpunet.Client()
    if (sweep_id := qpunet.Results.from_file(source).sweep_id) is None:
        raise InvalidInputError(
            f"{source} holds plans or merged results: estimate each sweep, and then merge them"
        )
    directory = Path(source if Path(source).is_dir() else Path(source).parent, "cluster")
    return sweep_id, connect_or_start(directory, {}) if directory.is_dir() else qpunet.Client()


def _update_directory(
    client: qpunet.Client, directory: Path, sweep_id: str, results: qpunet.Results
) -> qpunet.Results:
    """Return `results`, with the counts of which `directory` has the only copy."""
    with lock_output(directory):
        if (former := qpunet.Results.from_file(directory)).sweep_id == sweep_id:
            results = restore_only_copies(client, results, former)
            results.write_files(directory)
            print_message(f"Updated results.json, results.csv and report.html in {directory}")
        else:
            print_message(f"{directory} is not updated: it now holds another sweep's results")
    return results


def estimate_sweep(
    source: Annotated[
        str, typer.Argument(metavar="ID", help="Or the output directory of `run`, to update it.")
    ],
    precision: Annotated[
        float, typer.Option(help="The 95% interval reaches this factor on each side.")
    ] = 1.3,
    wait: Annotated[bool, typer.Option(help="Wait until the estimates have ended.")] = True,
    output_format: ResultsFormatOption = ResultsFormat.TEXT,
) -> None:
    """Estimate each error rate whose sampled interval is wider than the precision."""
    sweep_id, connection = _find_sweep(source)
    with connection as client:
        reply = client.estimate(sweep_id, precision=precision)
        count, total = len(reply["estimate_indices"]), reply["configuration_count"]
        print_message(f"Estimating {count:,} of the {total:,} configurations of sweep {sweep_id}")
        if wait:
            results = client.wait_for_results(sweep_id, show_progress=True)
        else:
            results = client.get_results(sweep_id)
        if not wait and results.get("successor_ids"):
            print_message(f"Sweep {sweep_id} continues as {' and '.join(results['successor_ids'])}")
        elif Path(source, "results.json").exists():
            results = _update_directory(client, Path(source), sweep_id, results)
        elif source != sweep_id:
            print_message(f"{source} is unchanged: estimate updates only a directory")
    print_results(results, output_format)
    exit_if_disputed(results.configurations)
    estimates = filter(None, (result["estimate"] for result in results.configurations))
    exit_with_verdict(estimates, UNFINISHED_STATES if wait else ("failed", "cancelled"))
