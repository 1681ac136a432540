"""The `run` command."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

import qpunet
from qpunet.cli.cluster_options import (
    CoresOption,
    EtcdOption,
    HostsOption,
    MemoryLimitOption,
    QpuNodesOption,
    QpusPerNodeOption,
)
from qpunet.cli.file_commands import SweepFileArgument
from qpunet.cli.output import (
    ResultsFormat,
    ResultsFormatOption,
    exit_with_verdict,
    print_message,
    print_results,
)
from qpunet.errors import InvalidInputError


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
