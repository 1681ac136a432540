"""Chooses a leader: through the current epoch's etcd if it works, else by starting a new epoch."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import Member
from qpunet.ledger.records import Record
from qpunet.replication import messages
from qpunet.replication.enrollment import Enrollment
from qpunet.replication.epochs import EpochCoordinator
from qpunet.replication.etcd.client import EtcdClient, EtcdUnavailableError
from qpunet.replication.etcd.log import EtcdLog
from qpunet.replication.etcd.maintenance import (
    EtcdMaintenance,
    get_etcd_size,
    list_etcd_endpoints,
)
from qpunet.replication.etcd.member import get_client_url
from qpunet.replication.generations import is_obsolete_sole_voter, matches_generation
from qpunet.replication.leader import Leader
from qpunet.replication.membership import Membership
from qpunet.replication.messages import (
    ETCD_TIMEOUT_S,
    LEADER_TIMEOUT_S,
    POLL_TIMEOUT_S,
    RETRY_DELAY_S,
    Report,
    is_majority,
    list_voters,
)
from qpunet.replication.participant import Participant
from qpunet.replication.poll import Poll, poll_hosts

_PREDECESSOR_COUNT = 3
_DEFERRAL_PER_RANK_S = 1.0
_RETRY_DELAY_PER_HOST_S = 0.005
_COLD_START_GRACE_S = 3.0
_MAX_CANDIDATE_LAG = 32
_ETCD_STARTUP_TIMEOUT_S = 10.0
_CANDIDATE_SPACING_S = 0.75
_RECOVERY_WINDOW_S = 30.0

_logger = logging.getLogger(__name__)


class Election:
    """Stands for election whenever this host has no leader, and leads when it wins.

    Attributes:
        leader: the term that this host leads.
        membership: the membership changes of that term.
        obstacle: why the last attempt made no leader.
    """

    def __init__(self, participant: Participant, enrollment: Enrollment) -> None:
        self.leader: Leader | None = None
        self.membership: Membership | None = None
        self.obstacle = "no leader has been elected yet"
        self._participant = participant
        self._enrollment = enrollment
        self._replica = participant.replica
        self._rpc = participant.rpc
        self._name = participant.member.name
        self._failed_etcd_epoch: int | None = None
        self._epoch_failure: str | None = None
        self._forced_deadline = 0.0
        self._poll_time = time.monotonic()
        self._vacancy_time: float | None = None

    async def force_recovery(self) -> None:
        """Accept a bare majority of intact hosts for the next new epoch."""
        if obstacle := (await poll_hosts(self._participant)).find_obstacle(is_forced=True):
            raise UnavailableError(f"cannot recover: {obstacle}")
        self._forced_deadline = time.monotonic() + _RECOVERY_WINDOW_S

    @property
    def _is_forced(self) -> bool:
        return time.monotonic() < self._forced_deadline

    def _has_other_leader(self) -> bool:
        return self._participant.leader not in (None, self._participant.member)

    def _note_leader(self) -> None:
        self._vacancy_time = self._failed_etcd_epoch = None
        self._poll_time = time.monotonic()
        self.obstacle = "the leader does not answer"
        self._epoch_failure = self._participant.epoch_failure
        if self._participant.admission == "admitted":
            self._forced_deadline = 0.0

    async def run(self) -> None:
        """Take part in elections until cancelled."""
        if len(self._replica.members) == 1:
            # The disk may date from before other hosts joined. Their leader would call meanwhile.
            await asyncio.sleep(LEADER_TIMEOUT_S / 2)
        while True:
            voters = sorted(list_voters(self._replica.members), key=lambda voter: voter.name)
            predecessors = [voter for voter in voters if voter.name < self._name]
            await asyncio.sleep(
                RETRY_DELAY_S * min(1 + len(predecessors), 8) * random.uniform(1, 1.5)
            )
            if self._has_other_leader():
                self._note_leader()
                continue
            try:
                if self._vacancy_time or not await self._defers_to_predecessor(predecessors):
                    await self._stand_for_election()
            except UnavailableError as error:
                if str(error) != self.obstacle:
                    _logger.info("no leader: %s", error)
                self.obstacle = str(error)
                await asyncio.sleep(_RETRY_DELAY_PER_HOST_S * len(voters))
            except Exception:
                _logger.exception("the election failed")

    async def _defers_to_predecessor(self, predecessors: list[Member]) -> bool:
        """Return whether one of the hosts just before this one can hold the election instead.

        If every host polled every other, the TLS handshakes alone would overload a large cluster.
        The deferral is bounded, because the predecessors may be cut off from a majority.
        """
        is_overdue = time.monotonic() - self._poll_time > _DEFERRAL_PER_RANK_S * len(predecessors)
        if len(predecessors) <= _PREDECESSOR_COUNT or self._is_forced or is_overdue:
            return False
        nearest = predecessors[-_PREDECESSOR_COUNT:]
        reports = await self._rpc.call_all(nearest, messages.REPORT, None, POLL_TIMEOUT_S)
        is_admitted = self._participant.admission == "admitted"
        return any(
            report.admission == "admitted" or (report.is_intact and not is_admitted)
            for report in reports.values()
        )

    def _require_vacancy(self, poll: Poll) -> None:
        """Raise unless a majority lacks a leader, so that a cut-off host deposes nobody."""
        if self._rpc.is_refused:
            raise UnavailableError(
                "this host is not a voting member of the cluster: its certificate is revoked"
            )
        if not self._replica.metadata.is_intact:
            reason = "the replica is empty, and no leader has called this host yet"
            raise UnavailableError(self._enrollment.join_refusal or reason)
        if (index := poll.best.head.position.index) < self._enrollment.durable_index:
            raise UnavailableError(
                f"the disk is rolled back: the reachable ledgers end at index {index}, but the "
                f"members changed at index {self._enrollment.durable_index}"
            )
        promised_epoch = max(report.promised_epoch for report in poll.reports.values())
        if is_obsolete_sole_voter(poll.members, poll.best.head.position.epoch, promised_epoch):
            raise UnavailableError(
                "the disk is rolled back: the reachable ledgers have one voter, but epoch "
                f"{promised_epoch} has several"
            )
        if self._name not in (voter.name for voter in list_voters(poll.members)):
            raise UnavailableError("this host is not a voting member of the cluster")
        if not self._participant.disk.is_writable:
            raise UnavailableError("the disk is full or cannot be written")
        if obstacle := poll.find_obstacle(self._is_forced):
            raise UnavailableError(obstacle)
        names = (
            n for n, report in poll.reports.items() if report.leader_name in (None, self._name)
        )
        if self._has_other_leader() or not is_majority(poll.members, names):
            raise UnavailableError("other hosts have a leader that this host does not hear from")

    def _has_turn(self, poll: Poll) -> bool:
        """Return whether the hosts that are better candidates have had time to start and win."""
        recent_index = poll.best.head.position.index - _MAX_CANDIDATE_LAG
        ranking = sorted(
            (report for report in poll.reports.values() if report.is_intact),
            key=lambda r: (
                not r.has_space,
                r.admission != "admitted",
                r.head.position.index < recent_index,
                r.member.name,
            ),
        )
        rank = min([report.member.name for report in ranking].index(self._name), _PREDECESSOR_COUNT)
        self._vacancy_time = self._vacancy_time or time.monotonic()
        delay_s = rank * _CANDIDATE_SPACING_S
        if not poll.has_admitted_majority and poll.members.keys() - poll.reports.keys():
            # With every host present, a cold start tolerates more than one old disk.
            delay_s += _COLD_START_GRACE_S
        return time.monotonic() - self._vacancy_time >= delay_s

    async def _stand_for_election(self) -> None:
        poll = await poll_hosts(self._participant)
        self._poll_time = time.monotonic()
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
            and matches_generation(poll.members, epoch)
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
            try:
                await participant.store_records(tail, epoch, None)
            except UnavailableError:
                # A blob of the tail may be lost with its hosts. A new epoch drops the tail.
                self._failed_etcd_epoch = epoch
                raise
            if not self._has_other_leader():
                await self._lead(log, await self._write_first_record(log), poll.reports, [])

    async def _write_first_record(self, log: EtcdLog) -> Record:
        previous = self._replica.head
        record = Record.create_first_of_term(previous, log.epoch, self._participant.incarnation)
        await log.append(record, previous)
        await self._participant.store_records([record], log.epoch, None)
        return record

    async def _start_epoch(self, poll: Poll) -> None:
        """Fence all earlier epochs, and continue the ledger in a new etcd."""
        self._vacancy_time = None
        coordinator = EpochCoordinator(self._participant, poll, self._epoch_failure)
        promises = await coordinator.collect_promises(self._is_forced)
        renewal = self._participant.tasks.start(coordinator.renew_promises())
        try:
            await self._participant.catch_up(promises.best.member, coordinator.epoch)
            hosts = await coordinator.found_etcd(promises)
            async with self._open_log(coordinator.epoch, list(map(get_client_url, hosts))) as log:
                await log.client.wait_until_available(_ETCD_STARTUP_TIMEOUT_S)
                reports = await self._rpc.call_all(hosts, messages.REPORT, None, POLL_TIMEOUT_S)
                record = await self._write_first_record(log)
                renewal.cancel()
                self._forced_deadline, self._epoch_failure = 0.0, None
                founders = [report.incarnation for report in promises.reports.values()]
                await self._lead(log, record, reports, founders)
        except UnavailableError as error:
            self._epoch_failure = str(error)
            raise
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
