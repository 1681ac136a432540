"""A host's side of scheduling: it reports to the leader, runs its leases and commits results."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import msgspec

from qpunet.cluster.control.host import LedgerHost
from qpunet.cluster.dispatcher import REPORT, WAKE, Empty
from qpunet.cluster.gang_program import BatchFailedError, BatchProgram, ProgramUnavailableError
from qpunet.cluster.leases import REPORT_INTERVAL_S, HostReport, Lease, Usage
from qpunet.cluster.node_pool import NodePool
from qpunet.cluster.program_cache import ProgramDirectory
from qpunet.cluster.programs import ProgramBuilder, get_program_name
from qpunet.cluster.worker_tasks import MANIFEST_FILE_NAME, Manifest
from qpunet.cluster.workers import (
    CpuAccount,
    TaskFailedError,
    WorkerPool,
    WorkerUnavailableError,
    get_available_memory_fraction,
)
from qpunet.errors import RefusalError
from qpunet.ledger.entries import CommitBatch, CommitPlan, EndConfiguration
from qpunet.ledger.errors import StorageFullError, UnavailableError
from qpunet.ledger.model import ConfigurationKey, Position
from qpunet.ledger.state import LedgerState

_logger = logging.getLogger(__name__)

_HOST_FAULTS = (OSError, ProgramUnavailableError, UnavailableError, WorkerUnavailableError)
_RETRY_DELAY_S = 0.1
_FAULT_DELAY_S = 1.0
"""After a fault of its own a host asks for no lease for this long, so that others get the work."""

_NODE_OUTAGE_TIMEOUT_S = 2.0
_MAX_LEASE_COUNT = 256
"""Bounds the results that wait in memory while the ledger is unavailable."""

_MIN_MEMORY_FRACTION_TO_COMPILE = 0.25


@dataclass(frozen=True)
class _Prepared:
    directory: ProgramDirectory
    program: BatchProgram
    program_digest: str


@dataclass(eq=False)
class _Compilation:
    key: ConfigurationKey
    user: str
    account: CpuAccount
    reported_seconds: float = 0.0

    def take_usage(self, is_finished: bool) -> Usage:
        seconds = self.account.seconds - self.reported_seconds
        self.reported_seconds = self.account.seconds
        return Usage(self.key, self.user, seconds, 0, self.account.seconds if is_finished else 0.0)


class Executor:
    """Runs each lease as one task. Ending a configuration in the ledger cancels its tasks."""

    def __init__(
        self,
        host: LedgerHost,
        nodes: NodePool,
        workers: WorkerPool,
        builder: ProgramBuilder,
        machine: str,
        compile_slot_count: int,
    ) -> None:
        self._host = host
        self._nodes = nodes
        self._workers = workers
        self._builder = builder
        self._machine = machine
        self._compile_slot_count = compile_slot_count
        self._tasks: dict[Lease, asyncio.Task[None]] = {}
        self._running: set[Lease] = set()
        """The batch leases that still use nodes. The others only wait for their commits."""
        self._prepared: dict[ConfigurationKey, _Prepared] = {}
        self._compilations: set[_Compilation] = set()
        self._state: LedgerState | None = None
        self._usage: list[Usage] = []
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
                del self._usage[: len(report.usage)]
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
        state, own_keys = self._host.state, {*self._prepared, *(lease.key for lease in self._tasks)}
        if keys is None:
            self._report_due.set()
        if state is not self._state:
            # The replica was replaced, perhaps a fork's, whose results must not reach the cluster.
            self._state = state
            for task in self._tasks.values():
                task.cancel()
            while self._prepared:
                self._prepared.popitem()[1].directory.close()
        changed = own_keys if keys is None else own_keys & keys
        ended = {
            key for key in changed if key not in state.active_statuses and state.get_status(key)
        }
        for lease, task in self._tasks.items():
            if lease.key in ended and (lease in self._running or not lease.batches):
                task.cancel()
        for key in ended & self._prepared.keys():
            self._prepared.pop(key).directory.close()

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
        targets = {
            key: self._nodes.get_target_batch_count(prepared.program)
            for key, prepared in self._prepared.items()
        }
        batch_load = round(sum(1 / targets.get(lease.key, 1) for lease in self._running), 6)
        parts = (compilation.take_usage(is_finished=False) for compilation in self._compilations)
        self._usage += (usage for usage in parts if usage.cpu_seconds)
        return HostReport(
            self._host.name,
            self._machine,
            self._nodes.core_count,
            time.monotonic_ns(),
            batch_load if is_accepting else math.inf,
            self._count_free_compile_slots() if is_accepting else None,
            frozenset(self._tasks),
            targets if is_in_service else {},
            tuple(self._usage),
            self._count_decoded_shots(),
        )

    def _count_decoded_shots(self) -> dict[ConfigurationKey, int]:
        keys = {lease.key for lease in self._running} & self._prepared.keys()
        counts = {key: self._nodes.count_decoded_shots(self._prepared[key].program) for key in keys}
        return {key: count for key, count in counts.items() if count}

    def _count_free_compile_slots(self) -> int | None:
        if not self._workers.is_ready:
            return None
        used_count = sum(not lease.batches for lease in self._tasks)
        if used_count and get_available_memory_fraction() < _MIN_MEMORY_FRACTION_TO_COMPILE:
            return None
        return self._compile_slot_count - used_count

    def _start_lease(self, lease: Lease, position: Position, tasks: asyncio.TaskGroup) -> None:
        def release_lease(_: object) -> None:
            # A commit frees no core, so it can wait for the report that the next batch causes.
            frees_capacity = lease in self._running or not lease.batches
            if frees_capacity or not self._running or len(self._tasks) >= _MAX_LEASE_COUNT:
                self._report_due.set()
            del self._tasks[lease]
            self._running.discard(lease)

        self._tasks[lease] = tasks.create_task(self._run_lease(lease, position))
        self._tasks[lease].add_done_callback(release_lease)
        if lease.batches:
            self._running.add(lease)

    async def _run_lease(self, lease: Lease, position: Position) -> None:
        """Only a fault of the configuration ends it. After any other, the leader leases again."""
        try:
            if self._host.state.position < position:
                await self._host.synchronize(position)
            if lease.key in self._host.state.active_statuses:
                await (self._run_batches(lease) if lease.batches else self._compile(lease.key))
        except RefusalError as error:
            await self._append(EndConfiguration(lease.key, "refused", str(error)))
        except TaskFailedError as error:
            await self._append(EndConfiguration(lease.key, "failed", f"cannot compile: {error}"))
        except BatchFailedError as error:
            await self._append(EndConfiguration(lease.key, "failed", str(error)))
        except Exception as error:
            is_expected = isinstance(error, _HOST_FAULTS)
            fields = {"lease": str(lease), "error": str(error)}
            _logger.warning("returning a lease", exc_info=not is_expected, extra=fields)
            self._faulted_at = time.monotonic()

    @contextlib.contextmanager
    def _charge_compilation(self, key: ConfigurationKey) -> Iterator[CpuAccount]:
        """Report the CPU time of the yielded account as it grows, however the block ends."""
        sweep = self._host.state.sweeps[key.sweep_id]
        account = CpuAccount(is_urgent=not sweep.committed_shots)
        compilation = _Compilation(key, sweep.owner, account)
        self._compilations.add(compilation)
        is_finished = False
        try:
            yield account
            is_finished = True
        finally:
            self._compilations.remove(compilation)
            if account.seconds:
                self._usage.append(compilation.take_usage(is_finished))

    async def _compile(self, key: ConfigurationKey) -> None:
        async with contextlib.AsyncExitStack() as cached_programs:
            if not self._host.state.get_plan(key):
                with self._charge_compilation(key) as account:
                    search = self._builder.search_plan(key, account)
                    plan, decoder_model = await cached_programs.enter_async_context(search)
                await self._append(CommitPlan(key, plan), [decoder_model])
            await self._prepare(key)

    async def _prepare(self, key: ConfigurationKey) -> _Prepared:
        """Return the programs of the committed plan, which need not be the one found here."""
        if key in self._prepared:
            return self._prepared[key]
        plan = self._host.state.get_plan(key)
        assert plan is not None
        with self._charge_compilation(key) as account:
            directory = await self._builder.open_programs(key, plan, account)
        if key in self._prepared:
            directory.close()
            return self._prepared[key]
        manifest_path = directory.path / MANIFEST_FILE_NAME
        manifest = msgspec.json.decode(manifest_path.read_bytes(), type=Manifest)
        program = BatchProgram(
            key=get_program_name(plan),
            directory=directory.path,
            stream_key=plan.stream_key,
            batch_size=plan.batch_size,
            **msgspec.structs.asdict(manifest),
        )
        self._prepared[key] = _Prepared(directory, program, plan.program_digest)
        self._report_due.set()
        return self._prepared[key]

    async def _run_batches(self, lease: Lease) -> None:
        """Run the batches in sequence. Their commits overlap with the following batches."""
        key = lease.key
        state = self._host.state
        status, owner = state.active_statuses[key], state.sweeps[key.sweep_id].owner
        prepared = await self._prepare(key)
        commits: list[asyncio.Task[None]] = []
        cpu_ns = shot_count = 0
        try:
            for batch in lease.batches:
                result = await self._nodes.run_batch(
                    prepared.program, batch, status.get_shot_count(batch), user=owner
                )
                entry = CommitBatch(key, batch, prepared.program_digest, result)
                commits.append(asyncio.create_task(self._append(entry)))
                cpu_ns += sum(n for name, n in result.costs.items() if name.endswith("_cpu_ns"))
                shot_count += result.shot_count
            self._running.discard(lease)
            self._report_due.set()
            await asyncio.gather(*commits)
        except ProgramUnavailableError:
            if self._prepared.get(key) is prepared:
                with self._prepared.pop(key).directory as directory:
                    directory.delete()
            raise
        finally:
            for commit in commits:
                commit.cancel()
            if shot_count:
                self._usage.append(Usage(key, owner, cpu_ns / 1e9, shot_count))

    async def _append(
        self, entry: CommitPlan | CommitBatch | EndConfiguration, blobs: Sequence[bytes] = ()
    ) -> None:
        """Retry until the outcome is known. A rejection would recur, so it ends the work."""
        while True:
            try:
                outcome = await self._host.append(entry, blobs)
                break
            except UnavailableError as error:
                if blobs and isinstance(error, StorageFullError):
                    raise  # Another host may have space for the blobs.
                await asyncio.sleep(_RETRY_DELAY_S)
        if outcome.status == "rejected" and entry.key in self._host.state.active_statuses:
            reason = f"the ledger rejected a result: {outcome.reason}"
            await self._append(EndConfiguration(entry.key, "failed", reason))
