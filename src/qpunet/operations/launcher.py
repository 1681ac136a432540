"""Starts and stops the hosts of a data directory on this machine."""

import contextlib
import dataclasses
import http.client
import json
import logging
import os
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import asdict, replace

from qpunet.compute.gangs.node_options import NodeCounts
from qpunet.control.replication.disk_reserve import free_space_for_start
from qpunet.control.replication.etcd.binary import find_etcd
from qpunet.control.replication.protocol.readiness import (
    INCOMPLETE_RESERVE,
    ReadinessCause,
    ReadinessIssue,
    is_serving,
)
from qpunet.control.replication.synced_position import has_copied_position
from qpunet.operations import provisioning, removal
from qpunet.operations.administrator_files import ensure_status_token, update_client_file
from qpunet.operations.client_file import ClientSettings
from qpunet.operations.exit_causes import JoinRefusedError
from qpunet.operations.join_files import HostAddress
from qpunet.operations.machine import (
    DataDirectory,
    MachineOptions,
    MachineSettings,
    lock_directory,
)
from qpunet.operations.member_hosts import repair_member, write_single_host_declaration
from qpunet.operations.ports import PortReservations
from qpunet.operations.temporary_keys import has_temporary_keys
from qpunet.support.errors import InvalidInputError, QpunetError
from qpunet.support.file_locks import FileLock
from qpunet.support.network.identity import SINGLE_HOST_FILE_NAME, list_identities, load_identity
from qpunet.support.processes.supervisor import build_module_command
from qpunet.support.resource_limits import append_limits, require_file_limit

_POLL_INTERVAL_S = 0.02
_READY_TIMEOUT_S = 120
_KERNEL_TIMEOUT_S = 1800
_OPERATOR_TIMEOUT_S = 5
_MISSING_HOSTS_TIMEOUT_S = 3
"""The last host to join must not take a poll that another one missed for its absence."""

_WARNING_DELAY_S = 10

_logger = logging.getLogger(__name__)
_usages: dict[Path, list[contextlib.ExitStack]] = {}
"""This process's registrations as a user, by data directory."""


class MissingHostsError(QpunetError):
    """The host runs, and its new cluster waits for other hosts to join."""

    def __init__(self, message: str, settings: ClientSettings) -> None:
        super().__init__(message)
        self.settings = settings


@dataclass(frozen=True)
class ClusterSize:
    """The size of this machine's part of a cluster. None selects the default.

    Attributes:
        hosts: by default 3 in a new directory. An existing one never shrinks.
        cores: sets the numbers of link nodes, decoder nodes and compile subprocesses. With 0, the
            hosts do no computing.
        memory_limit_bytes: for one compilation or one batch.
        request_rate: the requests a second that each host accepts from one user.
    """

    hosts: int | None = None
    qpu_nodes: int | None = None
    qpus_per_node: int | None = None
    cores: int | None = None
    memory_limit_bytes: int | None = None
    request_rate: int | None = None

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            minimum = 0 if name == "cores" else 1
            if value is not None and value < minimum:
                raise InvalidInputError(f"{name} is {value}, expected at least {minimum}")

    def get_options(self) -> MachineOptions:
        """Return the part that agents read."""
        return msgspec.convert(vars(self), MachineOptions)


def start_local_cluster(
    data_directory: Path,
    size: ClusterSize | None = None,
    *,
    port: int | None = None,
    detach: bool = False,
    etcd_path: Path | None = None,
    prepare_client: Callable[[], object] = lambda: None,
) -> ClientSettings:
    """Start the hosts of `data_directory` unless they run, and return once all are ready.

    A new directory gets a whole cluster, and an existing one resumes its sweeps.

    Args:
        port: the first host's HTTP port; the others follow. By default ports are chosen.
        detach: if true, the cluster runs until it is stopped. If false, a new one stops when the
            calling process and its other users have ended, however they end.
        prepare_client: runs while the hosts start.
    """
    if size and (name := _find_blocking_removal(DataDirectory(data_directory), size)):
        existing_size = dataclasses.replace(size, hosts=None)
        start_local_cluster(data_directory, existing_size, port=port, etcd_path=etcd_path)
        try:
            removal.resolve_unconfirmed_removal(data_directory, name)
            return start_local_cluster(
                data_directory, size, port=port, detach=detach, etcd_path=etcd_path
            )
        finally:
            release_local_cluster(data_directory)
    with contextlib.ExitStack() as usage, contextlib.closing(PortReservations()) as reservations:
        with lock_directory(data_directory) as directory:
            _require_startable(directory)
            if not directory.settings_file.exists():
                directory.stop_watchdog()  # Its agents have the lost machine ID and ports.
            usage.enter_context(_register_user(directory))
            watchdog_pid = directory.get_watchdog_pid()
            is_output_copy = has_temporary_keys(directory) and any(
                map(has_copied_position, list_identities(directory.path))
            )
            settings, client = _prepare_directory(
                directory, size, port, etcd_path, reservations, watchdog_pid is not None
            )
            if watchdog_pid:
                os.kill(watchdog_pid, signal.SIGHUP)
            else:
                _spawn_watchdog(directory, reservations)
                reservations.close()
        prepare_client()
        try:
            issue = _wait_until_ready(directory, settings, client)
            if issue and issue.cause is ReadinessCause.RECOVERY_REQUIRED and is_output_copy:
                _recover_copy(directory)
                issue = _wait_until_ready(directory, settings, client)
        except JoinRefusedError:
            directory.stop_watchdog()  # It is stopping, and the next command needs its ports.
            raise
        if detach:  # Hosts that are not ready keep running, for other hosts or for an operator.
            directory.users_file.unlink(missing_ok=True)
        if issue and issue.cause is ReadinessCause.MISSING_HOSTS:
            raise MissingHostsError(issue.reason, client)
        if issue:
            raise QpunetError(issue.reason)
        if not detach:
            _usages.setdefault(directory.path, []).append(usage.pop_all())
    return client


