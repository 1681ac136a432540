"""Acts in the `CoreArbiter` for the subprocesses of leases, which cannot yield by themselves."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from qpunet.compute.nodes.core_arbiter import CoreArbiter
from qpunet.compute.worker.subprocesses import CpuAccount

_CHECK_INTERVAL_S = 0.04
_SHORT_TASK_SECONDS = 2.0
"""Up to this CPU time, a task with priority waits for no other."""

_SEARCH_DELAY_NS = 20 * 10**9
"""A search's deadline is this much later than that of a shorter compilation that starts with it."""


def _count_runnable_threads(pid: int) -> int:
    count = 0
    with contextlib.suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/task"):
            count += b") R " in Path(f"/proc/{pid}/task/{name}/stat").read_bytes()
    return count


def _set_suspended(account: CpuAccount, is_suspended: bool) -> None:
    if account.pid is not None and account.is_suspended != is_suspended:
        with contextlib.suppress(ProcessLookupError):
            os.kill(account.pid, signal.SIGSTOP if is_suspended else signal.SIGCONT)
    account.is_suspended = is_suspended


class SubprocessPreemptor:
    """Claims cores for subprocesses with priority, and suspends the others between their turns."""

    def __init__(self, arbiter: CoreArbiter, slots: range) -> None:
        self._arbiter = arbiter
        self._free_slots = list(slots)

    @contextlib.contextmanager
    def arbitrate(self, account: CpuAccount, *, has_search: bool = False) -> Iterator[None]:
        """Act for the subprocesses of `account` during the block."""
        deadline_ns = time.monotonic_ns() + has_search * _SEARCH_DELAY_NS
        task = asyncio.create_task(self._follow_account(account, deadline_ns))
        try:
            yield
        finally:
            task.cancel()

    async def _follow_account(self, account: CpuAccount, deadline_ns: int) -> None:
        if not self._free_slots:
            return
        slot = self._free_slots.pop()
        try:
            while True:
                _set_suspended(account, not self._request_cores(slot, account, deadline_ns))
                await asyncio.sleep(_CHECK_INTERVAL_S)
        finally:
            self._arbiter.release(slot)
            self._free_slots.append(slot)

    def _request_cores(self, slot: int, account: CpuAccount, deadline_ns: int) -> bool:
        """Return whether the subprocess of `account` may run until the next check."""
        if account.pid is None:
            self._arbiter.release(slot)
            return True
        thread_count = 1
        if account.seconds < account.priority_seconds:
            thread_count = 1 if account.is_suspended else _count_runnable_threads(account.pid)
            if not thread_count:  # It sleeps, so its CPU time would never end its priority.
                self._arbiter.release(slot)
                return True
            if account.seconds < _SHORT_TASK_SECONDS:
                self._arbiter.claim_priority(slot, thread_count)
                return True
            if self._arbiter.request_priority(slot, thread_count, deadline_ns):
                return True
        return self._arbiter.request_turn(slot, thread_count)
