"""Runs one host's leases: it compiles, samples or estimates, and commits the results."""

import asyncio
import contextlib
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

from qpunet.errors import RefusalError, StorageFullError, UnavailableError
from qpunet.gangs.batch_program import BatchFailedError, ProgramUnavailableError
from qpunet.gangs.node_pool import NodePool
from qpunet.ledger.entries import (
    CommitBatch,
    CommitEstimateRun,
    CommitPlan,
    EndConfiguration,
    EndEstimate,
    ReuseBatches,
    ReuseConfiguration,
)
from qpunet.ledger.model import ConfigurationKey, Phase
from qpunet.ledger.reuse import can_complete
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.leases import SHOTS_PER_RUN, Lease, Usage
from qpunet.worker.prepared_programs import Prepared, PreparedPrograms
from qpunet.worker.programs import EngineVersionError, ProgramBuilder
from qpunet.worker.subprocess_tasks import EstimateRun, EstimateTask
from qpunet.worker.subprocesses import CpuAccount, SubprocessPool, TaskFailedError

_RETRY_DELAY_S = 0.1

_SamplingEntry = CommitPlan | CommitBatch | ReuseConfiguration | ReuseBatches | EndConfiguration
_EstimateEntry = CommitEstimateRun | EndEstimate


@dataclass(eq=False)
class _Compilation:
    key: ConfigurationKey
    user: str
    account: CpuAccount
    reported_seconds: float = 0.0

    def take_usage(self, is_finished: bool) -> Usage:
        total_seconds = self.account.seconds
        seconds, self.reported_seconds = total_seconds - self.reported_seconds, total_seconds
        return Usage(self.key, self.user, "compile", seconds, 0, total_seconds * is_finished)


