"""Subprocesses that end with their parent and, unlike multiprocessing's, need no main guard."""

import contextlib
import os
import pkgutil
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor
from dataclasses import dataclass
from multiprocessing import Pipe
from subprocess import Popen
from typing import Any, TypeVar

from qpunet.support.errors import QpunetError
from qpunet.support.processes.linux import COMPILER_ENVIRONMENT
from qpunet.support.processes.resources import count_cores
from qpunet.support.processes.supervisor import build_fork_server_command
from qpunet.support.resource_limits import append_limits

_Result = TypeVar("_Result")

Reply = tuple[int, Any, BaseException | None]
"""A task's index, and its result or its exception."""
TaskSender = Callable[[Sequence[Callable[[], object]], int], Iterator[Reply]]
"""Starts tasks on a number of processes, and returns their replies as they finish."""


@dataclass(frozen=True)
class LazyFunction:
    """The function with the `name` "module:function". Only the process that runs it imports it."""

    name: str

    def __call__(self, *args: object, **kwargs: object) -> Any:
        return pkgutil.resolve_name(self.name)(*args, **kwargs)

    def __reduce__(self) -> tuple[object, ...]:
        return pkgutil.resolve_name, (self.name,)


@contextlib.contextmanager
def open_pool(*module_names: str, stderr: int | None = None) -> Iterator[TaskSender]:
    """Start a server that imports `module_names`, and runs one list of tasks during the block."""

    def send_tasks(tasks: Sequence[Callable[[], object]], process_count: int) -> Iterator[Reply]:
        with contextlib.suppress(ConnectionError):  # Reading a reply raises then.
            connection.send((list(tasks), process_count))
        return (connection.recv() for _ in tasks)

    command = build_fork_server_command("qpunet.support.processes.pool_server", *module_names)
    connection, server_end = Pipe()
    with server_end:  # In its own session the server gets no Ctrl-C from the terminal.
        environment = os.environ | COMPILER_ENVIRONMENT
        server = Popen(
            command,
            stdin=server_end.fileno(),
            stderr=stderr,
            env=environment,
            start_new_session=True,
        )
    try:
        yield send_tasks
    finally:
        server.kill()
        server.wait()
        connection.close()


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
    from qpunet.analysis.progress import track_items

    process_count = min(process_count or count_cores(), len(tasks))
    if process_count <= 1:
        return [
            task() for task in track_items(tasks, len(tasks), activity, is_enabled=show_progress)
        ]
    try:
        results = {}
        with open_pool() as send_tasks:
            replies = send_tasks(tasks, process_count)
            finished = track_items(replies, len(tasks), activity, is_enabled=show_progress)
            with contextlib.closing(finished):
                for index, result, exception in finished:
                    if exception:
                        raise exception
                    results[index] = result
        return [results[index] for index in range(len(tasks))]
    except (BrokenExecutor, ConnectionError, EOFError) as error:
        cause = f"one of {process_count} subprocesses died; if memory ran out, use fewer"
        raise QpunetError(append_limits(cause)) from error
