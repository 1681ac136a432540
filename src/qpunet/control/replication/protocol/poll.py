"""A poll of all hosts, and the rule that says when they hold every durable record."""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from qpunet.control.ledger.history import LabeledRecordId
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.records import RecordId
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.messages import (
    POLL_TIMEOUT_S,
    RECOVERY_EPOCH_GAP,
    ReplicaReport,
    find_highest_report,
    get_majority_size,
    get_voter_names,
    is_majority,
    list_voters,
)
from qpunet.control.replication.protocol.readiness import (
    ElectionError,
    ReadinessCause,
    ReadinessIssue,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member


@dataclass(frozen=True)
class Poll:
    """The reports of the hosts that answered, and the membership of the one that is furthest.

    Attributes:
        has_several_histories: a host has applied a record that the furthest one lacks.
    """

    reports: dict[str, ReplicaReport]
    members: dict[str, Member]
    has_several_histories: bool = False

    @property
    def best(self) -> ReplicaReport:
        """The report with the highest position."""
        return find_highest_report(self.reports.values())

    def _list_names(self, predicate: Callable[[ReplicaReport], bool]) -> list[str]:
        return [name for name, report in self.reports.items() if predicate(report)]

    @property
    def has_admitted_majority(self) -> bool:
        """Whether a majority has been running since it was admitted, and so forgot nothing."""
        return is_majority(self.members, self._list_names(lambda r: r.admission == "admitted"))

    def find_issue(self, is_forced: bool) -> ReadinessIssue | None:
        """Return why these hosts may lack a durable record, or None if they hold them all.

        Any minority of the hosts without a current disk may have lost data. Together with the
        absent hosts they must not be a majority, which alone could have held a record. One host
        more than a majority must also be intact, in case an empty disk is not the only fault.
        A host that knows of a later membership than any of these logs completes no quorum for them.
        """
        current_names = self._list_names(lambda r: r.admission == "admitted" or r.has_current_disk)
        if is_majority(self.members, current_names):
            return None
        voters = list_voters(self.members)
        head = self.best.head.position
        reports = [self.reports[voter.name] for voter in voters if voter.name in self.reports]
        intact_count = sum(r.is_intact and not r.knows_later_members(head) for r in reports)
        required_count = majority_size = get_majority_size(self.members)
        if not is_forced:
            uncertain_count = sum(report.member.name not in current_names for report in reports)
            lost_count = len(voters) - len(reports) + min(uncertain_count, (len(voters) - 1) // 2)
            required_count = max(
                min(len(voters), majority_size + 1), intact_count + lost_count - majority_size + 1
            )
        if sum(r.is_intact for r in reports) >= majority_size and (issue := self._find_loss()):
            return issue
        if intact_count >= required_count:
            return None
        if is_forced or not self.best.has_initial_ledger:
            return self._describe_missing_ledgers(intact_count, required_count)
        intact_names = self._list_names(lambda report: report.is_intact)
        names = sorted(voter.name for voter in voters if voter.name not in intact_names)
        reason = "the new cluster starts once all of its hosts have joined, and waits for "
        reason += ", ".join(names)
        if intact_count >= majority_size:
            reason += "; if those are lost and it never ran, run `qpunet cluster recover`"
        return ReadinessIssue(ReadinessCause.MISSING_HOSTS, reason)

    def _find_loss(self) -> ReadinessIssue | None:
        """Return an issue if hosts have lost a record that a majority may have synced."""
        head, voter_names = self.best.head.position, get_voter_names(self.members)
        names = sorted(voter_names & {*self._list_names(lambda r: r.acknowledged_position > head)})
        absent_names = sorted(voter_names - self.reports.keys())
        empty_names = self._list_names(lambda report: not report.is_intact)
        if not is_majority(self.members, {*names, *absent_names, *empty_names}):
            return None
        position = max(self.reports[name].acknowledged_position for name in names)
        reason = (
            f"the disk is rolled back or damaged: {', '.join(names)} had synced up to record "
            f"{position}, but the reachable ledgers end at {head}; "
        )
        remedy = (
            "run `qpunet cluster down`, and then put the newer files back, or accept the loss with "
            f"`qpunet cluster restore DIR/{self.best.member.name}/ledger --data-dir NEW_DIR`"
        )
        if absent_names:
            reason += f"start {', '.join(absent_names)}; if that is impossible, {remedy}"
            return ReadinessIssue(ReadinessCause.NO_LEADER, reason)
        return ReadinessIssue(ReadinessCause.COMMITS_LOST, reason + remedy)

    def _describe_missing_ledgers(self, intact_count: int, required_count: int) -> ReadinessIssue:
        voters, majority_size = list_voters(self.members), get_majority_size(self.members)
        reports = [self.reports[voter.name] for voter in voters if voter.name in self.reports]
        reason = f"{intact_count} of {len(voters)} hosts are reachable with an intact ledger, and "
        if intact_count >= majority_size:
            reason += (
                f"{required_count} are required after a restart; if the others are lost and no "
                "disk of these hosts was rolled back, run `qpunet cluster recover`"
            )
            return ReadinessIssue(ReadinessCause.RECOVERY_REQUIRED, reason)
        reason += f"at least {majority_size} are required; "
        if len(voters) - sum(not report.is_intact for report in reports) < majority_size:
            reason += "too many disks are lost, so use `qpunet cluster restore`"
        else:
            reason += "start or reconnect the others"
        return ReadinessIssue(ReadinessCause.NO_LEADER, reason)


def _is_outvoted(
    best: ReplicaReport, diverged: list[ReplicaReport], members: dict[str, Member]
) -> bool:
    """Return whether a recovery has left the history of `best` behind, despite its position.

    Up to version 0.5, a recovery skipped no epochs. Its history is the one that a majority holds.
    """
    min_epoch = best.head.position.epoch - RECOVERY_EPOCH_GAP // 2
    return is_majority(
        members,
        (report.member.name for report in diverged if report.head.position.epoch > min_epoch),
    )


def _discard_records(report: ReplicaReport) -> ReplicaReport:
    """Return the report of a host with the oldest possible disk."""
    return replace(
        report,
        head=RecordId(),
        last_applied=LabeledRecordId(),
        acknowledged_position=Position(),
        admission="none",
        has_current_disk=False,
        membership_index=0,
        membership_epoch=None,
    )


async def create_poll(host: HostState, reports: dict[str, ReplicaReport]) -> Poll:
    """Return `reports` with the membership of the host that is furthest.

    A former member that has the name of a present one is left out. If that is `host`, it raises.
    """
    own_name, best = host.member.name, find_highest_report(reports.values())
    records = [report.last_applied for report in reports.values()]
    summary = await host.runner.call(best.member, messages.SUMMARIZE_LOG, records, POLL_TIMEOUT_S)
    members = summary.members
    if members.keys() == {own_name} and best.member == host.member:
        return Poll(reports, members)  # No host has replaced a sole member, whatever its address.
    member_reports = {
        name: report
        for name, report in reports.items()
        if name not in members or report.is_from_member(members[name], summary.revoked_serials)
    }
    if own_name not in member_reports:
        reason = f"this host is not a voting member of the cluster: another {own_name} replaced it"
        raise ElectionError(ReadinessCause.REVOKED, reason)
    if member_reports != reports:
        return await create_poll(host, member_reports)
    inclusions = zip(reports.values(), summary.inclusions, strict=True)
    diverged = [report for report, is_included in inclusions if not is_included]
    if _is_outvoted(best, diverged, members):
        if best.member.name == own_name:
            raise UnavailableError("a majority of the hosts has continued another history")
        poll = await create_poll(host, reports | {best.member.name: _discard_records(best)})
        return Poll(poll.reports, poll.members, has_several_histories=True)
    head = best.head.position
    if best.member.name != own_name and not reports[own_name].knows_later_members(head):
        host.later_revocations = best.last_applied.id.position, summary.revoked_serials
    return Poll(reports, members, has_several_histories=bool(diverged))


async def poll_hosts(host: HostState) -> Poll:
    """Ask every member for its report, including members that only other hosts know of."""
    poll = Poll({host.member.name: host.get_report()}, host.replica.members)
    asked: set[Member] = set()
    while peers := [
        member
        for name, member in poll.members.items()
        if name not in poll.reports and Member(name, member.address, member.port) not in asked
    ]:
        asked.update(Member(peer.name, peer.address, peer.port) for peer in peers)
        reports = await host.runner.call_all(peers, messages.REPORT, None, POLL_TIMEOUT_S)
        new_poll = await create_poll(host, poll.reports | reports)
        has_several_histories = poll.has_several_histories or new_poll.has_several_histories
        poll = Poll(new_poll.reports, new_poll.members, has_several_histories)
    return poll
