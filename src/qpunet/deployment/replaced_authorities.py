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
  <original's hash>.<predecessor count>-<key ID>   the directories of a registered cluster
"""

import fcntl
import hashlib
import logging
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from qpunet.deployment.machine import DataDirectory
from qpunet.durable_files import create_private_directory, write_durably
from qpunet.errors import InvalidInputError
from qpunet.network.identity import JOIN_FILE_NAME, JoinFile, Predecessor, read_document
from qpunet.network.tls import read_key_id
from qpunet.paths import get_state_directory

_logger = logging.getLogger(__name__)


def _get_record_directory() -> Path:
    return get_state_directory() / "replaced"


def _get_record_path(ca_certificate: str) -> Path:
    return _get_record_directory() / hashlib.sha256(ca_certificate.encode()).hexdigest()


@contextmanager
def _lock_records(directory: Path) -> Iterator[None]:
    create_private_directory(directory)
    with open(os.open(directory / "lock", os.O_RDWR | os.O_CREAT, 0o600)) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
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


def read_recorded_revocations(ca_certificate: str) -> set[str]:
    """Return the token hashes that `record_revocations` has stored for `ca_certificate`."""
    with suppress(RuntimeError):
        return _read_token_hashes(_get_record_path(ca_certificate).with_suffix(".revoked"))
    return set()


def read_all_recorded_revocations() -> set[str]:
    """Return the token hashes that `record_revocations` has stored for any cluster."""
    with suppress(OSError, RuntimeError):
        records = _get_record_directory().glob("*.revoked")
        return {token_hash for record in records for token_hash in _read_token_hashes(record)}
    return set()


def record_revocations(ca_certificate: str, token_hashes: frozenset[str]) -> None:
    """Add `token_hashes` to the record of `ca_certificate`, which outlives data directories."""
    path = _get_record_path(ca_certificate).with_suffix(".revoked")
    with _lock_records(path.parent):
        if not token_hashes <= (recorded := read_recorded_revocations(ca_certificate)):
            write_durably(path, "\n".join(sorted(recorded | token_hashes)).encode())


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


def register_cluster(predecessors: Sequence[Predecessor], directory: DataDirectory) -> None:
    """Record that the cluster with `predecessors` starts in `directory`, or raise if it may not."""
    if not predecessors:
        return
    remedy = (
        f"to replace it with the one in {directory.path}, repeat `qpunet cluster restore "
        "--keep-authority` on this machine, with a new or emptied data directory"
    )
    suffix = f".{len(predecessors):04}-{read_key_id(predecessors[0].cross_certificate)}"
    try:
        path = _get_record_path(predecessors[-1].ca_certificate).with_suffix(suffix)
        with _lock_records(path.parent):
            require_complete_lineage(predecessors, remedy)
            _add_directory(path, directory)
        record_replacement(predecessors, directory)
    except (OSError, RuntimeError) as error:  # The user may have no home directory.
        require_complete_lineage(predecessors, remedy)
        _logger.warning(
            "Cannot record the cluster in %s, so never start this machine's former data "
            "directories, and pass only its own %s to a later restore: %s",
            directory.path,
            JOIN_FILE_NAME,
            error,
        )
