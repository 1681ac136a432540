"""Detects that a running machine has got another version of an optional decoder."""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from qpunet.spec.optional_decoders import MISSING_VERSION, create_installation_readers
from qpunet.worker.lease_runner import LeaseResources

_POLL_INTERVAL_S = 3.0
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


async def wait_for_decoder_change(resources: LeaseResources) -> LeaseResources:
    """Return `resources` with other decoder versions, once two consecutive reads agree."""
    previous = resources
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        try:
            current = await asyncio.to_thread(_read_decoders, resources)
        except Exception as error:  # An installer may be writing a package's metadata.
            _logger.warning("cannot read the decoders' versions: %r", error)
            continue
        if current.info == previous.info != resources.info:
            return current
        previous = current
