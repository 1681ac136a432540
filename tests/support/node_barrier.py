"""A barrier that blocks a node inside a task, when it opens a program for the first time."""

import os
import sys
import time
from pathlib import Path

from tests.support.barriers import Barrier


class NodeBarrier(Barrier):
    """It extends the site module of the `Barriers` in `site_directory`."""

    def __init__(self, site_directory):
        super().__init__(Path(site_directory, "node"))

    def extend_site_module(self):
        directory = self._directory.parent
        with (directory / "sitecustomize.py").open("a") as file:
            file.write(f"import {__name__}\n{__name__}.NodeBarrier('{directory}').add_hook()\n")

    def add_hook(self):
        if "qpunet.compute.nodes.fork_server" in sys.orig_argv:
            os.register_at_fork(after_in_child=lambda: sys.addaudithook(self._block_task))

    def _block_task(self, event, arguments):
        if event == "open" and str(arguments[0]).endswith(".bin"):
            while not self.try_pass():
                time.sleep(0.05)
