"""A poll of all hosts, and the rule that says when they hold every durable record."""

from collections.abc import Callable
from dataclasses import dataclass

from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.messages import (
    POLL_TIMEOUT_S,
    ReplicaReport,
    find_highest_report,
    get_majority_size,
    is_majority,
    list_voters,
)
from qpunet.control.replication.protocol.readiness import ReadinessCause, ReadinessIssue
from qpunet.support.network.members import Member


@dataclass(frozen=True)
class Poll:
    """The reports of the hosts that answered, and the membership of the one that is furthest."""

    reports: dict[str, ReplicaReport]
    members: dict[str, Member]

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
        head_index = self.best.head.position.index
        reports = [self.reports[voter.name] for voter in voters if voter.name in self.reports]
        intact_count = sum(r.is_intact and r.membership_index <= head_index for r in reports)
        required_count = majority_size = get_majority_size(self.members)
        if not is_forced:
            uncertain_count = sum(report.member.name not in current_names for report in reports)
            lost_count = len(voters) - len(reports) + min(uncertain_count, (len(voters) - 1) // 2)
            required_count = max(
                min(len(voters), majority_size + 1), intact_count + lost_count - majority_size + 1
            )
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


async def create_poll(host: HostState, reports: dict[str, ReplicaReport]) -> Poll:
    """Return `reports` with the membership of the host that is furthest."""
    source = find_highest_report(reports.values()).member
    return Poll(
        reports, await host.runner.call(source, messages.LIST_MEMBERS, None, POLL_TIMEOUT_S)
    )


async def poll_hosts(host: HostState) -> Poll:
    """Ask every member for its report, including members that only other hosts know of."""
    own_name = host.member.name
    poll = Poll({own_name: host.get_report()}, host.replica.members)
    asked_names = {own_name}
    while peers := [member for name, member in poll.members.items() if name not in asked_names]:
        asked_names.update(poll.members)
        reports = await host.runner.call_all(peers, messages.REPORT, None, POLL_TIMEOUT_S)
        poll = await create_poll(host, poll.reports | reports)
    return poll
