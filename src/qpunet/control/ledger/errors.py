"""Failures of the ledger."""

from qpunet.support.errors import UnavailableError


class RejectionError(Exception):
    """Rejects the entry that is being applied. The message is the reason."""


class CorruptReplicaError(UnavailableError):
    """This host's stored data failed a checksum."""


class MismatchError(RejectionError):
    """A repeated batch or run has another result than the recorded one."""
