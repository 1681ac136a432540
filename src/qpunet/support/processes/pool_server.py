"""A fork server for a user's process, which cannot fork because it may have threads.

Its arguments are modules to import at once. Standard input is a
`Connection` to the parent, which sends callables and a process count. For each callable the server
replies with `(index, result, exception)`. Their modules are imported once, before the fork.
"""

import importlib
import multiprocessing
import os
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from multiprocessing.connection import Connection

from qpunet.support.errors import QpunetError
from qpunet.support.processes.interpreter import freeze_imports
from qpunet.support.processes.linux import exit_with_parent


def main() -> None:
    parent: Connection[object, tuple[list[Callable[[], object]], int]] = Connection(os.dup(0))
    with freeze_imports():
        for module_name in sys.argv[1:]:
            importlib.import_module(module_name)
        tasks, process_count = parent.recv()
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, exit_with_parent, (os.getpid(),)) as pool:
        indices = {pool.submit(task): index for index, task in enumerate(tasks)}
        for future in as_completed(indices):
            if (error := future.exception()) and not isinstance(error, QpunetError):
                error.add_note(str(error.__cause__))  # Pickling drops the traceback.
            parent.send((indices.pop(future), None if error else future.result(), error))