def _recover_copy(directory: DataDirectory) -> None:
    """Resume from a majority: a copy made during a run can have a torn ledger."""
    import asyncio
    from concurrent.futures import ThreadPoolExecutor

    from qpunet.operations.administration import recover_cluster

    with ThreadPoolExecutor(1) as pool:  # The caller's thread may have an event loop.
        pool.submit(asyncio.run, recover_cluster(directory.path)).result()


def release_local_cluster(data_directory: Path) -> None:
    """Undo one `start_local_cluster`. If that was the last user, return once the cluster ends."""
    _usages[data_directory.resolve()].pop().close()


def run_in_foreground(
    data_directory: Path, size: ClusterSize, *, port: int | None, etcd_path: Path | None
) -> NoReturn:
    """Replace this process with the watchdog of `data_directory`, for a service manager."""
    with (
        lock_directory(data_directory) as directory,
        contextlib.closing(PortReservations()) as reservations,
    ):
        if directory.get_watchdog_pid():
            raise QpunetError(f"the cluster in {data_directory} is already running")
        _require_startable(directory)
        directory.users_file.unlink(missing_ok=True)
        _prepare_directory(directory, size, port, etcd_path, reservations, is_running=False)
        for descriptor in directory.lock_descriptors:
            os.set_inheritable(descriptor, True)
        os.execv(sys.executable, _get_watchdog_command(directory, reservations))


def create_first_member(
    data_directory: Path,
    host: HostAddress,
    peers: Sequence[HostAddress] = (),
    keys_directory: Path | None = None,
) -> None:
    """Prepare the directory of a new cluster's first host: see `create_first_host`."""
    with lock_directory(data_directory) as directory:
        removal.finish_removals(directory)
        provisioning.upgrade_join_file(directory)
        provisioning.provision_first_member(directory, host, peers, keys_directory)


def create_joining_member(data_directory: Path, join_file: Path) -> None:
    """Prepare the directory of the host that `join_file` admits."""
    with lock_directory(data_directory) as directory:
        removal.finish_removals(directory)
        provisioning.upgrade_join_file(directory)
        provisioning.provision_joining_member(directory, join_file)


def declare_single_host(data_directory: Path) -> None:
    """Let the host of `data_directory` serve as its cluster's only voter, from its next start."""
    if not (settings := DataDirectory(data_directory).read_settings()) or settings.is_standalone:
        raise InvalidInputError(
            f"--single-host needs a directory of `qpunet cluster init`, which {data_directory} is "
            "not; a new cluster of one machine takes --hosts 1"
        )
    with lock_directory(data_directory) as directory:
        if not (directory.path / SINGLE_HOST_FILE_NAME).exists():
            directory.stop_watchdog()
            write_single_host_declaration(directory.path)


def stop_local_cluster(data_directory: Path) -> None:
    """Return once every process of `data_directory` has ended. Its data stays."""
    DataDirectory(data_directory).stop_watchdog()


def is_local_cluster_running(data_directory: Path) -> bool:
    """Return whether the watchdog of `data_directory` is running."""
    return DataDirectory(data_directory).get_watchdog_pid() is not None


@contextlib.contextmanager
def _register_user(directory: DataDirectory) -> Iterator[None]:
    """Keep the cluster running inside a block. If it is already stopping, wait until it has."""
    if directory.get_watchdog_pid() and not directory.users_file.exists():
        yield
        return
    with FileLock(directory.users_file, is_shared=True, create_mode=0o600) as lock:
        try:
            yield
        finally:  # A forked child's exit finalizes this generator too, but cannot upgrade.
            if lock.try_upgrade() and lock.has_current_file():
                stop_local_cluster(directory.path)


