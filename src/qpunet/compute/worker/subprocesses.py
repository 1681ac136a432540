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
from collections.abc import Hashable
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

import msgspec
import psutil

from qpunet.compute.nodes.busy_clock import MAX_CHARGED_SLEEP_S
from qpunet.compute.worker.memory_admission import SMALL_TASK_BYTES, MemoryAdmission, MemoryClaim
from qpunet.compute.worker.size_history import SizeHistory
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
from qpunet.support.processes.linux import create_memory_file, measure_anonymous_bytes
from qpunet.support.processes.supervisor import ChildExit

_logger = logging.getLogger(__name__)

_CHECK_INTERVAL_S, _MEMORY_CHECK_INTERVAL_S = 0.5, 0.1
_MAX_PAUSED_CHECKS = 4
_SHORT_TASK_SECONDS = 1.0
_BACKGROUND_NICENESS = 3
_BACKGROUND_GROUP_NICENESS = 10
"""Gives a scheduling group of one process about the weight of one node in the nodes' group."""

_WRITE_CHUNK_BYTES = 4 << 20
_MAX_CRASH_COUNT = 3
_MAX_KILL_COUNT = 10

_GROWTH_FACTOR = 1.5
"""A task that was stopped for its memory is expected to need this multiple of it."""


class SubprocessUnavailableError(UnavailableError):
    """This machine cannot run the task now. The task itself may be fine."""

    def __init__(self, message: str, error_number: int | None = None) -> None:
        super().__init__(message)
        self.errno = error_number


