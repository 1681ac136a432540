"""A fork server for a user's process, which cannot fork because it may have threads.

Usage: `python -m qpunet.processes.pool_server PARENT_PID PROCESS_COUNT`. Standard input is a
`Connection` to the parent, which sends a list of callables. For each one the server replies with
`(index, result, exception)`. Their modules are imported once, before the fork.
"""

import multiprocessing
import os
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing.connection import Connection

from qpunet.errors import QpunetError
from qpunet.processes.linux import exit_with_parent


def main() -> None:
    exit_with_parent(int(sys.argv[1]))
    parent: Connection[object, list[Callable[[], object]]] = Connection(os.dup(0))
    tasks = parent.recv()
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(int(sys.argv[2]), context, exit_with_parent, (os.getpid(),)) as pool:
        indices = {pool.submit(task): index for index, task in enumerate(tasks)}
        for future in as_completed(indices):
            if (error := future.exception()) and not isinstance(error, QpunetError):
                error.add_note(str(error.__cause__))  # Pickling drops the traceback.
            parent.send((indices.pop(future), None if error else future.result(), error))


if __name__ == "__main__":
    main()
