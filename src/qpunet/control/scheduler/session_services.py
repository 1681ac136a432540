"""What a host offers to its sessions and their leases."""

import asyncio
import secrets
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from qpunet.control.ledger.model import Position
from qpunet.control.ledger.state import LedgerState
from qpunet.control.ledger.statuses import require_status
from qpunet.control.replication.host import LedgerHost
from qpunet.control.scheduler.committer import Committer
from qpunet.control.scheduler.held_results import HeldResults
from qpunet.control.scheduler.lease_builder import build_programs
from qpunet.control.scheduler.protocol import Event
from qpunet.control.scheduler.result_checks import list_expected_lengths
from qpunet.control.scheduler.searches import create_search_cache
from qpunet.control.scheduler.time_slices import TimeSlices
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.leases.orders import Programs
from qpunet.support.network.concurrency import TaskSet


class ChangedLease(Protocol):
    """A lease whose usage the next update must carry."""

    def queue_usage(self) -> None:
        """Queue the event that brings the leader up to date."""


@dataclass(slots=True)
class _TrackedKey:
    """An unfinished phase of a configuration, and the sessions that must hear of its end."""

    phase: Phase
    session_ids: set[int] = field(default_factory=set)
    programs: Programs | None = None
    list_lengths: tuple[int, ...] = ()
    discard_count: int = 0

    def has_lost_plan(self, state: LedgerState, key: ConfigurationKey) -> bool:
        """Return whether the ledger has discarded the plan of `programs`."""
        return (
            bool(self.programs) and require_status(state, key).discard_count != self.discard_count
        )


class SessionServices:
    """The part of a `Gateway` that knows no session: the replica, commits and the next update.

    Attributes:
        tasks, committer: they belong to one replica's history, and are replaced with it.
        slices: for the work that workers' messages cause.
        is_in_service: whether the host is a member and is not draining.
        audits_host: whether another machine may repeat the host's own results, which then wait.
        process_token: differs after a restart, which ends an exclusion of the host.
        usage_interval_s: the least time between two events on the progress of one lease.
    """

    def __init__(self, host: LedgerHost) -> None:
        self.host = host
        self.tasks, self.committer = TaskSet(), Committer(host)
        self.held_results = HeldResults(host, lambda: self.committer, partial(self.queue_event, 0))
        self.slices = TimeSlices()
        self.search_results = create_search_cache()
        self.changed_leases: set[ChangedLease] = set()
        self.is_in_service = self.audits_host = False
        self.process_token = secrets.token_hex(4)
        self.usage_interval_s = 0.0
        self._tracked: dict[ConfigurationKey, _TrackedKey] = {}
        self._events: list[tuple[int, Event]] = []
        self._unsent_search_keys: list[str] = []
        self._update_due = asyncio.Event()

    def queue_event(self, session_id: int, event: Event, is_urgent: bool = True) -> None:
        """Add `event` to the next update, which is sent soon if `is_urgent`."""
        self._events.append((session_id, event))
        if is_urgent:
            self._update_due.set()

    def report_lease(self, lease: ChangedLease) -> None:
        """Send the usage of `lease` soon, because it has freed cores."""
        self.changed_leases.add(lease)
        self._update_due.set()

    def share_search_result(self, search_key: str, content: bytes) -> None:
        """Keep this host's new search result, and send it to the leader."""
        self.search_results[search_key] = content
        self._unsent_search_keys.append(search_key)
        self._update_due.set()

    def track_key(self, session_id: int, key: ConfigurationKey, phase: Phase) -> bool:
        """Return whether `key` is in `phase`. If so, that session is told when that ends."""
        if self.host.state.get_phase(key) != phase:
            return False
        if key not in self._tracked:
            self._tracked[key] = _TrackedKey(phase)
        self._tracked[key].session_ids.add(session_id)
        return True

    def has_programs(self, key: ConfigurationKey, phase: Phase) -> bool:
        """Return whether the replica is known to have the plan of `key`, which is in `phase`."""
        tracked = self._tracked.get(key)
        return tracked is not None and tracked.phase == phase and tracked.programs is not None

    def get_programs(self, key: ConfigurationKey, is_fresh: bool) -> Programs:
        """Return `build_programs` for the tracked `key`, from a cache unless `is_fresh`."""
        tracked = self._tracked[key]
        if tracked.programs is None or is_fresh:
            plan = self.host.state.get_plan(key)
            assert plan is not None
            tracked.programs = build_programs(self.host.state, key, plan)
            tracked.list_lengths = list_expected_lengths(plan)
            tracked.discard_count = require_status(self.host.state, key).discard_count
        return tracked.programs

    def get_list_lengths(self, key: ConfigurationKey) -> tuple[int, ...]:
        """Return `list_expected_lengths` of the plan of `key`, after `get_programs`."""
        return self._tracked[key].list_lengths

    def get_discard_count(self, key: ConfigurationKey) -> int:
        """Return the `discard_count` that identifies the plan of `key`, after `get_programs`."""
        return self._tracked[key].discard_count

    async def wait_for_position(self, position: Position) -> None:
        """Wait until the replica has reached `position`. Concurrent callers share one read."""
        while self.host.state.position < position:
            await asyncio.shield(self.tasks.start_once("synchronize", self.host.synchronize))
