"""Keeps a new client or worker file from replacing the only copy of a secret."""

from __future__ import annotations

import contextlib
import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING

from qpunet.client.connection import RevokedTokenError
from qpunet.operations.client_file import ClientSettings, read_client_file
from qpunet.support.errors import InvalidInputError, QpunetError

if TYPE_CHECKING:
    from qpunet.client.cluster_client import Client
    from qpunet.compute.worker.worker_file import WorkerFile

_MAX_FILE_BYTES = 1 << 20


def _is_user_token_revoked(client: Client, former: ClientSettings) -> bool:
    """The token goes only to hosts that its own file names or trusts."""
    certificate, endpoints = client.settings.ca_certificate, set(client.settings.endpoints)
    if certificate != former.ca_certificate or (
        not certificate and endpoints.isdisjoint(former.endpoints)
    ):
        return False
    try:
        with type(client)(dataclasses.replace(client.settings, token=former.token)) as holder:
            holder.list_sweeps(limit=1)
    except QpunetError as error:
        return isinstance(error, RevokedTokenError)
    return False


def _is_worker_token_revoked(client: Client, worker_file_id: str) -> bool:
    states = {file["id"]: file["state"] for file in client.list_worker_files()}
    return states.get(worker_file_id) in ("revoked", "expired")


def _has_usable_secret(client: Client, path: Path, token: str) -> bool:
    from qpunet.compute.worker.worker_file import read_worker_file

    former: ClientSettings | WorkerFile
    for read_file in (read_client_file, read_worker_file):
        with contextlib.suppress(InvalidInputError):
            former = read_file(path)
            break
    else:
        return b"PRIVATE KEY-----" in path.read_bytes()
    if isinstance(former, ClientSettings):
        return former.token != token and not _is_user_token_revoked(client, former)
    return not _is_worker_token_revoked(client, former.id)


def check_replaceable(client: Client, path: Path, token: str = "") -> None:
    """Raise `InvalidInputError` if `path` has a private key, or another token that may be valid.

    Args:
        token: the user's token that the new file will have.
    """
    is_small_file = path.is_file() and 0 < path.stat().st_size <= _MAX_FILE_BYTES
    if is_small_file and _has_usable_secret(client, path, token):
        raise InvalidInputError(
            f"{path} has a token or key that may be valid and cannot be shown again; choose "
            "another path, or delete that file first"
        )
