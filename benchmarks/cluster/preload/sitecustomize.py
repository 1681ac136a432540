"""Gives the agents of `many_workers` a simulated executor. Its audits confirm their workers."""

import os
import sys

if "qpunet.host.main" in sys.orig_argv:
    from benchmarks.cluster.simulated_machines import simulate_host_executor

    simulate_host_executor(os.environ["SIMULATION_DIRECTORY"])
