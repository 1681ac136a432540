"""The workers' fork server: it loads the compiler once, then forks a process for each task.

A fork starts in milliseconds with every kernel loaded, and can be killed to cancel its task.

The control socket carries one packet per event. The agent sends a memory file with a task. The
server sends `null` once it is ready, `[pid, null]` for each task in order, and `[pid, exit_code]`.
"""

import contextlib
import gc
import json
import os
import select
import signal
import socket
import sys
import time
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec

from qpunet.cluster import worker_operations
from qpunet.cluster.worker_tasks import URGENT_MARKER, Failure, Reply, Task
from qpunet.errors import InvalidInputError, QpunetError, RefusalError
from qpunet.processes import exit_with_parent


def _run_task(task: Task) -> Reply:
    try:
        return Reply(worker_operations.run_task(task), time.process_time())
    except (RefusalError, InvalidInputError) as error:
        failure = Failure("refusal", str(error))
    except QpunetError as error:
        failure = Failure("error", str(error))
    except OSError as error:
        failure = Failure("host", str(error))
    except Exception as error:
        traceback.print_exc()
        failure = Failure("error", f"{type(error).__name__}: {error}")
    return Reply(failure, time.process_time())


def _run_worker(task_descriptor: int, server_pid: int, is_urgent: bool) -> NoReturn:
    try:
        exit_with_parent(server_pid)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        if is_urgent:
            os.setsid()
        with open(task_descriptor, "r+b") as file:
            reply = _run_task(msgspec.msgpack.decode(file.read(), type=Task))
            file.seek(0)
            file.write(msgspec.msgpack.encode(reply))
            file.truncate()
        os._exit(0)
    finally:
        os._exit(1)


def _report_exits(control: socket.socket) -> None:
    with contextlib.suppress(ChildProcessError):
        while (exited := os.waitpid(-1, os.WNOHANG))[0]:
            control.send(json.dumps([exited[0], os.waitstatus_to_exitcode(exited[1])]).encode())


def serve_tasks(control: socket.socket) -> None:
    """Fork a worker for each task on `control`, until the agent closes it."""
    signal_reader, signal_writer = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(signal_writer)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    server_pid = os.getpid()
    control.send(b"null")
    while True:
        if signal_reader in select.select([control.fileno(), signal_reader], [], [])[0]:
            os.read(signal_reader, 4096)
            _report_exits(control)
            continue
        marker, descriptors, _, _ = socket.recv_fds(control, 1, 1)
        if not descriptors:
            return
        if (pid := os.fork()) == 0:
            control.close()
            _run_worker(descriptors[0], server_pid, marker == URGENT_MARKER)
        os.close(descriptors[0])
        control.send(json.dumps([pid, None]).encode())


if __name__ == "__main__":
    exit_with_parent(int(sys.argv[2]))
    worker_operations.load_kernels(Path(sys.argv[1]))
    gc.freeze()
    serve_tasks(socket.socket(fileno=sys.stdin.fileno()))
