"""Failures of the ledger."""

from qpunet.errors import UnavailableError
from qpunet.spec.estimates import RunResult


class RejectionError(Exception):
    """Rejects the entry that is being applied. The message is the reason."""


class CorruptReplicaError(UnavailableError):
    """This host's stored data failed a checksum."""


class MismatchError(RejectionError):
    """A repeated batch or run has another result than `recorded`, a shot digest or a run."""

    def __init__(self, reason: str, recorded: str | RunResult | None) -> None:
        super().__init__(reason)
        self.recorded = recorded
