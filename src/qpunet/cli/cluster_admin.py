"""The `cluster` commands that recover, shrink, back up and restore a cluster."""

from __future__ import annotations

from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from qpunet.cli.cluster_options import DataDirectoryOption
from qpunet.cli.output import Format, FormatOption, print_json, print_message

if TYPE_CHECKING:
    from qpunet.control.ledger.model import Position

app = typer.Typer()

_HostOption = Annotated[
    str | None, typer.Option("--host", help="The host's name. Default: this directory's host.")
]


def _run_and_print_position(
    request: Coroutine[Any, Any, Position], message: str, output_format: Format
) -> None:
    import asyncio

    position = asyncio.run(request)
    print_message(f"ledger position {position}: {message}")
    if output_format == Format.JSON:
        print_json({"position": str(position)})


@app.command("recover")
def recover_cluster(
    data_directory: DataDirectoryOption, output_format: FormatOption = Format.TEXT
) -> None:
    """Resume service from a bare majority of hosts, when the status asks for it.

    Run it on one running host. It asserts that none of the running hosts has a rolled-back disk.
    """
    from qpunet.operations import administration

    request = administration.recover_cluster(data_directory)
    _run_and_print_position(request, "the cluster is serving", output_format)


@app.command("drain")
def drain_host(
    data_directory: DataDirectoryOption,
    host: _HostOption = None,
    undo: Annotated[bool, typer.Option("--undo", help="Give the host batches again.")] = False,
) -> None:
    """Give a host no new batches. It finishes its current ones, and keeps its vote."""
    import asyncio

    from qpunet.operations.administration import change_member
    from qpunet.operations.removal import list_host_names

    name = host or list_host_names(data_directory)[-1]
    asyncio.run(change_member(data_directory, "resume" if undo else "drain", name))
    print_message(f"{name} {'takes batches again' if undo else 'takes no new batches'}")


@app.command("leave")
def remove_host(data_directory: DataDirectoryOption, host: _HostOption = None) -> None:
    """Remove a running or lost host from the cluster. A host of this directory is deleted.

    Of several hosts in one directory, only the last one can leave.
    """
    from qpunet.operations import removal

    name = removal.remove_host(data_directory, host)
    print_message(f"{name} has left the cluster")


@app.command("backup")
def back_up_cluster(
    data_directory: DataDirectoryOption,
    output: Annotated[Path, typer.Option(help="A new directory.", show_default=False)],
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Copy every sweep, result and account, while the cluster runs."""
    from qpunet.operations import backup

    request = backup.back_up_cluster(data_directory, output)
    _run_and_print_position(request, f"wrote {output}", output_format)


@app.command("restore")
def restore_cluster(
    backup: Annotated[Path, typer.Argument(help="A backup, or a stopped host's ledger directory.")],
    data_directory: DataDirectoryOption,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Verify a backup, and prepare a new cluster from it, with new keys and disabled tokens."""
    from qpunet.operations.backup import restore_backup

    message = f"run `qpunet cluster up` or `qpunet cluster init` with --data-dir {data_directory}"
    _run_and_print_position(restore_backup(backup, data_directory), message, output_format)
    print_message("stop every former host; tokens stay disabled until `qpunet user enable`")
