"""Two machines, of which the second lowers a plan to different files or lacks the memory."""

import os
import random
from dataclasses import replace

import pytest

from faults.deployment import Machine
from qpunet import Client, QpunetError
from qpunet.operations.client_file import read_client_file
from qpunet.operations.launcher import stop_local_cluster
from tests.support.cluster import ENDLESS_SHOTS, create_sweep, wait_until

OPTIONS = ("--cores", "1", "--qpu-nodes", "2")
OTHER_COMPILER = """
import os
import sys

if "qpunet.host.subprocess_main" in sys.orig_argv:
    from qpunet.simulation.pipeline import compilation

    def pack_other_arrays(arrays, pack_arrays=compilation.pack_arrays):
        if not os.path.exists(os.path.join(os.path.dirname(__file__), "has_plan")):
            raise MemoryError  # Else its audit contradicts the plan, and no third machine decides.
        return pack_arrays(arrays) + bytes(64)

    compilation.pack_arrays = pack_other_arrays
"""
SMALL_MEMORY = """
import sys

if "qpunet.host.subprocess_main" in sys.orig_argv:
    from qpunet.compute.worker import subprocess_operations

    def raise_memory_error(*arguments):
        raise MemoryError

    subprocess_operations._replay_batch = subprocess_operations.PlanExport = raise_memory_error
"""
PORT = 7420


@pytest.fixture
def machines(tmp_path, request):
    (tmp_path / "sitecustomize.py").write_text(request.param)
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    subnet = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    first = Machine(tmp_path / "first", OPTIONS, {}, f"{subnet}.1")
    second = Machine(tmp_path / "second", OPTIONS, {"PYTHONPATH": python_path}, f"{subnet}.2")
    try:
        declaration = "--peer", f"second={second.address}", "--keys-dir", tmp_path / "keys"
        first.run_command(
            "init", "--address", first.address, "--name=first", *declaration, *OPTIONS
        )
        second.run_command("join", tmp_path / "keys" / "join-second.json", *OPTIONS)
        first.run_command("up", *OPTIONS)
        yield first, second
    finally:
        for machine in (first, second):
            stop_local_cluster(machine.directory)


@pytest.mark.parametrize("machines", [SMALL_MEMORY], ids=["small_memory"], indirect=True)
def test_a_host_without_the_memory_leaves_plan_files_and_samples_to_another(machines):
    first, second = machines
    endpoints = tuple(f"https://{machine.address}:{PORT}" for machine in (second, first))
    settings = replace(read_client_file(first.directory / "client.toml"), endpoints=endpoints)
    with Client(settings) as client:
        sweep_id = client.run(create_sweep(shots=1)).sweep_id
    for suffix in ("plan-file", "batches/0/samples?kind=detectors"):
        path = f"/v1/sweeps/{sweep_id}/configurations/0/{suffix}"
        with Client(settings) as client:
            assert client.request("GET", path).status_code == 200
        with (
            Client(replace(settings, endpoints=endpoints[:1]), retry_timeout=1) as second_client,
            pytest.raises(QpunetError, match="second cannot replay: MemoryError"),
        ):
            second_client.request("GET", path)


@pytest.mark.parametrize("machines", [OTHER_COMPILER], ids=["other_compiler"], indirect=True)
def test_a_host_whose_programs_differ_leaves_batches_and_replays_to_another(machines):
    first, second = machines
    endpoints = tuple(f"https://{machine.address}:{PORT}" for machine in (second, first))
    settings = replace(read_client_file(first.directory / "client.toml"), endpoints=endpoints)
    with Client(settings) as client:

        def get_configuration():
            return client.get_progress(sweep_id)["configurations"][0]

        second.run_command("drain")
        sweep_id = client.submit(create_sweep(shots=ENDLESS_SHOTS, batch_size=1 << 16))
        [batch, *_] = wait_until(lambda: client.list_batches(sweep_id, 0))
        (second.directory.parent / "has_plan").touch()
        second.run_command("drain", "--undo")
        log_path = second.directory / "logs" / "second.log"
        wait_until(lambda: "rebuilds the programs with digest" in log_path.read_text())
        shot_count = get_configuration()["committed_shots"]
        assert client.get_samples(sweep_id, 0, batch["batch"]).unpack_bits().any()
        with (
            Client(replace(settings, endpoints=endpoints[:1]), retry_timeout=1) as second_client,
            pytest.raises(QpunetError, match="second cannot replay"),
        ):
            second_client.get_samples(sweep_id, 0, batch["batch"])
        wait_until(lambda: get_configuration()["committed_shots"] > shot_count)
        assert get_configuration()["state"] == "running"
