"""Runs slow tasks in subprocesses, off the agent's event loop."""

import asyncio
import contextlib
import json
import logging
import mmap
import os
import signal
import socket
from collections import deque
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

import msgspec
import psutil

from qpunet.compute.worker.subprocess_tasks import (
    ESTIMATE_MARKER,
    URGENT_MARKER,
    AnyResult,
    EstimateTask,
    Failure,
    SubprocessReply,
)
from qpunet.support.errors import QpunetError, RefusalError, UnavailableError
from qpunet.support.processes import failure_causes, supervisor
from qpunet.support.processes.linux import create_memory_file
from qpunet.support.processes.resources import get_available_memory_fraction
from qpunet.support.processes.supervisor import ChildExit

_logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S = 0.5
_MAX_PAUSED_CHECKS = 4
_SHORT_TASK_SECONDS = 1.0
_BACKGROUND_NICENESS = 3
_BACKGROUND_GROUP_NICENESS = 10
"""Gives a scheduling group of one process about the weight of one node in the nodes' group."""

_MAX_CRASH_COUNT = 3
_MAX_KILL_COUNT = 10

_MIN_AVAILABLE_MEMORY_FRACTION = 0.05


class SubprocessUnavailableError(UnavailableError):
    """This machine cannot run the task now. The task itself may be fine."""


class TaskFailedError(QpunetError):
    """The task raised or kept crashing. The message is the reason."""


class UnsupportedTaskError(QpunetError):
    """This machine cannot run the task, but one with more memory or other libraries might."""

    def __init__(self, message: str, required_memory_bytes: int = 0) -> None:
        super().__init__(message)
        self.required_memory_bytes = required_memory_bytes


@dataclass
class CpuAccount:
    """The CPU time of some tasks, which grows while they run and stays if they are cancelled.

    Attributes:
        is_urgent: whether a user waits for the tasks. Others run at the nodes' priority.
        priority_seconds: the CPU time for which the tasks preempt other work.
        pid: of the running task.
        is_suspended: whether the owner has stopped that process on purpose.
    """

    is_urgent: bool = True
    priority_seconds: float = 0.0
    seconds: float = 0.0
    pid: int | None = None
    is_suspended: bool = False


@dataclass(eq=False)
class _Subprocess:
    exit: asyncio.Future[ChildExit]
    account: CpuAccount = field(default_factory=CpuAccount)
    cpu_seconds: float = 0.0
    keeps_priority: bool | None = None
    has_priority_group: bool = False
    pid: int | None = None
    paused_check_count: int = 0

    def update_cpu_time(self, cpu_seconds: float) -> None:
        self.account.seconds += cpu_seconds - self.cpu_seconds
        self.cpu_seconds = cpu_seconds

    def lower_priority(self) -> None:
        self.keeps_priority = False
        with contextlib.suppress(psutil.Error, OSError):
            for thread in psutil.Process(self.pid).threads():  # Each has its own niceness.
                os.setpriority(os.PRIO_PROCESS, thread.id, os.nice(0) + _BACKGROUND_NICENESS)

    def lower_group_priority(self) -> None:
        """Linux allows one such change in 100 ms, so the monitor repeats this until it succeeds."""
        with contextlib.suppress(OSError):
            Path(f"/proc/{self.pid}/autogroup").write_text(str(_BACKGROUND_GROUP_NICENESS))
            self.has_priority_group = False

    def kill(self, error: Exception | None = None) -> None:
        if error and not self.exit.done():
            self.exit.set_exception(error)
        if self.pid is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal.SIGKILL)

    def kill_if_paused(self) -> None:
        is_paused = psutil.Process(self.pid).status() == psutil.STATUS_STOPPED
        is_paused &= not self.account.is_suspended
        self.paused_check_count = self.paused_check_count + 1 if is_paused else 0
        if self.paused_check_count >= _MAX_PAUSED_CHECKS:
            self.kill()


@dataclass
class _ForkServer:
    control: socket.socket
    process: _Subprocess
    starting: deque[_Subprocess] = field(default_factory=deque)
    running: dict[int, _Subprocess] = field(default_factory=dict)


