"""Starts child processes, learns of their exits, and restarts them."""

import asyncio
import contextlib
import os
import signal
import socket
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path
from typing import NamedTuple, NoReturn

from qpunet.support.processes.linux import COMPILER_ENVIRONMENT, measure_anonymous_bytes

FORK_SERVER_RESTART_DELAY_S = 0.5
_STOP_TIMEOUT_S = 5.0

_TaskServer = tuple[asyncio.subprocess.Process, socket.socket]
_early_servers: dict[
    tuple[str, Path], tuple[contextlib.AbstractAsyncContextManager[_TaskServer], _TaskServer]
] = {}


class ChildExit(NamedTuple):
    """How a child ended.

    Attributes:
        exit_code: if negative, the number of the signal that killed it.
        inherited_bytes: the part of `peak_memory_bytes` that a fork of its parent starts with.
    """

    exit_code: int
    peak_memory_bytes: int
    inherited_bytes: int


async def supervise_process(
    run_process: Callable[[], Awaitable[None]], *, delay_s: float = 0.0, min_interval_s: float = 0.0
) -> NoReturn:
    """Await `run_process()`, which lasts as long as one process, repeatedly until cancelled.

    Args:
        delay_s: the shortest time from an exit to the next start.
        min_interval_s: the shortest time between two starts.
    """
    while True:
        earliest_start_s = time.monotonic() + min_interval_s
        await run_process()
        await asyncio.sleep(max(delay_s, earliest_start_s - time.monotonic()))


def build_module_command(module_name: str, *arguments: object) -> list[str]:
    """Return the command that runs a module without the working directory on its import path."""
    return [sys.executable, "-P", "-m", module_name, *map(str, arguments)]


def build_fork_server_command(module_name: str, *arguments: object) -> list[str]:
    """Return the command that calls a module's `main` in a process that ends with this one."""
    entry_point = "qpunet.support.processes.fork_server_main"
    return build_module_command(entry_point, os.getpid(), module_name, *arguments)


@contextlib.asynccontextmanager
async def run_subprocess(
    command: list[str],
    stdin: int = asyncio.subprocess.DEVNULL,
    environment: Mapping[str, str] | None = None,
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run `command` in its own session, and so scheduling group. It has ended after the block."""
    process = await asyncio.create_subprocess_exec(
        *command, stdin=stdin, env=environment, start_new_session=True
    )
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.terminate()
            process.send_signal(signal.SIGCONT)
            try:
                await asyncio.wait_for(process.wait(), _STOP_TIMEOUT_S)
            except TimeoutError:
                process.kill()
        await process.wait()


@contextlib.asynccontextmanager
async def open_task_server(module_name: str, cache_directory: Path) -> AsyncIterator[_TaskServer]:
    """Run a fork server, or adopt the early one. Its standard input is the socket's other end."""
    async with contextlib.AsyncExitStack() as stack:
        if early := _early_servers.pop((module_name, cache_directory), None):
            stack.push_async_exit(early[0])
            yield early[1]
            return
        control, server_end = map(
            stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET)
        )
        command = build_fork_server_command(module_name, cache_directory)
        server = run_subprocess(command, server_end.fileno(), os.environ | COMPILER_ENVIRONMENT)
        process = await stack.enter_async_context(server)
        server_end.close()
        yield process, control


async def start_task_server_early(module_name: str, cache_directory: Path) -> None:
    """Let the next `open_task_server` load its kernels while this process is still importing."""
    context = open_task_server(module_name, cache_directory)
    _early_servers[module_name, cache_directory] = context, await context.__aenter__()


class ChildReaper:
    """Reaps every child of this process, adopted orphans included, without starting a thread."""

    def __init__(self) -> None:
        self._exits: dict[int, asyncio.Future[ChildExit]] = {}
        self._loop = asyncio.get_running_loop()
        self._loop.add_signal_handler(signal.SIGCHLD, self._reap_children)

    def watch_child(self, pid: int) -> asyncio.Future[ChildExit]:
        """Return the exit of a child that was started since the caller's last `await`."""
        self._exits[pid] = self._loop.create_future()
        return asyncio.shield(self._exits[pid])

    async def stop_children(self, signal_number: int, timeout_s: float | None = None) -> None:
        """Signal and resume every watched child, and wait up to `timeout_s` for their exits."""
        for pid in self._exits:
            os.kill(pid, signal_number)
            os.kill(pid, signal.SIGCONT)
        if self._exits:
            await asyncio.wait(self._exits.values(), timeout=timeout_s)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (child := os.wait3(os.WNOHANG))[0]:
                pid, wait_status, usage = child
                if future := self._exits.pop(pid, None):
                    exit_code = os.waitstatus_to_exitcode(wait_status)
                    inherited_bytes = measure_anonymous_bytes() if exit_code else 0
                    future.set_result(ChildExit(exit_code, usage.ru_maxrss * 1024, inherited_bytes))
