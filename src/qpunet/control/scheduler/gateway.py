"""A host's side of scheduling: it serves its sessions and combines their reports for the leader."""

import asyncio
import contextlib
import itertools
import logging
import secrets
import time
from collections import deque

from qpunet.control.ledger.entries import SuspectWorker
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.committer import Committer
from qpunet.control.scheduler.protocol import (
    UPDATE,
    WAKE,
    AuditFinished,
    Empty,
    Event,
    Grant,
    HostUpdate,
    SessionClosed,
    is_host_id,
)
from qpunet.control.scheduler.session import Session
from qpunet.control.scheduler.session_lease import SessionLease
from qpunet.control.scheduler.session_services import SessionServices
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.channel import REPORT_INTERVAL_S, SESSION_TIMEOUT_S
from qpunet.support.leases.reports import ExecutorInfo
from qpunet.support.network.concurrency import TaskSet, run_first

_logger = logging.getLogger(__name__)

_RETRY_DELAY_S = 0.05
_UPDATE_TIMEOUT_S = 10.0
_MAX_LEADERLESS_S = 5.0
_INTERVAL_S_PER_SESSION, _MAX_INTERVAL_S = 0.001, 0.04
"""The least time between two updates grows with the sessions, whose events then share a call."""

_USAGE_INTERVAL_S_PER_SESSION, _MAX_USAGE_INTERVAL_S = 0.015, 10.0
_SEARCH_RESULTS_PER_UPDATE = 64
_STATE_EVENTS_PER_UPDATE = 512


