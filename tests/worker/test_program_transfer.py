"""Two machines whose compilers lower a plan to different files."""

import os
import random
import shutil
from dataclasses import replace

import pytest

from faults.deployment import Machine
from qpunet import Client, QpunetError
from qpunet.deployment.client_file import read_client_file
from qpunet.deployment.launcher import stop_local_cluster
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until

OPTIONS = ("--cores", "1", "--qpu-nodes", "2")
OTHER_COMPILER = """
import sys

if "qpunet.server.subprocess_main" in sys.orig_argv:
    from qpunet.pipeline import compilation

    pack_arrays = compilation.pack_arrays
    compilation.pack_arrays = lambda arrays: pack_arrays(arrays) + bytes(64)
"""
PORT = 7420


@pytest.fixture
def machines(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(OTHER_COMPILER)
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    subnet = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    first = Machine(tmp_path / "first", OPTIONS, {}, f"{subnet}.1")
    second = Machine(tmp_path / "second", OPTIONS, {"PYTHONPATH": python_path}, f"{subnet}.2")
    try:
        first.run_command("init", "--address", first.address, "--name", "first", *OPTIONS)
        join_file = first.directory / "join.json"
        second.run_command("join", join_file, "--address", second.address, *OPTIONS)
        yield first, second
    finally:
        for machine in (first, second):
            stop_local_cluster(machine.directory)


def connect(first, machine):
    settings = read_client_file(first.directory / "client.toml")
    return Client(replace(settings, endpoints=(f"https://{machine.address}:{PORT}",)))


def test_host_whose_programs_differ_runs_and_replays_those_of_another_host(machines):
    first, second = machines
    with connect(first, first) as first_client, connect(first, second) as second_client:

        def list_batches():
            return [row["batch"] for row in second_client.list_batches(sweep_id, 0)]

        def replay_batch(client, kind):
            return client.get_samples(sweep_id, 0, last_batch, kind=kind).unpack_bits().tobytes()

        second.run_command("drain")
        sweep_id = first_client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
        wait_until(list_batches)
        first.run_command("drain")
        wait_until(
            lambda: (
                not any(u["running_batches"] for u in first_client.get_cluster_status()["users"])
            )
        )
        first_batches = list_batches()
        second.run_command("drain", "--undo")
        wait_until(lambda: len(list_batches()) > len(first_batches) + 3)
        assert second_client.cancel(sweep_id)["state_counts"] == {"cancelled": 1}
        # The first host checks the second one's committed digest against its own replay.
        last_batch = list_batches()[-1]
        expected = replay_batch(first_client, "detectors")

        for machine in machines:  # The first host must now rebuild the programs for the second.
            shutil.rmtree(machine.directory / "cache" / "programs")
        assert replay_batch(second_client, "detectors") == expected

        first.run_command("leave")
        replay_batch(second_client, "measurements")  # From the programs in its own cache.
        shutil.rmtree(second.directory / "cache" / "programs")
        with pytest.raises(QpunetError, match="no other host can build those"):
            replay_batch(second_client, "measurements")
