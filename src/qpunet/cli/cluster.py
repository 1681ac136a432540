"""The `cluster` commands that start, stop and inspect hosts."""

from __future__ import annotations

from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

import qpunet
from qpunet.analysis.formatting import make_printable
from qpunet.cli import cluster_admin, cluster_files, worker_commands
from qpunet.cli.cluster_options import (
    DEFAULT_MEMBER_PORT,
    DataDirectoryOption,
    EtcdOption,
    HostCoresOption,
    HostsOption,
    MemberPortOption,
    MemoryLimitOption,
    NameOption,
    QpuNodesOption,
    QpusPerNodeOption,
)
from qpunet.cli.output import Format, FormatOption, print_json, print_message, print_rich
from qpunet.operations.client_file import CLIENT_FILE_NAME, ClientSettings
from qpunet.support.errors import InvalidInputError

if TYPE_CHECKING:
    from qpunet.operations.launcher import ClusterSize

_ROLES = ("agent", "etcd", "qpu", "link", "decoder")
_STATUS_RETRY_TIMEOUT_S = 10

app = typer.Typer(no_args_is_help=True, help="Start, stop, inspect and repair a cluster.")
app.add_typer(cluster_admin.app)
app.add_typer(cluster_files.app)
app.add_typer(worker_commands.cluster_app)


def _build_size(
    hosts: int | None,
    qpu_nodes: int | None,
    qpus_per_node: int | None,
    cores: int | None,
    memory_limit_mib: int | None,
    request_rate: int | None = None,
) -> ClusterSize:
    from qpunet.operations.launcher import ClusterSize

    memory_limit_bytes = memory_limit_mib and memory_limit_mib << 20
    return ClusterSize(hosts, qpu_nodes, qpus_per_node, cores, memory_limit_bytes, request_rate)


def _start_hosts(
    data_directory: Path,
    size: ClusterSize,
    etcd: Path | None,
    output_format: Format,
    port: int | None = None,
) -> None:
    from qpunet.operations.launcher import start_local_cluster

    settings = start_local_cluster(data_directory, size, port=port, detach=True, etcd_path=etcd)
    print_message(f"ready at {', '.join(settings.endpoints)}")
    _print_settings(data_directory, settings, output_format)


def _start_new_member(
    data_directory: Path, size: ClusterSize, etcd: Path | None, output_format: Format
) -> None:
    """Start a host, which may have to wait for the other hosts of a new cluster."""
    from qpunet.operations.launcher import MissingHostsError

    try:
        _start_hosts(data_directory, size, etcd, output_format)
    except MissingHostsError as error:
        print_message(str(error))
        _print_settings(data_directory, error.settings, output_format)


def _print_settings(data_directory: Path, settings: ClientSettings, output_format: Format) -> None:
    client_file = str(data_directory.resolve() / CLIENT_FILE_NAME) if settings.token else None
    if output_format == Format.JSON:
        print_json({"endpoints": settings.endpoints, "client_file": client_file})
    elif client_file:
        import shlex

        print(f"export QPUNET_CONFIG={shlex.quote(client_file)}")


