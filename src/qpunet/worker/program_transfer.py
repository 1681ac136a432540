"""Copies a plan's programs to a host whose own compiler does not reproduce them.

Lowering is meant to be exact, but it depends on the versions of this package and its libraries.
"""

import asyncio
import enum
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import cachetools
import msgspec

from qpunet.compiler.program_files import list_program_files, read_program_digest
from qpunet.errors import RefusalError, UnavailableError
from qpunet.ledger.model import ConfigurationKey, Plan
from qpunet.network.concurrency import TaskSet
from qpunet.network.methods import Method
from qpunet.network.transfer import TRANSFER_TIMEOUT_S, Chunk, download_file, read_chunk
from qpunet.replication.host import LedgerHost
from qpunet.worker.program_cache import ProgramCache, ProgramDirectory, list_directory_names
from qpunet.worker.subprocess_tasks import MANIFEST_FILE_NAME
from qpunet.worker.subprocesses import TaskFailedError

_POLL_INTERVAL_S = 0.25
_REMEMBERED_MISMATCH_COUNT = 1024

_logger = logging.getLogger(__name__)


class _Availability(enum.Enum):
    CACHED = "cached"
    REBUILDING = "rebuilding"
    ABSENT = "absent"


class _FindRequest(msgspec.Struct, frozen=True):
    """With `may_rebuild`, a host that lacks the programs starts to rebuild them."""

    key: ConfigurationKey
    may_rebuild: bool


class _ReadRequest(msgspec.Struct, frozen=True):
    """`file_index` refers to `_list_files`."""

    key: ConfigurationKey
    file_index: int
    offset: int


_FIND = Method("programs.find", _FindRequest, _Availability)
_READ = Method("programs.read", _ReadRequest, Chunk)


def _list_files(plan: Plan) -> list[str]:
    return [*list_program_files(plan.qpu_count), MANIFEST_FILE_NAME]


class ProgramTransfer:
    """Serves the programs in `cache`, and fetches those of other hosts.

    Args:
        rebuild: puts a plan's programs into `cache`, or raises `TaskFailedError` if they differ.
    """

    def __init__(
        self,
        host: LedgerHost,
        cache: ProgramCache,
        rebuild: Callable[[ConfigurationKey, Plan], Awaitable[None]],
    ) -> None:
        self._host = host
        self._cache = cache
        self._rebuild = rebuild
        self._tasks = TaskSet()
        self._mismatches = cachetools.LRUCache[str, bool](_REMEMBERED_MISMATCH_COUNT)
        host.register(_FIND, self._serve_find)
        host.register(_READ, self._serve_read)

    async def fetch_programs(self, key: ConfigurationKey, plan: Plan, directory: Path) -> bool:
        """Write the programs of `plan` to `directory`, and return False if no host can build them.

        Raises:
            UnavailableError: none of the hosts that answered can, but another one might.
        """
        own_name = self._host.name
        peer_names = sorted(self._host.state.members.keys() - {own_name})
        errors: dict[str, UnavailableError] = {}
        for may_rebuild, names in ((False, [own_name, *peer_names]), (True, peer_names)):
            for name in names:
                try:
                    if await self._find_programs(name, _FindRequest(key, may_rebuild)):
                        await self._download_programs(name, key, plan, directory)
                        return True
                    errors.pop(name, None)
                except UnavailableError as error:
                    errors[name] = error
        if errors:
            raise UnavailableError(
                f"{own_name} cannot rebuild programs {plan.program_digest}, and no "
                f"reachable host has them: {errors.popitem()[1]}; if a host is lost for good, "
                "remove it with `qpunet cluster leave --host`"
            )
        return False

    async def _find_programs(self, host_name: str, request: _FindRequest) -> bool:
        availability = _Availability.REBUILDING
        while availability is _Availability.REBUILDING:  # Each such reply takes a poll interval.
            availability = await self._host.call(host_name, _FIND, request)
        return availability is _Availability.CACHED

    async def _download_programs(
        self, host_name: str, key: ConfigurationKey, plan: Plan, directory: Path
    ) -> None:
        async def fetch_chunk(file_index: int, offset: int) -> Chunk:
            request = _ReadRequest(key, file_index, offset)
            return await self._host.call(host_name, _READ, request, TRANSFER_TIMEOUT_S)

        _logger.warning("fetching programs %s from %s", plan.program_digest, host_name)
        for file_index, file_name in enumerate(_list_files(plan)):
            with (directory / file_name).open("wb") as file:
                if not await download_file(partial(fetch_chunk, file_index), file):
                    raise UnavailableError(f"{host_name} no longer has {file_name}")
        digest = await asyncio.to_thread(read_program_digest, directory, plan.qpu_count)
        if digest != plan.program_digest:
            raise UnavailableError(f"{host_name} sent programs with digest {digest}")

    def _get_plan(self, key: ConfigurationKey) -> Plan:
        if (plan := self._host.state.get_plan(key)) is None:
            raise UnavailableError(f"{self._host.name} has no plan for {key} yet")
        return plan

    def _open_programs(self, plan: Plan) -> ProgramDirectory | None:
        return next(filter(None, map(self._cache.open_directory, list_directory_names(plan))), None)

    async def _serve_find(self, request: _FindRequest) -> _Availability:
        plan = self._get_plan(request.key)
        if directory := self._open_programs(plan):
            directory.close()
            return _Availability.CACHED
        if plan.program_digest in self._mismatches or not request.may_rebuild:
            return _Availability.ABSENT
        task = self._tasks.start_once(
            plan.program_digest, partial(self._rebuild_for_peer, request.key, plan)
        )
        await asyncio.wait([task], timeout=_POLL_INTERVAL_S)
        if task.done() and (error := task.exception()):
            raise UnavailableError(f"{self._host.name} cannot rebuild now: {error}")
        return _Availability.REBUILDING

    async def _rebuild_for_peer(self, key: ConfigurationKey, plan: Plan) -> None:
        try:
            await self._rebuild(key, plan)
        except (TaskFailedError, RefusalError):
            self._mismatches[plan.program_digest] = True

    async def _serve_read(self, request: _ReadRequest) -> Chunk:
        plan = self._get_plan(request.key)
        if (directory := self._open_programs(plan)) is None:
            return Chunk(None, is_last=True)
        with directory:
            path = directory.path / _list_files(plan)[request.file_index]
            return await asyncio.to_thread(read_chunk, path, request.offset)
