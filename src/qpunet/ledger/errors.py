"""Failures of the ledger."""

from qpunet.errors import QpunetError


class UnavailableError(QpunetError):
    """A request got no answer. A write may still have taken effect, and is safe to repeat."""


class StorageFullError(UnavailableError):
    """Too few hosts have free disk space."""


class RejectionError(Exception):
    """Rejects the entry that is being applied. The message is the reason."""


class CorruptReplicaError(UnavailableError):
    """This host's stored data failed a checksum."""
