"""The generations that this user's clients have seen, in the user's state directory.

Each item of the header is the name of an empty file, so concurrent commands need no lock.
"""

import hashlib
import logging
from contextlib import suppress
from pathlib import Path

from qpunet.deployment.generations_header import (
    REPLACED_GENERATION,
    format_generations,
    parse_generations,
)
from qpunet.durable_files import create_private_directory, sync_path
from qpunet.paths import get_state_directory

_logger = logging.getLogger(__name__)


class GenerationStore:
    """Of the clusters that `ca_certificate` verifies. It works without a writable directory."""

    def __init__(self, ca_certificate: str) -> None:
        self._directory_name = hashlib.sha256(ca_certificate.encode()).hexdigest()[:32]
        self._last_header = ""

    def _get_directory(self) -> Path:
        return get_state_directory() / "generations" / self._directory_name

    def read_header(self) -> str:
        """Return the value for a request."""
        items = []
        with suppress(OSError, RuntimeError):  # The user may have no home directory.
            items = [path.name for path in self._get_directory().iterdir()]
        return format_generations(parse_generations(self._last_header, *items))

    def record_header(self, header: str) -> None:
        """Store the value of a reply, and report a restore that is new to this user."""
        if header in ("", self._last_header):
            return
        known, received = parse_generations(self.read_header()), parse_generations(header)
        self._last_header = header
        raised = {key: value for key, value in received.items() if value > known.get(key, -1)}
        if known and any(raised[key] < REPLACED_GENERATION for key in raised.keys() - known.keys()):
            _logger.warning(
                "The cluster was restored from a backup since your last request, so later sweeps "
                "may be missing and counts may be lower"
            )
        with suppress(OSError, RuntimeError):
            for authority, generation in raised.items():
                create_private_directory(directory := self._get_directory())
                (directory / format_generations({authority: generation})).touch()
                sync_path(directory)
