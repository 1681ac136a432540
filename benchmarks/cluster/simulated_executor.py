"""An executor that follows the lease protocol, but whose compilations and batches only sleep."""

import asyncio
import hashlib
import random
import time
from pathlib import Path

import msgspec
from msgspec.structs import replace

from qpunet.leases import orders, reports
from qpunet.leases.channel import REPORT_INTERVAL_S, LeaseChannel
from qpunet.network.compression import compress_blob, compute_digest
from qpunet.network.concurrency import TaskSet
from qpunet.spec.batches import BatchResult, QpuRecord, Tally
from qpunet.spec.configuration import Configuration
from qpunet.spec.plans import ConfigurationKey, Plan

_OVERSUBSCRIPTION = 3
_RESULT_COUNT = 256


class Simulation(msgspec.Struct, dict=True):
    """Every configuration gets a variant of `plan` and `model`, and every batch one of `result`.

    The seconds are those of one core. A search takes twice `compile_seconds`.
    """

    plan: Plan
    model: bytes
    result: BatchResult
    batch_seconds: float
    compile_seconds: float
    core_count: int

    def __post_init__(self) -> None:
        result = replace(self.result, costs={"qpu_cpu_ns": int(1e9 * self.batch_seconds)})
        self.results = [perturb_result(result, seed) for seed in range(_RESULT_COUNT)]

    def describe_executor(self, name: str) -> reports.ExecutorInfo:
        return reports.ExecutorInfo(name, name, self.core_count, self.core_count, 1 << 32)


def build_samples(configuration: Configuration, directory: Path) -> tuple[Plan, bytes, BatchResult]:
    """Return the real plan and decoder model of `configuration`, and one undecoded batch."""
    # These load Numba, which the simulating processes do not need.
    from qpunet.engine.local import run_batch
    from qpunet.pipeline.compilation import compile_configuration
    from qpunet.worker.subprocess_operations import build_ledger_plan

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


class SimulatedExecutor:
    """Its cores serve one task at a time, in order. Open programs outlive a session."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._prepared: dict[ConfigurationKey, reports.Prepared] = {}
        self._cpu_seconds: dict[int, dict[ConfigurationKey, float]] = {}
        self._cached_keys: set[ConfigurationKey] = set()
        self._reports: list[reports.Report] = []
        self._free_at = 0.0

    async def serve_session(self, channel: LeaseChannel) -> None:
        """Run the leases of `channel` until it closes."""
        self._channel, self._free_at, tasks = channel, 0.0, TaskSet()
        channel.send_reports([*self._prepared.values(), reports.Availability(True, True)])
        tasks.start(self._send_progress())
        try:
            while True:
                for order in await channel.receive_orders():
                    if isinstance(order, orders.ReleasePrograms):
                        self._prepared.pop(order.key, None)
                    elif not isinstance(order, orders.CancelLease):
                        tasks.start(self._run_lease(order))
        finally:
            channel.close()
            await tasks.cancel()

    def _queue_report(self, report: reports.Report) -> None:
        if not self._reports:
            asyncio.get_running_loop().call_soon(self._send_reports)
        self._reports.append(report)

    def _send_reports(self) -> None:
        queued, self._reports = self._reports, []
        self._channel.send_reports(queued)

    def _queue_progress(self, lease_id: int) -> None:
        for key, seconds in self._cpu_seconds[lease_id].items():
            self._cpu_seconds[lease_id][key] += 1e-6  # A real lease shares the cores all the time.
            self._queue_report(reports.Progress(lease_id, key, seconds))

    async def _send_progress(self) -> None:
        while True:
            await asyncio.sleep(REPORT_INTERVAL_S)
            for lease_id in self._cpu_seconds:
                self._queue_progress(lease_id)
            if not self._reports:
                self._send_reports()

    async def _use_cores(self, lease_id: int, key: ConfigurationKey, seconds: float) -> None:
        now = time.monotonic()
        self._free_at = max(self._free_at, now) + seconds / self._simulation.core_count
        await asyncio.sleep(self._free_at - now)
        self._cpu_seconds[lease_id][key] += seconds

    async def _run_lease(self, lease: orders.Lease) -> None:
        try:
            if isinstance(lease, orders.PlanLease):
                await self._find_plan(lease)
            elif isinstance(lease, orders.PrepareLease):
                await self._prepare_programs(lease)
            else:
                await self._run_batches(lease)
        finally:
            self._queue_progress(lease.lease_id)
            del self._cpu_seconds[lease.lease_id]
            self._queue_report(reports.LeaseEnded(lease.lease_id))

    async def _find_plan(self, lease: orders.PlanLease) -> None:
        simulation, key = self._simulation, lease.source.key
        self._cpu_seconds[lease.lease_id] = {key: 0.0}
        if not (lease.search_result or lease.serialized_plan):
            await self._use_cores(lease.lease_id, key, 2 * simulation.compile_seconds)
            content = random.Random(repr(key)).randbytes(20_000)
            self._queue_report(reports.SearchFinished(lease.lease_id, content))
        await self._use_cores(lease.lease_id, key, simulation.compile_seconds)
        model = simulation.model + repr(key).encode()
        digest = compute_digest(model)
        if not lease.is_audit:
            content = await asyncio.to_thread(compress_blob, model)
            await self._channel.store_file(lease.lease_id, digest, content)
        settings = msgspec.json.decode(lease.source.configuration_json)
        timeline = compute_digest(repr([settings[x] for x in ("seed", "network", "plan")]).encode())
        plan = replace(simulation.plan, decoder_digest=digest, timeline_digest=timeline)
        self._cached_keys.add(key)
        self._queue_report(reports.PlanFound(lease.lease_id, plan))

    async def _prepare_programs(self, lease: orders.PrepareLease) -> None:
        programs, key = lease.programs, lease.programs.source.key
        self._cpu_seconds[lease.lease_id] = {key: 0.0}
        if key not in self._cached_keys:
            for digest in (programs.serialized_plan_digest, programs.plan.decoder_digest):
                await self._channel.fetch_file(digest)
            await self._use_cores(lease.lease_id, key, self._simulation.compile_seconds)
            self._cached_keys.add(key)
        target_count = _OVERSUBSCRIPTION * self._simulation.core_count
        self._prepared[key] = reports.Prepared(key, lease.phase, target_count)
        self._queue_report(self._prepared[key])

    async def _run_batches(self, lease: orders.RunLease) -> None:
        simulation, keys = self._simulation, [member.source.key for member in lease.members]
        self._cpu_seconds[lease.lease_id] = dict.fromkeys(keys, 0.0)
        qpu_count = simulation.plan.qpu_count
        for index in lease.indices:
            for key in keys:
                await self._use_cores(lease.lease_id, key, simulation.batch_seconds)
                result = simulation.results[(37 * key.configuration_index + index) % _RESULT_COUNT]
                text = hashlib.shake_128(repr((key, index)).encode()).hexdigest(16 * qpu_count)
                records = [
                    QpuRecord(
                        text[32 * qpu : 32 * qpu + 32], lease.shot_count, x.correction_bit_count
                    )
                    for qpu, x in enumerate(result.qpu_records)
                ]
                result = replace(result, qpu_records=records)
                self._queue_report(reports.BatchFinished(lease.lease_id, key, index, result))
