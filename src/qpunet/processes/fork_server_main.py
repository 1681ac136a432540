"""Starts a fork server. Usage: `python -m qpunet.processes.fork_server_main PARENT_PID MODULE ...`.

Its imports take seconds, in which it must already end with its parent. They create little garbage,
so the collector is off meanwhile. Then the module's `main` runs.
"""

import gc
import importlib
import sys

from qpunet.processes.linux import exit_with_parent

if __name__ == "__main__":
    exit_with_parent(int(sys.argv[1]))
    gc.disable()
    del sys.argv[:2]
    module = importlib.import_module(sys.argv[0])
    gc.freeze()
    gc.enable()
    module.main()
