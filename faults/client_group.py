"""Many public clients of one user. They run in other processes, so as not to delay the harness."""

import contextlib
import multiprocessing
import os
import threading
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from faults.liveness import wait_until
from faults.scenario_steps import Run
from qpunet import Client
from qpunet.operations.client_file import ClientSettings
from qpunet.support.processes.linux import exit_with_parent

_CLIENTS_PER_PROCESS = 100

Activity = Callable[[Client, str], Iterator[object]]
"""Yields after each reply about the sweep with the given ID, and never ends."""


def watch_sweep(client: Client, sweep_id: str) -> Iterator[object]:
    return client.watch_progress(sweep_id)


def replay_batch(client: Client, sweep_id: str) -> Iterator[object]:
    while True:
        yield client.get_samples(sweep_id, 0, 0)


@dataclass(frozen=True)
class ClientGroup:
    """Clients that repeat `activity`. A client that raises appends its traceback to a file."""

    settings: ClientSettings
    activity: Activity
    sweep_id: str
    reply_count: "Synchronized[int]"
    error_file: Path

    def wait_for_replies(self, count: int) -> None:
        """Return once the clients have had `count` more replies."""
        target = self.reply_count.value + count
        wait_until(lambda: self.reply_count.value >= target, f"{self.activity.__name__} stalls")

    def run_threads(self, client_count: int, parent_pid: int) -> None:
        exit_with_parent(parent_pid)
        for _ in range(client_count):
            threading.Thread(target=self._run_client).start()

    def _run_client(self) -> None:
        try:
            for _ in self.activity(Client(self.settings), self.sweep_id):
                with self.reply_count:
                    self.reply_count.value += 1
        except Exception:
            with self.error_file.open("a") as file:
                traceback.print_exc(file=file)


@contextlib.contextmanager
def run_client_group(
    run: Run, settings: ClientSettings, activity: Activity, sweep_id: str, client_count: int
) -> Iterator[ClientGroup]:
    """Run `client_count` clients inside a `with` block. An exception in one is a violation."""
    context = multiprocessing.get_context("spawn")
    error_file = run.deployment.directory / f"{activity.__name__}-{sweep_id}.errors"
    group = ClientGroup(settings, activity, sweep_id, context.Value("q"), error_file)
    with contextlib.ExitStack() as processes:
        for start in range(0, client_count, _CLIENTS_PER_PROCESS):
            count = min(_CLIENTS_PER_PROCESS, client_count - start)
            process = context.Process(target=group.run_threads, args=(count, os.getpid()))
            process.start()
            processes.callback(process.join)
            processes.callback(process.kill)
        with run.measure_duration(f"{client_count} replies to {activity.__name__}"):
            group.wait_for_replies(client_count)
        yield group
    if error_file.exists():
        run.history.add_note("violation", "client_error", error_file.read_text())
