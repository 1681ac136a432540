"""A host's end of one executor's session. It trusts nothing that the executor sends."""

import asyncio
import socket
import time
from collections.abc import Callable, Sequence

from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.scheduler.protocol import (
    Assignment,
    Capability,
    Event,
    SessionOpened,
    Verified,
    format_host_id,
)
from qpunet.control.scheduler.session_lease import SessionLease
from qpunet.control.scheduler.session_services import SessionServices
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.orders import Order, ReleasePrograms
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    Prepared,
    Progress,
    Released,
    Report,
)

_MAX_PREPARED_COUNT = 1024
_REFRESH_INTERVAL_S = 5.0
_UNAVAILABLE = Availability(accepts_compilations=False, accepts_runs=False)


class Session:
    """Implements `LeaseChannel`.

    Args:
        handle_close: gets `session_id` when the session closes.

    Attributes:
        leases: those that run, or whose results await their commits.
        identity: the ID of its worker, or of the host's agent.
        credential: that of its worker file.
        capabilities: those for which leaders have verified its worker.
        reported_at: the monotonic time of the last `send_reports`.
    """

    def __init__(
        self,
        services: SessionServices,
        session_id: int,
        info: ExecutorInfo,
        is_worker: bool,
        credential: WorkerCredential | None,
        handle_close: Callable[[int], None],
    ):
        self.session_id = session_id
        self.info = info
        self.is_worker = is_worker
        host_id = format_host_id(info.machine, services.host.name, services.process_token)
        self.identity = info.machine if is_worker else host_id
        self.credential = credential
        self.capabilities: set[Capability] = set()
        self.is_closed = False
        self.leases: dict[int, SessionLease] = {}
        self.reported_at = time.monotonic()
        self._services, self._handle_close = services, handle_close
        self._availability = _UNAVAILABLE
        self._prepared: dict[ConfigurationKey, Prepared] = {}
        self._orders: list[Order] = []
        self._has_orders = asyncio.Event()

    @property
    def lease_count(self) -> int:
        return len(self.leases)

    def send_reports(self, reports: Sequence[Report]) -> None:
        """See `LeaseChannel`. A report on another session's lease is ignored."""
        self.reported_at, interval_s = time.monotonic(), self._services.usage_interval_s
        due_time = self.reported_at - interval_s
        for report in () if self.is_closed else reports:
            if isinstance(report, Progress):
                if lease := self.leases.get(report.lease_id):
                    lease.record_progress(report, due_time)
            elif isinstance(report, Prepared):
                self._handle_prepared(report)
            elif isinstance(report, Released):
                if self._prepared.pop(report.key, None):
                    self.queue_event(report)
            elif isinstance(report, Availability):
                self._availability = report
                self.queue_availability()
            elif lease := self.leases.get(report.lease_id):
                lease.handle_report(report)
        # The leader checks a lease for a stall when it hears of it.
        due_time = self.reported_at - max(_REFRESH_INTERVAL_S, 2 * interval_s)
        for lease in self.leases.values():
            if lease.usage_sent_at < due_time:
                self._services.changed_leases.add(lease)

    async def receive_orders(self) -> list[Order]:
        """See `LeaseChannel`."""
        await self._has_orders.wait()
        if self.is_closed:
            raise UnavailableError(f"the session of {self.info.name} is closed")
        self._has_orders.clear()
        orders, self._orders = self._orders, []
        return orders

    async def fetch_file(self, digest: str) -> bytes:
        """See `LeaseChannel`."""
        for lease in list(self.leases.values()):
            if (content := await lease.read_file(digest)) is not None:
                return content
        raise UnavailableError(f"no lease of {self.info.name} names the file {digest:.64}")

    async def store_file(self, lease_id: int, digest: str, content: bytes) -> None:
        """See `LeaseChannel`."""
        if (lease := self.leases.get(lease_id)) is None:
            raise UnavailableError(f"{self.info.name} does not have the lease {lease_id}")
        lease.store_file(content)

    def close(self) -> None:
        """See `LeaseChannel`. The batches and runs that have arrived are kept."""
        if not self.is_closed:
            leases, self.leases = self.leases, {}
            for lease in leases.values():
                lease.abandon()
            self._handle_close(self.session_id)
            self.is_closed = True
            self._has_orders.set()

    def queue_order(self, order: Order) -> None:
        """Send `order` to the executor."""
        self._orders.append(order)
        self._has_orders.set()

    def queue_event(self, event: Event, is_urgent: bool = True) -> None:
        """Send `event` to the leader."""
        if not self.is_closed:
            self._services.queue_event(self.session_id, event, is_urgent)

    def queue_availability(self) -> None:
        """Tell the leader which leases the executor may get. A draining host's own gets none."""
        is_in_service = self.is_worker or self._services.is_in_service
        self.queue_event(self._availability if is_in_service else _UNAVAILABLE)

    def queue_prepared(self, key: ConfigurationKey) -> bool:
        """Tell the leader again of the programs of `key`, and return whether they are open."""
        if prepared := self._prepared.get(key):
            self.queue_event(prepared)
        return prepared is not None

    def queue_opening(self) -> None:
        """Describe the executor to a leader that knows nothing of it."""
        token = self._services.process_token
        self.queue_event(SessionOpened(self.info, self.is_worker, token, socket.gethostname()))
        if self.capabilities:
            self.queue_event(Verified(frozenset(self.capabilities)))
        self.queue_availability()

    def queue_state(self) -> None:
        """Describe the programs and leases, after `queue_opening`."""
        for prepared in self._prepared.values():
            self.queue_event(prepared)
        for lease in self.leases.values():
            self.queue_event(lease.assignment)
            lease.queue_usage()

    def end_phase(self, key: ConfigurationKey, phase: Phase) -> None:
        """Cancel the leases of `key` for `phase`, and release its programs."""
        for lease in list(self.leases.values()):
            if lease.assignment.phase == phase:
                lease.cancel_member(key)
        self._prepared.pop(key, None)
        self.queue_order(ReleasePrograms(key))

    def release_unused_programs(self, audit: Assignment) -> None:
        """Close the programs that `audit` has opened for an ended configuration."""
        for key in set(audit.keys) - self._prepared.keys():
            if self._services.host.state.get_phase(key) is None:
                self.queue_order(ReleasePrograms(key))

    def _handle_prepared(self, report: Prepared) -> None:
        is_new = report.key not in self._prepared
        has_space = not is_new or len(self._prepared) < _MAX_PREPARED_COUNT
        if has_space and self._services.track_key(self.session_id, report.key, report.phase):
            self._prepared[report.key] = report
            self.queue_event(report, is_urgent=is_new)
        elif not any(x.is_audit and report.key in x.keys for x in self._list_assignments()):
            self.queue_order(ReleasePrograms(report.key))

    def _list_assignments(self) -> list[Assignment]:
        return [lease.assignment for lease in self.leases.values()]
