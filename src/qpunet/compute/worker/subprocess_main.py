"""The subprocesses' fork server: it loads the compiler once, then forks a process for each task.

A fork starts in milliseconds with every kernel loaded, and can be killed to cancel its task.

The control socket carries one packet per event. The agent sends a memory file with a task. The
server sends `null` once it is ready, `[pid, null]` for each task in order, and `[pid, ChildExit]`.
"""

import asyncio
import contextlib
import json
import os
import socket
import sys
import time
import traceback
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path

import msgspec

from qpunet.compute.worker import subprocess_operations
from qpunet.compute.worker.subprocess_tasks import (
    ESTIMATE_MARKER,
    URGENT_MARKER,
    Failure,
    SubprocessReply,
    Task,
)
from qpunet.simulation.estimation import model_file
from qpunet.support.errors import InvalidInputError, QpunetError, RefusalError
from qpunet.support.processes.failure_causes import LOCAL_ERRORS
from qpunet.support.processes.fork_server import fork_child, run_fork_server
from qpunet.support.processes.supervisor import ChildExit, ChildReaper

TaskHandler = Callable[[bytes], msgspec.Struct]
"""Returns the result of an encoded task."""


def _get_cpu_seconds() -> float:
    times = os.times()
    return time.process_time() + times.children_user + times.children_system


def _run_task(handle_task: TaskHandler, task: bytes) -> SubprocessReply[msgspec.Struct]:
    try:
        return SubprocessReply(handle_task(task), _get_cpu_seconds())
    except (RefusalError, InvalidInputError) as error:
        failure = Failure("refusal", str(error))
    except LOCAL_ERRORS as error:
        failure = Failure("host", str(error), getattr(error, "errno", None))
    except QpunetError as error:
        failure = Failure("error", str(error))
    except MemoryError as error:
        failure = Failure("memory", f"MemoryError: {error}")
    except Exception as error:
        traceback.print_exc()
        failure = Failure("error", f"{type(error).__name__}: {error}")
    return SubprocessReply(failure, _get_cpu_seconds())


def _run_subprocess(
    handle_task: TaskHandler, control: socket.socket, task_descriptor: int, is_urgent: bool
) -> None:
    control.close()
    if is_urgent:
        os.setsid()
    with open(task_descriptor, "r+b") as file:
        reply = _run_task(handle_task, file.read())
        file.seek(0)
        file.write(msgspec.msgpack.encode(reply))
        file.truncate()


async def _serve_tasks(
    handle_task: TaskHandler, control: socket.socket, reaper: ChildReaper
) -> None:
    """Fork a subprocess for each task on `control`, until the agent closes it."""
    closed_event = asyncio.Event()

    def report_exit(pid: int, child_exit: asyncio.Future[ChildExit]) -> None:
        with contextlib.suppress(ConnectionError):
            control.send(json.dumps([pid, child_exit.result()]).encode())

    @cache
    def load_estimation_kernels() -> None:
        """A child loads them first, because compiling them here would block every task."""

        def load_from_cache(child_exit: asyncio.Future[ChildExit]) -> None:
            if child_exit.result().exit_code == 0:
                with contextlib.suppress(OSError):  # Each run can still load them itself.
                    model_file.load_kernels()

        reaper.watch_child(fork_child(model_file.load_kernels)).add_done_callback(load_from_cache)

    def start_subprocess() -> None:
        try:
            marker, descriptors, _, _ = socket.recv_fds(control, 1, 1)
            if not descriptors:
                closed_event.set()
                return
            pid = fork_child(
                partial(
                    _run_subprocess, handle_task, control, descriptors[0], marker == URGENT_MARKER
                )
            )
            os.close(descriptors[0])
            reaper.watch_child(pid).add_done_callback(partial(report_exit, pid))
            control.send(json.dumps([pid, None]).encode())
            if marker == ESTIMATE_MARKER:
                load_estimation_kernels()
        except OSError as error:
            # The agent matches PIDs to tasks by their order, so no task may be skipped.
            sys.exit(f"cannot start a subprocess: {error}")

    asyncio.get_running_loop().add_reader(control, start_subprocess)
    control.send(b"null")
    await closed_event.wait()


def run_task_server(handle_task: TaskHandler) -> None:
    """Run the fork server with the arguments that `SubprocessPool` gives to its module."""
    subprocess_operations.load_kernels(Path(sys.argv[1]))
    run_fork_server(partial(_serve_tasks, handle_task, socket.socket(fileno=sys.stdin.fileno())))


def _handle_task(encoded_task: bytes) -> msgspec.Struct:
    return subprocess_operations.run_task(msgspec.msgpack.decode(encoded_task, type=Task))


def main() -> None:
    run_task_server(_handle_task)
