"""Runs the work of a request that cannot be divided into short steps."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec

from qpunet.compute.worker.subprocesses import SubprocessPool
from qpunet.support.errors import InvalidInputError, RefusalError

MAX_INLINE_BYTES = 256 << 10
"""Validating or formatting this much JSON takes about as long as starting a subprocess."""

_SLOT_COUNT = 4
"""For each type of task."""

_Task = TypeVar("_Task", bound=msgspec.Struct)
_Result = TypeVar("_Result", bound=msgspec.Struct)


class RequestTasks:
    """One host's tasks. None runs in a thread, where Pydantic and msgspec would hold the GIL."""

    def __init__(self, subprocesses: SubprocessPool) -> None:
        self._subprocesses = subprocesses
        self._slots = defaultdict[type, asyncio.Semaphore](partial(asyncio.Semaphore, _SLOT_COUNT))

    async def run_task(
        self,
        function: Callable[[_Task], _Result],
        task: _Task,
        result_type: type[_Result],
        size_bytes: int,
    ) -> _Result:
        """Return `function(task)`, which processes about `size_bytes` of JSON.

        `qpunet.host.subprocess_main` must call the same function for the type of `task`.
        """
        if size_bytes <= MAX_INLINE_BYTES:
            return function(task)
        async with self._slots[type(task)]:
            return await self.run_in_subprocess(task, result_type)

    async def run_in_subprocess(self, task: msgspec.Struct, result_type: type[_Result]) -> _Result:
        """Return the result of `task`. The caller limits how many run at once."""
        try:
            return await self._subprocesses.run(task, result_type)
        except RefusalError as error:
            raise InvalidInputError(str(error)) from error
