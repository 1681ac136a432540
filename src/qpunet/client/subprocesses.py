"""Subprocesses that end with their parent and, unlike multiprocessing's, need no main guard."""

import contextlib
import os
import signal
from collections.abc import Callable, Sequence
from concurrent.futures import as_completed
from typing import TypeVar

import loky

from qpunet.analysis.progress import track_items
from qpunet.errors import QpunetError
from qpunet.processes.linux import SINGLE_THREAD_ENVIRONMENT, exit_with_parent
from qpunet.resource_limits import append_limits

_Result = TypeVar("_Result")
# loky would take a large circuit after a small one for a leak, and restart the subprocess.
_ENVIRONMENT = SINGLE_THREAD_ENVIRONMENT | {"LOKY_MAX_MEMORY_LEAK_SIZE": "1e15"}


def _initialize_subprocess(parent_pid: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    exit_with_parent(parent_pid)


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
    process_count = min(process_count or loky.cpu_count(), len(tasks))
    if process_count == 1:
        return [
            task() for task in track_items(tasks, len(tasks), activity, is_enabled=show_progress)
        ]
    executor = loky.ProcessPoolExecutor(
        process_count,
        initializer=_initialize_subprocess,
        initargs=(os.getpid(),),
        env=_ENVIRONMENT,
    )
    try:
        futures = [executor.submit(task) for task in tasks]
        finished = track_items(
            as_completed(futures), len(tasks), activity, is_enabled=show_progress
        )
        with contextlib.closing(finished):
            for future in finished:
                future.result()
        executor.shutdown()  # Killed subprocesses can leave semaphores behind, which loky warns of.
        return [future.result() for future in futures]
    except loky.BrokenProcessPool as error:
        cause = f"one of {process_count} subprocesses died; if memory ran out, use fewer"
        raise QpunetError(append_limits(cause)) from error
    finally:
        executor.shutdown(kill_workers=True)
