"""Subprocesses that end with their parent and, unlike multiprocessing's, need no main guard."""

import contextlib
import os
from collections.abc import Callable, Sequence
from concurrent.futures import BrokenExecutor
from multiprocessing import Pipe
from subprocess import Popen
from typing import TypeVar

from qpunet.analysis.progress import track_items
from qpunet.errors import QpunetError
from qpunet.processes.linux import SINGLE_THREAD_ENVIRONMENT
from qpunet.processes.resources import count_cores
from qpunet.processes.supervisor import build_module_command
from qpunet.resource_limits import append_limits

_Result = TypeVar("_Result")


def run_in_subprocesses(
    tasks: Sequence[Callable[[], _Result]],
    activity: str,
    *,
    process_count: int | None,
    show_progress: bool,
) -> list[_Result]:
    """Return the results of `tasks` in order, or raise the first exception of one.

    Args:
        activity: the label of the progress bar.
        process_count: by default, one per core. With 1, the tasks run in this process.
    """
    process_count = min(process_count or count_cores(), len(tasks))
    if process_count <= 1:
        return [
            task() for task in track_items(tasks, len(tasks), activity, is_enabled=show_progress)
        ]
    command = build_module_command("qpunet.processes.pool_server", os.getpid(), process_count)
    connection, server_end = Pipe()
    with server_end:  # In its own session the server gets no Ctrl-C from the terminal.
        environment = os.environ | SINGLE_THREAD_ENVIRONMENT
        server = Popen(command, stdin=server_end.fileno(), env=environment, start_new_session=True)
    try:
        connection.send(list(tasks))
        replies = (connection.recv() for _ in tasks)
        finished = track_items(replies, len(tasks), activity, is_enabled=show_progress)
        results = {}
        with contextlib.closing(finished):
            for index, result, exception in finished:
                if exception:
                    raise exception
                results[index] = result
        return [results[index] for index in range(len(tasks))]
    except (BrokenExecutor, ConnectionError, EOFError) as error:
        cause = f"one of {process_count} subprocesses died; if memory ran out, use fewer"
        raise QpunetError(append_limits(cause)) from error
    finally:
        server.kill()
        server.wait()
        connection.close()
