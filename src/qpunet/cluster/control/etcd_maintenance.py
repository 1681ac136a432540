"""The leader's care of etcd: it replaces and adds members, trims the log and defragments."""

import asyncio
import logging
import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from qpunet.cluster.control import protocol
from qpunet.cluster.control.etcd_member import get_client_url, get_peer_url
from qpunet.cluster.control.leader import Leader
from qpunet.cluster.control.protocol import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    TRANSFER_TIMEOUT_S,
    Report,
    StartEtcdRequest,
    list_voters,
)
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member

_TRIM_INTERVAL_S = 0.5
_STARTUP_GRACE_S = 1.0
_UNREACHABLE_TIMEOUT_S = 10.0
_PROMOTION_TIMEOUT_S = 10.0
_DEFRAGMENTATION_INTERVAL_S = 60.0
_MAX_UNUSED_BYTES = 64 << 20

_logger = logging.getLogger(__name__)


def get_etcd_size(members: Mapping[str, Member]) -> int:
    """Return the number of etcd members for a cluster of `members`: 1, 3 or 5."""
    return max(size for size in (1, 3, 5) if size <= len(list_voters(members)))


def list_etcd_candidates(members: Mapping[str, Member], reports: Iterable[Report]) -> list[Report]:
    """Return the voters that can run etcd, best first: with disk space, on separate machines."""
    voter_names = {voter.name for voter in list_voters(members)}
    voters = sorted(
        (r for r in reports if r.member.name in voter_names), key=lambda r: r.member.name
    )
    addresses = [report.member.address for report in voters]
    ranks = [(not r.has_space, addresses[:i].count(addresses[i]), i) for i, r in enumerate(voters)]
    return [voters[index] for *_, index in sorted(ranks)]


def list_etcd_endpoints(reports: Iterable[Report], epoch: int) -> list[str]:
    """Return the client URLs of the hosts that run a member of the etcd of `epoch`."""
    return [get_client_url(report.member) for report in reports if report.etcd.epoch == epoch]


class EtcdMaintenance:
    """Keeps the etcd of the leader's epoch at its size, one membership change at a time."""

    def __init__(self, leader: Leader) -> None:
        self._leader = leader
        self._replica = leader.participant.replica
        self._client = leader.log.client
        self._client.list_endpoints = self._list_endpoints
        self._learner_url: str | None = None

    def _list_endpoints(self) -> list[str]:
        reports = self._leader.list_reports(_UNREACHABLE_TIMEOUT_S).values()
        urls = list_etcd_endpoints(reports, self._leader.term.epoch)
        return [url for url in urls if url != self._learner_url]

    async def trim_log(self) -> None:
        """Delete durable records from etcd. While idle, this is what notices a lost etcd."""
        trimmed_index = 0
        while True:
            await asyncio.sleep(_TRIM_INTERVAL_S)
            durable_index = self._replica.state.position.index
            if durable_index > trimmed_index:
                await self._leader.log.trim(durable_index)
                trimmed_index = durable_index
            else:
                await self._leader.log.read_head()

    async def defragment_members(self) -> None:
        """Return to the file system the space that etcd's own compaction has freed."""
        while True:
            await asyncio.sleep(_DEFRAGMENTATION_INTERVAL_S)
            for url in self._list_endpoints():
                with suppress(UnavailableError):
                    call = self._client.call_endpoint
                    status = await call(url, "maintenance/status", {}, TRANSFER_TIMEOUT_S)
                    if int(status["dbSize"]) - int(status["dbSizeInUse"]) > _MAX_UNUSED_BYTES:
                        await call(url, "maintenance/defragment", {}, TRANSFER_TIMEOUT_S)

    async def reconcile_members(self) -> None:
        """Make etcd's membership follow the hosts'."""
        await asyncio.sleep(_STARTUP_GRACE_S)
        while True:
            try:
                if self._leader.is_established:
                    await self._make_one_change()
            except UnavailableError as error:
                _logger.info("cannot change etcd's members yet: %s", error)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _make_one_change(self) -> None:
        etcd_members = (await self._client.call_once("cluster/member/list", {}))["members"]
        by_url = {etcd_member["peerURLs"][0]: etcd_member for etcd_member in etcd_members}
        members = self._replica.members
        reports = self._leader.list_reports(_UNREACHABLE_TIMEOUT_S)
        candidates = {
            get_peer_url(r.member): r for r in list_etcd_candidates(members, reports.values())
        }
        responsive_names = self._leader.list_reports(LEADER_TIMEOUT_S).keys()
        spares = [
            report
            for url, report in candidates.items()
            if url not in by_url and report.has_space and report.member.name in responsive_names
        ]
        for url, etcd_member in by_url.items():
            is_running = url in candidates and candidates[url].etcd.epoch == self._leader.term.epoch
            if etcd_member.get("isLearner") or (not is_running and len(by_url) > 1):
                await self._remove_member(etcd_member)
                return
        if len(by_url) > get_etcd_size(members):
            await self._remove_member(by_url[[url for url in candidates if url in by_url][-1]])
        elif spares and (len(by_url) < get_etcd_size(members) or by_url.keys() - candidates):
            await self._add_member(spares[0])

    async def _remove_member(self, etcd_member: dict[str, Any]) -> None:
        _logger.info("removing the etcd member at %s", etcd_member["peerURLs"][0])
        await self._client.call_once("cluster/member/remove", {"ID": etcd_member["ID"]})

    async def _add_member(self, host: Report) -> None:
        """Add an empty member as a learner, which has no vote until it has caught up."""
        _logger.info("adding an etcd member on host %s", host.member.name)
        own_url = get_peer_url(host.member)
        request = {"peerURLs": [own_url], "isLearner": True}
        reply = await self._client.call_once("cluster/member/add", request)
        peer_urls = {
            host.member.name if url == own_url else etcd_member["ID"]: url
            for etcd_member in reply["members"]
            for url in etcd_member["peerURLs"]
        }
        start = StartEtcdRequest(self._leader.term.epoch, host.etcd.start_token, peer_urls, False)
        self._learner_url = get_client_url(host.member)
        try:
            rpc = self._leader.participant.rpc
            await rpc.call(host.member, protocol.START_ETCD, start, TRANSFER_TIMEOUT_S)
            await self._promote_member(host.member.name, reply["member"]["ID"])
        finally:
            self._learner_url = None

    async def _promote_member(self, host_name: str, member_id: str) -> None:
        deadline = time.monotonic() + _PROMOTION_TIMEOUT_S
        while time.monotonic() < deadline:
            # The pause also lets the host's report show the new process.
            await asyncio.sleep(2 * HEARTBEAT_INTERVAL_S)
            report = self._leader.list_reports(LEADER_TIMEOUT_S).get(host_name)
            if report is None or report.etcd.epoch != self._leader.term.epoch:
                break
            with suppress(UnavailableError):
                await self._client.call_once("cluster/member/promote", {"ID": member_id})
                return
        raise UnavailableError(f"the etcd member on host {host_name} did not catch up")
