"""Runs one lease: it compiles, samples or estimates, and reports the results."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial

import msgspec

from qpunet.compute.gangs.batch_program import BatchFailedError, ProgramUnavailableError
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.worker.batch_groups import BatchBarrier, BatchSequence
from qpunet.compute.worker.preemption import SubprocessPreemptor
from qpunet.compute.worker.prepared_programs import DiskClaim, OpenPrograms, PreparedPrograms
from qpunet.compute.worker.program_cache import ProgramDirectory
from qpunet.compute.worker.programs import (
    ModelMismatchError,
    ProgramBuilder,
    require_plugin_inputs,
)
from qpunet.compute.worker.size_history import get_size_key
from qpunet.compute.worker.subprocess_tasks import BatchTask, EstimateRun, EstimateTask, LocalBatch
from qpunet.compute.worker.subprocesses import (
    CpuAccount,
    SubprocessPool,
    TaskFailedError,
    UnsupportedTaskError,
)
from qpunet.spec.batches import BatchResult
from qpunet.spec.counters import list_counters
from qpunet.spec.decoder_options import PLUGIN_PREFIX
from qpunet.spec.optional_decoders import (
    DecoderChangedError,
    is_optional_decoder,
)
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.errors import RefusalError, UnavailableError
from qpunet.support.leases import reports
from qpunet.support.leases.channel import LeaseChannel
from qpunet.support.leases.orders import Lease, PlanLease, PrepareLease, Programs, RunLease, Source
from qpunet.support.processes.failure_causes import LOCAL_ERRORS, is_thread_start_error

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class LeaseResources:
    """What all leases of an executor share.

    Attributes:
        count_threads: returns how many threads a compilation that starts now should have.
    """

    info: reports.ExecutorInfo
    nodes: NodePool
    subprocesses: SubprocessPool
    builder: ProgramBuilder
    prepared: PreparedPrograms
    preemptor: SubprocessPreemptor
    count_threads: Callable[[], int]


@dataclass
class _Member:
    source: Source
    account: CpuAccount
    batches: BatchSequence | None = None
    task: asyncio.Task[object] = field(init=False)


class _DecoderChoice(msgspec.Struct):
    decoder: str = "auto"


class LeaseRunner:
    """Starts one task for each member of `lease`, which ends, fails or is cancelled by itself.

    Attributes:
        members: those that have not ended.
    """

    def __init__(
        self,
        lease: Lease,
        channel: LeaseChannel,
        resources: LeaseResources,
        queue_report: Callable[["LeaseRunner", reports.Report], None],
    ) -> None:
        self.lease = lease
        self.members: dict[ConfigurationKey, _Member] = {}
        self._channel = channel
        self._resources = resources
        self._queue_report = partial(queue_report, self)
        self._arbitrate = resources.preemptor.arbitrate
        if isinstance(lease, PlanLease):
            member = _Member(lease.source, CpuAccount(lease.is_urgent, lease.priority_seconds))
            self._start_member(member, partial(self._find_plan, member, lease))
        elif isinstance(lease, PrepareLease):
            member = _Member(
                lease.programs.source, CpuAccount(lease.is_urgent, lease.priority_seconds)
            )
            self._start_member(
                member, partial(self._prepare_programs, member, lease.programs, lease.phase)
            )
        else:
            barrier = BatchBarrier(resources.nodes, lease, len(lease.members))
            for programs in lease.members:
                uses_nodes = lease.phase == "sample" and resources.info.is_computing
                batches = BatchSequence(barrier) if uses_nodes else None
                priority_seconds = lease.priority_seconds / len(lease.members)
                account = CpuAccount(is_urgent=False, priority_seconds=priority_seconds)
                member = _Member(programs.source, account, batches)
                self._start_member(member, partial(self._run_batches, member, programs, lease))

    def cancel(self, key: ConfigurationKey | None = None) -> None:
        """Stop the member `key`, or all members."""
        for member_key, member in self.members.items():
            if key in (None, member_key):
                member.task.cancel()

    def report_progress(self) -> None:
        """Report each member's CPU time so far."""
        for member in self.members.values():
            self._report_member_progress(member)

    def _report_member_progress(self, member: _Member) -> None:
        batches, key = member.batches, member.source.key
        cpu_seconds = member.account.seconds + (batches.cpu_seconds if batches else 0)
        shot_count = batches.batch.decoded_shot_count if batches and batches.batch else 0
        self._queue_report(reports.Progress(self.lease.lease_id, key, cpu_seconds, shot_count))

    def _start_member(
        self, member: _Member, run_work: Callable[[], Coroutine[None, None, object]]
    ) -> None:
        self.members[member.source.key] = member
        member.task = asyncio.create_task(run_work())
        member.task.add_done_callback(lambda _: self._end_member(member))

    def _end_member(self, member: _Member) -> None:
        if member.batches:
            member.batches.close()
        self._report_member_progress(member)
        if not member.task.cancelled() and (error := member.task.exception()):
            self._queue_report(self._describe_failure(member.source.key, error))
        del self.members[member.source.key]
        if not self.members:
            self._queue_report(reports.LeaseEnded(self.lease.lease_id))

    def _describe_failure(
        self, key: ConfigurationKey, error: BaseException
    ) -> reports.MemberFailed:
        create_report = partial(reports.MemberFailed, self.lease.lease_id, key)
        if isinstance(error, RefusalError):
            return create_report("refused", str(error))
        if isinstance(error, BatchFailedError):
            return create_report("failed", str(error))
        is_estimate = not isinstance(self.lease, PlanLease) and self.lease.phase == "estimate"
        action = (
            "estimate" if is_estimate else "run" if isinstance(self.lease, RunLease) else "compile"
        )
        reason = f"cannot {action}: {error}"
        if isinstance(error, ModelMismatchError):
            return create_report("unsupported", reason, has_other_model=True)
        if isinstance(error, UnsupportedTaskError):
            return create_report("unsupported", reason, error.required_memory_bytes)
        if isinstance(error, TaskFailedError):
            return create_report("failed", reason)
        fields = {"configuration": key, "error": str(error)}
        if isinstance(error, LOCAL_ERRORS) or is_thread_start_error(error):
            _logger.warning("returning a lease", extra=fields)
            return create_report("transient", str(error))
        _logger.error("a lease has failed", exc_info=error, extra=fields)
        return create_report("failed", f"cannot {action}: {type(error).__name__}: {error}")

    def _require_decoder(self, source: Source) -> None:
        name = msgspec.json.decode(source.configuration_json, type=_DecoderChoice).decoder
        if is_optional_decoder(name) and name not in self._resources.info.decoders:
            remedy = "its package" if name.startswith(PLUGIN_PREFIX) else f'"qpunet[{name}]"'
            raise UnsupportedTaskError(
                f'decoder "{name}" is not installed; install {remedy} on a host or worker, '
                'or use decoder = "auto"'
            )

    def _require_decoder_version(self, programs: Programs) -> None:
        """The scheduler may still have the versions from before this machine's restart."""
        name = msgspec.json.decode(programs.source.configuration_json, type=_DecoderChoice).decoder
        info, expected = self._resources.info, programs.plan.decoder_version
        if expected and (version := info.decoder_versions.get(name, expected)) != expected:
            raise DecoderChangedError(
                f'decoder "{name}" of {info.name} has version {version}, expected {expected}'
            )

    async def _find_plan(self, member: _Member, lease: PlanLease) -> None:
        self._require_decoder(lease.source)
        builder, fetch_file = self._resources.builder, self._channel.fetch_file

        def share_search(content: bytes) -> None:
            if len(content) <= reports.MAX_REPORT_BYTES:
                self._queue_report(reports.SearchFinished(lease.lease_id, content))

        thread_count = max(lease.thread_count, self._resources.count_threads())
        lease = msgspec.structs.replace(lease, thread_count=thread_count)
        has_search = not (lease.search_result or lease.serialized_plan)
        plans = []

        async def compile_plan() -> ProgramDirectory:
            with self._arbitrate(member.account, has_search=has_search):
                plan, directory = await builder.find_plan(
                    lease, fetch_file, member.account, share_search
                )
            plans.append(plan)
            return directory

        await self._resources.prepared.open_directory(self._create_claim(member), compile_plan)
        report = reports.PlanFound(lease.lease_id, plans[0])
        if (size := len(msgspec.msgpack.encode(report))) > reports.MAX_REPORT_BYTES:
            raise RefusalError(
                f"the plan has {size:,} bytes, and the limit is {reports.MAX_REPORT_BYTES:,}"
            )
        self._queue_report(report)

    def _create_claim(self, member: _Member) -> DiskClaim:
        source, lease = member.source, self.lease
        size_key = get_size_key(source.configuration_json, source.circuit_digest)
        user = lease.user.removesuffix("/urgent")
        return DiskClaim(source.key, user, size_key, self._is_audit, member.account)

    @property
    def _is_audit(self) -> bool:
        return not isinstance(self.lease, PrepareLease) and self.lease.is_audit

    async def _prepare_programs(
        self, member: _Member, programs: Programs, phase: Phase
    ) -> OpenPrograms:
        prepared = self._resources.prepared

        async def open_programs() -> ProgramDirectory:
            thread_count = self._resources.count_threads()
            with self._arbitrate(member.account):
                return await self._resources.builder.open_programs(
                    programs, phase, self._channel.fetch_file, member.account, thread_count
                )

        async with prepared.get_lock(programs.source.key):
            if (entry := prepared.get_entry(programs, phase)) is None:
                self._require_decoder(programs.source)
                handle_wait = member.batches.leave_group if member.batches else lambda: None
                is_cached = self._resources.builder.has_programs(programs.plan, phase)
                await prepared.open_directory(
                    self._create_claim(member), open_programs, handle_wait, is_cached=is_cached
                )
                entry = prepared.add_entry(programs, phase)
        entry.claim.is_for_audit &= self._is_audit
        prepared.changed_keys.add(programs.source.key)
        self._report_member_progress(member)  # It sends `Prepared` without delay.
        return entry

    async def _run_batches(self, member: _Member, programs: Programs, lease: RunLease) -> None:
        self._require_decoder_version(programs)
        entry = await self._prepare_programs(member, programs, lease.phase)
        with self._resources.prepared.use_entry(entry):
            await self._run_indices(member, entry, lease)

    async def _run_indices(self, member: _Member, entry: OpenPrograms, lease: RunLease) -> None:
        key, prepared = member.source.key, self._resources.prepared
        try:
            for index in lease.indices:
                if member.batches:
                    await self._sample_batch(key, member.batches, entry, index)
                elif lease.phase == "sample":
                    await self._sample_without_nodes(member, entry, index, lease.shot_count)
                else:
                    await self._execute_estimate_run(key, member.account, entry, index)
        except ProgramUnavailableError:
            if prepared.entries.get(key) is entry:
                entry.directory.delete()
                prepared.release(key)
            raise
        except UnavailableError:  # A plug-in's changed input does not pass like other causes.
            await asyncio.to_thread(require_plugin_inputs, entry.directory.path)
            raise
        except BatchFailedError as error:
            required_bytes = entry.program.estimate_memory_bytes(lease.shot_count)
            if required_bytes > self._resources.info.memory_bytes:
                raise UnsupportedTaskError(str(error), required_bytes) from error
            if error.required_memory_bytes:
                raise UnsupportedTaskError(str(error), error.required_memory_bytes) from error
            raise

    async def _sample_batch(
        self, key: ConfigurationKey, batches: BatchSequence, entry: OpenPrograms, index: int
    ) -> None:
        result = await entry.directory.run_verified(batches.run_batch(entry.program, index))
        self._resources.prepared.changed_keys.add(key)  # The batch has refined the target count.
        self._report_batch(key, index, result)

    def _report_batch(self, key: ConfigurationKey, index: int, result: BatchResult) -> None:
        counters = list_counters(result.link_statistics, result.tally)
        reports.require_result_size(sum(map(len, counters)))
        self._queue_report(reports.BatchFinished(self.lease.lease_id, key, index, result))

    async def _sample_without_nodes(
        self, member: _Member, entry: OpenPrograms, index: int, shot_count: int
    ) -> None:
        """Run a batch on a host without cores."""
        task = BatchTask(str(entry.program.directory), entry.program.stream_key, shot_count, index)
        subprocesses = self._resources.subprocesses
        with self._arbitrate(member.account):
            batch = await entry.directory.run_verified(
                subprocesses.run(task, LocalBatch, member.account, entry.program.key),
                keeps_pages=False,
            )
        self._report_batch(member.source.key, index, batch.result)

    async def _execute_estimate_run(
        self, key: ConfigurationKey, account: CpuAccount, entry: OpenPrograms, index: int
    ) -> None:
        task = EstimateTask(str(entry.program.directory), entry.program.stream_key, index)
        subprocesses = self._resources.subprocesses
        with self._arbitrate(account):
            run = await entry.directory.run_verified(
                subprocesses.run(task, EstimateRun, account, entry.program.key), keeps_pages=False
            )
        self._queue_report(reports.RunFinished(self.lease.lease_id, key, index, run.result))
