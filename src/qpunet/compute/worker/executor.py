"""Starts and cancels the leases of a session, and reports what this machine can accept."""

import asyncio
import contextlib
import math
import time
from typing import NoReturn

from qpunet.compute.gangs.batch_program import ProgramUnavailableError
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.worker.lease_runner import LeaseResources, LeaseRunner
from qpunet.compute.worker.preemption import SubprocessPreemptor
from qpunet.compute.worker.prepared_programs import OpenPrograms, PreparedPrograms
from qpunet.compute.worker.program_cache import ProgramCache
from qpunet.compute.worker.programs import ProgramBuilder, read_compressed_model
from qpunet.compute.worker.subprocesses import SubprocessPool
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.leases.channel import REPORT_INTERVAL_S, LeaseChannel
from qpunet.support.leases.orders import (
    CancelLease,
    Order,
    PrepareLease,
    ReleasePrograms,
    RunLease,
    UploadModel,
)
from qpunet.support.leases.reports import (
    Availability,
    ExecutorInfo,
    LeaseEnded,
    Prepared,
    Released,
    Report,
)
from qpunet.support.network.concurrency import TaskSet, run_first

_STARTUP_POLL_INTERVAL_S = 0.02
_ESTIMATE_RUN_BYTES = 256 << 20
_NODE_OUTAGE_TIMEOUT_S = 2.0
_MAX_THREAD_COUNT = 4
"""A compilation without a search has about this many independent steps."""