@app.command("up")
def start_cluster(
    data_directory: DataDirectoryOption,
    port: Annotated[
        int | None,
        typer.Option(min=1, max=65535, help="The first host's HTTP port; the others follow."),
    ] = None,
    hosts: HostsOption = None,
    qpu_nodes: QpuNodesOption = None,
    qpus_per_node: QpusPerNodeOption = None,
    cores: HostCoresOption = None,
    memory_limit_mib: MemoryLimitOption = None,
    etcd: EtcdOption = None,
    request_rate: Annotated[
        int | None,
        typer.Option(min=1, help="Requests a second that a host accepts per user. Default: 200."),
    ] = None,
    foreground: Annotated[
        bool, typer.Option("--foreground", help="Run until SIGTERM, for a service manager.")
    ] = False,
    is_single_host: Annotated[
        bool,
        typer.Option(
            "--single-host",
            help="Declare that a cluster from `init` of release 0.4 or earlier has no other host.",
        ),
    ] = False,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Start every process on this machine, and return when they are ready.

    A new directory gets a whole cluster and its client.toml. An existing one resumes its sweeps.
    """
    from qpunet.operations.launcher import declare_single_host, run_in_foreground

    size = _build_size(hosts, qpu_nodes, qpus_per_node, cores, memory_limit_mib, request_rate)
    if is_single_host:
        declare_single_host(data_directory)
    if foreground:
        run_in_foreground(data_directory, size, port=port, etcd_path=etcd)
    _start_hosts(data_directory, size, etcd, output_format, port)


@app.command("down")
def stop_cluster(
    data_directory: DataDirectoryOption, output_format: FormatOption = Format.TEXT
) -> None:
    """Stop every process of a data directory. Its sweeps resume at the next start."""
    from qpunet.operations.launcher import stop_local_cluster
    from qpunet.operations.machine import DataDirectory

    directory = DataDirectory(data_directory)
    if not (directory.settings_file.exists() or directory.pid_file.exists()):
        raise InvalidInputError(f"--data-dir is {data_directory}, which holds no cluster")
    stop_local_cluster(data_directory)
    if output_format == Format.JSON:
        print_json({"state": "stopped"})


@app.command("init")
def create_cluster(
    data_directory: DataDirectoryOption,
    address: Annotated[
        str,
        typer.Option(
            help="This machine's IP address or name, as the others see it.", show_default=False
        ),
    ],
    port: MemberPortOption = DEFAULT_MEMBER_PORT,
    name: NameOption = None,
    peers: Annotated[
        list[str] | None,
        typer.Option(
            "--peer",
            metavar="[NAME=]ADDRESS[:PORT]",
            help="Another host of the cluster. Repeat it for each one.",
            show_default=False,
        ),
    ] = None,
    keys_directory: Annotated[
        Path | None,
        typer.Option(
            "--keys-dir",
            file_okay=False,
            help="A new directory, for the secret authority.json and each peer's join file.",
        ),
    ] = None,
    is_single_host: Annotated[
        bool, typer.Option("--single-host", help="Have no peer. No host can join later.")
    ] = False,
    qpu_nodes: QpuNodesOption = None,
    qpus_per_node: QpusPerNodeOption = None,
    cores: HostCoresOption = None,
    memory_limit_mib: MemoryLimitOption = None,
    etcd: EtcdOption = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Declare the hosts of a new cluster, start this one, and write the others' join files.

    The cluster serves once all of them have joined.
    """
    from qpunet.operations import join_files, launcher

    if not bool(peers) == bool(keys_directory) != is_single_host:
        raise InvalidInputError(
            "`cluster init` needs either --keys-dir and a --peer for each other host, or "
            "--single-host for a cluster that no host can join"
        )
    host = join_files.resolve_host(address, port, name)
    other_hosts = [join_files.parse_peer(text, DEFAULT_MEMBER_PORT) for text in peers or ()]
    launcher.create_first_member(data_directory, host, other_hosts, keys_directory)
    size = _build_size(1, qpu_nodes, qpus_per_node, cores, memory_limit_mib)
    _start_new_member(data_directory, size, etcd, output_format)
    if keys_directory:
        for peer in other_hosts:
            path = join_files.get_join_file_path(keys_directory, peer.member.name)
            print_message(f"move {path} to {peer.client_address}, and run there:")
            print_message(f"  qpunet cluster join {path.name} --data-dir DIR")
        print_message(f"keep {keys_directory / 'authority.json'} secret, and off the hosts")


@app.command("join")
def join_cluster(
    join_file: Annotated[
        Path,
        typer.Argument(
            exists=True, dir_okay=False, help="This host's file from `cluster init` or `join-file`."
        ),
    ],
    data_directory: DataDirectoryOption,
    qpu_nodes: QpuNodesOption = None,
    qpus_per_node: QpusPerNodeOption = None,
    cores: HostCoresOption = None,
    memory_limit_mib: MemoryLimitOption = None,
    etcd: EtcdOption = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Add this machine to a cluster, and return when it has caught up or awaits other hosts."""
    from qpunet.operations.launcher import create_joining_member

    create_joining_member(data_directory, join_file)
    size = _build_size(1, qpu_nodes, qpus_per_node, cores, memory_limit_mib)
    _start_new_member(data_directory, size, etcd, output_format)


def _fetch_status(client_file: Path | None) -> dict[str, Any]:
    """Ask the hosts of the data directory that `client_file` is in first: they need no quorum."""
    from qpunet.client.connection import ClusterUnavailableError
    from qpunet.operations.administrator_files import read_status_settings
    from qpunet.operations.machine import DataDirectory

    def request_status(settings: ClientSettings | Path | None) -> dict[str, Any]:
        with qpunet.Client(settings, retry_timeout=_STATUS_RETRY_TIMEOUT_S) as client:
            return client.get_cluster_status()

    if client_file is None or client_file.name != CLIENT_FILE_NAME:
        return request_status(client_file)
    directory = DataDirectory(client_file.parent)
    try:
        if local_settings := read_status_settings(directory):
            try:
                return request_status(local_settings)
            except ClusterUnavailableError:
                has_other_machines = local_settings.ca_certificate is not None
                if not (has_other_machines and client_file.exists()):
                    raise
        return request_status(client_file)
    except ClusterUnavailableError:
        directory.raise_recent_failure()
        raise


@app.command("status")
def show_status(
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="Ask its hosts, even without a quorum.")
    ] = None,
    output_format: FormatOption = Format.TEXT,
) -> None:
    """Show the hosts, their processes, the workers and the users' shares."""
    from qpunet.operations.client_file import find_client_file

    client_file = data_directory / CLIENT_FILE_NAME if data_directory else find_client_file()
    status = _fetch_status(client_file)
    if output_format == Format.JSON:
        print_json(status)
    else:
        _print_status(status)


def _format_host(host: dict[str, Any], processes: list[dict[str, Any]]) -> list[str]:
    own = [process for process in processes if process["host"] == host["host"]]
    totals = Counter(process["role"] for process in own)
    running = Counter(process["role"] for process in own if process["state"] == "running")
    return [
        host["host"],
        host["state"] + (", leader" if host["is_leader"] else ""),
        host["endpoint"] or "",
        *(f"{running[role]} of {totals[role]}" for role in _ROLES),
        f"{host.get('worker_count', 0):,}",
    ]


def _format_worker_group(group: dict[str, Any]) -> list[str]:
    return [
        *(f"{group[name]:,}" for name in ("worker_count", "busy_count", "cores")),
        f"{group['memory_limit_bytes'] / 2**30:.3g} GiB",
        make_printable(", ".join(group["decoders"])),
    ]


def _print_status(status: dict[str, Any]) -> None:
    from qpunet.analysis.tables import build_table

    hosts = [_format_host(host, status["processes"]) for host in status["hosts"]]
    print_rich(build_table(("host", "state", "endpoint", *_ROLES, "workers"), hosts))
    if groups := status.get("worker_groups"):
        print()
        header = ("workers", "busy", "cores each", "memory limit", "optional decoders")
        print_rich(build_table(header, list(map(_format_worker_group, groups))))
    if files := status.get("worker_files"):
        print()
        worker_commands.print_expiries(files)
    columns = ("cpu_seconds", "running_batches", "queued_configurations", "stored_sweep_count")
    users = [
        [
            make_printable(user["user"]),
            *(f"{user.get(column, 0):,.0f}" for column in columns),
            f"{user.get('stored_bytes', 0) / 2**20:,.1f} MiB",
        ]
        for user in status["users"]
    ]
    if users:
        print()
        names = ("user", "CPU seconds", "running batches", "queued", "stored sweeps", "storage")
        print_rich(build_table(names, users))
    for host in status["hosts"]:
        if host["reason"]:
            print_message(f"{host['host']}: {host['reason']}")
