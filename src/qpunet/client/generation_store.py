"""The generations that this user's clients have seen, in the user's state directory.

Each item of the header is the name of an empty file, so concurrent commands need no lock.
Each authority has a directory with every header that names it, since a client file with the
certificate of any of them reaches that cluster.
"""

import logging
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from qpunet.deployment.generations_header import (
    AUTHORITY_ID_LENGTH,
    REPLACED_GENERATION,
    format_generations,
    parse_generations,
)
from qpunet.durable_files import create_private_directory, sync_path
from qpunet.paths import get_state_directory

_logger = logging.getLogger(__name__)


def _get_directory(authority_id: str) -> Path:
    return get_state_directory() / "generations" / authority_id


def _list_items(authority_ids: Iterable[str]) -> list[str]:
    items = []
    for authority_id in authority_ids:
        with suppress(OSError, RuntimeError):  # The user may have no home directory.
            items += [path.name for path in _get_directory(authority_id).iterdir()]
    return items


def _store_generations(authority_id: str, generations: dict[str, int]) -> None:
    stored = parse_generations(*_list_items([authority_id]))
    with suppress(OSError, RuntimeError):
        for key, generation in generations.items():
            if generation > stored.get(key, -1):
                create_private_directory(directory := _get_directory(authority_id))
                (directory / format_generations({key: generation})).touch()
                sync_path(directory)


class GenerationStore:
    """Of the clusters that `ca_certificate` verifies. It works without a writable directory."""

    def __init__(self, ca_certificate: str) -> None:
        self._ca_certificate = ca_certificate
        self._last_header = ""

    @cached_property
    def _authority_ids(self) -> list[str]:
        """The certificate's ID, or none if it is invalid, which the connection reports."""
        from qpunet.network.tls import read_key_id  # Clients without TLS skip this slow import.

        with suppress(ValueError):
            return [read_key_id(self._ca_certificate)[:AUTHORITY_ID_LENGTH]]
        return []

    def read_header(self) -> str:
        """Return the value for a request."""
        items = _list_items(self._authority_ids)
        return format_generations(parse_generations(self._last_header, *items))

    def record_header(self, header: str) -> None:
        """Store the value of a reply, and report a restore that is new to this user."""
        if header in ("", self._last_header):
            return
        received = parse_generations(header)
        authority_ids = {*self._authority_ids, *received}
        known = parse_generations(self._last_header, *_list_items(authority_ids))
        self._last_header = header
        if known and any(received[key] < REPLACED_GENERATION for key in received.keys() - known):
            _logger.warning(
                "The cluster was restored from a backup since your last request, so later sweeps "
                "may be missing and counts may be lower"
            )
        for authority_id in authority_ids:
            _store_generations(authority_id, received)