def _require_startable(directory: DataDirectory) -> None:
    """Finish an interrupted `leave`. Raise if a start would use a wrong or an empty ledger."""
    provisioning.move_damaged_files_aside(directory)
    removal.finish_removals(directory)
    provisioning.upgrade_join_file(directory)
    provisioning.require_cluster_or_new_directory(directory)
    try:
        directory.get_log_file("").parent.mkdir(0o700, exist_ok=True)
    except OSError as error:
        raise QpunetError(f"cannot use the data directory {directory.path}: {error}") from error


def _find_blocking_removal(directory: DataDirectory, size: ClusterSize) -> str | None:
    """Return the host that must finish leaving before `size` adds hosts, which follow its index."""
    name = removal.find_unconfirmed_removal(directory)
    if name is None or name in removal.list_leaving_names(directory):
        return None
    settings = directory.read_settings()
    is_growing = settings and settings.is_standalone and (size.hosts or 0) > len(settings.ports)
    return name if is_growing else None


def _prepare_directory(
    directory: DataDirectory,
    size: ClusterSize | None,
    port: int | None,
    etcd_path: Path | None,
    reservations: PortReservations,
    is_running: bool,
) -> tuple[MachineSettings, ClientSettings]:
    size = size or ClusterSize()
    if leaving_name := _find_blocking_removal(directory, size):
        raise InvalidInputError(
            f"hosts is {size.hosts}, but the removal of {leaving_name} was interrupted; "
            "run `qpunet cluster up` once without --foreground"
        )
    settings = provisioning.read_or_rebuild_settings(directory)
    if settings and is_running:
        _require_same_options(settings, size.get_options(), port)
        options, etcd = settings.options, settings.etcd_path
    else:
        options, etcd = size.get_options(), str(find_etcd(etcd_path).absolute())
        directory.delete_cache()  # After a crash it may fill the disk.
        for ledger_directory in directory.path.glob("*/ledger"):
            free_space_for_start(ledger_directory)
    counts = NodeCounts.from_core_count(options.cores, options.qpu_nodes)
    require_file_limit(
        sum(counts.to_dict().values()), provisioning.count_hosts(directory, size.hosts)
    )
    if settings is None or settings.is_standalone:
        settings = provisioning.provision_standalone(
            directory, size.hosts, port, is_running, reservations
        )
    elif port not in (None, *settings.ports.values()):
        raise InvalidInputError(f"port is {port}, but other hosts know this one's ports")
    else:
        repair_member(directory.path, settings)
    if not is_running:
        first_host = load_identity(directory.path, next(iter(settings.ports)))
        reservations.reserve_host_port(first_host.address, first_host.port)
    settings = replace(settings, options=options, etcd_path=etcd)
    directory.write_settings(settings)
    directory.left_marker.unlink(missing_ok=True)
    if not is_running:
        directory.claim_cache()
        ensure_status_token(directory)
    for name in settings.ports:
        directory.get_error_file(name).unlink(missing_ok=True)
        directory.get_refusal_file(name).unlink(missing_ok=True)
    return settings, update_client_file(directory, settings)


def _require_same_options(
    settings: MachineSettings, options: MachineOptions, port: int | None
) -> None:
    current = asdict(settings.options) | {"port": next(iter(settings.ports.values()))}
    for name, value in (asdict(options) | {"port": port}).items():
        if value not in (None, current[name]):
            current_value = "the default" if current[name] is None else current[name]
            raise QpunetError(
                f"the cluster is running with {name} = {current_value}; "
                f"stop it with `qpunet cluster down` to change that to {value}"
            )


def _get_watchdog_command(directory: DataDirectory, reservations: PortReservations) -> list[str]:
    return build_module_command(
        "qpunet.operations.watchdog", directory.path, *reservations.list_descriptors()
    )


def _spawn_watchdog(directory: DataDirectory, reservations: PortReservations) -> None:
    """Return once it holds its lock. In its own session it gets no Ctrl-C from the terminal."""
    log_file = directory.get_log_file("watchdog")
    # `os.posix_spawn` cannot start a session in conda's Python.
    with open(os.open(log_file, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600), "ab") as log:
        watchdog = subprocess.Popen(
            _get_watchdog_command(directory, reservations),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
            pass_fds=[*directory.lock_descriptors, *reservations.list_descriptors()],
        )
    while directory.get_watchdog_pid() is None:
        if watchdog.poll() is not None:
            raise QpunetError(f"{append_limits('the watchdog exited')}; see {log_file}")
        time.sleep(_POLL_INTERVAL_S)


