"""The operator's commands, on whole clusters that run sweeps."""

import json
import shutil
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from qpunet import Client, QpunetError
from qpunet.control.replication.high_water_mark import get_mark_path
from qpunet.operations import launcher
from qpunet.operations.client_file import read_client_file
from qpunet.support.network.identity import list_identities
from tests.support.cluster import (
    SMALL_SIZE,
    RunningCluster,
    create_sweep,
    get_outcomes,
    is_alive,
    run_command,
    wait_until,
)


def run_cluster_command(command, directory, *arguments):
    process = run_command("cluster", command, "--data-dir", directory, *arguments)
    assert process.returncode == 0, process.stderr
    return process.stdout


def test_restored_cluster_keeps_results_samples_and_accounts(tmp_path):
    with RunningCluster(tmp_path / "old") as old:
        name, user = old.add_user()
        results = user.run(create_sweep())
        path = f"/v1/sweeps/{results['sweep_id']}/configurations/0/batches/1/samples"
        samples = user.request("GET", path, params={"kind": "detectors"}).content
        run_cluster_command("backup", tmp_path / "old", "--output", tmp_path / "backup")
    shutil.rmtree(tmp_path / "old")
    run_cluster_command("restore", tmp_path / "new", tmp_path / "backup")
    with RunningCluster(tmp_path / "new", replace(SMALL_SIZE, hosts=1)) as new:
        assert get_outcomes(new.client.get_results(results["sweep_id"])) == get_outcomes(results)
        new.client.enable_user(name)
        with Client(replace(new.settings, token=user.settings.token)) as user:
            assert user.request("GET", path, params={"kind": "detectors"}).content == samples
        assert new.open_session(token=old.settings.token).get("/v1/sweeps").status_code == 401


def test_client_that_saw_a_dropped_commit_never_accepts_the_restored_cluster(tmp_path):
    size = replace(SMALL_SIZE, hosts=1)
    with RunningCluster(tmp_path / "old", size) as old:
        token = old.add_user("ada")[1].settings.token
        run_cluster_command("backup", tmp_path / "old", "--output", tmp_path / "backup")
        user = Client(replace(old.settings, token=token), retry_timeout=2)
        user.submit(create_sweep())
    run_cluster_command("restore", tmp_path / "new", tmp_path / "backup")
    port = urlsplit(old.settings.endpoints[0]).port
    launcher.start_local_cluster(tmp_path / "new", size, port=port)
    with RunningCluster(tmp_path / "new", size) as new, user:
        new.client.enable_user("ada")
        with pytest.raises(QpunetError, match="lacks"):
            user.list_sweeps()


def test_host_drains_and_leaves_and_a_wiped_cluster_recovers(tmp_path):
    with RunningCluster(tmp_path, replace(SMALL_SIZE, hosts=4)) as cluster:
        results = cluster.client.run(create_sweep())
        processes = cluster.list_processes(host="host-3")
        assert (
            run_command("cluster", "leave", "--data-dir", tmp_path, "--host", "host-1").returncode
            == 2
        )
        run_cluster_command("drain", tmp_path)
        run_cluster_command("leave", tmp_path)
        wait_until(lambda: not any(map(is_alive, processes)))
        hosts = cluster.client.get_cluster_status()["hosts"]
        assert [host["host"] for host in hosts] == ["host-0", "host-1", "host-2"]
        assert get_outcomes(cluster.client.run(create_sweep())) == get_outcomes(results)
        assert cluster.client.run(create_sweep(seed=1)).state == "completed"  # Nothing to reuse.

        cluster.stop()
        shutil.rmtree(tmp_path / "host-0")
        for identity in list_identities(tmp_path):
            get_mark_path(identity).unlink()  # As a reboot does.
        start = run_command("cluster", "up", "--data-dir", tmp_path, "--cores", 2)
        assert (start.returncode, "qpunet cluster recover" in start.stderr) == (1, True)
        for _ in range(2):
            assert "position" in json.loads(
                run_cluster_command("recover", tmp_path, "--format", "json")
            )
        with Client(read_client_file(tmp_path / "client.toml")) as client:
            assert get_outcomes(client.get_results(results["sweep_id"])) == get_outcomes(results)


@pytest.mark.parametrize("command", ["recover", "drain", "leave"])
def test_directory_without_a_host_is_invalid_input(tmp_path, command):
    process = run_command("cluster", command, "--data-dir", tmp_path)
    assert (process.returncode, "holds no host" in process.stderr) == (2, True)
