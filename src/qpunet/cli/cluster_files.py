"""The `cluster` commands that write the files with which users and hosts reach a cluster."""

import dataclasses
from pathlib import Path
from typing import Annotated

import msgspec
import typer

import qpunet
from qpunet.cli.cluster_options import (
    DEFAULT_MEMBER_PORT,
    ClientFileOption,
    MemberPortOption,
    NameOption,
)
from qpunet.cli.output import Format, FormatOption, print_message
from qpunet.cli.user import emit_client_file, list_endpoints
from qpunet.support.errors import InvalidInputError

app = typer.Typer()

_MAX_FILE_BYTES = 1 << 20
_OutputOption = Annotated[
    Path, typer.Option("--output", "-o", dir_okay=False, help="The file to write.")
]


class _EndpointsFile(msgspec.Struct, frozen=True):
    """The part of a client file or a worker file that is no secret."""

    endpoints: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    ca_certificate: str | None = None
    version: Annotated[int, msgspec.Meta(le=1)] = 1


def _write_file(path: Path, text: str) -> None:
    from qpunet.analysis.output_files import write_secret_file

    path.parent.mkdir(parents=True, exist_ok=True)
    write_secret_file(path, text)
    print_message(f"wrote {path}")


@app.command("client-file")
def refresh_client_file(
    output: ClientFileOption = None, output_format: FormatOption = Format.TEXT
) -> None:
    """Print your client file with the endpoints of all current hosts."""
    from qpunet.client.token_files import check_replaceable

    with qpunet.Client() as client:
        if output:
            check_replaceable(client, output, client.settings.token)
        emit_client_file(client, client.settings.token, output, output_format)


@app.command("endpoints-file")
def write_endpoints_file(output: _OutputOption) -> None:
    """Write the cluster's endpoints and certificate, with no token, for `cluster update-file`."""
    from qpunet.analysis.output_files import write_output_files
    from qpunet.client.token_files import check_replaceable

    with qpunet.Client() as client:
        check_replaceable(client, output)
        settings = dataclasses.replace(client.settings, token="", endpoints=list_endpoints(client))
    write_output_files(output.parent, {output.name: settings.format_toml()})
    print_message(f"wrote {output}; each user runs: qpunet cluster update-file {output.name}")


@app.command("update-file")
def update_file(
    endpoints_file: Annotated[
        Path, typer.Argument(help="The file of `cluster endpoints-file`.", show_default=False)
    ],
    file: Annotated[
        Path | None, typer.Argument(help="A client or worker file. Default: your client file.")
    ] = None,
) -> None:
    """Point a client file or a worker file at a restored cluster. Its token stays."""
    from qpunet.compute.worker.worker_file import read_worker_file
    from qpunet.operations.client_file import (
        CLIENT_FILE_VARIABLE,
        find_client_file,
        read_client_file,
    )
    from qpunet.spec.text_files import read_text_file

    if (path := file or find_client_file()) is None:
        raise InvalidInputError(f"there is no client file; name one, or set {CLIENT_FILE_VARIABLE}")
    text = read_text_file(endpoints_file, _MAX_FILE_BYTES)
    try:
        cluster = msgspec.toml.decode(text, type=_EndpointsFile)
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{endpoints_file} is no endpoints file: {error}") from error
    endpoints, certificate = cluster.endpoints, cluster.ca_certificate
    if "worker_token" in read_text_file(path, _MAX_FILE_BYTES):
        worker_file = read_worker_file(path)
        changes = {"endpoints": endpoints, "ca_certificate": certificate}
        try:
            values = msgspec.structs.asdict(worker_file) | changes
            text = msgspec.convert(values, type(worker_file)).format_toml()
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"{endpoints_file}: {error}") from error
    else:
        text = dataclasses.replace(
            read_client_file(path), endpoints=endpoints, ca_certificate=certificate
        ).format_toml()
    _write_file(path.resolve(), text)


@app.command("join-file")
def write_join_file(
    authority_file: Annotated[
        Path, typer.Option("--authority", dir_okay=False, help="The cluster's authority.json.")
    ],
    address: Annotated[
        str, typer.Option(help="The new host's IP address or name, as the others see it.")
    ],
    output: _OutputOption,
    port: MemberPortOption = DEFAULT_MEMBER_PORT,
    name: NameOption = None,
) -> None:
    """Declare a host in the cluster of your client file, and write the secret file that admits it.

    `cluster leave --host` revokes the file, also if it was never used.
    """
    from qpunet.operations import join_files
    from qpunet.support.network.identity import AuthorityFile, read_document
    from qpunet.support.network.members import Member
    from qpunet.support.network.tls import read_serial

    authority = read_document(authority_file, AuthorityFile).authority
    host = join_files.resolve_host(address, port, name)
    if output.exists():
        raise InvalidInputError(f"--output is {output}, which already exists")
    with qpunet.Client() as client:
        if client.settings.ca_certificate != authority.certificate:
            raise InvalidInputError(
                f"--authority is {authority_file}, which is not that of the client file's cluster"
            )
        join_file = join_files.issue_join_file(authority, host.member, [], host.client_address)
        declaration = {
            "name": host.member.name,
            "address": host.member.address,
            "port": port,
            "certificate_serial": read_serial(join_file.key_pair.certificate),
        }
        rows = client.request("POST", "/v1/hosts", json=declaration).json()["hosts"]
    seeds = [Member(row["name"], row["address"], row["port"] + 1) for row in rows]
    join_file = msgspec.structs.replace(join_file, seeds=seeds)
    _write_file(output, msgspec.json.format(msgspec.json.encode(join_file).decode()))
    print_message(f"move it to {address}, and run there:")
    print_message(f"  qpunet cluster join {output.name} --data-dir DIR")
