"""A host's side of scheduling: it reports to the leader, and starts and cancels its leases."""

import asyncio
import contextlib
import logging
import math
import time

from qpunet.errors import UnavailableError
from qpunet.gangs.batch_program import ProgramUnavailableError
from qpunet.gangs.node_pool import NodePool
from qpunet.ledger.model import ConfigurationKey, Phase, Position
from qpunet.ledger.state import LedgerState
from qpunet.processes.resources import get_available_memory_fraction
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.dispatcher import REPORT, WAKE, Empty
from qpunet.scheduler.leases import REPORT_INTERVAL_S, HostReport, Lease
from qpunet.worker.lease_runner import LeaseRunner
from qpunet.worker.programs import ProgramBuilder
from qpunet.worker.subprocesses import (
    SubprocessPool,
    SubprocessUnavailableError,
)

_logger = logging.getLogger(__name__)

_HOST_FAULTS = (OSError, ProgramUnavailableError, UnavailableError, SubprocessUnavailableError)
_RETRY_DELAY_S = 0.1
_FAULT_DELAY_S = 1.0
"""After a fault of its own a host asks for no lease for this long, so that others get the work."""

_NODE_OUTAGE_TIMEOUT_S = 2.0
_MAX_LEASE_COUNT = 256
"""Bounds the results that wait in memory while the ledger is unavailable."""

_MIN_MEMORY_FRACTION_TO_COMPILE = 0.25