def _fetch_issue(
    settings: MachineSettings, name: str, context: ssl.SSLContext | None
) -> ReadinessIssue | None:
    address, port = settings.address, settings.ports[name]
    connection = (
        http.client.HTTPSConnection(address, port, timeout=5, context=context)
        if context
        else http.client.HTTPConnection(address, port, timeout=5)
    )
    try:
        with contextlib.closing(connection):
            connection.request("GET", "/health")
            health = json.loads(connection.getresponse().read())
    except ConnectionRefusedError:
        return ReadinessIssue(ReadinessCause.NO_ANSWER, f"it is not listening on port {port} yet")
    except (OSError, ValueError, http.client.HTTPException) as error:
        reason = f"it does not answer on port {port}: {error}"
        return ReadinessIssue(ReadinessCause.NO_ANSWER, reason)
    match health:
        case {"machine": settings.machine_id, "reason": None}:
            return None
        case {"machine": settings.machine_id, "reason": str(reason)}:
            # A running host of a release before 0.5 states no cause.
            return ReadinessIssue(ReadinessCause(health.get("cause", "starting")), reason)
    return ReadinessIssue(ReadinessCause.STARTING, f"another program answers on port {port}")


def _fetch_issues(
    directory: DataDirectory, settings: MachineSettings, context: ssl.SSLContext | None
) -> dict[str, ReadinessIssue]:
    """A full host counts as degraded, as does a last one that `cluster leave` is removing."""
    issues = {name: x for name in settings.ports if (x := _fetch_issue(settings, name, context))}
    for name, issue in issues.items():
        if issue == INCOMPLETE_RESERVE:
            issues[name] = ReadinessIssue(ReadinessCause.DEGRADED, f"degraded: {issue.reason}")
    *others, name = settings.ports
    if not others or name not in issues:
        return issues
    if (cause := issues[name].cause) in (ReadinessCause.REVOKED, ReadinessCause.JOIN_REVOKED):
        reason = "it was removed; `qpunet cluster leave` deletes it"
    elif cause in (ReadinessCause.NO_ANSWER, ReadinessCause.LOADING_KERNELS):
        return issues
    elif name == removal.find_unconfirmed_removal(directory):
        reason = "`qpunet cluster leave` was interrupted; repeat it"
    else:
        return issues
    return issues | {name: ReadinessIssue(ReadinessCause.DEGRADED, f"degraded: {reason}")}


def _wait_until_ready(
    directory: DataDirectory, settings: MachineSettings, client: ClientSettings
) -> ReadinessIssue | None:
    """Return why the hosts wait for other hosts or for an operator, or None once they serve."""
    certificate = client.ca_certificate
    context = ssl.create_default_context(cadata=certificate) if certificate else None
    started_at = phase_started_at = time.monotonic()
    last_timeout, has_warned = 0.0, False
    while issues := _fetch_issues(directory, settings, context):
        directory.raise_recent_failure()
        if directory.get_watchdog_pid() is None:
            raise QpunetError(f"the cluster in {directory.path} was stopped while it started")
        if not (causes := {name: x.cause for name, x in issues.items() if not is_serving(x)}):
            name, issue = issues.popitem()
            _logger.warning("%s is %s", name, issue.reason)
            break
        now = time.monotonic()
        timeout, name = _choose_timeout(causes, settings.is_standalone)
        cause, reason = issues[name]
        if timeout != last_timeout:
            last_timeout, phase_started_at, has_warned = timeout, now, False
        if now > phase_started_at + timeout:
            log_file = directory.get_log_file(name)
            return ReadinessIssue(cause, f"{name} is not ready: {reason}; see {log_file}")
        if now > phase_started_at + _WARNING_DELAY_S and not has_warned:
            _logger.warning("Waiting for %s: %s", name, reason)
            has_warned = True
        time.sleep(_POLL_INTERVAL_S * len(settings.ports) + (now - started_at) / 200)
    return None


def _choose_timeout(causes: dict[str, ReadinessCause], is_standalone: bool) -> tuple[float, str]:
    """Return for how long hosts may stay unready for `causes`, and the host to report then."""
    others = {name: x for name, x in causes.items() if x is not ReadinessCause.LOADING_KERNELS}
    if not others:
        return _KERNEL_TIMEOUT_S, next(iter(causes))
    for name, cause in others.items():
        if cause is ReadinessCause.MISSING_HOSTS and not is_standalone:
            return _MISSING_HOSTS_TIMEOUT_S, name
        if cause in (ReadinessCause.UNDECLARED_SOLE_VOTER, ReadinessCause.COMMITS_LOST):
            return _OPERATOR_TIMEOUT_S, name
    if is_standalone and ReadinessCause.NO_ANSWER not in others.values():
        for name, cause in others.items():
            if cause in (ReadinessCause.RECOVERY_REQUIRED, ReadinessCause.ETCD_FAILURE):
                return _OPERATOR_TIMEOUT_S, name
    return _READY_TIMEOUT_S, next(iter(others))
