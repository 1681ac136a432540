"""The `user` commands, with which administrators manage accounts."""

import contextlib
import dataclasses
import hashlib
import secrets
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import quote

import typer

import qpunet
from qpunet.cli.cluster_options import ClientFileOption
from qpunet.cli.output import Format, FormatOption, print_json, print_message
from qpunet.support.errors import InvalidInputError, QpunetError

if TYPE_CHECKING:
    from qpunet.client.cluster_client import Client

app = typer.Typer(no_args_is_help=True, help="Add, list, enable and revoke accounts.")

_NameArgument = Annotated[str, typer.Argument(show_default=False)]


def list_endpoints(client: "Client") -> tuple[str, ...]:
    """Return every host's endpoint. Those that `client` knows stand in for unreachable hosts."""
    endpoints = [host["endpoint"] for host in client.get_cluster_status()["hosts"]]
    if None in endpoints:
        endpoints = [*filter(None, endpoints), *client.settings.endpoints]
    return tuple(dict.fromkeys(endpoints))


def emit_client_file(
    client: "Client", token: str, output: Path | None, output_format: Format, **fields: str
) -> None:
    """Write or print a client file with `token` and every host's endpoint."""
    from qpunet.analysis.output_files import write_secret_file

    settings = dataclasses.replace(client.settings, token=token, endpoints=list_endpoints(client))
    if output:
        output.parent.mkdir(parents=True, exist_ok=True)
        write_secret_file(output, settings.format_toml())
        print_message(f"wrote {output}")
    if output_format == Format.JSON:
        print_json(fields | dataclasses.asdict(settings))
    elif not output:
        print(settings.format_toml(), end="")


def _has_account(client: "Client", name: str) -> bool:
    return any(user["name"] == name for user in client.request("GET", "/v1/users").json()["users"])


@contextlib.contextmanager
def _create_account(
    client: "Client", name: str, is_administrator: bool, output: Path | None
) -> Iterator[str]:
    """Add an account and yield its token. Until the block completes, a repetition yields it too.

    The cluster stores only the token's hash, so the token waits in the user's state directory.
    """
    from qpunet.client.connection import ClusterUnavailableError
    from qpunet.client.token_files import check_replaceable
    from qpunet.support.durable_files import create_private_directory, delete_durably, write_durably
    from qpunet.support.paths import get_state_directory

    def request_account(token: str) -> str:
        if output and not _has_account(client, name):  # Otherwise the cluster's refusal is clearer.
            check_replaceable(client, output, token)
        account = {"name": name, "is_administrator": is_administrator, "token": token}
        client.request("POST", "/v1/users", json=account)
        return token

    key = repr((client.settings.token, name, is_administrator)).encode()
    path = get_state_directory() / "new-accounts" / hashlib.sha256(key).hexdigest()
    try:
        token = request_account(path.read_text())
    except (ClusterUnavailableError, InvalidInputError):
        raise
    except (OSError, UnicodeError, QpunetError):  # No token is stored, or it has been revoked.
        token = secrets.token_urlsafe(32)
        with contextlib.suppress(OSError):  # The home directory may be read-only.
            create_private_directory(path.parent)
            write_durably(path, token.encode())
        request_account(token)
    if output:
        check_replaceable(client, output, token)
    yield token
    delete_durably(path)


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
    import tempfile

    if output:  # The token would be lost if the file failed after the request.
        output.parent.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=output.parent).close()
    with (
        qpunet.Client() as client,
        _create_account(client, name, is_administrator, output) as token,
    ):
        emit_client_file(client, token, output, output_format, name=name)
        sys.stdout.flush()


@app.command("list")
def list_users(output_format: FormatOption = Format.TEXT) -> None:
    """List the accounts whose token is not revoked."""
    with qpunet.Client() as client:
        document = client.request("GET", "/v1/users").json()
    if output_format == Format.JSON:
        print_json(document)
        return
    for user in document["users"]:
        labels = [label for label in ("administrator", "disabled") if user.get(f"is_{label}")]
        print(user["name"] + (f" ({', '.join(labels)})" if labels else ""))


@app.command("enable")
def enable_users(
    names: Annotated[list[str], typer.Argument(show_default=False)],
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Enable tokens that a restore has disabled. Omit those that were revoked after the backup."""
    with qpunet.Client() as client:
        for name in names:
            client.enable_user(name)
            print_message(f"enabled the token of {name}")
    if output_format == Format.JSON:
        print_json({"names": names})


@app.command("revoke")
def revoke_user(name: _NameArgument, output_format: FormatOption = Format.TEXT) -> None:
    """Revoke an account's token. Its sweeps and results stay."""
    with qpunet.Client() as client:
        client.request("DELETE", f"/v1/users/{quote(name, safe='')}")
    print_message(f"revoked the token of {name}")
    if output_format == Format.JSON:
        print_json({"name": name})
