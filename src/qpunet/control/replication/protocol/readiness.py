"""Why a host is not ready. Code branches on the cause, and only people read the reason."""

from enum import StrEnum
from typing import NamedTuple

from qpunet.support.errors import UnavailableError


class ReadinessCause(StrEnum):
    """The values are those of `cause` in the reply of `/health`."""

    STARTING = "starting"
    LOADING_KERNELS = "loading_kernels"
    """The one cause that may last for minutes and needs no operator."""
    NO_LEADER = "no_leader"
    MISSING_HOSTS = "missing_hosts"
    RECOVERY_REQUIRED = "recovery_required"
    COMMITS_LOST = "commits_lost"
    """All hosts answer, and none has a record that a majority of them once synced."""
    UNDECLARED_SOLE_VOTER = "undeclared_sole_voter"
    DISK_FAILURE = "disk_failure"
    ETCD_FAILURE = "etcd_failure"
    REVOKED = "revoked"
    JOIN_REVOKED = "join_revoked"
    """The host was removed before it had a ledger."""
    JOIN_REFUSED = "join_refused"
    DEGRADED = "degraded"
    """The host serves, but its etcd member cannot run, or audits have excluded it."""
    NO_ANSWER = "no_answer"
    """Only the caller of `/health` can observe this."""


class ReadinessIssue(NamedTuple):
    """A cause, and its description for an operator."""

    cause: ReadinessCause
    reason: str


class ElectionError(UnavailableError):
    """An election has failed for a more specific cause than `NO_LEADER`."""

    def __init__(self, cause: ReadinessCause, reason: str) -> None:
        super().__init__(reason)
        self.cause = cause


INCOMPLETE_RESERVE = ReadinessIssue(
    ReadinessCause.DISK_FAILURE, "the disk is full, so only reads, cancellations and deletions work"
)


def is_serving(issue: ReadinessIssue | None) -> bool:
    """Return whether a host with `issue` answers requests."""
    return issue is None or issue.cause is ReadinessCause.DEGRADED
