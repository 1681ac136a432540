"""Runs the scheduler on the leader: feeds it the ledger and the gateways' updates."""

import asyncio
import contextlib
import logging
import secrets
import time
from dataclasses import dataclass, field
from functools import partial

from qpunet.control.ledger.entries import EndConfiguration, EndEstimate, SupersedePlan
from qpunet.control.ledger.reuse import find_batch
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.estimate_publisher import EstimatePublisher
from qpunet.control.scheduler.failures import Verdict
from qpunet.control.scheduler.grant_credit import GrantCredit
from qpunet.control.scheduler.ledger_feed import LedgerFeed
from qpunet.control.scheduler.protocol import (
    CHARGE_REPLAY,
    HOST_TIMEOUT_S,
    UPDATE,
    WAKE,
    Assignment,
    Empty,
    Grant,
    HostUpdate,
    ReplayCharge,
    ReplayDelay,
    ResultsHeld,
)
from qpunet.control.scheduler.repetitions import Repetitions
from qpunet.control.scheduler.scheduler import Scheduler
from qpunet.control.scheduler.status import GET_SCHEDULER_STATUS, SchedulerStatus
from qpunet.control.scheduler.time_slices import SLICE_S, pause_bulk_work
from qpunet.control.scheduler.worker_balance import compute_worker_limit
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.reports import Prepared
from qpunet.support.network.concurrency import TaskSet

_logger = logging.getLogger(__name__)

_TICK_S, _IDLE_TICK_S = 0.05, 0.5
"""The longest time between two rounds of offers, with and without queued work."""

_OFFER_DUTY_CYCLE = 0.2
"""The largest fraction of the leader's time for the offers that no update has asked for."""

_STATE_SLICE_S = 0.025
"""For the first events of a stream, which every lease waits for."""

_REVIEW_INTERVAL_S = 0.5
_ADOPTION_TIMEOUT_S = 0.3
"""How long a new leader waits for the other hosts' leases before it grants any."""

_TIMEOUT_S_PER_SESSION = 0.005
"""A host with many workers pauses for longer, and a new stream would overload it further."""

_SILENT_HOST_TIMEOUT_S = 1.5
"""Replaces `HOST_TIMEOUT_S` for a host that answers no heartbeat either."""

_MAX_STREAM_COUNT = 1 << 32
"""Of one process. Its stream IDs count up from a random number."""


@dataclass
class _Stream:
    stream_id: int
    updated_at: float
    next_number: int = 0
    is_applying: bool = False
    is_partial: bool = True


@dataclass
class _Term:
    """The state of one leadership. `streams` is by host name."""

    scheduler: Scheduler
    feed: LedgerFeed
    repetitions: Repetitions
    started_at: float
    reviewed_at: float = 0.0
    streams: dict[str, _Stream] = field(default_factory=dict)


