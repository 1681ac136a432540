"""Gets a configuration's programs onto this machine, and replays committed batches from them."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

from msgspec.structs import replace

from qpunet.compute.gangs.batch_program import ProgramUnavailableError
from qpunet.compute.worker.program_cache import ProgramCache, ProgramDirectory, list_directory_names
from qpunet.compute.worker.program_checksums import create_damage_error
from qpunet.compute.worker.size_history import get_size_key
from qpunet.compute.worker.subprocess_tasks import (
    MODEL_FILE_NAME,
    SEARCH_FILE_NAME,
    Compilation,
    CompileTask,
    ExtraFile,
)
from qpunet.compute.worker.subprocesses import CpuAccount, SubprocessPool, UnsupportedTaskError
from qpunet.spec.plans import Phase, Plan
from qpunet.spec.plugin_inputs import PluginInputs
from qpunet.support.arrays import map_arrays
from qpunet.support.errors import UnavailableError
from qpunet.support.leases.orders import PlanLease, Programs, Source
from qpunet.support.network.compression import compress_blob, compute_digest, decompress_blob

FileFetcher = Callable[[str], Awaitable[bytes]]
"""Returns the compressed file with a digest, as `LeaseChannel.fetch_file` does."""

_POLL_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


class PlanMismatchError(UnsupportedTaskError):
    """This machine computes another value than that of the committed plan."""


class ModelMismatchError(PlanMismatchError):
    """This machine builds another decoder model than that of the committed plan."""


def read_compressed_model(directory: Path, digest: str) -> bytes:
    """Return the decoder model in `directory`, for `LeaseChannel.store_file`. This blocks."""
    model = (directory / MODEL_FILE_NAME).read_bytes()
    if compute_digest(model) != digest:
        raise create_damage_error(directory / MODEL_FILE_NAME)
    return compress_blob(model)


def require_plugin_inputs(directory: Path) -> None:
    """Raise `ModelMismatchError` if this machine has other inputs than the model. This blocks."""
    if change := PluginInputs.from_model(map_arrays(directory / "decoder.bin")).describe_change():
        raise ModelMismatchError(change)


def _get_directory_name(plan: Plan, phase: Phase) -> str:
    names = list_directory_names(plan)
    return names.with_decoder if phase == "sample" else names.with_estimation_file


async def _read_file(fetch_file: FileFetcher, digest: str | None) -> bytes | None:
    if digest is None:
        return None
    content = await asyncio.to_thread(decompress_blob, digest, await fetch_file(digest))
    if content is None:
        raise UnavailableError(f"the host's copy of file {digest} is corrupt")
    return content


@contextlib.contextmanager
def _watch_file(path: Path, handle_content: Callable[[bytes], None]) -> Iterator[None]:
    """Pass on the file `path` once if it appears before the block ends, and then delete it."""

    async def poll_file() -> None:
        while not path.exists():
            await asyncio.sleep(_POLL_INTERVAL_S)
        consume_file()

    def consume_file() -> None:
        with contextlib.suppress(OSError):
            handle_content(path.read_bytes())

    polling = asyncio.create_task(poll_file())
    try:
        yield
    finally:
        if polling.cancel():
            consume_file()
        with contextlib.suppress(OSError):
            path.unlink()


class ProgramBuilder:
    """Compiles into `cache`. The caller closes the directory that a method returns.

    Every method may raise what `SubprocessPool.run` and `fetch_file` do.
    """

    def __init__(self, subprocesses: SubprocessPool, cache: ProgramCache) -> None:
        self._subprocesses = subprocesses
        self._cache = cache

    async def find_plan(
        self,
        lease: PlanLease,
        fetch_file: FileFetcher,
        account: CpuAccount,
        share_search: Callable[[bytes], None],
    ) -> tuple[Plan, ProgramDirectory]:
        """Return a new plan and its programs. `share_search` gets a new search's result at once."""
        task = await self._create_task(lease.source, fetch_file)
        task = replace(
            task,
            serialized_plan=lease.serialized_plan,
            search_result=lease.search_result,
            thread_count=lease.thread_count,
        )
        return await self.compile_plan(task, account, share_search)

    async def compile_plan(
        self,
        task: CompileTask,
        account: CpuAccount,
        share_search: Callable[[bytes], None] = lambda _: None,
    ) -> tuple[Plan, ProgramDirectory]:
        """Run `task` in a new directory, and return its plan and that directory."""
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(self._cache.create_directory())
            cleanup.callback(directory.delete)
            task = replace(task, output_directory=str(directory.path))
            with _watch_file(directory.path / SEARCH_FILE_NAME, share_search):
                plan = (await self._run_compilation(task, account)).plan
            assert plan is not None
            await directory.verify()
            self._cache.publish_directory(directory, list_directory_names(plan).with_decoder)
            cleanup.pop_all()
        return plan, directory

    def has_programs(self, plan: Plan, phase: Phase) -> bool:
        """Return whether `open_programs` would find its directory in the cache."""
        return self._cache.has_directory(_get_directory_name(plan, phase))

    async def open_programs(
        self,
        programs: Programs,
        phase: Phase,
        fetch_file: FileFetcher,
        account: CpuAccount,
        thread_count: int,
    ) -> ProgramDirectory:
        """Return the files that `phase` of a committed plan needs, from the cache or rebuilt."""
        plan, name = programs.plan, _get_directory_name(programs.plan, phase)
        if directory := await self._open_intact_directory(name):
            return directory
        files: list[ExtraFile] = [] if phase == "sample" else ["estimation"]
        if not programs.has_decoder_file:
            files.append("decoder_model")
        model_digest = plan.decoder_digest if programs.has_decoder_file else None
        return await self._rebuild_programs(
            programs, name, files, fetch_file, account, model_digest, thread_count
        )

    async def open_replay_programs(
        self, programs: Programs, fetch_file: FileFetcher, *, with_reference_sample: bool
    ) -> ProgramDirectory:
        """Return the files that a `SampleTask` needs, from the cache or rebuilt."""
        names = list_directory_names(programs.plan)
        name, source = names.plain, programs.source
        if with_reference_sample:  # It depends on Pauli gates, which leave no trace in programs.
            circuit_key = source.circuit_digest or compute_digest(
                source.configuration_json.encode()
            )
            name = f"{names.with_reference_sample}-{circuit_key}"
        files: list[ExtraFile] = ["reference_sample"] if with_reference_sample else []
        return await self._open_intact_directory(name) or await self._rebuild_programs(
            programs, name, files, fetch_file, CpuAccount(), None
        )

    async def _open_intact_directory(self, name: str) -> ProgramDirectory | None:
        """Return the cached directory `name`. A damaged one is deleted."""
        if (directory := self._cache.open_directory(name)) is None:
            return None
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(directory)
            try:
                await directory.verify()
            except ProgramUnavailableError as error:
                _logger.warning("rebuilding programs: %s", error)
                directory.delete()
                return None
            cleanup.pop_all()
        return directory

    async def _rebuild_programs(
        self,
        programs: Programs,
        directory_name: str,
        extra_files: list[ExtraFile],
        fetch_file: FileFetcher,
        account: CpuAccount,
        model_digest: str | None,
        thread_count: int = 1,
    ) -> ProgramDirectory:
        plan = programs.plan
        task, serialized_plan, model = await asyncio.gather(
            self._create_task(programs.source, fetch_file),
            _read_file(fetch_file, programs.serialized_plan_digest),
            _read_file(fetch_file, model_digest),
        )
        with contextlib.ExitStack() as cleanup:
            directory = cleanup.enter_context(self._cache.create_directory())
            cleanup.callback(directory.delete)
            if model is not None:
                await asyncio.to_thread((directory.path / MODEL_FILE_NAME).write_bytes, model)
            del model
            task = replace(
                task,
                output_directory=str(directory.path),
                serialized_plan=serialized_plan,
                extra_files=tuple(extra_files),
                is_committed=True,
                model_digest=model_digest,
                thread_count=thread_count,
            )
            rebuilt = await self._run_compilation(task, account)
            for part, value, expected, error_type in (
                (
                    "the programs with digest",
                    rebuilt.program_digest,
                    plan.program_digest,
                    PlanMismatchError,
                ),
                (
                    "the decoder model with digest",
                    rebuilt.decoder_digest,
                    plan.decoder_digest,
                    ModelMismatchError,
                ),
                ("stream_key =", rebuilt.stream_key, plan.stream_key, PlanMismatchError),
            ):
                if value not in (None, expected):
                    raise error_type(
                        f"this machine rebuilds {part} {value}, "
                        f"but the committed plan has {expected}"
                    )
            await directory.verify()
            self._cache.publish_directory(directory, directory_name)
            cleanup.pop_all()
        return directory

    async def _run_compilation(self, task: CompileTask, account: CpuAccount) -> Compilation:
        size_key = get_size_key(task.configuration_json, hash(task.circuit))
        return await self._subprocesses.run(task, Compilation, account, size_key)

    async def _create_task(self, source: Source, fetch_file: FileFetcher) -> CompileTask:
        circuit, plan_file = await asyncio.gather(
            _read_file(fetch_file, source.circuit_digest),
            _read_file(fetch_file, source.plan_file_digest),
        )
        stage_directory = str(self._cache.stage_directory)
        return CompileTask(
            source.configuration_json,
            circuit,
            "",
            stage_directory,
            plan_file=plan_file,
            call_cache_directory=str(self._cache.call_directory),
            spares_disk=self._cache.host_count > 0,
        )
