"""Real worker processes for tests."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil

from tests.support.cluster import wait_until


class RunningWorker:
    """`qpunet worker` inside a `with` block.

    Args:
        site_module: source code that each of its Python processes runs first.
    """

    def __init__(self, worker_file, *options, site_module=None, environment=None):
        self.directory = Path(tempfile.mkdtemp(prefix="worker-", dir=worker_file.parent))
        self.cache_directory = worker_file.parent / "worker-cache"
        environment = os.environ | (environment or {})
        if site_module:
            (self.directory / "sitecustomize.py").write_text(site_module)
            environment["PYTHONPATH"] = str(self.directory)
        arguments = [worker_file, "--cores", 1, "--cache-dir", self.cache_directory, *options]
        with (self.directory / "log").open("wb") as log:
            self.process = subprocess.Popen(
                [sys.executable, "-m", "qpunet", "worker", *map(str, arguments)],
                stdout=log,
                stderr=log,
                env=environment,
            )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.kill()
        self.process.wait()
        print(self.read_log())

    def read_log(self):
        return (self.directory / "log").read_text()

    def find_row(self, client):
        """Return this worker's row of the cluster's status, or None."""
        assert self.process.poll() is None, self.read_log()
        rows = client.get_cluster_status()["workers"]
        return next((row for row in rows if row["name"].endswith(f":{self.process.pid}")), None)

    def wait_until_connected(self, client):
        return wait_until(lambda: self.find_row(client), timeout=600)

    def wait_until_busy(self, client):
        wait_until(lambda: (self.find_row(client) or {}).get("lease_count"), timeout=600)

    def list_process_tree(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.process.pid)
            return [process, *process.children(recursive=True)]
        return []
