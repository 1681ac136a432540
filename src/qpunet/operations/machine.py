"""A machine's data directory: its layout, and the settings of the hosts that run from it."""

import contextlib
import errno
import logging
import os
import secrets
import shutil
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import psutil

from qpunet.operations.client_file import CLIENT_FILE_NAME
from qpunet.operations.exit_causes import JoinRefusedError
from qpunet.support.durable_files import sync_path, write_durably
from qpunet.support.errors import QpunetError
from qpunet.support.file_locks import FileLock

LOOPBACK_ADDRESS = "127.0.0.1"
_LOCK_FILE_NAME = "command.lock"
RESERVED_NAMES = ("identity", "cache", "logs", "sockets", "founding-ledger")
"""The entries of a data directory that have the form of a host's name."""

_FORMAT_VERSION = 1
_STOP_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


class MachineOptions(msgspec.Struct, frozen=True):
    """Options of one start. None selects the default for this machine."""

    qpu_nodes: int | None = None
    qpus_per_node: int | None = None
    cores: int | None = None
    memory_limit_bytes: int | None = None
    request_rate: int | None = None


class MachineSettings(msgspec.Struct, frozen=True):
    """What the agents of a machine read when they start.

    Attributes:
        address: the address on which the HTTP API listens.
        ports: the HTTP port of each host, by name.
        is_standalone: whether the machine holds the whole cluster.
    """

    machine_id: str
    address: str
    ports: dict[str, int]
    is_standalone: bool
    etcd_path: str = ""
    options: MachineOptions = MachineOptions()
    version: int = _FORMAT_VERSION

    @property
    def uses_tls(self) -> bool:
        """Whether the HTTP API uses HTTPS. Only a standalone cluster, on loopback, does not."""
        return not self.is_standalone

    def get_endpoint(self, host_name: str) -> str:
        """Return the base URL of a host's HTTP API."""
        scheme = "https" if self.uses_tls else "http"
        return format_endpoint(scheme, self.address, self.ports[host_name])


def format_endpoint(scheme: str, address: str, port: int) -> str:
    """Return the base URL of an HTTP API."""
    return f"{scheme}://{f'[{address}]' if ':' in address else address}:{port}"


