"""The `user` commands, with which administrators manage accounts."""

import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer

import qpunet
from qpunet.cli.cluster_options import ClientFileOption
from qpunet.cli.output import Format, FormatOption, print_json, print_message

if TYPE_CHECKING:
    from qpunet.client.cluster_client import Client

app = typer.Typer(no_args_is_help=True, help="Add, list and revoke accounts.")

_NameArgument = Annotated[str, typer.Argument(show_default=False)]


def emit_client_file(
    client: "Client", token: str, output: Path | None, output_format: Format, **fields: str
) -> None:
    """Write or print a client file with `token` and every host's endpoint."""
    from qpunet.analysis.output_files import write_secret_file

    endpoints = [host["endpoint"] for host in client.get_cluster_status()["hosts"]]
    if None in endpoints:
        endpoints = [*filter(None, endpoints), *client.settings.endpoints]
    settings = dataclasses.replace(
        client.settings, token=token, endpoints=tuple(dict.fromkeys(endpoints))
    )
    if output:
        output.parent.mkdir(parents=True, exist_ok=True)
        write_secret_file(output, settings.format_toml())
        print_message(f"wrote {output}")
    if output_format == Format.JSON:
        print_json(fields | dataclasses.asdict(settings))
    elif not output:
        print(settings.format_toml(), end="")


@app.command("add")
def add_user(
    name: _NameArgument,
    is_administrator: Annotated[
        bool, typer.Option("--admin", help="May cancel any sweep and manage accounts.")
    ] = False,
    output: ClientFileOption = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Add an account and print its client file. The token cannot be shown again."""
    import secrets
    import tempfile

    if output:  # The token would be lost if the file failed after the request.
        output.parent.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=output.parent).close()
    token = secrets.token_urlsafe(32)
    with qpunet.Client() as client:
        account = {"name": name, "is_administrator": is_administrator, "token": token}
        client.request("POST", "/v1/users", json=account)
        emit_client_file(client, token, output, output_format, name=name)


@app.command("list")
def list_users(output_format: FormatOption = Format.TEXT) -> None:
    """List the accounts whose token is not revoked."""
    with qpunet.Client() as client:
        document = client.request("GET", "/v1/users").json()
    if output_format == Format.JSON:
        print_json(document)
        return
    for user in document["users"]:
        print(user["name"] + (" (administrator)" if user["is_administrator"] else ""))


@app.command("revoke")
def revoke_user(name: _NameArgument, output_format: FormatOption = Format.TEXT) -> None:
    """Revoke an account's token. Its sweeps and results stay."""
    with qpunet.Client() as client:
        client.request("DELETE", f"/v1/users/{quote(name, safe='')}")
    print_message(f"revoked the token of {name}")
    if output_format == Format.JSON:
        print_json({"name": name})
