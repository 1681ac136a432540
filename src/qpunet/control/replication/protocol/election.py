"""Chooses a leader: through the current epoch's etcd if it works, else by starting a new epoch."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager

from qpunet.control.ledger.entries import MAX_LABEL_INCREMENT, Entry, LabelEpoch, SetEngineVersion
from qpunet.control.ledger.records import Record
from qpunet.control.replication.protocol import instructions, messages
from qpunet.control.replication.protocol.epochs import EpochCoordinator
from qpunet.control.replication.protocol.errors import EtcdUnavailableError
from qpunet.control.replication.protocol.etcd_layout import get_etcd_size, list_etcd_hosts
from qpunet.control.replication.protocol.host_state import UNWRITABLE_DISK, HostState
from qpunet.control.replication.protocol.leader import Leader
from qpunet.control.replication.protocol.log_writer import LogWriter
from qpunet.control.replication.protocol.membership import (
    REMOVED,
    UNDECLARED_SOLE_VOTER,
    Membership,
)
from qpunet.control.replication.protocol.messages import (
    LEADER_TIMEOUT_S,
    POLL_TIMEOUT_S,
    RETRY_DELAY_S,
    ReplicaReport,
    is_majority,
    list_voters,
)
from qpunet.control.replication.protocol.poll import Poll, poll_hosts
from qpunet.control.replication.protocol.procedures import ProcedureGroup
from qpunet.control.replication.protocol.readiness import (
    ElectionError,
    ReadinessCause,
    ReadinessIssue,
)
from qpunet.control.replication.protocol.term import Term
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

_PREDECESSOR_COUNT = 3
_DEFERRAL_PER_RANK_S = 1.0
_RETRY_DELAY_PER_HOST_S = 0.005
_COLD_START_GRACE_S = 3.0
_MAX_CANDIDATE_LAG = 32
_ETCD_STARTUP_TIMEOUT_S = 10.0
_CANDIDATE_SPACING_S = 0.75
_RECOVERY_WINDOW_S = 30.0
_ABSTENTION_S = 15.0
"""After a term in which the others could not call this host, which would win again at once."""

_MAX_FAILURE_COUNT, _STABLE_TERM_S = 2, 30.0
"""This many failed epochs or ended terms in a row demote a host. A longer term resets the count."""

_DEMOTION_S, _DEMOTION_DELAY_S = 120.0, 8.0
"""How long a demoted host ranks last, and how long it does not stand after each failure.

