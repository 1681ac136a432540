"""Starts a fork server. Its command line arguments are `PARENT_PID MODULE ...`.

Its imports are slow, and it must already end with its parent meanwhile. Then the module's `main`
runs.
"""

import importlib
import sys

from qpunet.support.processes.interpreter import exit_without_teardown, freeze_imports
from qpunet.support.processes.linux import exit_with_parent

if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    del sys.argv[:2]
    with freeze_imports():
        module = importlib.import_module(sys.argv[0])
    module.main()
    exit_without_teardown()
