"""What the leader knows of one follower."""

from qpunet.control.replication.protocol.messages import Contact, ReplicaReport
from qpunet.control.replication.protocol.term import LeaderProgress, Term
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member


class FollowerLink:
    """The answers of one host.

    Attributes:
        report: the host's last answer.
        is_active: the host is still a member.
        synced_index: the host holds the leader's log up to here, with its blobs.
        confirmed_round: the last confirmation round that the host answered while admitted.
        progress_time: when the host last synced a record, or lacked none.
    """

    def __init__(self, term: Term, member: Member, report: ReplicaReport | None) -> None:
        self.member = member
        self.report = report
        self.is_active = True
        self.synced_index = 0
        self.confirmed_round = 0
        self.answer_time = self.progress_time = term.host.runner.now
        self._term = term
        self._has_answered = False

    @property
    def acknowledged_index(self) -> int:
        """The index up to which the host counts towards a majority."""
        is_admitted = self.report is not None and self.report.admission == "admitted"
        return self.synced_index if is_admitted else 0

    def get_contact(self) -> Contact:
        """Return when and how the host last answered."""
        admission = self.report.admission if self.report and self._has_answered else None
        return Contact(self._term.host.runner.now - self.answer_time, admission)

    def accept_report(self, report: ReplicaReport, progress: LeaderProgress) -> None:
        """Count `report`, the host's answer to a request that was sent at `progress`."""
        term, replica = self._term, self._term.host.replica
        is_new = self.report is None or report.incarnation != self.report.incarnation
        if is_new and not report.is_from_member(self.member, replica.list_revoked_serials()):
            raise UnavailableError(f"a former member answers at the address of {self.member.name}")
        if report.term != term.position or report.promised_epoch != term.position.epoch:
            term.resign(f"host {self.member.name} has seen a later term or epoch")
            return
        if report.head.position > replica.head.position:
            term.resign(f"host {self.member.name} has another history with this epoch")
            return
        previous_index = self.synced_index
        self.report, self._has_answered = report, True
        self.answer_time = term.host.runner.now
        if not replica.has_record(report.head):
            self.synced_index = 0
        elif report.has_blobs:
            self.synced_index = report.head.position.index
        if self.synced_index > previous_index or report.head == replica.head:
            self.progress_time = self.answer_time
        if report.admission == "admitted":
            self.confirmed_round = progress.round_number
        term.request_count()