class SubprocessPool:
    """Supervises the fork server in the module `module_name` and the subprocesses that it forks.

    Args:
        max_urgent_count: how many long tasks may run at the agent's priority.
    """

    def __init__(
        self,
        module_name: str,
        cache_directory: Path,
        memory_limit_bytes: int,
        max_urgent_count: int,
    ) -> None:
        self._module_name = module_name
        self._max_urgent_count = max_urgent_count
        self._cache_directory = cache_directory
        self._memory_limit_bytes = memory_limit_bytes
        self._server: _ForkServer | None = None
        self._has_started = False

    @property
    def is_ready(self) -> bool:
        """Whether a task would start at once."""
        return self._server is not None

    async def serve(self) -> None:
        """Keep a fork server running until cancelled. Raises if the first one fails to start."""
        await supervisor.supervise_process(
            self._run_server, delay_s=supervisor.FORK_SERVER_RESTART_DELAY_S
        )

    async def run(
        self, task: msgspec.Struct, result_type: type[AnyResult], account: CpuAccount | None = None
    ) -> AnyResult:
        """Return the result of `task`, and charge `account`. Cancellation kills the subprocess.

        Raises:
            RefusalError: the task's input is invalid or cannot run as specified.
            TaskFailedError: it raised or kept crashing.
            UnsupportedTaskError: it exceeded the memory limit, or was always killed at one size.
            SubprocessUnavailableError: it may succeed later or on another host.
        """
        match await self._run_until_reply(task, result_type, account or CpuAccount()):
            case SubprocessReply(Failure("refusal", message)):
                raise RefusalError(message)
            case SubprocessReply(Failure("host", message)):
                raise SubprocessUnavailableError(message)
            case SubprocessReply(Failure("memory", message)):
                raise UnsupportedTaskError(message, required_memory_bytes=1)
            case SubprocessReply(Failure(_, message)):
                raise TaskFailedError(message)
            case reply:
                assert isinstance(reply.result, result_type)
                return reply.result

    async def _run_until_reply(
        self, task: msgspec.Struct, result_type: Any, account: CpuAccount
    ) -> SubprocessReply[Any]:
        crash_count, kills = 0, list[ChildExit]()
        marker = ESTIMATE_MARKER if isinstance(task, EstimateTask) else b"."
        for _ in range(_MAX_KILL_COUNT):
            with open(create_memory_file("task"), "r+b") as file:
                file.write(msgspec.msgpack.encode(task))
                file.seek(0)
                subprocess = _Subprocess(asyncio.get_running_loop().create_future(), account)
                child_exit = await self._run_subprocess(subprocess, file, marker)
                if (exit_code := child_exit.exit_code) == 0:
                    size = os.fstat(file.fileno()).st_size
                    content = mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ)
                    reply = msgspec.msgpack.decode(content, type=SubprocessReply[result_type])
                    subprocess.update_cpu_time(reply.cpu_seconds)
                    return reply
            _logger.warning("a subprocess died", extra={"exit_code": exit_code})
            if failure_causes.is_external_kill(exit_code):
                kills.append(child_exit)
            elif (crash_count := crash_count + 1) == _MAX_CRASH_COUNT:
                break
        else:
            if size := failure_causes.find_memory_shortage(kills[len(kills) // 2 :]):
                raise UnsupportedTaskError(failure_causes.describe_memory_shortage(size), size)
        cause = signal.strsignal(-exit_code) if exit_code < 0 else f"exit status {exit_code}"
        error_type = (
            TaskFailedError if crash_count == _MAX_CRASH_COUNT else SubprocessUnavailableError
        )
        raise error_type(f"its subprocess died repeatedly ({cause})")

    async def _run_subprocess(
        self, subprocess: _Subprocess, task_file: IO[bytes], marker: bytes
    ) -> ChildExit:
        if (server := self._server) is None:
            raise SubprocessUnavailableError("the compiler process is starting")
        try:
            subprocess.has_priority_group = subprocess.account.is_urgent
            marker = URGENT_MARKER if subprocess.has_priority_group else marker
            socket.send_fds(server.control, [marker], [task_file.fileno()])
        except OSError as error:
            raise SubprocessUnavailableError(
                f"cannot reach the compiler process: {error}"
            ) from error
        server.starting.append(subprocess)
        try:
            return await subprocess.exit
        finally:
            subprocess.account.pid = None
            if subprocess.pid in server.running:
                subprocess.kill()

    async def _run_server(self) -> None:
        server = supervisor.open_task_server(self._module_name, self._cache_directory)
        async with server as (process, control):
            self._has_started |= await self._read_events(control, process.pid)
        exit_code = process.returncode
        if exit_code not in (-signal.SIGKILL, -signal.SIGTERM) and not self._has_started:
            raise QpunetError(f"the compiler process exited with status {exit_code}")
        _logger.warning("restarting the fork server", extra={"exit_code": exit_code})

    async def _read_events(self, control: socket.socket, server_pid: int) -> bool:
        """Follow one fork server until it exits. Return whether it ever became ready."""
        loop = asyncio.get_running_loop()
        control.setblocking(False)
        if not await loop.sock_recv(control, 64):
            return False
        self._server = server = _ForkServer(
            control, _Subprocess(loop.create_future(), pid=server_pid)
        )
        monitor = asyncio.create_task(self._monitor_subprocesses(server))
        try:
            with contextlib.suppress(ConnectionError):
                while packet := await loop.sock_recv(control, 256):
                    _handle_event(server, *json.loads(packet))
        finally:
            self._server = None
            monitor.cancel()
            for subprocess in (*server.starting, *server.running.values()):
                subprocess.kill(SubprocessUnavailableError("the compiler process exited"))
        return True

    async def _monitor_subprocesses(self, server: _ForkServer) -> None:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_S)
            subprocesses = list(server.running.values())
            if server.starting or subprocesses:
                with contextlib.suppress(psutil.Error):
                    server.process.kill_if_paused()
                    for subprocess in subprocesses:
                        subprocess.kill_if_paused()
                        self._enforce_limits(subprocess, subprocesses)
            if (
                len(subprocesses) > 1
                and get_available_memory_fraction() < _MIN_AVAILABLE_MEMORY_FRACTION
            ):
                subprocesses[-1].kill(SubprocessUnavailableError("the machine is out of memory"))

    def _enforce_limits(self, subprocess: _Subprocess, subprocesses: list[_Subprocess]) -> None:
        """Most long tasks lose priority, so that agents and short tasks get a core at once."""
        process = psutil.Process(subprocess.pid)
        subprocess.update_cpu_time(sum(process.cpu_times()[:2]))
        max_seconds = max(_SHORT_TASK_SECONDS, subprocess.account.priority_seconds)
        if subprocess.keeps_priority is None and subprocess.cpu_seconds > max_seconds:
            if sum(bool(other.keeps_priority) for other in subprocesses) < self._max_urgent_count:
                subprocess.keeps_priority = True
            else:
                subprocess.lower_priority()
        if subprocess.has_priority_group and subprocess.keeps_priority is False:
            subprocess.lower_group_priority()
        if (memory_bytes := process.memory_info().rss) > self._memory_limit_bytes:
            limit = f"{self._memory_limit_bytes / 2**20:,.0f} MiB"
            message = f"it needs more than the memory limit of {limit}"
            subprocess.kill(UnsupportedTaskError(message, memory_bytes))


def _handle_event(server: _ForkServer, pid: int, child_exit: list[int] | None) -> None:
    if child_exit is None:
        server.running[pid] = subprocess = server.starting.popleft()
        subprocess.pid = pid
        if subprocess.exit.cancelled():
            subprocess.kill()
            return
        subprocess.account.pid = pid
        if not subprocess.account.is_urgent:
            subprocess.lower_priority()
        return
    subprocess = server.running.pop(pid)
    subprocess.account.pid = None  # Its ID is free for any other process.
    if not subprocess.exit.done():
        subprocess.exit.set_result(ChildExit(*child_exit))
