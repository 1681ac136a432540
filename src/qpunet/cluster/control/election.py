"""Chooses a leader: through the current epoch's etcd if it works, else by starting a new epoch."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from qpunet.cluster.control import protocol
from qpunet.cluster.control.etcd_maintenance import (
    EtcdMaintenance,
    get_etcd_size,
    list_etcd_candidates,
    list_etcd_endpoints,
)
from qpunet.cluster.control.etcd_member import get_client_url, get_peer_url
from qpunet.cluster.control.leader import Leader
from qpunet.cluster.control.membership import Membership
from qpunet.cluster.control.participant import Participant
from qpunet.cluster.control.protocol import (
    ETCD_TIMEOUT_S,
    LEADER_TIMEOUT_S,
    RETRY_DELAY_S,
    PromiseRequest,
    Report,
    StartEtcdRequest,
    find_highest_report,
    get_majority_size,
    is_majority,
    list_voters,
)
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.etcd_client import EtcdClient, EtcdUnavailableError
from qpunet.ledger.etcd_log import EtcdLog
from qpunet.ledger.model import Member
from qpunet.ledger.records import Record

_POLL_TIMEOUT_S = 0.5
_PROMISE_TIMEOUT_S = 2.0
_ETCD_STARTUP_TIMEOUT_S = 10.0
_CANDIDATE_SPACING_S = 0.75
_RECOVERY_WINDOW_S = 30.0

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Poll:
    """The reports of the hosts that answered, and the membership of the one that is furthest."""

    reports: dict[str, Report]
    members: dict[str, Member]

    @property
    def best(self) -> Report:
        """The report with the highest position."""
        return find_highest_report(self.reports.values())

    @property
    def has_admitted_majority(self) -> bool:
        """Whether a majority has been running since it was admitted, and so forgot nothing."""
        names = (name for name, report in self.reports.items() if report.admission == "admitted")
        return is_majority(self.members, names)

    def find_obstacle(self, is_forced: bool) -> str | None:
        """Return why these hosts may lack a durable record, or None if they hold them all.

        A restarted host may have an old disk, so one host more than a majority is required.
        """
        voters = list_voters(self.members)
        intact_count = sum(
            v.name in self.reports and self.reports[v.name].is_intact for v in voters
        )
        majority_size = get_majority_size(self.members)
        required_count = majority_size if is_forced else min(len(voters), majority_size + 1)
        if self.has_admitted_majority or intact_count >= required_count:
            return None
        reason = (
            f"{intact_count} of {len(voters)} hosts are reachable with an intact ledger, "
            f"and {required_count} are required"
        )
        if intact_count >= majority_size:
            reason += (
                " after a restart; if the others are lost and no disk of these hosts was rolled "
                "back, run `qpunet cluster recover`"
            )
        return reason


class Election:
    """Stands for election whenever this host has no leader, and leads when it wins.

    Attributes:
        leader: the term that this host leads.
        membership: the membership changes of that term.
        obstacle: why the last attempt made no leader.
        join_refusal: why the cluster refuses this host as a member.
    """

    def __init__(self, participant: Participant) -> None:
        self.leader: Leader | None = None
        self.membership: Membership | None = None
        self.obstacle = "the host is starting"
        self.join_refusal: str | None = None
        self._participant = participant
        self._replica = participant.replica
        self._rpc = participant.rpc
        self._name = participant.member.name
        self._failed_etcd_epoch: int | None = None
        self._forced_deadline = 0.0
        self._vacancy_time: float | None = None

    async def force_recovery(self) -> None:
        """Accept a bare majority of intact hosts for the next new epoch."""
        if obstacle := (await self._poll()).find_obstacle(is_forced=True):
            raise UnavailableError(f"cannot recover: {obstacle}")
        self._forced_deadline = time.monotonic() + _RECOVERY_WINDOW_S

    @property
    def _is_forced(self) -> bool:
        return time.monotonic() < self._forced_deadline

    def _has_other_leader(self) -> bool:
        return self._participant.leader not in (None, self._participant.member)

    async def run(self) -> None:
        """Take part in elections until cancelled."""
        if len(self._replica.members) == 1:
            # The disk may date from before other hosts joined. Their leader would call meanwhile.
            await asyncio.sleep(LEADER_TIMEOUT_S / 2)
        while True:
            # Hosts poll at different rates, so that they do not all call all others at once.
            rank = sum(name < self._name for name in self._replica.members)
            await asyncio.sleep(RETRY_DELAY_S * (1 + rank) * random.uniform(1, 1.5))
            if self._has_other_leader():
                self._vacancy_time = self._failed_etcd_epoch = None
                self.obstacle = "the leader does not answer"
                if self._participant.admission == "admitted":
                    self._forced_deadline = 0.0
                continue
            try:
                await self._stand_for_election()
            except UnavailableError as error:
                if str(error) != self.obstacle:
                    _logger.info("no leader: %s", error)
                self.obstacle = str(error)
            except Exception:
                _logger.exception("the election failed")

    async def _read_members(self, host: Report) -> dict[str, Member]:
        return await self._rpc.call(host.member, protocol.LIST_MEMBERS, None, _POLL_TIMEOUT_S)

    async def _poll(self) -> Poll:
        reports = {self._name: self._participant.get_report()}
        members = self._replica.members
        asked_names = {self._name}
        while True:
            peers = [member for name, member in members.items() if name not in asked_names]
            if not peers:
                return Poll(reports, members)
            asked_names.update(members)
            reports |= await self._rpc.call_all(peers, protocol.REPORT, None, _POLL_TIMEOUT_S)
            members = await self._read_members(find_highest_report(reports.values()))

    def _require_vacancy(self, poll: Poll) -> None:
        """Raise unless a majority lacks a leader, so that a cut-off host deposes nobody."""
        if not self._replica.metadata.is_intact:
            reason = "the replica is empty, and no leader has called this host yet"
            raise UnavailableError(self.join_refusal or reason)
        if self._name not in (voter.name for voter in list_voters(poll.members)):
            raise UnavailableError("this host is not a voting member of the cluster")
        if not self._participant.is_writable:
            raise UnavailableError("the disk is full or cannot be written")
        if obstacle := poll.find_obstacle(self._is_forced):
            raise UnavailableError(obstacle)
        names = (
            n for n, report in poll.reports.items() if report.leader_name in (None, self._name)
        )
        if self._has_other_leader() or not is_majority(poll.members, names):
            raise UnavailableError("other hosts have a leader that this host does not hear from")

    def _has_turn(self, poll: Poll) -> bool:
        """Return whether the hosts that are better candidates have had time to win."""
        ranking = sorted(
            (report for report in poll.reports.values() if report.is_intact),
            key=lambda r: (
                not r.has_space,
                r.admission != "admitted",
                -r.head.position.index,
                r.member.name,
            ),
        )
        rank = [report.member.name for report in ranking].index(self._name)
        self._vacancy_time = self._vacancy_time or time.monotonic()
        return time.monotonic() - self._vacancy_time >= rank * _CANDIDATE_SPACING_S

    async def _stand_for_election(self) -> None:
        poll = await self._poll()
        try:
            self._require_vacancy(poll)
        except UnavailableError:
            self._vacancy_time = None
            raise
        if not self._has_turn(poll):
            return
        epoch = poll.best.head.position.epoch
        endpoints = list_etcd_endpoints(poll.reports.values(), epoch)
        if (
            len(endpoints) > get_etcd_size(poll.members) // 2
            and poll.has_admitted_majority
            and epoch != self._failed_etcd_epoch
            and all(report.promised_epoch <= epoch for report in poll.reports.values())
        ):
            await self._take_over(poll, epoch, endpoints)
        else:
            await self._start_epoch(poll)

    @asynccontextmanager
    async def _open_log(self, epoch: int, endpoints: list[str]) -> AsyncIterator[EtcdLog]:
        client = EtcdClient(lambda: endpoints, self._participant.etcd_context, ETCD_TIMEOUT_S)
        try:
            yield EtcdLog(client, epoch)
        except EtcdUnavailableError:
            self._failed_etcd_epoch = epoch
            raise
        finally:
            await client.close()

    async def _take_over(self, poll: Poll, epoch: int, endpoints: list[str]) -> None:
        """Become the next leader of `epoch`: etcd's compare-and-swap picks one candidate."""
        participant = self._participant
        if participant.admission != "admitted":
            raise UnavailableError("this host waits for a leader to admit it")
        async with self._open_log(epoch, endpoints) as log:
            await participant.catch_up(poll.best.member, epoch)
            tail = await log.read_tail(self._replica.head)
            if self._has_other_leader():
                return
            try:
                await participant.store_records(tail, epoch, None)
            except UnavailableError:
                # A blob of the tail may be lost with its hosts. A new epoch drops the tail.
                self._failed_etcd_epoch = epoch
                raise
            await self._lead(log, await self._write_first_record(log), poll.reports, [])

    async def _write_first_record(self, log: EtcdLog) -> Record:
        previous = self._replica.head
        record = Record.create_first_of_term(previous, log.epoch, self._participant.incarnation)
        await log.append(record, previous)
        await self._participant.store_records([record], log.epoch, None)
        return record

    async def _collect_promises(self, poll: Poll, request: PromiseRequest) -> Poll:
        """Return the hosts that refuse all earlier epochs, with their final positions.

        The second round drops a host that restarted, and perhaps forgot, after the first one.
        """
        peers = [report.member for report in poll.reports.values()]
        first = await self._rpc.call_all(peers, protocol.PROMISE, request, _PROMISE_TIMEOUT_S)
        peers = [report.member for report in first.values()]
        second = await self._rpc.call_all(peers, protocol.PROMISE, request, _PROMISE_TIMEOUT_S)
        reports = {n: r for n, r in second.items() if r.incarnation == first[n].incarnation}
        if self._name not in reports:
            raise UnavailableError(f"this host could not promise epoch {request.epoch}")
        promises = Poll(reports, await self._read_members(find_highest_report(reports.values())))
        if obstacle := promises.find_obstacle(self._is_forced):
            raise UnavailableError(f"too few hosts promised epoch {request.epoch}: {obstacle}")
        return promises

    async def _found_etcd(self, promises: Poll, epoch: int) -> list[Report]:
        """Start an empty etcd for `epoch`, and return its hosts."""
        hosts = list_etcd_candidates(promises.members, promises.reports.values())
        hosts = hosts[: get_etcd_size(promises.members)]
        peer_urls = {host.member.name: get_peer_url(host.member) for host in hosts}
        errors = []
        # One at a time: a member waits over 1 s for each peer that listens but is still starting.
        for host in hosts:
            request = StartEtcdRequest(epoch, host.etcd.start_token, peer_urls, is_founder=True)
            try:
                await self._rpc.call(host.member, protocol.START_ETCD, request, _PROMISE_TIMEOUT_S)
            except UnavailableError as error:
                errors.append(error)
        if len(errors) > len(hosts) // 2:
            await asyncio.sleep(LEADER_TIMEOUT_S)
            raise errors[0]
        return hosts

    async def _renew_promises(self, promises: Poll, request: PromiseRequest) -> None:
        """Keep the other hosts from starting yet another epoch while this one is being set up."""
        peers = [report.member for report in promises.reports.values()]
        while True:
            await asyncio.sleep(LEADER_TIMEOUT_S)
            await self._rpc.call_all(peers, protocol.PROMISE, request, _PROMISE_TIMEOUT_S)

    async def _start_epoch(self, poll: Poll) -> None:
        """Fence all earlier epochs, and continue the ledger in a new etcd."""
        epoch = 1 + max(report.promised_epoch for report in poll.reports.values())
        _logger.info("starting epoch %d", epoch)
        self._vacancy_time = None
        request = PromiseRequest(epoch, self._participant.member, secrets.token_hex(8))
        promises = await self._collect_promises(poll, request)
        renewal = self._participant.tasks.start(self._renew_promises(promises, request))
        try:
            await self._participant.catch_up(promises.best.member, epoch)
            hosts = await self._found_etcd(promises, epoch)
            peers = [host.member for host in hosts]
            async with self._open_log(
                epoch, [get_client_url(host.member) for host in hosts]
            ) as log:
                await log.client.wait_until_available(_ETCD_STARTUP_TIMEOUT_S)
                reports = await self._rpc.call_all(peers, protocol.REPORT, None, _POLL_TIMEOUT_S)
                record = await self._write_first_record(log)
                renewal.cancel()
                self._forced_deadline = 0.0
                founders = [report.incarnation for report in promises.reports.values()]
                await self._lead(log, record, reports, founders)
        finally:
            renewal.cancel()

    async def _lead(
        self, log: EtcdLog, record: Record, reports: dict[str, Report], founders: list[str]
    ) -> None:
        leader = self.leader = Leader(self._participant, log, record.term, reports, founders)
        membership = self.membership = Membership(leader)
        etcd = EtcdMaintenance(leader)
        try:
            await leader.run(
                [
                    etcd.trim_log,
                    etcd.monitor_quorum,
                    etcd.reconcile_members,
                    etcd.defragment_members,
                    membership.promote_hosts,
                ]
            )
        finally:
            self.leader = self.membership = self._vacancy_time = None
        self._failed_etcd_epoch = log.epoch if leader.has_lost_etcd else None
