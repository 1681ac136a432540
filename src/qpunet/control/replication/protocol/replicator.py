"""The leader's replication to all followers."""

from collections.abc import Callable

from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol.follower_link import FollowerLink
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    SYNC,
    ReplicaReport,
    is_majority,
    list_voters,
)
from qpunet.control.replication.protocol.term import Term
from qpunet.support.errors import UnavailableError

_SYNC_TIMEOUT_S = 0.75


class Replicator:
    """Sends records and heartbeats to each host, one request at a time.

    Args:
        get_admission: returns the `SyncRequest.admission` for an incarnation.
    """

    def __init__(
        self, term: Term, get_admission: Callable[[str], tuple[str, Position] | None]
    ) -> None:
        self.links: dict[str, FollowerLink] = {}
        self._term = term
        self._host = term.host
        self._runner = term.host.runner
        self._get_admission = get_admission

    def update_links(self, reports: dict[str, ReplicaReport]) -> None:
        """Make `links` match the latest membership. `reports` has what is known of new hosts."""
        members = self._host.replica.members
        for name in self.links.keys() - members.keys():
            self.links.pop(name).is_active = False
        for name, member in members.items():
            if name in self.links:
                self.links[name].member = member
            elif name != self._host.member.name:
                link = self.links[name] = FollowerLink(self._term, member, reports.get(name))
                self._term.procedures.start(self._serve_link(link))
        self._term.follower_count = len(self.links)

    def list_reports(self, max_age_s: float) -> dict[str, ReplicaReport]:
        """Return the reports of this host and of those that answered within `max_age_s`."""
        oldest_time = self._runner.now - max_age_s
        links = (link for link in self.links.values() if link.answer_time > oldest_time)
        reports = [self._host.get_report(), *(link.report for link in links if link.report)]
        return {report.member.name: report for report in reports}

    def list_unresponsive_hosts(self, duration_s: float) -> list[str]:
        """Return the names of the hosts that have not answered this leader for `duration_s`."""
        oldest_time = self._runner.now - duration_s
        return [name for name, link in self.links.items() if link.answer_time < oldest_time]

    def list_silent_hosts(self) -> list[str]:
        """Return the hosts that have timed out, or have answered nothing since before the term."""
        new_names = [name for name, link in self.links.items() if link.report is None]
        return new_names + self.list_unresponsive_hosts(LEADER_TIMEOUT_S)

    def has_majority(
        self, predicate: Callable[[ReplicaReport], bool], max_age_s: float = LEADER_TIMEOUT_S
    ) -> bool:
        """Return whether the recent reports of a majority satisfy `predicate`."""
        reports = self.list_reports(max_age_s).items()
        return is_majority(self._host.replica.members, (n for n, r in reports if predicate(r)))

    def get_majority_value(self, own_value: int, get_value: Callable[[FollowerLink], int]) -> int:
        """Return the highest value that a majority of the voters has reached."""
        values = {name: get_value(link) for name, link in self.links.items()}
        if self._host.admission == "admitted":
            values[self._host.member.name] = own_value
        voters = list_voters(self._host.replica.members)
        voter_values = sorted([values.get(voter.name, 0) for voter in voters], reverse=True)
        return voter_values[len(voters) // 2]

    def update_trim_index(self) -> None:
        """Keep the log for every host that has made progress within its retention time.

        A full host that no majority needs copies rows instead, which skips the deleted ones.
        """
        host = self._host
        oldest_time = self._runner.now - host.settings.log_retention_s
        links = [link for link in self.links.values() if link.progress_time > oldest_time]
        if self.has_majority(lambda report: report.has_space):
            links = [link for link in links if not link.report or link.report.space.has_reserve]
        host.trim_index = min([host.replica.state.position.index, *(x.synced_index for x in links)])

    async def _serve_link(self, link: FollowerLink) -> None:
        while link.is_active and self._term.is_current:
            try:
                await self._sync_follower(link)
            except UnavailableError:
                await self._runner.sleep(2 * RETRY_DELAY_S)

    async def _sync_follower(self, link: FollowerLink) -> None:
        """Send one request, and return once the next is due."""
        term, runner, report, admission = self._term, self._runner, link.report, None
        if report and report.admission != "admitted":
            admission = self._get_admission(report.incarnation)
        progress = term.get_progress()
        request = term.build_sync_request(report.head if report else None, admission)
        timeout_s = _SYNC_TIMEOUT_S + request.transfer_timeout_s
        report = await runner.call(link.member, SYNC, request, timeout_s)
        link.accept_report(report, progress)
        if report.head != progress.head or report.admission != "admitted":
            has_progressed = request.records and report.head == request.records[-1].id
            await runner.sleep(term.pacing_s + (0 if has_progressed else RETRY_DELAY_S))
        else:
            await runner.sleep(term.pacing_s)
            await runner.wait_until(
                term.work_available, lambda: term.get_progress() != progress, HEARTBEAT_INTERVAL_S
            )