The delay lets its promises expire and gives every other rank its turn.
"""

_logger = logging.getLogger(__name__)


class Election:
    """Stands for election whenever this host has no leader, and leads when it wins.

    Attributes:
        leader: the term that this host leads.
        membership: the membership changes of that term.
        issue: why the last attempt made no leader.
    """

    def __init__(self, host: HostState, writer: LogWriter) -> None:
        self.leader: Leader | None = None
        self.membership: Membership | None = None
        self.issue = ReadinessIssue(ReadinessCause.STARTING, "no leader has been elected yet")
        self._host = host
        self._writer = writer
        self._replica = host.replica
        self._runner = host.runner
        self._name = host.member.name
        self._failed_etcd_epoch: int | None = None
        self._epoch_failure: str | None = None
        self._forced_deadline = self._abstention_deadline = self._backoff_deadline = 0.0
        self._clock_offset_s = 0.0
        self._failure_count = 0
        self._poll_time = self._runner.now
        self._leaderless_time: float | None = None

    async def force_recovery(self, unix_time: float) -> None:
        """Accept a bare majority of intact hosts for the next new epoch."""
        self._clock_offset_s = unix_time - self._runner.now
        if issue := (await poll_hosts(self._host)).find_issue(is_forced=True):
            raise UnavailableError(f"cannot recover: {issue.reason}")
        self._forced_deadline = self._runner.now + _RECOVERY_WINDOW_S

    @property
    def _is_forced(self) -> bool:
        return self._runner.now < self._forced_deadline

    def _has_other_leader(self) -> bool:
        return self._host.leader not in (None, self._host.member)

    def _note_leader(self) -> None:
        self._leaderless_time = self._failed_etcd_epoch = None
        self._failure_count = 0
        self._poll_time = self._runner.now
        self.issue = ReadinessIssue(ReadinessCause.NO_LEADER, "the leader does not answer")
        self._epoch_failure = self._host.epoch_failure
        if self._host.admission == "admitted":
            self._forced_deadline = 0.0

    def _record_failure(self) -> None:
        """A host whose network passes only polls and promises would win every election."""
        self._failure_count += 1
        if self._failure_count >= _MAX_FAILURE_COUNT:
            self._host.demotion_deadline = self._runner.now + _DEMOTION_S
            self._backoff_deadline = self._runner.now + _DEMOTION_DELAY_S

    def _record_issue(self, error: UnavailableError) -> None:
        cause = error.cause if isinstance(error, ElectionError) else ReadinessCause.NO_LEADER
        if (issue := ReadinessIssue(cause, str(error))) != self.issue:
            _logger.info("no leader: %s", error)
        self.issue = issue

    async def run_elections(self) -> None:
        """Take part in elections until cancelled."""
        if len(self._replica.members) == 1:
            # See `require_known_caller`. The other hosts' leader would call meanwhile.
            await self._runner.sleep(LEADER_TIMEOUT_S / 2)
        while True:
            voters = sorted(list_voters(self._replica.members), key=lambda voter: voter.name)
            predecessors = [voter for voter in voters if voter.name < self._name]
            await self._runner.sleep(
                RETRY_DELAY_S * min(1 + len(predecessors), 8) * self._host.generator.uniform(1, 1.5)
            )
            if self._has_other_leader():
                self._note_leader()
                continue
            try:
                if self._leaderless_time or not await self._defers_to_predecessor(predecessors):
                    await self._stand_for_election()
            except UnavailableError as error:
                self._record_issue(error)
                await self._runner.sleep(_RETRY_DELAY_PER_HOST_S * len(voters))
            except Exception as error:
                self._runner.emit(instructions.ReportDefect(error))

    async def _defers_to_predecessor(self, predecessors: list[Member]) -> bool:
        """Return whether one of the hosts just before this one can hold the election instead.

        If every host polled every other, the TLS handshakes alone would overload a large cluster.
        The deferral is bounded, because the predecessors may be cut off from a majority.
        """
        is_overdue = self._runner.now - self._poll_time > _DEFERRAL_PER_RANK_S * len(predecessors)
        if len(predecessors) <= _PREDECESSOR_COUNT or self._is_forced or is_overdue:
            return False
        nearest = predecessors[-_PREDECESSOR_COUNT:]
        reports = await self._runner.call_all(nearest, messages.REPORT, None, POLL_TIMEOUT_S)
        is_admitted = self._host.admission == "admitted"
        return any(
            report.admission == "admitted" or (report.is_intact and not is_admitted)
            for report in reports.values()
            if not report.is_demoted
        )

    def _require_leaderless_majority(self, poll: Poll) -> None:
        """Raise unless a majority lacks a leader, so that a cut-off host deposes nobody."""
        issue = poll.find_issue(self._is_forced)
        if self._host.health.is_revoked and (issue or self._name not in poll.members):
            reason = "this host is not a voting member of the cluster: its certificate is revoked"
            if self._replica.is_intact:
                raise ElectionError(ReadinessCause.REVOKED, reason)
            raise ElectionError(ReadinessCause.JOIN_REVOKED, f"{reason}; {REMOVED}")
        if not (self._replica.is_intact and poll.reports[self._name].is_intact):
            if refusal := self._host.health.join_refusal:
                raise ElectionError(ReadinessCause.JOIN_REFUSED, refusal)
            raise UnavailableError("the replica is empty, and no leader has called this host yet")
        if issue and issue.cause is ReadinessCause.COMMITS_LOST:
            raise ElectionError(*issue)
        if (report := poll.reports[self._name]).knows_later_members(end := poll.best.head.position):
            raise UnavailableError(
                f"the disk is rolled back: the reachable ledgers end at index {end.index}, but the "
                f"members changed at index {report.membership_index}"
            )
        if self._host.rollback_reason:
            raise UnavailableError(self._host.rollback_reason)
        if self._name not in (voter.name for voter in list_voters(poll.members)):
            raise UnavailableError("this host is not a voting member of the cluster")
        if len(list_voters(poll.members)) == 1 and not self._host.settings.may_lead_alone:
            raise ElectionError(ReadinessCause.UNDECLARED_SOLE_VOTER, UNDECLARED_SOLE_VOTER)
        if not self._host.health.is_writable:
            raise ElectionError(ReadinessCause.DISK_FAILURE, UNWRITABLE_DISK)
        self._host.require_usable_disk(poll.reports)
        if self._runner.now < self._abstention_deadline:
            raise UnavailableError("the other hosts cannot call this one")
        if issue:
            raise ElectionError(*issue)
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
                r.disk_state == "stalled",
                not r.has_space,
                r.admission != "admitted",
                r.head.position.index < recent_index,
                r.is_demoted,
                r.member.name,
            ),
        )
        rank = min([report.member.name for report in ranking].index(self._name), _PREDECESSOR_COUNT)
        self._leaderless_time = self._leaderless_time or self._runner.now
        delay_s = rank * _CANDIDATE_SPACING_S
        if self._runner.now < self._backoff_deadline and len(ranking) > 1 and not self._is_forced:
            return False
        if not poll.has_admitted_majority and poll.members.keys() - poll.reports.keys():
            # A host that starts in time takes part in the new etcd, and may have later records.
            delay_s += _COLD_START_GRACE_S
        return self._runner.now - self._leaderless_time >= delay_s

    async def _stand_for_election(self) -> None:
        poll = await poll_hosts(self._host)
        self._poll_time = self._runner.now
        try:
            self._require_leaderless_majority(poll)
        except UnavailableError:
            self._leaderless_time = None
            raise
        if not self._has_turn(poll):
            return
        epoch = poll.best.head.position.epoch
        etcd_hosts = list_etcd_hosts(poll.reports.values(), epoch)
        if (
            len(etcd_hosts) > get_etcd_size(poll.members) // 2
            and poll.has_admitted_majority
            and not poll.has_several_histories
            and epoch != self._failed_etcd_epoch
            and all(report.promised_epoch <= epoch for report in poll.reports.values())
        ):
            await self._take_over_epoch(poll, epoch, etcd_hosts)
        else:
            await self._start_epoch(poll)

    @contextmanager
    def _connect_etcd(self, epoch: int, hosts: list[Member]) -> Iterator[None]:
        self._runner.emit(instructions.ConnectEtcd(epoch, hosts))
        try:
            yield
        except EtcdUnavailableError:
            self._failed_etcd_epoch = epoch
            raise
        finally:
            self._runner.emit(instructions.DisconnectEtcd())

    async def _take_over_epoch(self, poll: Poll, epoch: int, etcd_hosts: list[Member]) -> None:
        """Become the next leader of `epoch`: etcd's compare-and-swap picks one candidate."""
        if self._host.admission != "admitted":
            raise UnavailableError("this host waits for a leader to admit it")
        with self._connect_etcd(epoch, etcd_hosts):
            await self._writer.catch_up(poll.best.member, epoch)
            tail = await self._runner.execute(instructions.ReadEtcdTail(self._replica.head))
            try:
                await self._writer.store_records(tail, epoch, None)
            except UnavailableError:
                # A blob of the tail may be lost with its hosts. A new epoch drops the tail.
                self._failed_etcd_epoch = epoch
                raise
            if not self._has_other_leader():
                await self._lead_term(await self._write_first_record(epoch), poll.reports, [])

    async def _write_first_record(self, epoch: int) -> Record:
        previous, version = self._replica.head, self._host.settings.engine_version
        entries: list[Entry] = []
        if version is not None:  # A simulated ledger has neither an engine nor clients' positions.
            increment = self._host.generator.randint(1, MAX_LABEL_INCREMENT)
            entries = [SetEngineVersion(version), LabelEpoch(increment)]
        record = Record.create_first_of_term(previous, epoch, self._host.incarnation, entries)
        await self._runner.execute(instructions.AppendToEtcd(record, previous))
        await self._writer.store_records([record], epoch, None)
        return record

    async def _start_epoch(self, poll: Poll) -> None:
        """Fence all earlier epochs, and continue the ledger in a new etcd."""
        self._leaderless_time = None
        recovery_time = self._runner.now + self._clock_offset_s if self._is_forced else None
        coordinator = EpochCoordinator(self._host, poll, self._epoch_failure, recovery_time)
        promises = await coordinator.collect_promises()
        renewal = ProcedureGroup(self._runner)
        renewal.start(coordinator.renew_promises())
        try:
            await self._writer.catch_up(promises.best.member, coordinator.epoch)
            hosts = await coordinator.bootstrap_etcd(promises)
            with self._connect_etcd(coordinator.epoch, hosts):
                await self._runner.execute(instructions.WaitForEtcd(_ETCD_STARTUP_TIMEOUT_S))
                reports = await self._runner.call_all(hosts, messages.REPORT, None, POLL_TIMEOUT_S)
                record = await self._write_first_record(coordinator.epoch)
                renewal.cancel()
                self._forced_deadline, self._epoch_failure = 0.0, None
                incarnations = [report.incarnation for report in promises.reports.values()]
                await self._lead_term(record, reports, incarnations)
        except UnavailableError as error:
            self._epoch_failure = str(error)
            self._record_failure()
            raise
        finally:
            renewal.cancel()

    async def _lead_term(
        self, record: Record, reports: dict[str, ReplicaReport], initial_incarnations: list[str]
    ) -> None:
        term = Term(self._host, record.term)
        leader = self.leader = Leader(term, self._writer, reports, initial_incarnations)
        self.membership, started_at = Membership(leader), self._runner.now
        try:
            await leader.run_term(self.membership.promote_hosts)
        finally:
            self.leader = self.membership = self._leaderless_time = None
        self._failed_etcd_epoch = record.term.epoch if leader.has_lost_etcd else None
        if self._runner.now > started_at + _STABLE_TERM_S:
            self._failure_count = 0
        self._record_failure()
        if leader.is_unreachable:
            self._abstention_deadline = self._runner.now + _ABSTENTION_S
