"""The output directory of `run` holds no secret once the command has ended."""

import shutil
from dataclasses import replace

import pytest

from qpunet import LocalCluster, Results
from qpunet.operations.client_file import read_client_file
from qpunet.operations.temporary_keys import enable_temporary_keys
from qpunet.support.durable_files import delete_durably
from qpunet.support.errors import QpunetError
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, get_outcomes, run_command
from tests.support.machines import run_cluster_command

SWEEP_FILE = """
circuit = { generator = "repetition_code:memory", distance = 3, rounds = 2, noise = 0.01 }
shots = 1000
network.qpu_count = 2
"""


def list_secret_files(directory, *tokens):
    secrets = [b"PRIVATE KEY", *(token.encode() for token in tokens)]
    paths = (path for path in directory.rglob("*") if path.is_file())
    return [path for path in paths if any(map(path.read_bytes().__contains__, secrets))]


def test_output_directory_has_no_keys_and_its_copy_opens(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    (tmp_path / "sweep.toml").write_text(SWEEP_FILE)
    with LocalCluster(tmp_path / "out" / "cluster", cores=1):
        (tmp_path / "out" / "results.json").touch()  # `run` of version 0.3 kept its keys.
    earlier = read_client_file(tmp_path / "out" / "cluster" / "client.toml")
    assert list_secret_files(tmp_path / "out")
    process = run_command("run", tmp_path / "sweep.toml", "--output", tmp_path / "out", "--cores=1")
    assert process.returncode == 0, process.stderr
    assert list_secret_files(tmp_path / "out", earlier.token) == []

    results, copy = Results.from_file(tmp_path / "out"), tmp_path / "copy"
    shutil.copytree(tmp_path / "out" / "cluster", copy, ignore=shutil.ignore_patterns("sockets"))
    with RunningCluster(copy, IDLE_SIZE) as cluster:
        assert get_outcomes(cluster.client.get_results(results.sweep_id)) == get_outcomes(results)
        assert cluster.open_session(2).get("/v1/account").json()["name"] == "admin"
        assert cluster.open_session(token=earlier.token).get("/v1/users").status_code == 401
    assert list_secret_files(copy, cluster.settings.token) == []


def test_runs_leave_the_keys_of_a_stopped_shared_cluster(tmp_path):
    directory = tmp_path / "cluster"
    run_cluster_command("up", directory, "--hosts=1", "--cores=0")
    run_cluster_command("down", directory)
    token = read_client_file(directory / "client.toml").token
    authority_file = (directory / "authority.json").read_text()
    for seed in range(2):
        (tmp_path / "sweep.toml").write_text(f"seed = {seed}{SWEEP_FILE}")
        process = run_command("run", tmp_path / "sweep.toml", "--output", tmp_path, "--cores=1")
        assert process.returncode == 0, process.stderr
    assert (directory / "authority.json").read_text() == authority_file
    with RunningCluster(directory, IDLE_SIZE) as cluster:
        assert cluster.open_session(token=token).get("/v1/users").status_code == 200


@pytest.mark.parametrize("names", [["identity"], ["machine.json"], ["identity", "machine.json"]])
def test_start_repairs_lost_files_without_an_authority_file(tmp_path, names):
    enable_temporary_keys(tmp_path)
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=2)) as cluster:
        user_name, _ = cluster.add_user()
    for name in names:
        delete_durably(tmp_path / name)
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        assert len(cluster.settings.endpoints) == 2
        assert user_name in cluster.client.request("GET", "/v1/users").text
    assert list_secret_files(tmp_path, cluster.settings.token) == []


def test_start_repairs_an_interrupted_deletion(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE):
        pass
    for names in (["client.toml"], ["client.toml", "administrator.token"], ["authority.json"]):
        for name in names:
            (tmp_path / name).unlink()
        enable_temporary_keys(tmp_path)
        with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
            assert cluster.client.list_sweeps() == []
            (tmp_path / "temporary-keys").unlink()


def test_copy_without_empty_files_starts_and_keeps_no_keys(tmp_path):
    enable_temporary_keys(tmp_path)
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=1)) as cluster:
        user_name, _ = cluster.add_user()
    for path in list(tmp_path.rglob("*")):
        if path.is_file() and not path.stat().st_size:
            path.unlink()
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=1)) as cluster:
        assert user_name in cluster.client.request("GET", "/v1/users").text
    assert list_secret_files(tmp_path, cluster.settings.token) == []


def test_missing_secrets_do_not_make_a_cluster_temporary(tmp_path):
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=1)):
        pass
    for name in ("client.toml", "administrator.token", "authority.json", "identity/host-0/key.pem"):
        (tmp_path / name).unlink()
    with pytest.raises(QpunetError), RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=1)):
        pass
    assert not (tmp_path / "temporary-keys").exists()


def test_cluster_with_temporary_keys_survives_the_loss_of_a_host_directory(tmp_path):
    enable_temporary_keys(tmp_path)
    with RunningCluster(tmp_path, replace(IDLE_SIZE, hosts=3)) as cluster:
        name, _ = cluster.add_user()
    assert "is running; start it" in run_cluster_command("recover", tmp_path, expected_code=1)
    shutil.rmtree(tmp_path / "host-0")
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        assert name in cluster.client.request("GET", "/v1/users").text
