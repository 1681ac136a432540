"""Runs the scheduler on the leader: feeds it the ledger and the hosts' reports."""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterable

import msgspec

from qpunet.cluster.control.host import LedgerHost
from qpunet.cluster.control.rpc import Method
from qpunet.cluster.leases import REPORT_INTERVAL_S, HostReport, Lease, SchedulerStatus
from qpunet.cluster.scheduler import Scheduler
from qpunet.cluster.work_queue import Work, WorkQueue
from qpunet.ledger.errors import UnavailableError
from qpunet.ledger.model import ConfigurationKey, ConfigurationStatus, Position
from qpunet.ledger.state import LedgerState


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

_SECONDS_PER_EVENT = 1e-8
"""A rough cost of a shot's detectors, measurements and ebits, until a batch is measured."""

_MAX_PREFIX_GROWTH = 8


class _PlanSize(msgspec.Struct):
    detector_count: int = 0
    measurement_count: int = 0
    ebits_per_shot: float = 0.0


def get_batch_limit(status: ConfigurationStatus, error_count: int) -> int:
    """Return how many batches are worth running, given the errors in the committed prefix."""
    if status.max_errors is None:
        return status.batch_count
    limit = max(_MAX_PREFIX_GROWTH // 2, _MAX_PREFIX_GROWTH * status.prefix_length)
    if error_count:
        limit = min(limit, math.ceil(status.prefix_length * status.max_errors / error_count) + 1)
    return min(limit, status.batch_count)


def update_queue(queue: WorkQueue, state: LedgerState, keys: Iterable[ConfigurationKey]) -> None:
    """Make the configurations `keys` in `queue` equal to those in `state`."""
    for key in sorted(keys):
        work, status = queue.works.get(key), state.active_statuses.get(key)
        if status is None:
            if work:
                queue.remove_configuration(key)
            continue
        if work is None:
            owner = state.sweeps[key.sweep_id].owner
            work = queue.add_configuration(key, owner, status.requested_shots)
        if status.batch_size:
            _update_progress(work, status, state)


def _update_progress(work: Work, status: ConfigurationStatus, state: LedgerState) -> None:
    if not work.batch_size and (plan := state.get_plan(work.key)):
        size = msgspec.json.decode(plan.summary_json, type=_PlanSize)
        event_count = 1 + sum(msgspec.structs.astuple(size))
        work.set_plan(plan.batch_size, _SECONDS_PER_EVENT * event_count)
    error_count = state.get_packed_totals(work.key).tally.errors if status.max_errors else 0
    work.batch_limit = get_batch_limit(status, error_count)
    work.set_committed(status.prefix_length, status.later_batches)


class Dispatcher:
    """Every host has one. It holds a scheduler only while the host leads."""

    def __init__(self, host: LedgerHost) -> None:
        self._host = host
        self._scheduler: Scheduler | None = None
        self._changed = asyncio.Event()
        self._waking: set[str] = set()
        host.register(REPORT, self._handle_report)
        host.register(GET_SCHEDULER_STATUS, self._get_status)
        host.subscribe(self._handle_ledger_change)

    async def serve(self) -> None:
        """Expire silent hosts and wake those with work, until cancelled."""
        async with asyncio.TaskGroup() as calls:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REPORT_INTERVAL_S / 2):
                        await self._changed.wait()
                self._changed.clear()
                if self._scheduler is None:
                    continue
                started_at = time.monotonic()
                self._scheduler.expire_hosts(started_at)
                for name in set(self._scheduler.list_hosts_to_wake(started_at)) - self._waking:
                    self._waking.add(name)
                    calls.create_task(self._wake_host(name))
                pause_s = (time.monotonic() - started_at) / _WAKE_DUTY_CYCLE
                await asyncio.sleep(
                    pause_s * max(1, len(self._host.state.members) / _FULL_DUTY_HOST_COUNT)
                )

    async def _wake_host(self, name: str) -> None:
        with contextlib.suppress(UnavailableError):
            await self._host.call(name, WAKE, Empty(), timeout=REPORT_INTERVAL_S)
        self._waking.remove(name)

    def _get_scheduler(self) -> Scheduler:
        if not self._host.is_leader:
            raise UnavailableError(f"{self._host.name} is not the leader")
        if self._scheduler is None:
            scheduler, state = Scheduler(), self._host.state
            update_queue(scheduler.queue, state, state.active_statuses)
            self._scheduler = scheduler
        return self._scheduler

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        if keys is None or not self._host.is_leader:
            self._scheduler = None
        elif self._scheduler and keys:
            update_queue(self._scheduler.queue, self._host.state, keys)
            self._changed.set()

    async def _handle_report(self, report: HostReport) -> Grant:
        leases = self._get_scheduler().handle_report(report, time.monotonic())
        if leases or report.usage:
            self._changed.set()
        # Waiting for a position costs the host a read, which a prepared configuration never needs.
        is_prepared = all(lease.batches and lease.key in report.prepared for lease in leases)
        return Grant(leases, Position() if is_prepared else self._host.state.position)

    async def _get_status(self, _: Empty) -> SchedulerStatus:
        return self._get_scheduler().get_status()
