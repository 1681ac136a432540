"""This user's record, on this machine, of the clusters that a restore has replaced.

`cluster join` does not know the machine's former data directory. With the record, that directory
refuses to start even while no restored host runs to retire it.
"""

import hashlib
import logging
import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from qpunet.deployment.machine import DataDirectory
from qpunet.durable_files import create_private_directory, write_durably
from qpunet.errors import InvalidInputError
from qpunet.network.identity import JOIN_FILE_NAME, JoinFile, Predecessor, read_document
from qpunet.paths import get_state_directory

_logger = logging.getLogger(__name__)


def _get_record_path(ca_certificate: str) -> Path:
    return get_state_directory() / "replaced" / hashlib.sha256(ca_certificate.encode()).hexdigest()


def _list_replacements(ca_certificate: str) -> list[Path]:
    """Return the restored directories, newest first. Some may never have got a cluster."""
    with suppress(OSError, RuntimeError):
        content = _get_record_path(ca_certificate).read_bytes()
        return [Path(os.fsdecode(path)) for path in content.split(b"\0")]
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
            create_private_directory(path.parent)
            directories = dict.fromkeys(
                [restored.path, *_list_replacements(cluster.ca_certificate)]
            )
            write_durably(path, b"\0".join(map(bytes, directories)))
    except (OSError, RuntimeError) as error:  # The user may have no home directory.
        _logger.warning(
            "Cannot record the restore, so never start this machine's former data directory: %s",
            error,
        )


def retire_if_replaced(directory: DataDirectory) -> None:
    """Write the `retirement_marker` if `record_replacement` has named the directory's cluster."""
    for paths in filter(None, map(_list_replacements, read_authorities(directory))):
        if not directory.retirement_marker.exists():
            write_durably(directory.retirement_marker, bytes(paths[0]))


def find_successor_join_file(join_file: Path) -> Path | None:
    """Return the join file of the cluster that has already replaced that of `join_file`."""
    certificate = read_document(join_file, JoinFile).authority.certificate
    for directory in _list_replacements(certificate):
        with suppress(InvalidInputError):
            predecessors = read_document(directory / JOIN_FILE_NAME, JoinFile).predecessors
            if any(cluster.ca_certificate == certificate for cluster in predecessors):
                return directory / JOIN_FILE_NAME
    return None