class Dispatcher:
    """Every host has one. It holds a scheduler only while the host leads."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._publisher = EstimatePublisher(host)
        self._term: _Term | None = None
        self._changed = asyncio.Event()
        self._load_resume_time = 0.0
        """A configuration with long lists overruns its slice. Other work then gets as long."""
        self._tasks = TaskSet()
        self._credit = GrantCredit()
        host.register(UPDATE, self._handle_update)
        host.register(CHARGE_REPLAY, self._charge_replay)
        host.register(GET_SCHEDULER_STATUS, self._get_status)
        host.subscribe(self._handle_ledger_change)

    async def serve(self) -> None:
        """Load the queue, expire unresponsive hosts and wake those with leases, until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._publisher.serve())
                while True:
                    waited_at = time.monotonic()
                    has_work = self._term and self._term.scheduler.queue.users
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(_TICK_S if has_work else _IDLE_TICK_S):
                            await self._changed.wait()
                    self._changed.clear()
                    if self._load_slice():
                        self._tasks.start_once("load", self._load_remainder)
                    started_at = time.thread_time()
                    if self._term:
                        self._advance_term(self._term, waited_at)
                    await asyncio.sleep((time.thread_time() - started_at) / _OFFER_DUTY_CYCLE)
        finally:
            await self._tasks.cancel()

    def _load_slice(self) -> bool:
        """Load deferred configurations for one time slice, and return whether to go on.

        The hosts' states come first, since commits wait for them.
        """
        if self._term is None or any(x.is_partial for x in self._term.streams.values()):
            return False
        if (now := time.monotonic()) < self._load_resume_time:
            return True
        deadline = now + SLICE_S
        try:
            while self._term and self._term.feed.update_next():
                if (now := time.monotonic()) > deadline:
                    self._load_resume_time = now + min(now - deadline - SLICE_S, 2 * _TICK_S)
                    self._changed.set()
                    return True
        except UnavailableError:  # The replica is damaged. The next update starts a new queue.
            self._term = None
        return False

    async def _load_remainder(self) -> None:
        """One slice for each round of offers would take a new leader minutes."""
        while self._load_slice():
            await asyncio.sleep(max(self._load_resume_time - time.monotonic(), 0))
            await pause_bulk_work()

    def _advance_term(self, term: _Term, waited_at: float) -> None:
        try:
            self._review_term(term, waited_at)
            self._grant_leases(term)
        except Exception:  # The state may be inconsistent, and the next update builds it again.
            _logger.exception("the scheduler has failed")
            self._term = None

    def _review_term(self, term: _Term, waited_at: float) -> None:
        """Only silence before `waited_at` counts, so the leader's own pause expires no host."""
        now, state = time.monotonic(), self._host.state
        silent_names = self._host.list_silent_hosts()
        for name, stream in list(term.streams.items()):
            timeout_s = _SILENT_HOST_TIMEOUT_S if name in silent_names else HOST_TIMEOUT_S
            timeout_s += _TIMEOUT_S_PER_SESSION * term.scheduler.count_sessions(name)
            if waited_at > stream.updated_at + timeout_s and not stream.is_applying:
                del term.streams[name]
                term.scheduler.remove_host(name)
        if now < term.reviewed_at + _REVIEW_INTERVAL_S:
            return
        term.reviewed_at = now
        term.feed.retry_postponed()
        for key, reason in term.feed.failures.items():
            if phase := state.get_phase(key):
                end_key = partial(self._end_key, key, phase, Verdict("failed", reason))
                self._tasks.start_once(f"end {key}", end_key)
        for entry in term.repetitions.advance(now):
            self._tasks.start_once(repr(entry), partial(self._host.append, entry))
        term.scheduler.decay_recent_usage(now)
        lacks_hosts = not all(map(term.scheduler.has_executor, state.members))
        has_lost_hosts = len(state.certificates.rows) > len(state.members)
        # An expired worker file can be renewed, and this host's clock may be wrong.
        has_worker_file = not all(x.is_revoked for x in state.worker_credentials.rows.values())
        term.scheduler.review_restrictions(
            lacks_hosts or has_worker_file,
            self._host.membership_index if has_lost_hosts else -1,
        )

    def _grant_leases(self, term: _Term, caller: str | None = None) -> None:
        """Decide, and wake the hosts with a grant. `caller` gets its own in a reply."""
        scheduler, now = term.scheduler, time.monotonic()
        has_all_hosts = now > term.started_at + _ADOPTION_TIMEOUT_S or not (
            self._host.state.members.keys()
            - term.streams.keys()
            - {*self._host.list_silent_hosts()}
        )
        streams = term.streams.values()
        has_sessions = has_all_hosts and not any(
            x.is_applying and x.next_number == 1 for x in streams
        )
        if has_sessions and any(stream.is_partial for stream in streams):
            scheduler.grant_audits(now)
        elif has_sessions and self._credit.begin_slice():
            scheduler.grant_leases(now, self._credit.has_time)
            self._credit.end_slice()
        for name in scheduler.grants:
            if name != caller:
                call = partial(self._host.call, name, WAKE, Empty())
                self._tasks.start_once(f"wake {name}", call)
        while scheduler.verdicts:  # If an entry fails, the scheduler's next review repeats it.
            work, verdict = scheduler.verdicts.popitem()
            if not work.has_ended:
                end_key = partial(self._end_key, work.key, work.phase, verdict)
                self._tasks.start_once(f"end {work.key}", end_key)
        while scheduler.supersessions:
            work, cause = scheduler.supersessions.popitem()
            entry = SupersedePlan(work.key, cause, work.discard_count)
            self._tasks.start_once(f"end {work.key}", partial(self._host.append, entry))

    async def _end_key(self, key: ConfigurationKey, phase: Phase, verdict: Verdict) -> None:
        if phase == "sample":
            await self._host.append(EndConfiguration(key, *verdict))
        else:
            await self._host.append(EndEstimate(key, *verdict, request_id=secrets.token_hex(16)))

    def get_scheduler(self) -> Scheduler:
        """Return the leader's scheduler, or raise `UnavailableError` on another host."""
        return self._get_term().scheduler

    def _get_term(self) -> _Term:
        if not self._host.is_leader:
            raise UnavailableError(f"{self._host.name} is not the leader")
        if self._term is None:
            state = self._host.state
            scheduler = Scheduler(
                lambda key, batch: find_batch(state, key, batch) is not None, secrets.randbits(62)
            )
            feed, repetitions = LedgerFeed(scheduler, state), Repetitions(scheduler.audits, state)
            self._term = _Term(scheduler, feed, repetitions, time.monotonic())
            self._changed.set()
        return self._term

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if keys is None or not self._host.is_leader:
            self._term = None
        elif self._term and keys:
            scheduler = self._term.scheduler
            work_count = len(scheduler.queue.works)
            self._term.feed.handle_change(keys)
            if scheduler.has_changes or len(scheduler.queue.works) != work_count:
                self._changed.set()

    async def _apply_events(self, term: _Term, stream: _Stream, update: HostUpdate) -> None:
        """Work in slices, since a new stream may have tens of thousands of events.

        The feed may not have reached the configurations that they name.
        """
        scheduler, now = term.scheduler, time.monotonic()
        for session_id, event in update.events:
            if isinstance(event, Prepared | Assignment | ResultsHeld):
                for key in event.keys if isinstance(event, Assignment) else (event.key,):
                    if key not in scheduler.queue.works:
                        term.feed.update_key(key)
            scheduler.handle_event(update.host, session_id, event, now)
            if time.monotonic() > now + (_STATE_SLICE_S if stream.is_partial else SLICE_S):
                await (asyncio.sleep(0) if stream.is_partial else pause_bulk_work())
                if self._term is not term or term.streams.get(update.host) is not stream:
                    return
                now = time.monotonic()

    async def _handle_update(self, update: HostUpdate) -> Grant:
        term, host, now = self._get_term(), update.host, time.monotonic()
        scheduler = term.scheduler
        stream = term.streams.get(host)
        is_delayed = stream and 0 <= stream.stream_id - update.stream_id < _MAX_STREAM_COUNT
        if update.sequence_number == 0 and not is_delayed:
            scheduler.remove_host(host)
            term.streams[host] = _Stream(update.stream_id, now)
        stream = term.streams.get(host)
        position = update.stream_id, update.sequence_number
        if stream is None or position != (stream.stream_id, stream.next_number):
            raise UnavailableError(f"the leader does not have the previous update of {host}")
        stream.next_number, stream.is_applying = stream.next_number + 1, True
        for search_key, content in update.search_results.items():
            scheduler.add_search_result(search_key, content, host)
        try:
            try:
                await self._apply_events(term, stream, update)
                stream.is_partial = update.is_partial
            finally:  # After a cancellation, the host starts a new stream or expires.
                stream.updated_at, stream.is_applying = time.monotonic(), False
            is_current = self._term is term and term.streams.get(host) is stream
            if is_current:
                self._grant_leases(term, host)
        except Exception:  # The state may be inconsistent, and the next update builds it again.
            self._term = None
            raise
        if not is_current:
            raise UnavailableError(f"the stream of {host} has ended during its update")
        grant = scheduler.grants.pop(host, None) or Grant()
        grant.position = self._host.state.position
        grant.audits_host = scheduler.audits.is_host_audited(host, now)
        session_count = sum(map(scheduler.count_sessions, term.streams))
        is_leader = host == self._host.name
        grant.worker_limit = compute_worker_limit(session_count, len(term.streams), is_leader)
        return grant

    async def _charge_replay(self, charge: ReplayCharge) -> ReplayDelay:
        scheduler = self._get_term().scheduler
        return ReplayDelay(scheduler.charge_replay(charge.user, charge.seconds, time.monotonic()))

    async def _get_status(self, _: Empty) -> SchedulerStatus:
        return self._get_term().scheduler.get_status(time.monotonic())
