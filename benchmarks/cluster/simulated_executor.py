"""An executor that follows the lease protocol, but whose compilations and batches only sleep.

Its plans and results are variants of real ones. They depend only on the configuration, so audits
confirm them.
"""

import asyncio
import hashlib
import random
import time
from collections import OrderedDict
from collections.abc import Callable, MutableSequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from weakref import WeakValueDictionary

import cachetools
import msgspec
import zstandard
from msgspec.structs import replace

from benchmarks.cluster.simulated_cores import KINDS, Account, SimulatedCores
from qpunet.spec.batches import BatchResult, QpuRecord, Tally
from qpunet.spec.configuration import Configuration
from qpunet.spec.plans import ConfigurationKey, Plan
from qpunet.spec.search_keys import compute_search_key
from qpunet.support.errors import UnavailableError
from qpunet.support.leases import orders, reports
from qpunet.support.leases.channel import REPORT_INTERVAL_S, LeaseChannel
from qpunet.support.network.compression import compute_digest

_RESULT_COUNT = 256
_SEARCH_SCALING_EXPONENT = 0.4
_CACHED_PROGRAM_COUNT, _RETENTION_S = 16, 600.0
"""Programs that are not open last for this long, and then as long as they are among the latest."""


class Costs(NamedTuple):
    """CPU seconds, by default those measured on reference configurations.

    Attributes:
        shot: of a member of a group of five on one timeline, with its part of `timeline`.
        timeline: of one shot of any number of members.
        plan, rebuild: of compiling after a search, and from a committed plan.
        policy: what those take in addition, until the machine has compiled for that timeline.
    """

    shot: float = 100e-6
    timeline: float = 50e-6
    search: float = 13.8
    plan: float = 8.7
    rebuild: float = 5.0
    policy: float = 0.0


class Simulation(msgspec.Struct, dict=True):
    """Every configuration gets a variant of `plan` and `model`, and every batch one of `result`."""

    plan: Plan
    model: bytes
    result: BatchResult
    core_count: int
    costs: Costs = Costs()
    target_batch_count: int = 4

    def __post_init__(self) -> None:
        self._results = [perturb_result(self.result, seed) for seed in range(_RESULT_COUNT)]

    def describe_executor(self, name: str) -> reports.ExecutorInfo:
        return reports.ExecutorInfo(name, name, self.core_count, self.core_count, 16 << 30)

    def get_compile_costs(self, configuration_json: str) -> Costs:
        """Return the costs of the searches, plans and rebuilds of a configuration."""
        return self.costs

    def create_plan(self, configuration_json: str) -> Plan:
        """Return a plan. The fidelities of one basis share a timeline."""
        digest = compute_digest(configuration_json.encode())
        settings = msgspec.json.decode(configuration_json)
        settings["link"]["fidelity"] = settings["label"] = settings["series"] = None
        return replace(
            self.plan,
            serialized_plan=self.plan.serialized_plan + zstandard.compress(digest.encode()),
            summary_json=f'{self.plan.summary_json[:-1]},"variant":"{digest}"}}',
            program_digest=digest[:32],
            stream_key=int(digest[:15], 16),
            decoder_digest=digest[::-1],
            timeline_digest=compute_digest(msgspec.json.encode(settings))[:32],
        )

    def get_shot_seconds(self, plan: Plan, member_count: int) -> tuple[float, float]:
        """Return the CPU time of one member's shot on link nodes, and on the other nodes."""
        return self.costs.timeline / member_count, self.costs.shot - self.costs.timeline / 5

    def create_result(
        self, plan: Plan, index: int, shot_count: int, member_count: int
    ) -> BatchResult:
        """Return the result of the batch `index` of `plan`."""
        result = self._results[(plan.stream_key + index) % _RESULT_COUNT]
        name = f"{plan.stream_key}/{index}".encode()
        text = hashlib.shake_128(name).hexdigest(16 * plan.qpu_count)
        records = [
            QpuRecord(text[32 * qpu : 32 * qpu + 32], shot_count, record.correction_bit_count)
            for qpu, record in enumerate(result.qpu_records)
        ]
        shot_seconds = self.get_shot_seconds(plan, member_count)
        link_ns, other_ns = (int(1e9 * shot_count * x) for x in shot_seconds)
        costs = {"link_cpu_ns": link_ns, "qpu_cpu_ns": other_ns}
        tally = replace(result.tally, shot_count=shot_count)
        return replace(result, shot_count=shot_count, qpu_records=records, tally=tally, costs=costs)


