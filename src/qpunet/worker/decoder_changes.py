"""Detects that a running machine has got another version of an optional decoder."""

import asyncio
import contextlib
import dataclasses
import logging
import sys
import time

from msgspec.structs import replace

from qpunet.spec.optional_decoders import (
    ENTRY_POINT_GROUP,
    MISSING_VERSION,
    PLUGIN_PREFIX,
    create_installation_readers,
)
from qpunet.worker.lease_runner import LeaseResources

_POLL_INTERVAL_S = 3.0
_IMPORT_TIMEOUT_S = 60.0
"""A plug-in that cannot be imported may be incomplete for this long. Then its work fails."""

_IMPORT_SCRIPT = (
    "import importlib.metadata, sys; "
    "importlib.metadata.entry_points(group=sys.argv[1])[sys.argv[2]].load()"
)
_logger = logging.getLogger(__name__)


def _read_decoders(resources: LeaseResources) -> LeaseResources:
    """Return `resources` with the disk's decoders. Only a change makes it scan all packages."""
    readers = resources.installation_readers
    versions = {name: read().version for name, read in readers.items()}
    if versions == resources.info.decoder_versions and MISSING_VERSION not in versions.values():
        return resources
    readers = readers | create_installation_readers()
    versions = {name: read().version for name, read in readers.items()}
    info = replace(resources.info, decoders=frozenset(versions), decoder_versions=versions)
    return dataclasses.replace(resources, info=info, installation_readers=readers)


async def _can_import_changes(previous: dict[str, str], current: dict[str, str]) -> bool:
    """Return whether a subprocess can import each plug-in whose version is new in `current`."""
    for name, version in current.items() - previous.items():
        if version == MISSING_VERSION or not name.startswith(PLUGIN_PREFIX):
            continue
        arguments = "-Pc", _IMPORT_SCRIPT, ENTRY_POINT_GROUP, name.removeprefix(PLUGIN_PREFIX)
        null = asyncio.subprocess.DEVNULL
        process = await asyncio.create_subprocess_exec(
            sys.executable, *arguments, stdin=null, stdout=null, stderr=null
        )
        try:
            if await asyncio.wait_for(process.wait(), _IMPORT_TIMEOUT_S):
                return False
        finally:
            if process.returncode is None:
                process.kill()
    return True


async def wait_for_decoder_change(resources: LeaseResources) -> LeaseResources:
    """Return `resources` with other decoder versions, once two consecutive reads agree."""
    previous, changed_at = resources, time.monotonic()
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        try:
            current = await asyncio.to_thread(_read_decoders, resources)
        except Exception as error:  # An installer may be writing a package's metadata.
            _logger.warning("cannot read the decoders' versions: %r", error)
            continue
        if current.info == previous.info != resources.info:
            versions = resources.info.decoder_versions, current.info.decoder_versions
            is_overdue = time.monotonic() > changed_at + _IMPORT_TIMEOUT_S
            with contextlib.suppress(OSError):  # This includes `TimeoutError`.
                if is_overdue or await _can_import_changes(*versions):
                    return current
        else:
            changed_at = time.monotonic()
        previous = current
