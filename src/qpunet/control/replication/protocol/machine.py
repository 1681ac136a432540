"""One host's replication protocol: events in, instructions out."""

import random
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from qpunet.control.ledger.entries import Outcome
from qpunet.control.replication.protocol import events, messages
from qpunet.control.replication.protocol.election import Election
from qpunet.control.replication.protocol.follower import Follower
from qpunet.control.replication.protocol.host_state import (
    BlobView,
    HostSettings,
    HostState,
    ReplicaView,
)
from qpunet.control.replication.protocol.instructions import Instruction, Respond
from qpunet.control.replication.protocol.leader import Leader
from qpunet.control.replication.protocol.log_writer import LogWriter
from qpunet.control.replication.protocol.peer_confirmation import confirm_with_peers
from qpunet.control.replication.protocol.procedures import ProcedureRunner
from qpunet.support.errors import UnavailableError
from qpunet.support.network.methods import Method

PEER_METHODS: tuple[Method[Any, Any], ...] = (
    messages.REPORT,
    messages.LIST_MEMBERS,
    messages.SUMMARIZE_LOG,
    messages.SYNC,
    messages.PROMISE,
    messages.START_ETCD,
    messages.READ_LOG,
    messages.CONFIRM_POSITION,
    messages.LEADER_CHANGE_MEMBER,
    messages.LIST_CONTACTS,
)
"""The methods that other hosts call on the state machine."""


class StateMachine:
    """Its output depends only on the events, their times, `generator`, `replica` and `blobs`.

    The driver first sends a request for `events.OPEN`, and after its response `events.Started`.
    It may read `host` and `election`, but changes them only through events.
    """

    def __init__(
        self,
        settings: HostSettings,
        replica: ReplicaView,
        blobs: BlobView,
        generator: random.Random,
        now: float,
    ) -> None:
        self._runner = ProcedureRunner(now)
        host = self.host = HostState(settings, replica, blobs, generator, self._runner)
        writer = self._writer = LogWriter(host)
        self.election = Election(host, writer)
        self._is_started = False
        follower = Follower(host, writer)
        self._handlers: dict[str, Callable[[Any], Awaitable[object]]] = {
            messages.REPORT.name: follower.serve_report,
            messages.LIST_MEMBERS.name: follower.serve_list_members,
            messages.SUMMARIZE_LOG.name: follower.serve_summarize_log,
            messages.SYNC.name: follower.serve_sync,
            messages.PROMISE.name: follower.serve_promise,
            messages.START_ETCD.name: follower.serve_start_etcd,
            messages.READ_LOG.name: follower.serve_read_log,
            messages.CONFIRM_POSITION.name: lambda _: self.get_own_leader().confirm_position(),
            messages.LEADER_CHANGE_MEMBER.name: self._serve_change_member,
            messages.LIST_CONTACTS.name: self._serve_list_contacts,
            events.OPEN.name: lambda _: writer.open_replica(),
            events.COPY_INITIAL_LEDGER.name: writer.copy_initial_ledger,
            events.PROPOSE.name: lambda request: self.get_own_leader().serve_proposal(request),
            events.CONFIRM_WITH_PEERS.name: lambda _: confirm_with_peers(host),
            events.FORCE_RECOVERY.name: self.election.force_recovery,
        }

    def handle_events(self, new_events: Iterable[events.Event], now: float) -> list[Instruction]:
        """Apply `new_events` at the monotonic time `now`, and return what the driver must do."""
        host = self.host
        self._runner.now = now
        for event in new_events:
            match event:
                case events.TimerExpired():
                    self._runner.clear_timer()
                case events.OperationFinished():
                    self._runner.finish_operation(event.operation, event.result)
                case events.RequestReceived():
                    host.procedures.start(self._serve_request(event))
                case events.BlobsScanned():
                    host.procedures.start(self._check_blobs())
                case events.HealthChanged():
                    host.health = event.health
                case events.LeaderStopped():
                    if host.leader == event.leader:
                        host.follow_leader(None)
                case events.Started():
                    self._is_started = True
                    host.procedures.start(self.election.run_elections())
                case events.Stopped():
                    host.procedures.cancel()
        output = self._runner.advance_procedures(now)
        if self._is_started:
            host.note_progress()
        return output

    def get_own_leader(self) -> Leader:
        """Return this host's leadership, or raise `UnavailableError` if it has none."""
        if self.election.leader is None:
            raise UnavailableError(f"host {self.host.member.name} does not lead")
        return self.election.leader

    async def _check_blobs(self) -> None:
        if not self.host.replica.is_damaged:
            self._writer.find_missing_blobs()

    async def _serve_request(self, event: events.RequestReceived) -> None:
        try:
            response = await self._handlers[event.method.name](event.request)
        except Exception as error:
            response = error
        self._runner.emit(Respond(event.request_id, response))

    async def _serve_list_contacts(self, _: None) -> dict[str, messages.Contact]:
        links = self.get_own_leader().replicator.links
        contacts = {name: link.get_contact() for name, link in links.items()}
        return contacts | {self.host.member.name: messages.Contact(0.0, self.host.admission)}

    async def _serve_change_member(self, change: messages.MemberChange) -> Outcome:
        if self.election.membership is None:
            raise UnavailableError(f"host {self.host.member.name} does not lead")
        return await self.election.membership.change_member(change)
