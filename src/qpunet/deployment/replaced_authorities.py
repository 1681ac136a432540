"""This user's record, on this machine, of the clusters that a restore has replaced.

`cluster join` does not know the machine's former data directory. With the record, that directory
refuses to start even while no restored host runs to retire it.

A cluster's lineage is its own authority and those of its predecessors. Every restored cluster is
registered before it starts, under the lineage's original authority. A restore or a start is refused
unless its lineage includes every cluster that is registered there. That test compares only keys,
so no change to a data directory bypasses it.

replaced/
  <certificate hash>           the directories that replaced that cluster
  <certificate hash>.revoked   the token hashes that it or a restore of it has revoked
  <source.json hash>.restored  its modification time is that of the backup's first restore
  <original's hash>.<predecessor count>-<key ID>   the directories of a registered cluster
  <original's hash>.<key ID>.unretired   a backup's cluster, whose hosts may still run
  <original's hash>.<key ID>.reported    a refusal has named the record of that cluster

While the state directory cannot be written, the `.revoked` records go to the cache directory.
"""

import fcntl
import hashlib
import logging
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from qpunet.deployment.machine import DataDirectory
from qpunet.durable_files import create_private_directory, write_durably
from qpunet.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.network.identity import JOIN_FILE_NAME, JoinFile, Predecessor, read_document
from qpunet.network.tls import read_key_id
from qpunet.paths import get_cache_directory, get_state_directory, list_cache_directories

_RECORD_DIRECTORY_NAME = "replaced"
_LOCK_TIMEOUT_S = 30.0
_LOCK_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


def _get_record_directory() -> Path:
    return get_state_directory() / _RECORD_DIRECTORY_NAME


def _hash_certificate(ca_certificate: str) -> str:
    return hashlib.sha256(ca_certificate.encode()).hexdigest()


def _get_record_path(ca_certificate: str) -> Path:
    return _get_record_directory() / _hash_certificate(ca_certificate)


@contextmanager
def _lock_records(directory: Path, lock_name: str = "lock") -> Iterator[None]:
    create_private_directory(directory)
    path, deadline = directory / lock_name, time.monotonic() + _LOCK_TIMEOUT_S
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600)) as lock:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"another qpunet process has locked {path} for {_LOCK_TIMEOUT_S:g} s; resume "
                    "or end it, and repeat the command"
                )
            time.sleep(_LOCK_POLL_INTERVAL_S)
        yield


def _read_directories(record: Path) -> list[Path]:
    """Return the data directories in `record`, newest first."""
    with suppress(OSError):
        return [Path(os.fsdecode(path)) for path in record.read_bytes().split(b"\0")]
    return []


def _add_directory(record: Path, directory: DataDirectory) -> None:
    if directory.path not in (paths := _read_directories(record)):
        write_durably(record, b"\0".join(map(bytes, [directory.path, *paths])))


def _list_registrations(original_certificate: str) -> list[Path]:
    """Return the records of `register_cluster`, newest first."""
    with suppress(OSError, RuntimeError):
        path = _get_record_path(original_certificate)
        return sorted(path.parent.glob(f"{path.name}.*-*"), reverse=True)
    return []


def list_replacements(ca_certificate: str) -> list[Path]:
    """Return the restored directories, newest first. Some may never have got a cluster."""
    with suppress(RuntimeError):
        return _read_directories(_get_record_path(ca_certificate))
    return []


def read_authorities(directory: DataDirectory) -> set[str]:
    """Return each readable copy of the authority's certificate. Some may be damaged."""
    certificates = set()
    with suppress(InvalidInputError):
        join_file = read_document(directory.path / JOIN_FILE_NAME, JoinFile)
        certificates.add(join_file.authority.certificate)
    for path in directory.path.glob("identity/*/ca.pem"):
        with suppress(OSError, UnicodeError):
            certificates.add(path.read_text())
    return certificates


def record_replacement(predecessors: Iterable[Predecessor], restored: DataDirectory) -> None:
    """Record that the cluster of `restored` has replaced `predecessors`."""
    try:
        for cluster in predecessors:
            path = _get_record_path(cluster.ca_certificate)
            with _lock_records(path.parent):
                _add_directory(path, restored)
    except (OSError, RuntimeError) as error:  # The user may have no home directory.
        _logger.warning(
            "Cannot record the restore, so never start this machine's former data directory: %s",
            error,
        )


def retire_if_replaced(directory: DataDirectory) -> None:
    """Write the `retirement_marker` if `record_replacement` has named the directory's cluster."""
    for paths in filter(None, map(list_replacements, read_authorities(directory))):
        if not directory.retirement_marker.exists():
            write_durably(directory.retirement_marker, bytes(paths[0]))


def _read_token_hashes(record: Path) -> set[str]:
    with suppress(OSError):
        return set(record.read_text("ascii", errors="ignore").split())
    return set()


def _read_revocation_records(stem_pattern: str, modified_since: float = 0.0) -> set[str]:
    directories = [directory / _RECORD_DIRECTORY_NAME for directory in list_cache_directories()]
    with suppress(RuntimeError):  # The user may have no home directory.
        directories.append(_get_record_directory())
    token_hashes: set[str] = set()
    for directory in directories:
        with suppress(OSError):
            for record in directory.glob(f"{stem_pattern}.revoked"):
                if record.stat().st_mtime >= modified_since:
                    token_hashes |= _read_token_hashes(record)
    return token_hashes


