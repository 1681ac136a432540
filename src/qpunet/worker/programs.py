"""Gets a configuration's programs onto this machine, and replays committed batches from them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from qpunet.engine.version import ENGINE_VERSION
from qpunet.errors import QpunetError, UnavailableError
from qpunet.ledger.model import ConfigurationKey, Phase, Plan
from qpunet.replication.host import LedgerHost
from qpunet.scheduler.reuse_keys import add_reuse_keys, compute_input_digest
from qpunet.spec.aliases import SampleKind
from qpunet.worker.program_cache import ProgramCache, ProgramDirectory, list_directory_names
from qpunet.worker.program_transfer import ProgramTransfer
from qpunet.worker.subprocess_tasks import (
    MODEL_FILE_NAME,
    Compilation,
    CompileTask,
    ExtraFile,
    PlanExport,
    PlanExportTask,
    Samples,
    SampleTask,
)
from qpunet.worker.subprocesses import CpuAccount, SubprocessPool, TaskFailedError


class EngineVersionError(QpunetError):
    """A committed plan belongs to another engine version, whose shots this one cannot produce."""


def _check_engine_version(plan: Plan) -> None:
    if plan.engine_version != ENGINE_VERSION:
        raise EngineVersionError(
            f"the configuration was planned by engine version {plan.engine_version}, and this "
            f"cluster has version {ENGINE_VERSION}, which cannot continue, replay or estimate it. "
            "Its committed counts stay valid; submit it again to run it on the current engine"
        )


class ProgramBuilder:
    """Compiles into `cache`. Every method may raise what `SubprocessPool.run` does."""

    def __init__(self, host: LedgerHost, subprocesses: SubprocessPool, cache: ProgramCache) -> None:
        self._host = host
        self._subprocesses = subprocesses
        self._cache = cache
        self._transfer = ProgramTransfer(host, cache, self._rebuild_for_peer)

    def find_plan_source(self, key: ConfigurationKey) -> tuple[ConfigurationKey, Plan] | None:
        """Return an earlier configuration with the same input to the compiler, and its plan."""
        state = self._host.state
        input_digest = compute_input_digest(state.get_spec(key).configuration_json)
        source_key = state.plan_sources.get(input_digest) if input_digest else None
        if source_key and (plan := state.get_plan(source_key)):
            return source_key, plan
        return None

    @contextlib.asynccontextmanager
    async def search_plan(
        self, key: ConfigurationKey, account: CpuAccount
    ) -> AsyncIterator[tuple[Plan, bytes]]:
        """Yield a plan and its decoder model, while the cache holds them."""
        reused = None
        if source := self.find_plan_source(key):
            # A machine that builds other bits searches for its own plan.
            with contextlib.suppress(TaskFailedError, UnavailableError):
                reused = await self.open_programs(*source, account)
        with reused or self._cache.create_directory() as directory:
            if source and reused:
                plan = source[1]
            else:
                found = await self._compile_programs(
                    key, directory, account, None, ["decoder_model"]
                )
                assert found.plan is not None
                plan = add_reuse_keys(found.plan, self._host.state.get_spec(key).configuration_json)
                self._cache.publish_directory(directory, list_directory_names(plan).with_decoder)
            yield plan, await asyncio.to_thread((directory.path / MODEL_FILE_NAME).read_bytes)

    async def open_programs(
        self, key: ConfigurationKey, plan: Plan, account: CpuAccount, phase: Phase = "sample"
    ) -> ProgramDirectory:
        """Return the files that `phase` of a committed plan needs, from the cache or rebuilt."""
        _check_engine_version(plan)
        names = list_directory_names(plan)
        name = names.with_decoder if phase == "sample" else names.with_estimation_file
        if directory := self._cache.open_directory(name):
            return directory
        extra_files: list[ExtraFile] = [] if phase == "sample" else ["estimation"]
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(self._cache.create_directory())
            if plan.decoder_digest in self._host.state.blob_references.rows:
                model = await self._host.get_blob(plan.decoder_digest)
                await asyncio.to_thread((directory.path / MODEL_FILE_NAME).write_bytes, model)
            else:
                extra_files.append("decoder_model")
            await self._rebuild_programs(key, plan, directory, account, extra_files)
            self._cache.publish_directory(directory, name)
            cleanup.pop_all()
        return directory

    async def replay_batch(
        self, key: ConfigurationKey, batch_index: int, kind: SampleKind
    ) -> Samples:
        """Return the shots of a committed batch, checked against its committed digest."""
        state = self._host.state
        plan, status = state.get_plan(key), state.get_status(key)
        digest = state.get_batch_digest(key, batch_index)
        assert plan and status and digest
        _check_engine_version(plan)
        needs_reference_sample = kind == "measurements"
        names = list_directory_names(plan)
        name = names.with_reference_sample if needs_reference_sample else names.plain
        cached = self._cache.open_directory(name)
        with cached or self._cache.create_directory() as directory:
            if cached is None:
                files: list[ExtraFile] = ["reference_sample"] if needs_reference_sample else []
                await self._rebuild_programs(key, plan, directory, CpuAccount(), files)
                self._cache.publish_directory(directory, name)
            shot_count = status.get_shot_count(batch_index)
            task = SampleTask(
                str(directory.path), plan.stream_key, batch_index, shot_count, digest, kind
            )
            return await self._subprocesses.run(task, Samples, CpuAccount(is_urgent=False))

    async def export_plan(self, key: ConfigurationKey, plan: Plan) -> PlanExport:
        """Return the plan file of a committed plan, whatever its engine version."""
        spec = self._host.state.get_spec(key)
        circuit = await self._host.get_blob(spec.circuit_digest) if spec.circuit_digest else None
        task = PlanExportTask(spec.configuration_json, circuit, plan.serialized_plan)
        return await self._subprocesses.run(task, PlanExport, CpuAccount(is_urgent=False))

    async def _rebuild_for_peer(self, key: ConfigurationKey, plan: Plan) -> None:
        with self._cache.create_directory() as directory:
            rebuilt = await self._compile_programs(
                key, directory, CpuAccount(), plan.serialized_plan, []
            )
            if rebuilt.program_digest != plan.program_digest:
                raise TaskFailedError(f"the rebuilt programs have digest {rebuilt.program_digest}")
            self._cache.publish_directory(directory, list_directory_names(plan).plain)

    async def _rebuild_programs(
        self,
        key: ConfigurationKey,
        plan: Plan,
        directory: ProgramDirectory,
        account: CpuAccount,
        extra_files: list[ExtraFile],
    ) -> None:
        rebuilt = await self._compile_programs(
            key, directory, account, plan.serialized_plan, extra_files
        )
        if rebuilt.decoder_digest not in (None, plan.decoder_digest):
            raise TaskFailedError(
                f"{self._host.name} rebuilt the decoder model as {rebuilt.decoder_digest}, "
                f"but the shots were decoded with {plan.decoder_digest}"
            )
        # The extra files do not depend on the programs, and so stay.
        if (
            rebuilt.program_digest != plan.program_digest
            and not await self._transfer.fetch_programs(key, plan, directory.path)
        ):
            raise TaskFailedError(
                f"{self._host.name} rebuilt programs with digest {rebuilt.program_digest}, but "
                f"the committed plan has {plan.program_digest}, and no other host can build those"
            )

    async def _compile_programs(
        self,
        key: ConfigurationKey,
        directory: ProgramDirectory,
        account: CpuAccount,
        serialized_plan: bytes | None,
        extra_files: list[ExtraFile],
    ) -> Compilation:
        spec = self._host.state.get_spec(key)
        task = CompileTask(
            spec.configuration_json,
            await self._host.get_blob(spec.circuit_digest) if spec.circuit_digest else None,
            str(directory.path),
            str(self._cache.stage_directory),
            serialized_plan,
            tuple(extra_files),
            await self._host.get_blob(spec.plan_file_digest) if spec.plan_file_digest else None,
        )
        return await self._subprocesses.run(task, Compilation, account)