class Gateway(SessionServices):
    """Every host has one, whether it computes or not.

    Attributes:
        exclusions: by the ID of a worker or a host, why it may not compute any more.
        exclusion_reason: why this host may not. It then opens no session of its own.
        worker_limit: that of the last `Grant`.
    """

    def __init__(self, host: LedgerHost) -> None:
        super().__init__(host)
        self.exclusions: dict[str, str] = {}
        self.exclusion_reason: str | None = None
        self.worker_limit = Grant().worker_limit
        self._sessions: dict[int, Session] = {}
        self._session_ids = itertools.count(secrets.randbits(24))
        self._stream_ids = itertools.count(secrets.randbits(62))
        self._state: LedgerState | None = None
        self._state_parts: deque[list[tuple[int, Event]]] = deque()
        host.register(WAKE, self._handle_wake)
        host.subscribe(self._handle_ledger_change)

    def open_session(
        self, info: ExecutorInfo, *, is_worker: bool, credential: WorkerCredential | None = None
    ) -> Session:
        """Return a new session. The caller has authenticated a worker with `credential`."""
        session_id = next(self._session_ids)
        session = Session(self, session_id, info, is_worker, credential, self._remove_session)
        self._sessions[session_id] = session
        self._update_usage_interval()
        session.queue_opening()
        return session

    def _remove_session(self, session_id: int) -> None:
        del self._sessions[session_id]
        self._update_usage_interval()
        self.queue_event(session_id, SessionClosed())

    def _update_usage_interval(self) -> None:
        interval_s = _USAGE_INTERVAL_S_PER_SESSION * len(self._sessions)
        self.usage_interval_s = min(interval_s, _MAX_USAGE_INTERVAL_S)

    async def serve(self) -> None:
        """Exchange updates and grants with the leader, and expire sessions, until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._expire_sessions())
                self._handle_ledger_change(None)
                while True:
                    if name := self.host.leader_name:  # Listing the state would slow an election.
                        with contextlib.suppress(UnavailableError):
                            await run_first(self._serve_stream(name), self._await_successor(name))
                    self._events.clear()
                    await asyncio.sleep(_RETRY_DELAY_S)
        finally:
            await self.tasks.cancel()

    def _queue_state(self) -> None:
        """Held batches come early, so that their audits start before the leader knows the rest."""
        self._events, self._unsent_search_keys = [], list(self.search_results)
        for session in self._sessions.values():
            session.queue_opening()
        opening_count = len(self._events)
        self.held_results.queue_state()
        for session in self._sessions.values():
            session.queue_state()
        self.held_results.queue_state(is_plan=True)
        events, self._events = self._events, []
        ends = range(
            opening_count + _STATE_EVENTS_PER_UPDATE, len(events), _STATE_EVENTS_PER_UPDATE
        )
        self._state_parts = deque(events[x:y] for x, y in itertools.pairwise([0, *ends, None]))

    async def _await_successor(self, leader_name: str) -> None:
        """A leader that is only late keeps its stream, since a new one would delay it further.

        One that cannot call this host loses it, since this host can commit no result of a lease.
        """
        leaderless_s = 0.0
        while self.host.leader_name in (leader_name, None) and leaderless_s < _MAX_LEADERLESS_S:
            await asyncio.sleep(_RETRY_DELAY_S)
            leaderless_s = 0.0 if self.host.leader_name else leaderless_s + _RETRY_DELAY_S

    async def _serve_stream(self, leader_name: str) -> None:
        self._queue_state()
        stream_id = next(self._stream_ids)
        for sequence_number in itertools.count():
            # Without updates, the leader gives this host's work away.
            if self.host.is_disk_hung or not (self.host.is_disk_writable or self.host.is_leader):
                return
            update, sent_at = self._take_update(stream_id, sequence_number), time.monotonic()
            self._handle_grant(await self.host.call(leader_name, UPDATE, update, _UPDATE_TIMEOUT_S))
            interval_s = min(_INTERVAL_S_PER_SESSION * len(self._sessions), _MAX_INTERVAL_S)
            await asyncio.sleep(sent_at + interval_s - time.monotonic())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(REPORT_INTERVAL_S / (2 if self._tracked else 1)):
                    await self._update_due.wait()

    def _take_update(self, stream_id: int, sequence_number: int) -> HostUpdate:
        while self.changed_leases:
            self.changed_leases.pop().queue_usage()
        keys = self._unsent_search_keys[-_SEARCH_RESULTS_PER_UPDATE:]
        del self._unsent_search_keys[-_SEARCH_RESULTS_PER_UPDATE:]
        events = self._state_parts.popleft() if self._state_parts else []
        if is_partial := bool(self._state_parts):  # Only votes can overtake the rest of the state.
            events += [x for x in self._events if isinstance(x[1], AuditFinished)]
            self._events = [x for x in self._events if not isinstance(x[1], AuditFinished)]
        else:
            events, self._events = events + self._events, []
        if not (self._unsent_search_keys or is_partial):
            self._update_due.clear()
        results = {key: self.search_results[key] for key in keys if key in self.search_results}
        return HostUpdate(self.host.name, stream_id, sequence_number, events, results, is_partial)

    def _handle_grant(self, grant: Grant) -> None:
        self.search_results.update(grant.search_results)
        self.worker_limit = grant.worker_limit
        if grant.audits_host is not None:
            self.audits_host = grant.audits_host
        for session_id, assignment in grant.assignments:
            if session := self._sessions.get(session_id):
                lease = session.leases[assignment.lease_id] = SessionLease(
                    self, session, assignment
                )
                lease.start(grant.position)
        for session_id, lease_id in grant.revocations:
            if (session := self._sessions.get(session_id)) and lease_id in session.leases:
                session.leases.pop(lease_id).abandon()
        for hold_id in grant.discards:
            self.held_results.discard_hold(hold_id)
        for release in grant.releases:
            self.held_results.release_hold(release)
        for session in self._sessions.values() if grant.withdraws_trust else ():
            session.capabilities.clear()
        for session_id, capability in grant.verifications:
            if session := self._sessions.get(session_id):
                session.capabilities.add(capability)
        for worker_id in grant.suspect_ids:
            self.tasks.start(self.committer.append_entry(SuspectWorker(worker_id)))
        for worker_id, reason in grant.exclusions.items():
            self.tasks.start(self._exclude_worker(worker_id, reason))

    async def _exclude_worker(self, worker_id: str, reason: str) -> None:
        """The worker exits only once no loss of a host can cancel the repetition of its results."""
        await self.committer.append_entry(SuspectWorker(worker_id))
        kind = "host" if is_host_id(worker_id) else "worker"
        _logger.warning("a %s is excluded", kind, extra={"worker": worker_id, "reason": reason})
        self.exclusions[worker_id] = reason
        if kind == "host" and worker_id.endswith(self.process_token):
            self.exclusion_reason = reason
        for session in [x for x in self._sessions.values() if x.identity == worker_id]:
            session.close()

    async def _handle_wake(self, _: Empty) -> Empty:
        self._update_due.set()
        return Empty()

    async def _expire_sessions(self) -> None:
        while True:
            # Only silence before the sleep counts, so a pause of this host expires no session.
            timeout_s = SESSION_TIMEOUT_S + self.usage_interval_s  # Reports wait on a busy host.
            deadline = time.monotonic() + REPORT_INTERVAL_S / 2 - timeout_s
            await asyncio.sleep(REPORT_INTERVAL_S / 2)
            for session in [x for x in self._sessions.values() if x.reported_at < deadline]:
                session.close()

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        state = self.host.state
        if state is not self._state:
            self._replace_history()
            self._state = state
        if self.is_in_service != state.is_in_service(self.host.name):
            self.is_in_service = not self.is_in_service
            for session in self._sessions.values():
                session.queue_availability()
        if keys is None:
            self._update_due.set()
        for key in list(self._tracked) if keys is None else keys:
            if (tracked := self._tracked.get(key)) and (
                state.get_phase(key) != tracked.phase or tracked.has_lost_plan(state, key)
            ):
                del self._tracked[key]
                for session_id in tracked.session_ids & self._sessions.keys():
                    self._sessions[session_id].end_phase(key, tracked.phase)
                self.held_results.discard_configuration(key)

    def _replace_history(self) -> None:
        """A replaced replica may have had another history, whose results must not be committed."""
        if self._state is not None:
            for session in list(self._sessions.values()):
                session.close()
        self._tracked.clear()
        self.held_results.discard_all()
        previous_tasks, self.tasks, self.committer = self.tasks, TaskSet(), Committer(self.host)
        self.tasks.start(previous_tasks.cancel())
        self.tasks.start(self.committer.serve())
