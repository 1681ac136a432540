"""The `delete` command."""

import sys
from typing import Annotated

import typer

import qpunet
from qpunet.cli.output import ExitCode, Format, FormatOption, print_json, print_message
from qpunet.support.errors import InvalidInputError, QpunetError, SweepDeletedError


def _confirm_deletion(client: "qpunet.Client", sweep_ids: list[str]) -> None:
    if not sys.stdin.isatty():
        raise InvalidInputError("stdin is not a terminal, so --yes must confirm the deletion")
    for sweep_id in sweep_ids:
        try:
            sweep = client.get_progress(sweep_id)
        except SweepDeletedError as error:
            print_message(str(error))
        else:
            print_message(
                f"{sweep_id}  {sweep['name']}  ({sweep['user']}, {sweep['state']}, "
                f"{sweep['committed_shots']:,} shots)"
            )
    if not typer.confirm("Delete permanently?", err=True):
        raise QpunetError("nothing was deleted")


def delete_sweeps(
    sweep_ids: Annotated[list[str], typer.Argument(metavar="ID...", show_default=False)],
    yes: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Delete ended sweeps permanently, and free their space. Other sweeps do not change."""
    from qpunet.client.connection import ClusterUnavailableError

    sweep_ids, replies = list(dict.fromkeys(sweep_ids)), []
    with qpunet.Client() as client:
        if not yes:
            _confirm_deletion(client, sweep_ids)
        for sweep_id in sweep_ids:
            try:
                replies.append(client.delete(sweep_id))
            except QpunetError as error:
                print_message(f"error: {error}")
                if isinstance(error, ClusterUnavailableError):
                    break
            else:
                print_message(f"Deleted sweep {replies[-1]['sweep_id']}")
    if output_format == Format.JSON:
        print_json({"deleted": replies})
    if len(replies) < len(sweep_ids):
        raise typer.Exit(ExitCode.FAILURE)
