"""Barriers that block a cluster's work, so that it cannot finish before a test injects a fault."""

import asyncio
import contextlib
import json
import os
import sys
import time
from pathlib import Path

import psutil


class Barrier:
    """Blocks the processes that reach it while it is closed. Its state is in `directory`."""

    def __init__(self, directory):
        directory.mkdir(exist_ok=True)
        self._directory = directory
        self._closed_marker = directory / "closed"

    def close(self):
        for path in self._directory.glob("*.pid"):
            path.unlink()
        self._closed_marker.touch()

    def open(self):
        self._closed_marker.unlink(missing_ok=True)

    def try_pass(self):
        """Return whether the barrier is open. If it is closed, record this process as blocked."""
        if is_closed := self._closed_marker.exists():
            (self._directory / f"{os.getpid()}.pid").touch()
        return not is_closed

    def list_blocked_processes(self):
        """Return the processes that have reached the barrier since `close` and still exist."""
        processes = []
        for path in self._directory.glob("*.pid"):
            with contextlib.suppress(psutil.NoSuchProcess):
                processes.append(psutil.Process(int(path.stem)))
        return processes


class Barriers:
    """The barriers of one cluster. All start open.

    Attributes:
        compilation: blocks a subprocess that has written the programs, but not their manifest.
        last_batch: blocks an agent before the last batch of each configuration.
        estimate_run: blocks an agent before each run of an estimate.
    """

    def __init__(self, directory):
        self._directory = Path(directory)
        self.compilation = Barrier(self._directory / "compilation")
        self.last_batch = Barrier(self._directory / "last_batch")
        self.estimate_run = Barrier(self._directory / "estimate_run")

    def install_site_module(self, monkeypatch):
        """Make every Python process that this one starts call `add_hooks`."""
        source = f"import {__name__}\n{__name__}.Barriers({str(self._directory)!r}).add_hooks()\n"
        (self._directory / "sitecustomize.py").write_text(source)
        for path in (Path(__file__).parents[2], self._directory):
            monkeypatch.setenv("PYTHONPATH", str(path), prepend=os.pathsep)

    def add_hooks(self):
        if "qpunet.host.subprocess_main" in sys.orig_argv:
            # The fork server compiles examples at its start, and must not block.
            os.register_at_fork(after_in_child=lambda: sys.addaudithook(self._block_compilation))
        elif "qpunet.host.main" in sys.orig_argv:
            self._patch_lease_runner()

    def _block_compilation(self, event, arguments):
        is_write = event == "open" and arguments[2] & os.O_CREAT  # A replay reads the manifest.
        if is_write and str(arguments[0]).endswith("/manifest.json"):
            while not self.compilation.try_pass():
                time.sleep(0.05)

    def _patch_lease_runner(self):
        from qpunet.compute.worker.lease_runner import LeaseRunner

        sample_batch, execute_run = LeaseRunner._sample_batch, LeaseRunner._execute_estimate_run

        async def execute_run_after_barrier(*arguments):
            while not self.estimate_run.try_pass():
                await asyncio.sleep(0.05)
            return await execute_run(*arguments)

        async def sample_batch_after_barrier(runner, key, batches, entry, index):
            shot_count = json.loads(runner.members[key].source.configuration_json)["shots"]
            if (index + 1) * entry.program.batch_size >= shot_count:
                while not self.last_batch.try_pass():
                    await asyncio.sleep(0.05)
            return await sample_batch(runner, key, batches, entry, index)

        LeaseRunner._sample_batch = sample_batch_after_barrier
        LeaseRunner._execute_estimate_run = execute_run_after_barrier