class Executor:
    """Serves one session at a time. Its open programs outlive a session, and its leases do not."""

    def __init__(
        self,
        info: ExecutorInfo,
        nodes: NodePool,
        subprocesses: SubprocessPool,
        builder: ProgramBuilder,
        cache: ProgramCache,
    ) -> None:
        self.info = info
        self._prepared = PreparedPrograms(cache)
        preemptor = SubprocessPreemptor(nodes.arbiter, nodes.subprocess_slots)
        self._resources = LeaseResources(
            info, nodes, subprocesses, builder, self._prepared, preemptor, self._count_threads
        )
        self._runners: dict[int, LeaseRunner] = {}
        self._uploads = TaskSet()
        self._reports: list[Report] = []
        self._report_due = asyncio.Event()
        self._reported_programs: dict[ConfigurationKey, Prepared] = {}
        self._availability = Availability(False, False)
        self._nodes_usable_at = self._lease_ended_at = -math.inf

    @property
    def lease_count(self) -> int:
        """The number of running leases."""
        return len(self._runners)

    def _count_threads(self) -> int:
        """Divide the executor's cores among the configurations that have a lease on it."""
        member_count = sum(len(runner.members) for runner in self._runners.values())
        share = math.ceil(self.info.compile_slot_count / max(member_count, 1))
        return min(share, _MAX_THREAD_COUNT)

    def get_idle_seconds(self) -> float:
        """Return the time since a lease last ran, which is infinite before the first one."""
        return 0.0 if self._runners else time.monotonic() - self._lease_ended_at

    async def serve_session(self, channel: LeaseChannel) -> None:
        """Run the leases of `channel`, and close it when cancelled.

        Raises:
            UnavailableError: the session has closed.
        """
        self._reported_programs, self._availability = {}, Availability(False, False)
        self._prepared.changed_keys.update(self._prepared.entries)
        try:
            await run_first(
                self._receive_orders(channel),
                self._send_reports(channel),
                self._monitor_leases(),
            )
        finally:
            channel.close()
            runners, self._runners, self._reports = self._runners, {}, []
            for runner in runners.values():
                runner.cancel()

    async def _receive_orders(self, channel: LeaseChannel) -> NoReturn:
        while True:
            for order in await channel.receive_orders():
                self._handle_order(order, channel)

    def _handle_order(self, order: Order, channel: LeaseChannel) -> None:
        if isinstance(order, ReleasePrograms):
            self._reported_programs.pop(order.key, None)
            self._prepared.release(order.key)
        elif isinstance(order, UploadModel):
            self._uploads.start(self._upload_model(order, channel))
        elif not isinstance(order, CancelLease):
            if isinstance(order, PrepareLease):
                self._reported_programs.pop(order.programs.source.key, None)
            runner = LeaseRunner(order, channel, self._resources, self._queue_report)
            self._runners[order.lease_id] = runner
        elif order.lease_id in self._runners:
            self._runners[order.lease_id].cancel(order.key)

    async def _upload_model(self, order: UploadModel, channel: LeaseChannel) -> None:
        model = b""
        if directory := self._prepared.get_directory(order.key):
            with contextlib.suppress(OSError, ProgramUnavailableError):
                model = await asyncio.to_thread(read_compressed_model, directory.path, order.digest)
        await channel.store_file(order.lease_id, order.digest, model)

    def _queue_report(self, runner: LeaseRunner, report: Report) -> None:
        if self._runners.get(runner.lease.lease_id) is not runner:  # Its session has closed.
            return
        self._queue_program_reports()
        self._reports.append(report)
        self._report_due.set()
        if isinstance(report, LeaseEnded):
            del self._runners[report.lease_id]
            self._lease_ended_at = time.monotonic()

    def _queue_program_reports(self) -> None:
        while self._prepared.changed_keys:
            key = self._prepared.changed_keys.pop()
            previous = self._reported_programs.pop(key, None)
            if entry := self._prepared.entries.get(key):
                report = self._reported_programs[key] = self._describe_programs(key, entry)
                if report != previous:
                    self._reports.append(report)
            elif previous:
                self._reports.append(Released(key))

    def _describe_programs(self, key: ConfigurationKey, entry: OpenPrograms) -> Prepared:
        program = entry.program
        target_count, memory_bytes = self.info.compile_slot_count, _ESTIMATE_RUN_BYTES
        if entry.phase == "sample":
            target_count = self._resources.nodes.get_target_batch_count(program)
            memory_bytes = program.estimate_memory_bytes(program.batch_size)
        return Prepared(key, entry.phase, target_count, memory_bytes, entry.claim.is_for_audit)

    async def _send_reports(self, channel: LeaseChannel) -> NoReturn:
        while True:
            await self._report_due.wait()
            self._report_due.clear()
            self._queue_program_reports()
            reports, self._reports = self._reports, []
            channel.send_reports(reports)

    async def _monitor_leases(self) -> NoReturn:
        while True:
            runners = self._runners.values()
            self._prepared.release_unused({key for runner in runners for key in runner.members})
            for runner in runners:
                runner.report_progress()
            availability = Availability(
                self._resources.subprocesses.is_ready,
                self._check_nodes(),
                self._prepared.count_fitting_programs(),
            )
            if availability != self._availability:
                self._availability = availability
                self._reports.append(availability)
            self._report_due.set()
            await self._wait_for_next_check()

    async def _wait_for_next_check(self) -> None:
        """Wait for one report interval, or until processes that are starting become ready."""

        def get_readiness() -> tuple[bool, bool]:
            return self._resources.subprocesses.is_ready, self._are_nodes_usable()

        readiness = get_readiness()
        interval_s = REPORT_INTERVAL_S if all(readiness) else _STARTUP_POLL_INTERVAL_S
        for _ in range(round(REPORT_INTERVAL_S / interval_s)):
            await asyncio.sleep(interval_s)
            if get_readiness() != readiness:
                return

    def _are_nodes_usable(self) -> bool:
        return not self.info.is_computing or self._resources.nodes.can_run_batches

    def _check_nodes(self) -> bool:
        """Return whether batches can run. If not, return their leases for other machines to run."""
        if self._are_nodes_usable():
            self._nodes_usable_at = time.monotonic()
        elif time.monotonic() > self._nodes_usable_at + _NODE_OUTAGE_TIMEOUT_S:
            for runner in self._runners.values():
                if isinstance(runner.lease, RunLease):
                    runner.cancel()
            return False
        return True