@dataclass(frozen=True)
class DataDirectory:
    """The paths of a data directory, apart from the hosts' identities and state.

    Attributes:
        lock_descriptors: hold the locks inside `lock_directory`. A new watchdog inherits them.
    """

    path: Path
    lock_descriptors: tuple[int, ...] = field(default=(), compare=False)

    @property
    def client_file(self) -> Path:
        """The administrator's client file."""
        return self.path / CLIENT_FILE_NAME

    @property
    def settings_file(self) -> Path:
        """The stored `MachineSettings`."""
        return self.path / "machine.json"

    @property
    def token_file(self) -> Path:
        """The administrator's token, from which a lost `client_file` is rewritten."""
        return self.path / "administrator.token"

    @property
    def status_token_file(self) -> Path:
        """A token that only this directory's hosts accept, and only for the cluster's status."""
        return self.path / "status.token"

    @property
    def cache_directory(self) -> Path:
        """Compiled programs and stages. Every start and stop deletes it."""
        has_host_named_cache = (self.path / "identity" / "cache").exists()  # Up to version 0.3.
        return self.path / ("cache.d" if has_host_named_cache else "cache")

    @property
    def cache_marker(self) -> Path:
        """Exists while `cache_directory` holds only what qpunet has put there."""
        return self.path / "cache.owned"

    @property
    def left_marker(self) -> Path:
        """Exists once the directory's only host has left its cluster."""
        return self.path / "left-cluster"

    @property
    def socket_directory(self) -> Path:
        """The nodes' Unix sockets."""
        return self.path / "sockets"

    @property
    def pid_file(self) -> Path:
        """The watchdog's process ID. The watchdog holds a lock on it for as long as it runs."""
        return self.path / "watchdog.pid"

    @property
    def boot_file(self) -> Path:
        """The boot ID, the PID namespace and the host name for which `pid_file` is valid."""
        return self.path / "watchdog.boot"

    @property
    def users_file(self) -> Path:
        """Exists if the cluster is to stop once no process holds a shared lock on this file."""
        return self.path / "users.lock"

    def get_log_file(self, process_name: str) -> Path:
        """Return the log of a host's processes, or of the watchdog."""
        return self.path / "logs" / f"{process_name}.log"

    def get_refusal_file(self, host_name: str) -> Path:
        """Return the file whose existence marks `get_error_file` as a refusal to join."""
        return self.get_error_file(host_name).with_suffix(".refused")

    def get_error_file(self, host_name: str) -> Path:
        """Return the file in which the watchdog leaves the cause of an agent's recent failure."""
        return self.path / "logs" / f"{host_name}.error"

    def read_status_token(self) -> str:
        """Return the contents of `status_token_file`, or an empty string if it is unreadable."""
        with contextlib.suppress(OSError, UnicodeError):
            return self.status_token_file.read_text("ascii").strip()
        return ""

    def read_failure(self, host_name: str) -> str | None:
        """Return why the agent of `host_name` failed, if it did so recently."""
        with contextlib.suppress(FileNotFoundError):
            return self.get_error_file(host_name).read_text()
        return None

    def raise_recent_failure(self) -> None:
        """Raise `QpunetError` with the cause if an agent has failed recently."""
        for name in settings.ports if (settings := self.read_settings()) else ():
            if cause := self.read_failure(name):
                error_type = (
                    JoinRefusedError if self.get_refusal_file(name).exists() else QpunetError
                )
                raise error_type(f"{name} failed: {cause}; see {self.get_log_file(name)}")

    def read_settings(self) -> MachineSettings | None:
        """Return the stored settings, or None if the directory is new."""
        path = self.settings_file
        try:
            settings = msgspec.json.decode(path.read_bytes(), type=MachineSettings)
        except FileNotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise QpunetError(f"cannot read {path}: {error}") from error
        if settings.version != _FORMAT_VERSION:
            raise QpunetError(f"{path} has version {settings.version}, expected {_FORMAT_VERSION}")
        return settings

    def write_settings(self, settings: MachineSettings) -> None:
        """Store `settings`."""
        write_durably(self.settings_file, msgspec.json.format(msgspec.json.encode(settings)))

    def lock_pid_file(self) -> FileLock:
        """Make this process the directory's watchdog, until the returned lock is closed."""
        write_durably(self.boot_file, f"{_read_pid_scope()} {socket.gethostname()}\n".encode())
        write_durably(self.pid_file, b"%d\n" % os.getpid())
        return FileLock(self.pid_file)

    def get_watchdog_pid(self) -> int | None:
        """Return the process ID of the running watchdog, or None if there is none.

        Raises:
            QpunetError: it runs on another machine that mounts this directory.
        """
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            try:
                FileLock(self.pid_file, is_shared=True, is_blocking=False).close()
            except BlockingIOError:
                self._require_local_watchdog()
                return int(self.pid_file.read_text())
        return None

    def _require_local_watchdog(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # Version 0.4 writes no `boot_file`.
            scope, _, machine_name = self.boot_file.read_text().strip().partition(" ")
            own_scope = _read_pid_scope()
            if scope not in (own_scope, own_scope.partition("/")[0]):  # 0.5 wrote no namespace.
                raise QpunetError(
                    f"the cluster in {self.path} runs on the machine {machine_name}; "
                    "run this command there and in its container, or use another directory"
                )

    def stop_watchdog(self) -> None:
        """Return once the watchdog, and so every process of the directory, has ended."""
        if (pid := self.get_watchdog_pid()) is None:
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            watchdog = psutil.Process(pid)
            watchdog.terminate()
            watchdog.resume()
            while watchdog.status() != psutil.STATUS_ZOMBIE:
                time.sleep(_STOP_POLL_INTERVAL_S)
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, 0)

    def has_foreign_cache(self) -> bool:
        """Return whether `cache_directory` holds anything that qpunet may not have put there."""
        path = self.cache_directory
        is_empty = not any(path.iterdir()) if path.is_dir() else not os.path.lexists(path)
        return not (is_empty or self.cache_marker.exists())

    def claim_cache(self) -> None:
        """Allow `delete_cache`, after moving contents of unknown origin out of its way."""
        if self.has_foreign_cache():
            self.move_aside(self.cache_directory)
        if not self.cache_marker.exists():
            write_durably(self.cache_marker, b"")

    def delete_cache(self) -> None:
        """Delete `cache_directory`, if `claim_cache` has allowed that."""
        if self.cache_marker.exists():
            shutil.rmtree(self.cache_directory, ignore_errors=True)

    def move_aside(self, path: Path) -> None:
        """Rename `path`, if it exists, to a name that qpunet never reads, replaces or deletes."""
        if os.path.lexists(path):
            target = path.rename(path.with_name(f"{path.name}.former-{secrets.token_hex(4)}"))
            sync_path(path.parent)
            _logger.warning("Moved %s to %s; delete it if you do not need it", path, target.name)


def _read_pid_scope() -> str:
    """Return the boot ID and the namespace within which this process's IDs are valid."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id}/{Path('/proc/self/ns/pid').stat().st_ino}"


def _lock_across_machines(path: Path) -> FileLock | None:
    """Lock the file `path`, which its holder deletes. On NFS, a directory's lock is local.

    Returns None if no file can be created there. Then no host can start, but one must still stop.
    """
    while True:
        try:
            lock = FileLock(path, create_mode=0o600)
        except OSError as error:
            if error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EACCES):
                return None
            raise
        if lock.has_current_file():
            return lock
        lock.close()


@contextlib.contextmanager
def lock_directory(path: Path) -> Iterator[DataDirectory]:
    """Create the data directory, and exclude the other commands that change it."""
    directory = DataDirectory(Path(path).resolve())  # It outlives a renamed working directory.
    with contextlib.ExitStack() as cleanup:
        try:
            directory.path.mkdir(0o700, parents=True, exist_ok=True)
            locks = [cleanup.enter_context(FileLock(directory.path))]
            if lock := _lock_across_machines(directory.path / _LOCK_FILE_NAME):
                locks.append(cleanup.enter_context(lock))
                cleanup.callback(lock.path.unlink, missing_ok=True)
        except OSError as error:
            raise QpunetError(f"cannot use the data directory {path}: {error}") from error
        yield DataDirectory(directory.path, tuple(lock.descriptor for lock in locks))
