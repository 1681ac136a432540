"""Fills the plan cache on the cores that a starting local cluster leaves idle.

The cluster then reads each entry, or waits for its lock. It also reports any error itself.
"""

from __future__ import annotations

import contextlib
import functools
import json
import subprocess
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

from qpunet.client.subprocesses import LazyFunction, Reply, TaskSender, open_pool
from qpunet.support.paths import get_plan_cache_directory
from qpunet.support.processes.resources import count_cores

if TYPE_CHECKING:
    from qpunet.spec.submission import Submission

_TASK_MODULE = "qpunet.client.plan_tasks"
_BUSY_CORE_COUNT = 10
"""The client, and the agent and the two fork servers of each of three hosts, are importing."""
_MAX_CONFIGURATION_COUNT = 64


@contextlib.contextmanager
def open_search_pool(*, is_enabled: bool) -> Iterator[Callable[[Submission], Iterator[Reply]]]:
    """Load the compiler in a subprocess, and yield the function that starts a sweep's searches."""
    if is_enabled and count_cores() > _BUSY_CORE_COUNT:
        with open_pool(_TASK_MODULE, stderr=subprocess.DEVNULL) as send_tasks:
            yield functools.partial(_start_searches, send_tasks)
    else:
        yield lambda _: iter(())


def _start_searches(send_tasks: TaskSender, submission: Submission) -> Iterator[Reply]:
    """Start each distinct search of the first configurations."""
    from qpunet.spec.search_keys import compute_search_key

    configurations = {
        compute_search_key(json.loads(item.model_dump_json())): item
        for item in submission.configurations[:_MAX_CONFIGURATION_COUNT]
        if not item.plan.file
    }
    search = LazyFunction(f"{_TASK_MODULE}:search_small_circuit")
    tasks = [
        functools.partial(search, x, submission.get_circuit_text(x), get_plan_cache_directory())
        for x in list(configurations.values())[: count_cores() - _BUSY_CORE_COUNT]
    ]
    return send_tasks(tasks, max(len(tasks), 1))