class Executor:
    """Runs each lease as one task. Ending a configuration in the ledger cancels its tasks."""

    def __init__(
        self,
        host: LedgerHost,
        nodes: NodePool,
        subprocesses: SubprocessPool,
        builder: ProgramBuilder,
        machine: str,
        compile_slot_count: int,
    ) -> None:
        self._host = host
        self._nodes = nodes
        self._subprocesses = subprocesses
        self._runner = LeaseRunner(host, nodes, subprocesses, builder)
        self._machine = machine
        self._compile_slot_count = compile_slot_count
        self._tasks: dict[Lease, asyncio.Task[None]] = {}
        self._running: set[Lease] = set()
        """The leases of batches or runs that still use cores. The others wait for their commits."""
        self._phases: dict[Lease, Phase | None] = {}
        """For each lease that computes, the phase whose end cancels it."""
        self._state: LedgerState | None = None
        self._report_due = asyncio.Event()
        self._faulted_at = self._nodes_usable_at = -math.inf
        host.register(WAKE, self._handle_wake)
        host.subscribe(self._handle_ledger_change)

    @property
    def lease_count(self) -> int:
        """The number of leases that run or wait for a commit."""
        return len(self._tasks)

    async def serve(self) -> None:
        """Report after every event and start the granted leases, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._report_due.clear()
                report = self._build_report()
                try:
                    grant = await self._host.call_leader(REPORT, report)
                except UnavailableError:
                    await asyncio.sleep(_RETRY_DELAY_S)
                    continue
                del self._runner.usage[: len(report.usage)]
                for lease in set(grant.leases) - self._tasks.keys():
                    self._start_lease(lease, grant.position, tasks)
                await asyncio.sleep(0)  # A call to this host itself never yields.
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REPORT_INTERVAL_S):
                        await self._report_due.wait()

    async def _handle_wake(self, _: Empty) -> Empty:
        self._report_due.set()
        return Empty()

    def _handle_ledger_change(self, keys: set[ConfigurationKey] | None) -> None:
        state, prepared = self._host.state, self._runner.prepared
        if keys is None:
            self._report_due.set()
        # A replaced replica may have had another history, whose results must not be committed.
        is_replaced, self._state = state is not self._state, state

        def has_ended(key: ConfigurationKey, phase: str | None) -> bool:
            has_changed = phase is not None and (keys is None or key in keys)
            return is_replaced or (
                has_changed and state.get_phase(key) != phase and state.get_status(key) is not None
            )

        for lease, task in self._tasks.items():
            if has_ended(lease.key, self._phases.get(lease)):
                task.cancel()
        for key, entry in list(prepared.entries.items()):
            if has_ended(key, entry.phase):
                prepared.release(key)

    def _check_nodes(self) -> bool:
        """Return whether batches can run. If not, give them back for other machines to run."""
        if self._nodes.can_run_batches:
            self._nodes_usable_at = time.monotonic()
        elif time.monotonic() > self._nodes_usable_at + _NODE_OUTAGE_TIMEOUT_S:
            for lease in self._running:
                self._tasks[lease].cancel()
            return False
        return True

    def _build_report(self) -> HostReport:
        member = self._host.state.members.get(self._host.name)
        is_in_service = self._check_nodes() and member is not None and not member.is_draining
        is_accepting = (
            is_in_service
            and len(self._tasks) < _MAX_LEASE_COUNT
            and time.monotonic() > self._faulted_at + _FAULT_DELAY_S
        )
        self._runner.prepared.release_oldest({lease.key for lease in self._tasks})
        prepared = self._runner.prepared.entries
        estimate_keys = frozenset(key for key in prepared if prepared[key].phase == "estimate")
        targets = dict.fromkeys(estimate_keys, self._compile_slot_count) | {
            key: self._nodes.get_target_batch_count(entry.program)
            for key, entry in prepared.items()
            if key not in estimate_keys
        }
        batch_load = round(sum(1 / targets.get(lease.key, 1) for lease in self._running), 6)
        self._runner.collect_compile_usage()
        return HostReport(
            self._host.name,
            self._machine,
            self._nodes.core_count,
            time.monotonic_ns(),
            batch_load if is_accepting else math.inf,
            self._count_free_compile_slots() if is_accepting else None,
            frozenset(self._tasks),
            targets if is_in_service else {},
            tuple(self._runner.usage),
            self._count_decoded_shots(),
            estimate_keys,
        )

    def _count_decoded_shots(self) -> dict[ConfigurationKey, int]:
        prepared = self._runner.prepared.entries
        keys = {lease.key for lease in self._running} & prepared.keys()
        counts = {key: self._nodes.count_decoded_shots(prepared[key].program) for key in keys}
        return {key: count for key, count in counts.items() if count}

    def _count_free_compile_slots(self) -> int | None:
        if not self._subprocesses.is_ready:
            return None
        used_count = sum(lease.kind == "compile" for lease in self._tasks)
        if used_count and get_available_memory_fraction() < _MIN_MEMORY_FRACTION_TO_COMPILE:
            return None
        return self._compile_slot_count - used_count

    def _start_lease(self, lease: Lease, position: Position, tasks: asyncio.TaskGroup) -> None:
        def release_lease(_: object) -> None:
            # A commit frees no core, so it can wait for the report that the next batch causes.
            frees_capacity = lease in self._running or lease.kind == "compile"
            if frees_capacity or not self._running or len(self._tasks) >= _MAX_LEASE_COUNT:
                self._report_due.set()
            del self._tasks[lease]
            self._running.discard(lease)
            self._phases.pop(lease, None)

        self._tasks[lease] = tasks.create_task(self._run_lease(lease, position))
        self._tasks[lease].add_done_callback(release_lease)
        if lease.kind != "compile":
            self._running.add(lease)

    async def _run_lease(self, lease: Lease, position: Position) -> None:
        """After a fault of this host, the leader leases the work again."""

        def release_cores() -> None:
            self._running.discard(lease)
            del self._phases[lease]
            self._report_due.set()

        try:
            if self._host.state.position < position:
                await self._host.synchronize(position)
            self._phases[lease] = self._host.state.get_phase(lease.key)
            await self._runner.run_lease(lease, release_cores)
        except Exception as error:
            is_expected = isinstance(error, _HOST_FAULTS)
            fields = {"lease": str(lease), "error": str(error)}
            _logger.warning("returning a lease", exc_info=not is_expected, extra=fields)
            self._faulted_at = time.monotonic()
