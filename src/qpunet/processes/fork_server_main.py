"""Starts a fork server. Usage: `python -m qpunet.processes.fork_server_main PARENT_PID MODULE ...`.

Its imports are slow, and it must already end with its parent meanwhile. Then the module's `main`
runs.
"""

import importlib
import sys

from qpunet.processes.interpreter import exit_without_teardown, freeze_imports
from qpunet.processes.linux import exit_with_parent

if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    del sys.argv[:2]
    with freeze_imports():
        module = importlib.import_module(sys.argv[0])
    module.main()
    exit_without_teardown()
