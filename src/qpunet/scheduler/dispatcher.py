"""Runs the scheduler on the leader: feeds it the ledger and the hosts' reports."""

import asyncio
import contextlib
import time

import msgspec

from qpunet.errors import UnavailableError
from qpunet.ledger.model import ConfigurationKey, Position
from qpunet.ledger.reuse import find_batch
from qpunet.network.methods import Method
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.estimate_publisher import EstimatePublisher
from qpunet.scheduler.leases import REPORT_INTERVAL_S, HostReport, Lease, SchedulerStatus
from qpunet.scheduler.ledger_feed import LedgerFeed
from qpunet.scheduler.scheduler import Scheduler


class Empty(msgspec.Struct):
    """A request or response without contents."""


class Grant(msgspec.Struct, frozen=True):
    """New leases, and the ledger position that a host needs to run them."""

    leases: list[Lease]
    position: Position


REPORT = Method("report", HostReport, Grant, relay_interval_s=0.075)
WAKE = Method("wake", Empty, Empty)
"""Asks a host to report now, because there is work for it."""

GET_SCHEDULER_STATUS = Method("get_scheduler_status", Empty, SchedulerStatus)

_WAKE_DUTY_CYCLE = 0.1
"""The largest fraction of the leader's time that goes into looking for hosts to wake."""

_FULL_DUTY_HOST_COUNT = 16
"""A larger cluster searches proportionally less, because its leader has more other work."""

_TIME_SLICE_S = 0.005
"""After this long, background work lets the event loop serve heartbeats and requests."""


class Dispatcher:
    """Every host has one. It holds a scheduler only while the host leads."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._publisher = EstimatePublisher(host)
        self._current: tuple[Scheduler, LedgerFeed] | None = None
        self._changed = asyncio.Event()
        self._waking: set[str] = set()
        host.register(REPORT, self._handle_report)
        host.register(GET_SCHEDULER_STATUS, self._get_status)
        host.subscribe(self._handle_ledger_change)

    async def serve(self) -> None:
        """Load the queue, expire unresponsive hosts and wake those with work, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._publisher.serve())
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REPORT_INTERVAL_S / 2):
                        await self._changed.wait()
                self._changed.clear()
                while self._load_slice():
                    await asyncio.sleep(0)
                if self._current:
                    busy_s = await self._wake_hosts(self._current[0], tasks)
                    scale = max(1, len(self._host.state.members) / _FULL_DUTY_HOST_COUNT)
                    await asyncio.sleep(scale * busy_s / _WAKE_DUTY_CYCLE)

    def _load_slice(self) -> bool:
        """Load deferred configurations for one time slice, and return whether more are left."""
        deadline = time.monotonic() + _TIME_SLICE_S
        try:
            while self._current and self._current[1].update_next():
                if time.monotonic() > deadline:
                    return True
        except UnavailableError:  # The replica is damaged. The next report starts a new queue.
            self._current = None
        return False

    async def _wake_hosts(self, scheduler: Scheduler, tasks: asyncio.TaskGroup) -> float:
        """Return the CPU time of the search."""
        scheduler.expire_hosts(time.monotonic())
        scheduler.decay_recent_usage(time.monotonic())
        busy_s = 0.0
        for name in set(scheduler.list_host_names()) - self._waking:
            started_at = time.thread_time()
            if scheduler.has_work_for(name, time.monotonic()):
                self._waking.add(name)
                tasks.create_task(self._wake_host(name))
            busy_s += time.thread_time() - started_at
            await asyncio.sleep(0)
        return busy_s

    async def _wake_host(self, name: str) -> None:
        with contextlib.suppress(UnavailableError):
            await self._host.call(name, WAKE, Empty(), timeout=REPORT_INTERVAL_S)
        self._waking.remove(name)

    def _get_current(self) -> tuple[Scheduler, LedgerFeed]:
        if not self._host.is_leader:
            raise UnavailableError(f"{self._host.name} is not the leader")
        if self._current is None:
            state = self._host.state
            scheduler = Scheduler(lambda key, batch: find_batch(state, key, batch) is not None)
            self._current = scheduler, LedgerFeed(scheduler.queue, state)
            self._changed.set()
        return self._current

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if keys is None or not self._host.is_leader:
            self._current = None
        elif self._current and keys:
            self._current[1].handle_change(keys)
            self._changed.set()

    async def _handle_report(self, report: HostReport) -> Grant:
        scheduler, feed = self._get_current()
        for key in (*report.prepared, *(lease.key for lease in report.leases)):
            if key not in scheduler.queue.works:  # The feed may not have reached it yet.
                feed.update_key(key)
        leases = scheduler.handle_report(report, time.monotonic())
        if leases or report.usage:
            self._changed.set()
        # Waiting for a position costs the host a read, which a prepared configuration never needs.
        is_prepared = all(
            lease.kind == "sample" and lease.key in report.prepared for lease in leases
        )
        return Grant(leases, Position() if is_prepared else self._host.state.position)

    async def _get_status(self, _: Empty) -> SchedulerStatus:
        return self._get_current()[0].get_status()