class LeaseRunner:
    """The executor calls `run_lease` in one task for each lease.

    Attributes:
        usage: the CPU time that the leader has not acknowledged. The executor removes entries.
    """

    def __init__(
        self,
        host: LedgerHost,
        nodes: NodePool,
        subprocesses: SubprocessPool,
        builder: ProgramBuilder,
    ) -> None:
        self.prepared = PreparedPrograms()
        self.usage: list[Usage] = []
        self._host = host
        self._nodes = nodes
        self._subprocesses = subprocesses
        self._builder = builder
        self._compilations: set[_Compilation] = set()
        self._prepare_locks = weakref.WeakValueDictionary[ConfigurationKey, asyncio.Lock]()

    def collect_compile_usage(self) -> None:
        """Add what the running compilations have used since the last call to `usage`."""
        parts = (compilation.take_usage(is_finished=False) for compilation in self._compilations)
        self.usage += (usage for usage in parts if usage.cpu_seconds)

    async def run_lease(self, lease: Lease, release_cores: Callable[[], None]) -> None:
        """Run `lease`, and call `release_cores` once it only waits for its commits.

        A fault of the configuration ends its sampling or its estimate. Any other fault is raised.
        """
        key, phase = lease.key, self._host.state.get_phase(lease.key)
        if phase is None:
            return
        try:
            if lease.kind == "compile":
                await self._compile_plan(key, phase)
            elif lease.kind == "reuse":
                release_cores()
                await self._append_entry(ReuseBatches(key, lease.indices))
            elif lease.kind == phase:
                await self._run_batches(lease, phase, release_cores)
        except RefusalError as error:
            await self._end_phase(key, phase, "refused", str(error))
        except TaskFailedError as error:
            action = "compile" if phase == "sample" else "estimate"
            await self._end_phase(key, phase, "failed", f"cannot {action}: {error}")
        except (BatchFailedError, EngineVersionError) as error:
            await self._end_phase(key, phase, "failed", str(error))

    @contextlib.contextmanager
    def _charge_compilation(self, key: ConfigurationKey) -> Iterator[CpuAccount]:
        """Report the CPU time of the yielded account as it grows, however the block ends."""
        sweep = self._host.state.sweeps[key.sweep_id]
        is_first = all(other.key.sweep_id != key.sweep_id for other in self._compilations)
        account = CpuAccount(is_urgent=is_first and sweep.committed_shots == sweep.reused_shots)
        compilation = _Compilation(key, sweep.owner, account)
        self._compilations.add(compilation)
        is_finished = False
        try:
            yield account
            is_finished = True
        finally:
            self._compilations.remove(compilation)
            if account.seconds:
                self.usage.append(compilation.take_usage(is_finished))

    async def _compile_plan(self, key: ConfigurationKey, phase: Phase) -> None:
        await self._reuse_configuration(key)
        async with contextlib.AsyncExitStack() as cached_programs:
            if not self._host.state.get_plan(key):
                with self._charge_compilation(key) as account:
                    search = self._builder.search_plan(key, account)
                    plan, decoder_model = await cached_programs.enter_async_context(search)
                await self._append_entry(CommitPlan(key, plan), [decoder_model])
            if self._host.state.get_phase(key) == phase:
                await self._prepare_programs(key, phase)

    async def _reuse_configuration(self, key: ConfigurationKey) -> None:
        """Complete a queued configuration without compiling, if the ledger has all its batches."""
        state = self._host.state
        status = state.active_statuses.get(key)
        if status and status.state == "queued" and (source := self._builder.find_plan_source(key)):
            source_key, plan = source
            if can_complete(state, status, plan):
                await self._append_entry(ReuseConfiguration(key, source_key))

    async def _prepare_programs(self, key: ConfigurationKey, phase: Phase) -> Prepared:
        """Return the programs of the committed plan, which need not be the one found here."""
        async with self._prepare_locks.setdefault(key, asyncio.Lock()):
            if prepared := self.prepared.get(key):
                return prepared
            plan = self._host.state.get_plan(key)
            assert plan is not None
            with self._charge_compilation(key) as account:
                directory = await self._builder.open_programs(key, plan, account, phase)
            return self.prepared.add(key, plan, phase, directory)

    async def _run_batches(
        self, lease: Lease, phase: Phase, release_cores: Callable[[], None]
    ) -> None:
        """Run the batches or runs in sequence. Their commits overlap with the following ones."""
        key, owner = lease.key, self._host.state.sweeps[lease.key.sweep_id].owner
        prepared = await self._prepare_programs(key, phase)
        run_batch = self._sample_batch if phase == "sample" else self._execute_estimate_run
        commits: list[asyncio.Task[None]] = []
        account, shot_count = CpuAccount(is_urgent=False), 0
        try:
            for index in lease.indices:
                entry = await run_batch(key, prepared, index, account)
                commits.append(asyncio.create_task(self._append_entry(entry)))
                shot_count += (
                    entry.result.shot_count if isinstance(entry, CommitBatch) else SHOTS_PER_RUN
                )
            release_cores()
            await asyncio.gather(*commits)
        except ProgramUnavailableError:
            if self.prepared.get(key) is prepared:
                prepared.directory.delete()
                self.prepared.release(key)
            raise
        finally:
            for commit in commits:
                commit.cancel()
            if account.seconds:
                self.usage.append(Usage(key, owner, phase, account.seconds, shot_count))

    async def _sample_batch(
        self, key: ConfigurationKey, prepared: Prepared, index: int, account: CpuAccount
    ) -> CommitBatch | CommitEstimateRun:
        state = self._host.state
        shot_count = state.active_statuses[key].get_shot_count(index)
        owner = state.sweeps[key.sweep_id].owner
        result = await self._nodes.run_batch(prepared.program, index, shot_count, user=owner)
        account.seconds += (
            sum(n for name, n in result.costs.items() if name.endswith("_cpu_ns")) / 1e9
        )
        return CommitBatch(key, index, prepared.program_digest, result)

    async def _execute_estimate_run(
        self, key: ConfigurationKey, prepared: Prepared, index: int, account: CpuAccount
    ) -> CommitBatch | CommitEstimateRun:
        program = prepared.program
        if not program.directory.is_dir():
            raise ProgramUnavailableError(f"{program.directory} was deleted")
        task = EstimateTask(str(program.directory), program.stream_key, index)
        run = await self._subprocesses.run(task, EstimateRun, account)
        return CommitEstimateRun(key, prepared.runs_key, index, run.result)

    async def _end_phase(
        self, key: ConfigurationKey, phase: Phase, state: Literal["refused", "failed"], reason: str
    ) -> None:
        if phase == "sample":
            await self._append_entry(EndConfiguration(key, state, reason))
        else:
            await self._append_entry(EndEstimate(key, state, reason))

    async def _append_entry(
        self, entry: _SamplingEntry | _EstimateEntry, blobs: Sequence[bytes] = ()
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
        phase: Phase = "estimate" if isinstance(entry, _EstimateEntry) else "sample"
        if outcome.status == "rejected" and self._host.state.get_phase(entry.key) == phase:
            reason = f"the ledger rejected a result: {outcome.reason}"
            await self._end_phase(entry.key, phase, "failed", reason)
