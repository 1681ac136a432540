"""The `worker` command, and the `cluster` commands that manage worker files."""

import enum
import math
import signal
import sys
import time
from pathlib import Path
from typing import Annotated, Any

import typer

import qpunet
from qpunet.cli.cluster_options import CoresOption, MemoryLimitOption
from qpunet.cli.output import Format, FormatOption, print_json, print_message, print_rich

cluster_app = typer.Typer()

_EXPIRY_WARNING_S = 7 * 86_400

_ExpiresOption = Annotated[
    str | None, typer.Option(metavar="DURATION", help="Such as 12h or 7d. Default: 30d.")
]
_WorkerFileArgument = Annotated[str, typer.Argument(help="Its ID or its path.", show_default=False)]


class AuditMode(enum.StrEnum):
    """Which results of a worker another machine repeats."""

    SAMPLE = "sample"
    ALL = "all"


def run_worker(
    file: Annotated[
        Path, typer.Argument(help="The file of `cluster worker-file`.", show_default=False)
    ],
    cores: CoresOption = None,
    cache_directory: Annotated[
        Path | None,
        typer.Option(
            "--cache-dir",
            file_okay=False,
            help="For compiled programs, best on a local disk. Default: $TMPDIR.",
        ),
    ] = None,
    idle_timeout: Annotated[
        str | None,
        typer.Option(metavar="DURATION", help="Exit after this long without work, such as 10m."),
    ] = None,
    memory_limit_mib: MemoryLimitOption = None,
) -> None:
    """Compute for a cluster, in the foreground, until stopped or idle.

    It needs no root and opens no port. Exit code 3 means that the cluster refuses this worker.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    from qpunet.compute.worker import main
    from qpunet.spec.units import parse_duration

    main.run_worker(
        file,
        core_count=cores,
        cache_directory=cache_directory,
        memory_limit_bytes=memory_limit_mib and memory_limit_mib << 20,
        idle_timeout_s=(
            math.inf if idle_timeout is None else parse_duration("--idle-timeout", idle_timeout)
        ),
    )


def _format_timestamp(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M %Z", time.localtime(unix_time))


@cluster_app.command("worker-file")
def create_worker_file(
    output: Annotated[
        Path, typer.Option("--output", "-o", dir_okay=False, help="The file to write.")
    ],
    expires: _ExpiresOption = None,
    audit: Annotated[
        AuditMode,
        typer.Option(
            case_sensitive=False,
            help="The results that another machine repeats. `all` halves the throughput.",
        ),
    ] = AuditMode.SAMPLE,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Write a secret file with which any number of workers can compute for the cluster."""
    with qpunet.Client() as client:
        summary = client.create_worker_file(output, expires=expires, audit=audit.value)
    expiry = _format_timestamp(summary["expires_at"])
    print_message(f"wrote {output}, which expires on {expiry}; to revoke it earlier, run:")
    print_message(f"  qpunet cluster revoke-worker-file {summary['id']}")
    if output_format == Format.JSON:
        print_json(summary)


@cluster_app.command("list-worker-files")
def list_worker_files(output_format: FormatOption = Format.TEXT) -> None:
    """List the worker files, newest first."""
    from qpunet.analysis.tables import build_table

    with qpunet.Client() as client:
        files = client.list_worker_files()
    if output_format == Format.JSON:
        print_json({"worker_files": files})
        return
    rows = [
        [file["id"], file["state"], file["audit"], file["created_by"]]
        + [_format_timestamp(file[name]) for name in ("created_at", "expires_at")]
        for file in files
    ]
    print_rich(build_table(("ID", "state", "audit", "created by", "created", "expires"), rows))


def _read_worker_file_id(id_or_path: str) -> str:
    from qpunet.compute.worker.worker_file import read_worker_file

    return read_worker_file(path).id if (path := Path(id_or_path)).is_file() else id_or_path


def print_expiries(files: list[dict[str, Any]]) -> None:
    """Print the `worker_files` of the cluster's status, and warn of those in use that end soon."""
    from qpunet.analysis.tables import build_table

    rows = [[x["id"], f"{x['worker_count']:,}", _format_timestamp(x["expires_at"])] for x in files]
    print_rich(build_table(("worker file", "workers", "expires"), rows))
    for file in files:
        if file["worker_count"] and file["expires_at"] < time.time() + _EXPIRY_WARNING_S:
            print_message(
                f"worker file {file['id']} expires on {_format_timestamp(file['expires_at'])}; to "
                f"keep its workers, run `qpunet cluster renew-worker-file {file['id']}`"
            )


@cluster_app.command("renew-worker-file")
def renew_worker_file(
    worker_file: _WorkerFileArgument,
    expires: _ExpiresOption = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Let a worker file expire --expires from now. Its workers keep running."""
    with qpunet.Client() as client:
        summary = client.renew_worker_file(_read_worker_file_id(worker_file), expires=expires)
    print_message(
        f"worker file {summary['id']} expires on {_format_timestamp(summary['expires_at'])}"
    )
    if output_format == Format.JSON:
        print_json(summary)


@cluster_app.command("revoke-worker-file")
def revoke_worker_file(
    worker_file: _WorkerFileArgument, output_format: FormatOption = Format.TEXT
) -> None:
    """Revoke a worker file. Its workers lose their leases and exit."""
    worker_file_id = _read_worker_file_id(worker_file)
    with qpunet.Client() as client:
        client.revoke_worker_file(worker_file_id)
    print_message(f"revoked worker file {worker_file_id}")
    if output_format == Format.JSON:
        print_json({"id": worker_file_id})


@cluster_app.command("enable-worker-file")
def enable_worker_file(
    worker_file: _WorkerFileArgument, output_format: FormatOption = Format.TEXT
) -> None:
    """Enable a worker file, which a restore has disabled."""
    worker_file_id = _read_worker_file_id(worker_file)
    with qpunet.Client() as client:
        client.enable_worker_file(worker_file_id)
    print_message(f"enabled worker file {worker_file_id}")
    if output_format == Format.JSON:
        print_json({"id": worker_file_id})
