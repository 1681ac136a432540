"""The commands that take a sweep file."""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

import qpunet
from qpunet.analysis.output_files import write_output_file
from qpunet.cli.cluster_options import (
    CoresOption,
    EtcdOption,
    HostsOption,
    MemoryLimitOption,
    QpuNodesOption,
    QpusPerNodeOption,
)
from qpunet.cli.output import (
    Format,
    FormatOption,
    ResultsFormat,
    ResultsFormatOption,
    exit_with_verdict,
    print_message,
    print_results,
    print_rich,
)
from qpunet.errors import InvalidInputError

SweepFileArgument = Annotated[Path, typer.Argument(metavar="SWEEP_FILE", show_default=False)]


@contextlib.contextmanager
def _connect_or_start(data_directory: Path, options: dict[str, Any]) -> Iterator[qpunet.Client]:
    """Yield a client of the configured cluster, else of a local one that stops afterwards."""
    from qpunet.api.connection import find_client_file

    client_file = find_client_file()
    if client_file is None:
        print_message(f"Starting a local cluster in {data_directory}")
        with qpunet.LocalCluster(data_directory, **options) as cluster:
            yield cluster.client
    elif options:
        names = ", ".join(f"--{name.replace('_', '-')}" for name in options)
        raise InvalidInputError(
            f"only a local cluster takes {names}, but {client_file} names a running cluster"
        )
    else:
        with qpunet.Client(client_file) as client:
            yield client


def run_sweep(
    sweep_file: SweepFileArgument,
    output: Annotated[
        Path,
        typer.Option(
            "--output", "-o", file_okay=False, help="For results.json, results.csv and report.html."
        ),
    ],
    hosts: HostsOption = None,
    qpu_nodes: QpuNodesOption = None,
    qpus_per_node: QpusPerNodeOption = None,
    cores: CoresOption = None,
    memory_limit_mib: MemoryLimitOption = None,
    etcd: EtcdOption = None,
    output_format: ResultsFormatOption = ResultsFormat.TEXT,
) -> None:
    """Run a sweep to its end and write its results and report.

    Uses the configured cluster, else starts a local one and stops it. After an interruption, the
    same command resumes the sweep.
    """
    sweep = qpunet.Sweep.from_file(sweep_file)
    output.mkdir(parents=True, exist_ok=True)
    options = {
        "hosts": hosts,
        "qpu_nodes": qpu_nodes,
        "qpus_per_node": qpus_per_node,
        "cores": cores,
        "memory_limit_mib": memory_limit_mib,
        "etcd": etcd,
    }
    given_options = {name: value for name, value in options.items() if value is not None}
    with _connect_or_start(output / "cluster", given_options) as client:
        sweep_id = client.submit_or_resume(sweep, scope=str(output.resolve()))
        print_message(f"Running sweep {sweep_id}")
        try:
            results = client.wait_for_results(sweep_id, show_progress=True)
        except KeyboardInterrupt:
            print_message(f"Sweep {sweep_id} is not cancelled: the same command resumes it.")
            raise
    results.write_files(output)
    print_results(results, output_format)
    print_message(f"Wrote results.json, results.csv and report.html to {output}")
    exit_with_verdict(results.configurations, ("failed", "cancelled"))


def plan_sweep(
    sweep_file: SweepFileArgument,
    index: Annotated[int | None, typer.Option(help="Plan only this configuration.")] = None,
    explain: Annotated[
        bool, typer.Option("--explain", help="Explain every plan, as is done for a single one.")
    ] = False,
    distance: Annotated[
        bool, typer.Option("--distance", help="Find the circuit distance before and after the cut.")
    ] = False,
    write_partition: Annotated[
        Path | None, typer.Option(help="Write one plan's partition to a .json or .csv file.")
    ] = None,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Processes to plan in. Default: one per core.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Show each plan, its cost and its budget verdict. Needs no cluster and takes no shots."""
    sweep = qpunet.Sweep.from_file(sweep_file)
    from qpunet.analysis.explanation import explain_plans
    from qpunet.spec.partition_files import write_partition_file

    is_single = index is not None or len(sweep) == 1
    if write_partition and not is_single:
        raise InvalidInputError(
            f"--write-partition needs --index: {sweep_file} has {len(sweep)} configurations"
        )
    plans = sweep.plan(
        index=index, with_distance=distance, worker_count=workers, show_progress=True
    )
    if output_format == Format.TEXT and (explain or is_single):
        print_rich(explain_plans(plans))
    if output_format == Format.JSON or not is_single:
        print_results(plans, output_format)
    if write_partition and (plan := plans.configurations[0]["plan"]):
        if plan["partition"] is None:
            raise InvalidInputError(
                "the circuit's qubit indices are too large for a partition file"
            )
        write_partition_file(write_partition, plan["partition"])
    exit_with_verdict(plans.configurations)


def export_circuit(
    sweep_file: SweepFileArgument,
    index: Annotated[int, typer.Option(help="The configuration's index in the sweep.")] = 0,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="A file to write. Default: stdout.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Print the explicit distributed circuit as Stim text."""
    text = qpunet.Sweep.from_file(sweep_file).export(index)
    if output_format == Format.JSON:
        text = json.dumps({"index": index, "circuit": text}) + "\n"
    if output is None:
        print(text, end="")
    else:
        write_output_file(output, text)


def submit_sweep(
    sweep_file: SweepFileArgument,
    idempotency_key: Annotated[
        str | None,
        typer.Option(help="Submissions with one key are one sweep. Default: the sweep's content."),
    ] = None,
    output_format: FormatOption = Format.JSON,
) -> None:
    """Submit a sweep and print its ID once it is durable. Safe to retry."""
    sweep = qpunet.Sweep.from_file(sweep_file)
    with qpunet.Client() as client:
        if idempotency_key is None:
            sweep_id = client.submit_or_resume(sweep)
        else:
            sweep_id = client.submit(sweep, idempotency_key=idempotency_key)
    print(json.dumps({"sweep_id": sweep_id}) if output_format == Format.JSON else sweep_id)