def read_recorded_revocations(ca_certificate: str) -> set[str]:
    """Return the token hashes that `record_revocations` has stored for `ca_certificate`."""
    return _read_revocation_records(_hash_certificate(ca_certificate))


def record_first_restore(backup_description: str) -> float:
    """Return the Unix time of the first call with `backup_description`, or 0 if it is unknown."""
    with suppress(OSError, RuntimeError):
        marker = _get_record_path(backup_description).with_suffix(".restored")
        if not marker.exists():
            create_private_directory(marker.parent)
            write_durably(marker, b"")
        return marker.stat().st_mtime
    return 0.0


def read_all_recorded_revocations(modified_since: float = 0.0) -> set[str]:
    """Return the token hashes of each cluster that revoked one since Unix time `modified_since`."""
    return _read_revocation_records("*", modified_since)


def _add_token_hashes(directory: Path, ca_certificate: str, token_hashes: frozenset[str]) -> None:
    record = directory / f"{_hash_certificate(ca_certificate)}.revoked"
    with _lock_records(directory, "revocations.lock"):  # A paused agent blocks no command.
        if not token_hashes <= (recorded := _read_token_hashes(record)):
            write_durably(record, "\n".join(sorted(recorded | token_hashes)).encode())


def record_revocations(ca_certificate: str, token_hashes: frozenset[str]) -> None:
    """Add `token_hashes` to the record of `ca_certificate`, which outlives data directories.

    A failure in the state directory is raised even if the cache directory has received the record,
    because the user may delete the cache.
    """
    try:
        _add_token_hashes(_get_record_directory(), ca_certificate, token_hashes)
    except (OSError, RuntimeError, UnavailableError):
        with suppress(OSError, RuntimeError, QpunetError):
            directory = get_cache_directory() / _RECORD_DIRECTORY_NAME
            _add_token_hashes(directory, ca_certificate, token_hashes)
        raise


def require_complete_lineage(predecessors: Sequence[Predecessor], remedy: str) -> None:
    """Raise with `remedy` if the cluster with `predecessors` omits a registered one."""
    certificates = [predecessors[0].cross_certificate, *(p.ca_certificate for p in predecessors)]
    key_ids = set(map(read_key_id, certificates))
    for record in _list_registrations(certificates[-1]):
        if record.name.partition("-")[2] not in key_ids:
            directories = ", ".join(map(str, _read_directories(record)))
            raise InvalidInputError(
                f"this machine has started another restore of this cluster in {directories}, and "
                f"both would serve the same client files; {remedy}. If all its hosts are lost or "
                f"stopped for good, delete {record} instead"
            )


def _get_source_record(original_certificate: str, ca_certificate: str, kind: str) -> Path:
    suffix = f".{read_key_id(ca_certificate)}.{kind}"
    return _get_record_path(original_certificate).with_suffix(suffix)


def _is_registered(original_certificate: str, ca_certificate: str) -> bool:
    records = _list_registrations(original_certificate)
    return any(record.name.endswith(read_key_id(ca_certificate)) for record in records)


def record_unretired_source(
    original_certificate: str, ca_certificate: str, is_descendant: bool
) -> None:
    """Give a backup's cluster one record, by whose deletion the operator declares it lost.

    Args:
        is_descendant: whether the backup names `original_certificate` as its cluster's ancestor.
    """
    is_registered = _is_registered(original_certificate, ca_certificate)
    with suppress(OSError, RuntimeError):  # `require_lost_source` then refuses.
        marker = _get_source_record(original_certificate, ca_certificate, "reported")
        if (is_descendant or is_registered) and not marker.exists():
            create_private_directory(marker.parent)
            if not is_registered:
                write_durably(marker.with_suffix(".unretired"), b"")
            write_durably(marker, b"")


def require_lost_source(original_certificate: str, ca_certificate: str, refusal: str) -> None:
    """Raise with `refusal` unless the record of `record_unretired_source` has been deleted."""
    with suppress(OSError, RuntimeError):
        record = _get_source_record(original_certificate, ca_certificate, "unretired")
        if record.exists():
            refusal += f". If all its hosts are lost or stopped for good, delete {record} instead"
        elif record.with_suffix(".reported").exists():
            return
    raise InvalidInputError(refusal)


def require_latest_restore(predecessors: Sequence[Predecessor], directory: DataDirectory) -> None:
    """Raise if the cluster with `predecessors` may not start in `directory`."""
    if predecessors:
        require_complete_lineage(
            predecessors,
            f"to replace it with the one in {directory.path}, repeat `qpunet cluster restore "
            "--keep-authority` on this machine, with a new or emptied data directory",
        )


def register_cluster(predecessors: Sequence[Predecessor], directory: DataDirectory) -> None:
    """Record that the cluster with `predecessors` starts in `directory`, or raise if it may not."""
    if not predecessors:
        return
    suffix = f".{len(predecessors):04}-{read_key_id(predecessors[0].cross_certificate)}"
    try:
        path = _get_record_path(predecessors[-1].ca_certificate).with_suffix(suffix)
        with _lock_records(path.parent):
            require_latest_restore(predecessors, directory)
            _add_directory(path, directory)
        record_replacement(predecessors, directory)
    except (OSError, RuntimeError) as error:  # The user may have no home directory.
        require_latest_restore(predecessors, directory)
        _logger.warning(
            "Cannot record the cluster in %s, so never start this machine's former data "
            "directories, and pass only its own %s to a later restore: %s",
            directory.path,
            JOIN_FILE_NAME,
            error,
        )
