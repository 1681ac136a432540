"""The leader's replication through relays, with one request for each group of followers.

A relay keeps no state. It forwards the leader's request and returns each host's own report, so the
leader counts exactly what it would count from direct requests. A host that does not answer in time,
or lags, returns to its direct link. If the relay fails, the whole group does.
"""

import math
from contextlib import suppress
from dataclasses import dataclass

from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.follower_link import FollowerLink
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    RelayRequest,
    ReplicaReport,
    SyncRequest,
)
from qpunet.control.replication.protocol.procedures import Signal
from qpunet.control.replication.protocol.term import Term
from qpunet.support.errors import UnavailableError

_FORWARD_TIMEOUT_S = 0.4
_RELAY_TIMEOUT_S = 0.6
"""With one heartbeat interval, it leaves time for a direct request before the leader timeout."""

_MAX_LATE_COUNT = 3


@dataclass
class _Membership:
    """`late_count` counts the consecutive requests whose records the host did not sync in time."""

    ended: Signal
    late_count: int = 0


class _RelayGroup:
    """Followers that get the same requests. The first of `memberships` is the relay."""

    def __init__(self, term: Term) -> None:
        self.memberships: dict[FollowerLink, _Membership] = {}
        self._term = term
        self._runner = term.host.runner

    async def _call_relay(
        self, links: list[FollowerLink], request: SyncRequest
    ) -> dict[str, ReplicaReport]:
        # The relay comes last, so that its own work does not delay the forwarding.
        hosts = [link.member for link in reversed(links)]
        transfer_timeout_s = request.transfer_timeout_s
        with suppress(UnavailableError):
            return await self._runner.call(
                links[0].member,
                messages.RELAY_SYNC,
                RelayRequest(request, hosts, _FORWARD_TIMEOUT_S + transfer_timeout_s),
                _RELAY_TIMEOUT_S + transfer_timeout_s,
            )
        return {}

    async def _sync_links(self) -> None:
        links, progress = list(self.memberships), self._term.get_progress()
        heads = (link.report.head for link in links if link.report)
        previous = min(heads, key=lambda head: head.position.index)
        request = self._term.build_sync_request(previous, relay=links[0].member)
        last_index = request.previous.position.index + len(request.records)
        reports = await self._call_relay(links, request)
        if len(reports) < len(links):
            # The relay may be the one that is cut off, so another host takes over.
            self.memberships[links[0]] = self.memberships.pop(links[0])
        for link in links:
            membership = self.memberships[link]
            if report := reports.get(link.member.name):
                link.accept_report(report, progress)
            is_late = link.synced_index < last_index
            membership.late_count = membership.late_count + 1 if is_late else 0
            is_usable = report and link.is_active and link.acknowledged_index
            if not is_usable or membership.late_count >= _MAX_LATE_COUNT:
                self.memberships.pop(link).ended.notify()

    def _has_work(self) -> bool:
        progress = self._term.get_progress()
        return not all(link.has_reached(progress) for link in self.memberships)

    async def serve_links(self) -> None:
        """Keep the hosts up to date until none is left, or the leadership ends."""
        term = self._term
        try:
            while self.memberships and term.is_current:
                start_time = self._runner.now
                await self._sync_links()
                await self._runner.sleep(start_time + term.pacing_s - self._runner.now)
                await self._runner.wait_until(
                    term.work_available,
                    self._has_work,
                    start_time + HEARTBEAT_INTERVAL_S - self._runner.now,
                )
        finally:
            while self.memberships:
                self.memberships.popitem()[1].ended.notify()


class RelayGroups:
    """Divides N followers into groups of 2 sqrt(N). The leader has more other work than a relay."""

    def __init__(self, term: Term) -> None:
        self._term = term
        self._runner = term.host.runner
        self._groups: list[_RelayGroup] = []

    async def serve_link(self, link: FollowerLink) -> None:
        """Serve the host of `link` through a relay, and return once it needs direct requests."""
        max_size = math.ceil(2 * math.sqrt(self._term.follower_count))
        self._groups = [group for group in self._groups if group.memberships]
        group = next((group for group in self._groups if len(group.memberships) < max_size), None)
        if group is None:
            self._groups.append(group := _RelayGroup(self._term))
            self._term.procedures.start(group.serve_links())
        membership = group.memberships[link] = _Membership(Signal())
        self._term.work_available.notify()
        await self._runner.wait_until(membership.ended, lambda: link not in group.memberships)
