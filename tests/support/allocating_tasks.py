"""A fork server for a `SubprocessPool`, whose tasks only hold memory."""

import os
import signal
import time

import msgspec


class Allocation(msgspec.Struct, frozen=True, tag=True):
    """Holds `size_bytes` for as long as the file `hold_path` exists. It is its own result."""

    size_bytes: int
    hold_path: str = ""
    is_killed: bool = False


def handle_task(encoded_task):
    task = msgspec.msgpack.decode(encoded_task, type=Allocation)
    _content = b"x" * task.size_bytes
    while os.path.exists(task.hold_path):
        time.sleep(0.01)
    if task.is_killed:
        os.kill(os.getpid(), signal.SIGKILL)
    return task


def main():
    from qpunet.compute.worker import subprocess_main

    subprocess_main.subprocess_operations.load_kernels = lambda _: None
    subprocess_main.run_task_server(handle_task)