def build_samples(configuration: Configuration, directory: Path) -> tuple[Plan, bytes, BatchResult]:
    """Return the real plan and decoder model of `configuration`, and one undecoded batch."""
    # These load Numba, which the simulating processes do not need.
    from qpunet.compute.worker.subprocess_operations import build_ledger_plan
    from qpunet.simulation.engine.local import run_batch
    from qpunet.simulation.pipeline.compilation import compile_configuration

    compiled = compile_configuration(configuration, None)
    compiled.write_programs(directory)
    model, shot_count = compiled.build_decoder_model(), compiled.batch_size
    _, qpu_records, link_statistics = run_batch(directory, 0, shot_count)
    events = [random.randrange(10**6) for _ in qpu_records]
    tally = Tally(shot_count, observable_errors=[0], qpu_detection_events=events)
    plan = build_ledger_plan(compiled, compute_digest(model))
    return plan, model, BatchResult(shot_count, qpu_records, link_statistics, tally)


def perturb_result(result: BatchResult, seed: int | None = None) -> BatchResult:
    """Return `result` with new digests and counts, so that it compresses like a new batch."""
    generator = random.Random(seed)
    records = [replace(r, digest=generator.randbytes(16).hex()) for r in result.qpu_records]
    counts = {
        name: [count + generator.getrandbits(count.bit_length() // 2) for count in values]
        for name, values in msgspec.structs.asdict(result.link_statistics).items()
        if isinstance(values, list)
    }
    statistics = replace(result.link_statistics, **counts)
    return replace(result, qpu_records=records, link_statistics=statistics)


@dataclass
class _Lease:
    """`keys` are the members that are not cancelled, and `indices` the unfinished batches."""

    keys: list[ConfigurationKey]
    indices: list[int]
    account: Account
    task: asyncio.Task[None] = field(init=False)


class SimulatedExecutor:
    """Open programs outlive a session.

    Args:
        totals, speed: as in `SimulatedCores`.
        handle_batch: is called with the key and index of each batch that starts, except in audits.
    """

    def __init__(
        self,
        simulation: Simulation,
        totals: MutableSequence[float] | None = None,
        handle_batch: Callable[[ConfigurationKey, int], None] = lambda key, index: None,
        speed: float = 1.0,
    ) -> None:
        self._simulation, self._handle_batch = simulation, handle_batch
        self._cores = SimulatedCores(simulation.core_count, totals or [0.0] * len(KINDS), speed)
        self._prepared: dict[ConfigurationKey, reports.Prepared] = {}
        self._cache_times: OrderedDict[ConfigurationKey, float] = OrderedDict()
        self._search_results = cachetools.LRUCache[str, bytes](_CACHED_PROGRAM_COUNT)
        self._policies = cachetools.LRUCache[str | None, None](_CACHED_PROGRAM_COUNT)
        self._build_locks = WeakValueDictionary[ConfigurationKey, asyncio.Lock]()
        self._leases: dict[int, _Lease] = {}
        self._reports: list[reports.Report] = []

    def list_running_batches(self) -> list[tuple[ConfigurationKey, int]]:
        """Return the batches that would be lost with this executor."""
        leases = (x for x in self._leases.values() if x.account.kind == "sampling")
        return [(key, index) for x in leases for key in x.keys for index in x.indices[:1]]

    async def serve_session(self, channel: LeaseChannel) -> None:
        """Run the leases of `channel` until it closes."""
        self._channel, self._reports = channel, []
        channel.send_reports([*self._prepared.values(), reports.Availability(True, True)])
        monitor = asyncio.create_task(self._send_progress())
        try:
            while True:
                for order in await channel.receive_orders():
                    self._handle_order(order)
        finally:
            tasks = [monitor, *(lease.task for lease in self._leases.values())]
            for task in tasks:
                task.cancel()
            channel.close()
            await asyncio.wait(tasks)

    def _handle_order(self, order: orders.Order) -> None:
        if isinstance(order, orders.ReleasePrograms):
            self._prepared.pop(order.key, None)
            self._cache_times.pop(order.key, None)
        elif not isinstance(order, orders.CancelLease):
            self._start_lease(order)
        elif lease := self._leases.get(order.lease_id):
            if keys := [key for key in lease.keys if order.key not in (None, key)]:
                lease.keys = keys
            else:
                lease.task.cancel()

    def _start_lease(self, order: orders.Lease) -> None:
        def end_lease(task: asyncio.Task[None]) -> None:
            self._queue_progress(order.lease_id)
            if not task.cancelled() and not isinstance(task.exception(), UnavailableError):
                task.result()
            del self._leases[order.lease_id]
            self._queue_report(reports.LeaseEnded(order.lease_id))

        if isinstance(order, orders.PlanLease):
            account = Account("audit" if order.is_audit else "compilation")
            lease, work = _Lease([order.source.key], [], account), self._find_plan(order, account)
        elif isinstance(order, orders.PrepareLease):
            lease = _Lease([order.programs.source.key], [], Account("compilation"))
            work = self._prepare_programs(order.programs, lease.account)
        else:
            keys = [member.source.key for member in order.members]
            account = Account("audit" if order.is_audit else "sampling")
            lease = _Lease(keys, list(order.indices), account)
            work = self._run_batches(order, lease)
        self._leases[order.lease_id], lease.task = lease, asyncio.create_task(work)
        lease.task.add_done_callback(end_lease)

    def _queue_report(self, report: reports.Report) -> None:
        if not self._reports:
            asyncio.get_running_loop().call_soon(self._send_reports)
        self._reports.append(report)

    def _send_reports(self) -> None:
        queued, self._reports = self._reports, []
        self._channel.send_reports(queued)

    def _queue_progress(self, lease_id: int) -> None:
        lease = self._leases[lease_id]
        for key in lease.keys:
            seconds = lease.account.seconds / len(lease.keys) + 1e-3
            self._queue_report(reports.Progress(lease_id, key, seconds))

    async def _send_progress(self) -> None:
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            self._cores.update_accounts()
            for lease_id in self._leases:
                self._queue_progress(lease_id)
            if not self._reports:
                self._send_reports()
            for key in list(self._cache_times)[:-_CACHED_PROGRAM_COUNT]:
                if time.monotonic() > self._cache_times[key] + _RETENTION_S:
                    del self._cache_times[key]

    async def _find_plan(self, lease: orders.PlanLease, account: Account) -> None:
        source = lease.source
        costs = self._simulation.get_compile_costs(source.configuration_json)
        if not (lease.search_result or lease.serialized_plan):
            name = compute_search_key(msgspec.json.decode(source.configuration_json)) or ""
            if name not in self._search_results:
                thread_count = lease.thread_count**_SEARCH_SCALING_EXPONENT
                await self._cores.compute(account, costs.search, thread_count)
                self._search_results[name] = random.Random(name).randbytes(20_000)
            self._queue_report(reports.SearchFinished(lease.lease_id, self._search_results[name]))
        plan = self._simulation.create_plan(source.configuration_json)
        await self._compile_programs(plan, account, costs.plan)
        self._cache_times[source.key] = time.monotonic()
        self._queue_report(reports.PlanFound(lease.lease_id, plan))

    async def _compile_programs(self, plan: Plan, account: Account, seconds: float) -> None:
        if plan.timeline_digest not in self._policies:
            seconds += self._simulation.costs.policy
        await self._cores.compute(account, seconds)
        self._policies[plan.timeline_digest] = None

    async def _prepare_programs(self, programs: orders.Programs, account: Account) -> None:
        key = programs.source.key
        async with self._build_locks.setdefault(key, asyncio.Lock()):
            if key not in self._prepared and self._cache_times.pop(key, None) is None:
                await self._channel.fetch_file(programs.serialized_plan_digest)
                costs = self._simulation.get_compile_costs(programs.source.configuration_json)
                await self._compile_programs(programs.plan, account, costs.rebuild)
        is_for_audit = account.kind == "audit" and (
            key not in self._prepared or self._prepared[key].is_for_audit
        )
        target_count = self._simulation.target_batch_count
        self._prepared[key] = reports.Prepared(key, "sample", target_count, 0, is_for_audit)
        self._queue_report(self._prepared[key])

    async def _run_batches(self, order: orders.RunLease, lease: _Lease) -> None:
        simulation, shot_count = self._simulation, order.shot_count
        if missing := [x for x in order.members if x.source.key not in self._prepared]:
            await asyncio.gather(*(self._prepare_programs(x, lease.account) for x in missing))
        for index in order.indices:
            for key in () if order.is_audit else lease.keys:
                self._handle_batch(key, index)
            count = len(lease.keys)
            plans = [x.plan for x in order.members if x.source.key in lease.keys]
            seconds = shot_count * sum(sum(simulation.get_shot_seconds(x, count)) for x in plans)
            thread_count = simulation.core_count * min(3 * count / simulation.target_batch_count, 1)
            await self._cores.compute(lease.account, seconds, thread_count)
            del lease.indices[0]
            for member in order.members:
                if (key := member.source.key) in lease.keys:
                    result = simulation.create_result(member.plan, index, shot_count, count)
                    self._queue_report(reports.BatchFinished(order.lease_id, key, index, result))
