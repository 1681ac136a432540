"""A scenario of several `qpunet run` commands that share an output directory and its cluster."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from faults.liveness import LIVENESS_TIMEOUT_S, wait_until
from faults.measurements import ENDLESS_SHOTS
from faults.scenario_steps import Run
from qpunet import Client
from qpunet.operations.launcher import is_local_cluster_running

_SWEEP = """
circuit = {{ generator = "repetition_code:memory", distance = 3, rounds = 2, noise = 0.01 }}
network.qpu_count = 2
shots = {shot_count}
"""


@contextlib.contextmanager
def _start_run(path: Path, shot_count: int) -> Iterator[tuple[subprocess.Popen[bytes], str]]:
    """Write the sweep file `path`, and yield its `run` command with the ID of its sweep."""
    path.write_text(_SWEEP.format(shot_count=shot_count))
    options = ["--output", str(path.with_name("output")), "--hosts=1", "--cores=1"]
    command = [sys.executable, "-m", "qpunet", "run", str(path), *options]
    environment = os.environ | {"QPUNET_CONFIG": "", "XDG_CONFIG_HOME": str(path.parent)}
    log_file = path.with_suffix(".log")
    with (
        log_file.open("wb") as log,
        subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until(lambda: "Running sweep" in log_file.read_text(), f"{path} does not start")
            yield process, log_file.read_text().partition("Running sweep")[2].split()[0]
        finally:
            process.terminate()


def share_output_directory(run: Run) -> None:
    """The `run` that started the cluster is interrupted beside another, edited, and run again."""
    directory = run.deployment.directory
    first_file, cluster_directory = directory / "first.toml", directory / "output" / "cluster"
    with (
        _start_run(first_file, ENDLESS_SHOTS) as (first, interrupted_id),
        _start_run(directory / "second.toml", ENDLESS_SHOTS + 1) as (_, second_id),
    ):
        with run.injector.record_fault("interrupt run", interrupted_id):
            first.terminate()
            first.wait(LIVENESS_TIMEOUT_S)
        if not run.require(is_local_cluster_running(cluster_directory), "a run lost its cluster"):
            return
        with _start_run(first_file, 1000) as (edited, edited_id):
            edited.wait(LIVENESS_TIMEOUT_S)
        with Client(cluster_directory / "client.toml") as client:
            states = {row["sweep_id"]: row["state"] for row in client.list_sweeps()}
    expected_states = {interrupted_id: "cancelled", second_id: "running", edited_id: "completed"}
    run.require(states == expected_states, f"the states are {states}, not {expected_states}")
    is_reported = interrupted_id in first_file.with_suffix(".log").read_text()
    run.require(is_reported, "run does not report the sweep that it cancelled")
    run.require(not is_local_cluster_running(cluster_directory), "the last run left its cluster")
