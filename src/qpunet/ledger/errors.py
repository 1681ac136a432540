"""Failures of the ledger."""

from qpunet.errors import UnavailableError


class RejectionError(Exception):
    """Rejects the entry that is being applied. The message is the reason."""


class CorruptReplicaError(UnavailableError):
    """This host's stored data failed a checksum."""
