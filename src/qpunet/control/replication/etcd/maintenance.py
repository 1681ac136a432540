"""The leader's maintenance of etcd: it replaces and adds members, trims the log and defragments."""

import asyncio
import logging
import math
import time
from collections.abc import Iterable
from contextlib import suppress

from qpunet.control.replication.etcd.log import EtcdLog
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.etcd_layout import (
    get_client_url,
    get_etcd_size,
    get_peer_url,
    list_etcd_candidates,
    list_etcd_hosts,
)
from qpunet.control.replication.protocol.leader import Leader
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    ReplicaReport,
    StartEtcdRequest,
    list_voters,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.concurrency import run_first
from qpunet.support.network.rpc import RpcEndpoint
from qpunet.support.network.transfer import TRANSFER_TIMEOUT_S

_REPLACEMENT_DELAY_S = 10.0
_PROMOTION_TIMEOUT_S = 10.0
_FAILURE_RETRY_DELAY_S = 10.0
_DEFRAGMENTATION_INTERVAL_S = 60.0
_MAX_UNUSED_BYTES = 64 << 20

_logger = logging.getLogger(__name__)


class _IncompatibleVersionError(EtcdUnavailableError):
    """A host's etcd is too old to join the running one."""


class EtcdMaintenance:
    """Keeps the etcd of the leader's epoch at its size, one membership change at a time."""

    def __init__(self, leader: Leader, log: EtcdLog, rpc: RpcEndpoint) -> None:
        self._term = leader.term
        self._replicator = leader.replicator
        self._replica = leader.term.host.replica
        self._log = log
        self._rpc = rpc
        self._client = log.client
        self._client.list_endpoints = self._list_endpoints
        self._learner_url: str | None = None
        self._voter_urls: set[str] = set()
        self._attempt_times: dict[str, float] = {}

    @property
    def _interval_s(self) -> float:
        """The pause in a periodic task that reads every host's report. No commit waits for it."""
        return HEARTBEAT_INTERVAL_S + 10 * self._term.pacing_s

    async def run_tasks(self) -> None:
        """Maintain etcd until cancelled, or raise `EtcdUnavailableError` once it is unusable."""
        await run_first(
            self._trim_log(),
            self._monitor_quorum(),
            self._reconcile_members(),
            self._defragment_members(),
        )

    def _list_endpoints(self) -> list[str]:
        reports = self._replicator.list_reports(LEADER_TIMEOUT_S).values()
        urls = map(get_client_url, list_etcd_hosts(reports, self._log.epoch))
        return [url for url in urls if url != self._learner_url]

    async def _trim_log(self) -> None:
        """Delete durable records from etcd. While idle, this is what notices a lost etcd."""
        trimmed_index = 0
        while True:
            await asyncio.sleep(2 * self._interval_s)
            durable_index = self._replica.state.position.index
            if durable_index > trimmed_index:
                await self._log.trim(durable_index)
                trimmed_index = durable_index
            else:
                await self._log.read_head()

    async def _defragment_members(self) -> None:
        """Return to the file system the space that etcd's own compaction has freed."""
        while True:
            await asyncio.sleep(_DEFRAGMENTATION_INTERVAL_S)
            for url in self._list_endpoints():
                with suppress(UnavailableError):
                    await self._client.defragment(url, _MAX_UNUSED_BYTES)

    async def _monitor_quorum(self) -> None:
        """Give up on etcd as soon as the hosts' reports show that it has no quorum."""
        while True:
            await asyncio.sleep(self._interval_s)
            reports = self._replicator.list_reports(LEADER_TIMEOUT_S).values()
            stopped_urls = {get_peer_url(r.member) for r in reports if not self._runs_member(r)}
            if self._voter_urls and 2 * len(self._voter_urls - stopped_urls) <= len(
                self._voter_urls
            ):
                raise EtcdUnavailableError("half of etcd's members have stopped")

    async def _reconcile_members(self) -> None:
        """Make etcd's membership follow the hosts'."""
        while True:
            await asyncio.sleep(self._interval_s)
            try:
                while self._term.is_established and await self._make_one_change():
                    pass
            except _IncompatibleVersionError:
                raise
            except UnavailableError as error:
                _logger.info("cannot change etcd's members yet: %s", error)

    def _runs_member(self, host: ReplicaReport) -> bool:
        return host.etcd.epoch == self._log.epoch

    async def _make_one_change(self) -> bool:
        """Remove or add one member, and return whether there was a reason to."""
        reply = await self._client.call_once("cluster/member/list", {})
        member_ids = {m["peerURLs"][0]: m["ID"] for m in reply["members"]}
        self._voter_urls = {m["peerURLs"][0] for m in reply["members"] if not m.get("isLearner")}
        members, size = self._replica.members, get_etcd_size(self._replica.members)
        answering = list_etcd_candidates(
            members, self._replicator.list_reports(LEADER_TIMEOUT_S).values()
        )
        hosts = {get_peer_url(report.member): report for report in answering}
        spares = [
            host
            for url, host in hosts.items()
            if url not in member_ids and host.has_space and self._is_due(host)
        ]
        # An unresponsive host keeps its member for a while, and for good if it has no substitute.
        has_substitute = bool(spares) or len(member_ids) > size
        unresponsive_names = (
            self._replicator.list_unresponsive_hosts(_REPLACEMENT_DELAY_S) if has_substitute else []
        )
        kept_urls = {
            get_peer_url(v) for v in list_voters(members) if v.name not in unresponsive_names
        }
        kept_urls -= {url for url, host in hosts.items() if not self._runs_member(host)}
        obsolete_urls = [url for url in member_ids if url not in kept_urls & self._voter_urls]
        if len(member_ids) > size:
            obsolete_urls += sorted(member_ids, key=lambda url: url in hosts)
        if obsolete_urls and len(member_ids) > 1:
            _logger.info("removing the etcd member at %s", obsolete_urls[0])
            self._voter_urls.discard(obsolete_urls[0])
            await self._client.call_once(
                "cluster/member/remove", {"ID": member_ids[obsolete_urls[0]]}
            )
        elif spares and (obsolete_urls or len(member_ids) < size):
            self._require_compatible(spares[0], filter(self._runs_member, answering))
            self._attempt_times[spares[0].member.name] = time.monotonic()
            await self._add_member(spares[0])
        else:
            return False
        return True

    def _is_due(self, host: ReplicaReport) -> bool:
        """Return whether to start a member on `host` now. One that keeps failing has to wait."""
        attempt_time = self._attempt_times.get(host.member.name, -math.inf)
        return not host.etcd.failure or time.monotonic() > attempt_time + _FAILURE_RETRY_DELAY_S

    def _require_compatible(self, host: ReplicaReport, running: Iterable[ReplicaReport]) -> None:
        """End the epoch if the etcd of `host` is one minor version behind all `running` members.

        etcd adopts its oldest member's version, and then refuses older members. A new etcd accepts
        members of two adjacent versions.
        """
        oldest = min((report.etcd.minor_version for report in running), default=0)
        has_other_failure = host.etcd.failure and "incompatible" not in host.etcd.failure
        if host.etcd.minor_version == oldest - 1 and not has_other_failure:
            reason = f"host {host.member.name} has an older etcd, which needs a new epoch"
            raise _IncompatibleVersionError(reason)

    async def _add_member(self, host: ReplicaReport) -> None:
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
        start = StartEtcdRequest(self._log.epoch, host.etcd.start_token, peer_urls, False)
        self._learner_url = get_client_url(host.member)
        try:
            await self._rpc.call(host.member, messages.START_ETCD, start, TRANSFER_TIMEOUT_S)
            await self._promote_member(host, reply["member"]["ID"])
        finally:
            self._learner_url = None

    async def _promote_member(self, host: ReplicaReport, member_id: str) -> None:
        """Give the new member its vote, once the host's reports show it and it has caught up."""
        host_name, start_token = host.member.name, host.etcd.start_token
        deadline = time.monotonic() + _PROMOTION_TIMEOUT_S
        while time.monotonic() < deadline:
            await asyncio.sleep(2 * RETRY_DELAY_S)
            report = self._replicator.list_reports(LEADER_TIMEOUT_S).get(host_name)
            if report is None or (
                report.etcd.start_token != start_token and not self._runs_member(report)
            ):
                break
            if report.etcd.start_token != start_token:
                with suppress(UnavailableError):
                    await self._client.call_once("cluster/member/promote", {"ID": member_id})
                    return
        raise UnavailableError(f"the etcd member on host {host_name} did not catch up")
