"""A poll of all hosts, and the rule that says when they hold every durable record."""

from dataclasses import dataclass

from qpunet.network.members import Member
from qpunet.replication.protocol import messages
from qpunet.replication.protocol.generations import get_generation
from qpunet.replication.protocol.host_state import HostState
from qpunet.replication.protocol.messages import (
    POLL_TIMEOUT_S,
    ReplicaReport,
    find_highest_report,
    get_majority_size,
    is_majority,
    list_voters,
)


@dataclass(frozen=True)
class Poll:
    """The reports of the hosts that answered, and the membership of the one that is furthest."""

    reports: dict[str, ReplicaReport]
    members: dict[str, Member]

    @property
    def best(self) -> ReplicaReport:
        """The report with the highest position."""
        return find_highest_report(self.reports.values())

    @property
    def has_admitted_majority(self) -> bool:
        """Whether a majority has been running since it was admitted, and so forgot nothing.

        A host of an earlier generation may be a split brain, which has admitted itself.
        """
        generation = get_generation(self.best.head.position.epoch)
        names = (
            name
            for name, report in self.reports.items()
            if report.admission == "admitted"
            and get_generation(report.head.position.epoch) == generation
        )
        return is_majority(self.members, names)

    def find_failure_reason(self, is_forced: bool) -> str | None:
        """Return why these hosts may lack a durable record, or None if they hold them all.

        A restarted host may have an old disk, so one host more than a majority is required.
        One that knows of a later membership than any of these logs completes no quorum for them.
        """
        voters = list_voters(self.members)
        head_index = self.best.head.position.index
        reports = [self.reports[voter.name] for voter in voters if voter.name in self.reports]
        intact_count = sum(r.is_intact and r.membership_index <= head_index for r in reports)
        majority_size = get_majority_size(self.members)
        required_count = majority_size if is_forced else min(len(voters), majority_size + 1)
        if self.has_admitted_majority or intact_count >= required_count:
            return None
        reason = f"{intact_count} of {len(voters)} hosts are reachable with an intact ledger, and "
        if intact_count >= majority_size:
            return reason + (
                f"{required_count} are required after a restart; if the others are lost and no "
                "disk of these hosts was rolled back, run `qpunet cluster recover`"
            )
        reason += f"at least {majority_size} are required; "
        if len(voters) - sum(not report.is_intact for report in reports) < majority_size:
            return reason + "too many disks are lost, so use `qpunet cluster restore`"
        return reason + "start or reconnect the others"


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
