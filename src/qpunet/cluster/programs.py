"""Gets a configuration's programs onto this machine, and replays committed batches from them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from qpunet.cluster.control.host import LedgerHost
from qpunet.cluster.program_cache import ProgramCache, ProgramDirectory, list_directory_names
from qpunet.cluster.program_transfer import ProgramTransfer
from qpunet.cluster.worker_tasks import (
    MODEL_FILE_NAME,
    Compilation,
    CompileTask,
    Samples,
    SampleTask,
)
from qpunet.cluster.workers import CpuAccount, TaskFailedError, WorkerPool
from qpunet.ledger.model import ConfigurationKey, Plan
from qpunet.spec.aliases import SampleKind


def get_program_name(plan: Plan) -> str:
    """Return a name for the contents of the directory from which nodes run `plan`."""
    return list_directory_names(plan).with_decoder


class ProgramBuilder:
    """Compiles in `workers`, into `cache`. Every method may raise what `WorkerPool.run` does."""

    def __init__(self, host: LedgerHost, workers: WorkerPool, cache: ProgramCache) -> None:
        self._host = host
        self._workers = workers
        self._cache = cache
        self._transfer = ProgramTransfer(host, cache, self._rebuild_for_peer)

    @contextlib.asynccontextmanager
    async def search_plan(
        self, key: ConfigurationKey, account: CpuAccount
    ) -> AsyncIterator[tuple[Plan, bytes]]:
        """Yield a new plan and its decoder model, while the cache holds them."""
        with self._cache.create_directory() as directory:
            plan = await self._compile(key, directory, account)
            model = await asyncio.to_thread((directory.path / MODEL_FILE_NAME).read_bytes)
            self._cache.publish_directory(directory, get_program_name(plan))
            yield plan, model

    async def open_programs(
        self, key: ConfigurationKey, plan: Plan, account: CpuAccount
    ) -> ProgramDirectory:
        """Return the programs of a committed plan, which are rebuilt unless they are cached."""
        if directory := self._cache.open_directory(get_program_name(plan)):
            return directory
        assert plan.decoder_digest is not None
        model = await self._host.get_blob(plan.decoder_digest)
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(self._cache.create_directory())
            await asyncio.to_thread((directory.path / MODEL_FILE_NAME).write_bytes, model)
            await self._rebuild(key, plan, directory, account)
            self._cache.publish_directory(directory, get_program_name(plan))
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
        needs_reference_sample = kind == "measurements"
        names = list_directory_names(plan)
        name = names.with_reference_sample if needs_reference_sample else names.plain
        cached = self._cache.open_directory(name)
        with cached or self._cache.create_directory() as directory:
            if cached is None:
                await self._rebuild(key, plan, directory, CpuAccount(), needs_reference_sample)
                self._cache.publish_directory(directory, name)
            shot_count = status.get_shot_count(batch_index)
            task = SampleTask(
                str(directory.path), plan.stream_key, batch_index, shot_count, digest, kind
            )
            return await self._workers.run(task, Samples, CpuAccount(is_urgent=False))

    async def _rebuild_for_peer(self, key: ConfigurationKey, plan: Plan) -> None:
        with self._cache.create_directory() as directory:
            rebuilt = await self._compile(key, directory, CpuAccount(), plan.recipe)
            if rebuilt.program_digest != plan.program_digest:
                raise TaskFailedError(f"the rebuilt programs have digest {rebuilt.program_digest}")
            self._cache.publish_directory(directory, list_directory_names(plan).plain)

    async def _rebuild(
        self,
        key: ConfigurationKey,
        plan: Plan,
        directory: ProgramDirectory,
        account: CpuAccount,
        needs_reference_sample: bool = False,
    ) -> None:
        rebuilt = await self._compile(key, directory, account, plan.recipe, needs_reference_sample)
        if rebuilt.engine_version != plan.engine_version:
            raise TaskFailedError(
                f"the plan needs engine version {plan.engine_version}, but {self._host.name} "
                f"has version {rebuilt.engine_version}"
            )
        # The decoder and the reference sample do not depend on the programs, and so stay.
        if (
            rebuilt.program_digest != plan.program_digest
            and not await self._transfer.fetch_programs(key, plan, directory.path)
        ):
            raise TaskFailedError(
                f"{self._host.name} rebuilt programs with digest {rebuilt.program_digest}, but "
                f"the committed plan has {plan.program_digest}, and no other host can build those"
            )

    async def _compile(
        self,
        key: ConfigurationKey,
        directory: ProgramDirectory,
        account: CpuAccount,
        recipe: bytes | None = None,
        needs_reference_sample: bool = False,
    ) -> Plan:
        spec = self._host.state.get_spec(key)
        task = CompileTask(
            spec.configuration_json,
            await self._host.get_blob(spec.circuit_digest) if spec.circuit_digest else None,
            str(directory.path),
            str(self._cache.stage_directory),
            recipe,
            needs_reference_sample,
        )
        return (await self._workers.run(task, Compilation, account)).plan
