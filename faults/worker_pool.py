"""The `qpunet worker` processes of a cluster under test."""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

import psutil

from faults.deployment import Deployment, kill_processes, list_process_tree
from faults.liveness import wait_until
from qpunet import Client
from qpunet.spec.aliases import AuditMode

_FILE_LIFETIME = "1000d"
"""Longer than the largest jump of a host's clock."""


@dataclass(eq=False)
class Worker:
    """One process. `address` is that of its machine if the deployment has a network."""

    process: "subprocess.Popen[bytes]"
    worker_file: Path
    log_file: Path
    address: str
    hostname: str

    @property
    def name(self) -> str:
        return f"{self.hostname}:{self.process.pid}"

    def list_processes(self) -> list[psutil.Process]:
        """Return the worker, then its descendants."""
        is_running = self.process.poll() is None
        return list_process_tree(psutil.Process(self.process.pid)) if is_running else []

    def wait_for_exit(self, get_step_count: Callable[[], int] = lambda: 0) -> int:
        """Return the exit code. See `Deadline` for `get_step_count`."""
        wait_until(
            lambda: self.process.poll() is not None,
            f"worker {self.name} does not exit",
            get_step_count=get_step_count,
        )
        return self.process.returncode


class WorkerPool:
    """Workers that share one cache directory. Each has its own worker file."""

    def __init__(self, deployment: Deployment) -> None:
        self.workers: list[Worker] = []
        self._deployment = deployment
        self._indices = itertools.count()

    def add_worker(self) -> None:
        """Start a worker on a new machine, without waiting for it."""
        address = self._deployment.network.add_machine() if self._deployment.network else ""
        worker_file = self.create_worker_file("sample")
        has_own_name = self._deployment.has_worker_hostnames
        hostname = worker_file.stem if has_own_name else socket.gethostname()
        self.workers.append(self._start_process(worker_file, address, hostname, {}))

    def create_worker_file(self, audit: AuditMode) -> Path:
        """Return the path of a new worker file."""
        worker_file = self._deployment.directory / f"worker-{next(self._indices)}.toml"
        with Client(self._deployment.settings) as client:
            client.create_worker_file(worker_file, expires=_FILE_LIFETIME, audit=audit)
        return worker_file

    def restart_worker(self, worker: Worker) -> None:
        """Replace `worker`, which has exited."""
        self.workers.remove(worker)
        self.workers.append(
            self._start_process(worker.worker_file, worker.address, worker.hostname, {})
        )

    @contextlib.contextmanager
    def run_copy(self, worker: Worker, environment: Mapping[str, str]) -> Iterator[Worker]:
        """Run a second process with the file and the machine of `worker`, inside a `with` block."""
        copy = self._start_process(worker.worker_file, worker.address, worker.hostname, environment)
        yield copy
        kill_processes(copy.list_processes())
        copy.wait_for_exit()

    def read_lease_counts(self) -> dict[Worker, int]:
        """Return the number of leases of each connected worker."""
        rows = self._deployment.get_status()["workers"]
        counts = {row["name"]: row["lease_count"] for row in rows}
        return {worker: counts[worker.name] for worker in self.workers if worker.name in counts}

    def find_busy_worker(self) -> Worker:
        """Wait for a lease, and return the worker with the most."""
        counts: dict[Worker, int] = {}

        def poll_leases() -> bool:
            counts.update(self.read_lease_counts())
            return any(counts.values())

        wait_until(poll_leases, "no worker gets a lease")
        return max(counts, key=counts.__getitem__)

    def _start_process(
        self, worker_file: Path, address: str, hostname: str, environment: Mapping[str, str]
    ) -> Worker:
        deployment = self._deployment
        command = deployment.network.get_command_prefix(address) if deployment.network else []
        command += [sys.executable, "-m", "qpunet", "worker", str(worker_file), "--cores", "1"]
        command += ["--cache-dir", str(deployment.directory / "workers" / "cache")]
        log_file = deployment.directory / f"worker-{next(self._indices)}.log"
        with log_file.open("wb") as log:
            variables = {**os.environ, **deployment.environment, **environment}
            variables["FAULTS_HOSTNAME"] = hostname
            process = subprocess.Popen(command, stdout=log, stderr=log, env=variables)
        deployment.worker_processes.append(psutil.Process(process.pid))
        return Worker(process, worker_file, log_file, address, hostname)