class _EvictedError(Exception):
    """The subprocess was killed to make room for others."""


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
    claim: MemoryClaim = field(default_factory=lambda: MemoryClaim(0, False))
    peak_bytes: int = 0
    cpu_seconds: float = 0.0
    is_estimate: bool = False
    keeps_priority: bool | None = None
    has_priority_group: bool = False
    pid: int | None = None
    paused_check_count: int = 0
    sleep_s: float = 0.0
    """Since its CPU time last grew."""

    def update_cpu_time(self, cpu_seconds: float) -> None:
        self.account.seconds += cpu_seconds - self.cpu_seconds
        self.cpu_seconds = self.claim.cpu_seconds = cpu_seconds

    def measure_cpu_time(self, interval_s: float = 0.0) -> None:
        """Include its ended children, and an estimate's ended waits in the last `interval_s`.

        A plug-in that waits for another program withholds a core as if it computed.
        """
        process = psutil.Process(self.pid)
        seconds = sum(process.cpu_times()[:4]) - self.cpu_seconds
        self.update_cpu_time(self.cpu_seconds + seconds)
        if self.is_estimate and process.status() == psutil.STATUS_SLEEPING:
            self.sleep_s += interval_s
        if seconds > 1e-6:
            self.account.seconds += max(min(self.sleep_s, MAX_CHARGED_SLEEP_S) - seconds, 0.0)
            self.sleep_s = 0.0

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
        memory_limit_bytes: of one task. `admission` bounds all of them together.
        max_urgent_count: how many long tasks may run at the agent's priority.
    """

    def __init__(
        self,
        module_name: str,
        cache_directory: Path,
        memory_limit_bytes: int,
        max_urgent_count: int,
        admission: MemoryAdmission,
    ) -> None:
        self._admission = admission
        self._peak_sizes = SizeHistory()
        self._module_name = module_name
        self._max_urgent_count = max_urgent_count
        self._cache_directory = cache_directory
        self._memory_limit_bytes = memory_limit_bytes
        self._server: _ForkServer | None = None
        self._has_started = False

    @property
    def is_ready(self) -> bool:
        """Whether the fork server accepts tasks."""
        return self._server is not None

    async def serve(self) -> None:
        """Keep a fork server running until cancelled. Raises if the first one fails to start."""
        await supervisor.supervise_process(
            self._run_server, delay_s=supervisor.FORK_SERVER_RESTART_DELAY_S
        )

    async def run(
        self,
        task: msgspec.Struct,
        result_type: type[AnyResult],
        account: CpuAccount | None = None,
        size_key: Hashable = None,
    ) -> AnyResult:
        """Return the result of `task`, and charge `account`. Cancellation kills the subprocess.

        Args:
            account: without one, a client waits for the task, which starts at once.
            size_key: equal for tasks that need about equal memory.

        Raises:
            RefusalError: the task's input is invalid or cannot run as specified.
            TaskFailedError: it raised or kept crashing.
            UnsupportedTaskError: it exceeded the memory limit, or was always killed at one size.
            SubprocessUnavailableError: it may succeed later or on another host.
        """
        match await self._run_until_reply(task, result_type, account, size_key):
            case SubprocessReply(Failure("refusal", message)):
                raise RefusalError(message)
            case SubprocessReply(Failure("host", message, error_number)):
                raise SubprocessUnavailableError(message, error_number)
            case SubprocessReply(Failure("memory", message)):
                raise UnsupportedTaskError(message, required_memory_bytes=1)
            case SubprocessReply(Failure(_, message)):
                raise TaskFailedError(message)
            case reply:
                assert isinstance(reply.result, result_type)
                return reply.result

    async def _run_until_reply(
        self, task: msgspec.Struct, result_type: Any, account: CpuAccount | None, size_key: Hashable
    ) -> SubprocessReply[Any]:
        crash_count, kills, may_wait = 0, list[ChildExit](), account is not None
        account = account or CpuAccount()
        claim = MemoryClaim(
            self._peak_sizes.get_size(size_key, SMALL_TASK_BYTES), account.is_urgent
        )
        while crash_count < _MAX_CRASH_COUNT and len(kills) < _MAX_KILL_COUNT:
            subprocess = _Subprocess(asyncio.get_running_loop().create_future(), account, claim)
            try:
                async with self._admission.admit(claim, may_wait=may_wait):
                    outcome = await self._run_attempt(subprocess, task, result_type)
            except _EvictedError:
                size = int(_GROWTH_FACTOR * subprocess.peak_bytes)
                claim.expected_bytes, may_wait = max(claim.expected_bytes, size), True
                self._record_peak(size_key, size)
                continue
            if not isinstance(outcome, ChildExit):
                self._record_peak(size_key, subprocess.peak_bytes)
                return outcome
            _logger.warning("a subprocess died", extra={"exit_code": outcome.exit_code})
            if not failure_causes.is_external_kill(outcome.exit_code):
                crash_count += 1
                continue
            kills.append(outcome)
            if failure_causes.find_memory_shortage(kills):  # Other tasks may be the cause.
                claim.expected_bytes = max(self._admission.budget_bytes, 2 * SMALL_TASK_BYTES)
        assert isinstance(outcome, ChildExit)
        code = outcome.exit_code
        cause = signal.strsignal(-code) if code < 0 else f"exit status {code}"
        if crash_count == _MAX_CRASH_COUNT:
            raise TaskFailedError(f"its subprocess died repeatedly ({cause})")
        if size := failure_causes.find_memory_shortage(kills[len(kills) // 2 :]):
            raise UnsupportedTaskError(failure_causes.describe_memory_shortage(size), size)
        raise SubprocessUnavailableError(f"its subprocess died repeatedly ({cause})")

    def _record_peak(self, size_key: Hashable, size_bytes: int) -> None:
        if size_key is not None:
            self._peak_sizes.record_size(size_key, size_bytes)

    async def _run_attempt(
        self, subprocess: _Subprocess, task: msgspec.Struct, result_type: Any
    ) -> SubprocessReply[Any] | ChildExit:
        subprocess.is_estimate = isinstance(task, EstimateTask)
        marker = ESTIMATE_MARKER if subprocess.is_estimate else b"."
        with open(create_memory_file("task"), "r+b") as file:
            await _write_task(file, task)
            file.seek(0)
            if (child_exit := await self._run_subprocess(subprocess, file, marker)).exit_code:
                return child_exit
            content = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
        reply = msgspec.msgpack.decode(content, type=SubprocessReply[result_type])
        subprocess.update_cpu_time(reply.cpu_seconds)
        return reply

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
                with contextlib.suppress(psutil.Error):  # Cancelling must not make a task free.
                    subprocess.measure_cpu_time()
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
            for _ in range(round(_CHECK_INTERVAL_S / _MEMORY_CHECK_INTERVAL_S)):
                await asyncio.sleep(_MEMORY_CHECK_INTERVAL_S)
                if server.running:
                    self._check_memory(server)
            subprocesses = list(server.running.values())
            if server.starting or subprocesses:
                with contextlib.suppress(psutil.Error):
                    server.process.kill_if_paused()
                    for subprocess in subprocesses:
                        subprocess.kill_if_paused()
                        self._enforce_limits(subprocess, subprocesses)

    def _check_memory(self, server: _ForkServer) -> None:
        inherited_bytes = measure_anonymous_bytes(server.process.pid)
        for pid, subprocess in server.running.items():
            subprocess.claim.used_bytes = max(measure_anonymous_bytes(pid) - inherited_bytes, 0)
            subprocess.peak_bytes = max(subprocess.peak_bytes, subprocess.claim.used_bytes)
        if victim := self._admission.choose_victim():
            _logger.info("stopping a subprocess until there is memory for it")
            for subprocess in server.running.values():
                if subprocess.claim is victim:
                    subprocess.kill(_EvictedError())
        self._admission.admit_waiting()

    def _enforce_limits(self, subprocess: _Subprocess, subprocesses: list[_Subprocess]) -> None:
        """Most long tasks lose priority, so that agents and short tasks get a core at once."""
        process = psutil.Process(subprocess.pid)
        subprocess.measure_cpu_time(_CHECK_INTERVAL_S)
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


async def _write_task(file: IO[bytes], task: msgspec.Struct) -> None:
    """Write in chunks, since a submission may have 256 MiB."""
    content = memoryview(msgspec.msgpack.encode(task))
    for start in range(0, len(content), _WRITE_CHUNK_BYTES):
        if start:
            await asyncio.sleep(0)
        file.write(content[start : start + _WRITE_CHUNK_BYTES])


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
