"""A host's answers to leaders, to the coordinators of epochs and to hosts that catch up."""

from qpunet.control.ledger.history import LabeledRecordId
from qpunet.control.ledger.records import RecordId
from qpunet.control.replication.protocol import instructions, messages
from qpunet.control.replication.protocol.host_state import HostState
from qpunet.control.replication.protocol.log_writer import LogWriter
from qpunet.control.replication.protocol.messages import (
    HEARTBEAT_INTERVAL_S,
    LEADER_TIMEOUT_S,
    ReplicaReport,
    SyncRequest,
)
from qpunet.support.errors import UnavailableError
from qpunet.support.network.members import Member

_COORDINATOR_TIMEOUT_S = 4.0


class Follower:
    """The methods that every host serves, also while it leads."""

    def __init__(self, host: HostState, writer: LogWriter) -> None:
        self._host = host
        self._writer = writer
        self._replica = host.replica
        self._runner = host.runner

    async def serve_report(self, _: None) -> ReplicaReport:
        """Return this host's replication state."""
        return self._host.get_report()

    async def serve_list_members(self, _: None) -> dict[str, Member]:
        """Return the latest membership in the log."""
        return self._replica.members

    async def serve_summarize_log(self, records: list[LabeledRecordId]) -> messages.LogSummary:
        """Return who the members are, and which of `records` this host's history has."""
        replica = self._replica
        if replica.is_damaged:
            raise UnavailableError(f"host {self._host.member.name} is loading its replica")
        inclusions = list(map(replica.is_in_history, records))
        return messages.LogSummary(replica.members, replica.list_revoked_serials(), inclusions)

    def _is_ahead_of(self, request: SyncRequest) -> bool:
        """Only a delayed request, or the leader of another history, is behind an applied record."""
        position = self._replica.state.position
        return request.term <= position and request.durable_index < position.index

    async def serve_sync(self, request: SyncRequest) -> ReplicaReport:
        """Follow the leader of `request` and sync its records, unless its term is obsolete."""
        host = self._host
        host.require_known_caller(request.leader)
        if host.accepts_term(request.term) and not (
            self._replica.is_damaged or self._is_ahead_of(request)
        ):
            host.highest_term = request.term
            host.follow_leader(request.leader)
            host.note_durable_index(request.durable_index)
            # The answer does not wait long, so that a slow disk does not look like a lost host.
            # An earlier term's request may still wait for a blob of its lost leader.
            key = f"sync {request.term}"
            sync = host.procedures.start_once(key, lambda: self._accept_sync(request))
            await self._runner.wait_until(sync.finished, lambda: sync.is_done, HEARTBEAT_INTERVAL_S)
        return host.get_report()

    async def _accept_sync(self, request: SyncRequest) -> None:
        host, writer = self._host, self._writer
        leader, epoch = request.leader, request.term.epoch
        if not self._replica.has_record(request.previous):
            host.procedures.start_once("catch up", lambda: writer.catch_up(leader, epoch))
            return
        last = request.records[-1].id if request.records else request.previous
        if request.records:
            await writer.store_records(request.records, epoch, leader, request.durable_index)
        if self._replica.has_record(last):
            writer.apply_through(min(request.durable_index, last.position.index))
            host.trim_index = request.trim_index
        if request.admission and request.admission[0] == host.incarnation:
            await writer.admit_at(request.admission[1])

    async def _store_promise(self, request: messages.PromiseRequest) -> None:
        if request.epoch <= self._host.promised_epoch:
            raise UnavailableError(f"epoch {request.epoch} is already taken")
        await self._runner.execute(instructions.StorePromise(request.epoch))
        self._host.promise = request

    async def serve_promise(self, request: messages.PromiseRequest) -> messages.PromiseResponse:
        """Durably refuse all epochs below that of `request`. Only one attempt gets each epoch."""
        host, runner = self._host, self._runner
        host.require_known_caller(request.coordinator)
        if request != host.promise:
            store = host.procedures.start_once(
                request.attempt, lambda: self._store_promise(request)
            )
            if not await runner.wait_until(store.finished, lambda: store.is_done, LEADER_TIMEOUT_S):
                # Otherwise this host would start a rival epoch while all disks are slow.
                host.follow_leader(request.coordinator, _COORDINATOR_TIMEOUT_S)
                return messages.PromiseResponse(None)
            await runner.wait_for_result(store)
        if request.epoch != host.promised_epoch:
            raise UnavailableError(f"epoch {request.epoch} is superseded")
        host.follow_leader(request.coordinator, _COORDINATOR_TIMEOUT_S)
        return messages.PromiseResponse(host.get_report())

    async def serve_start_etcd(self, request: messages.StartEtcdRequest) -> None:
        """Start an empty etcd member of the promised epoch."""
        if request.epoch != (promised_epoch := self._host.promised_epoch):
            raise UnavailableError(f"epoch {request.epoch} is not epoch {promised_epoch}")
        await self._runner.execute(instructions.StartEtcd(request))

    async def serve_read_log(self, previous: RecordId) -> messages.LogPage:
        """Return the first page of the records after `previous`."""
        head, replica = self._host.get_report().head, self._replica
        return messages.LogPage(replica.read_page(previous), head, replica.state.position.index)
