"""A restore makes a new cluster, which accepts no token until an administrator enables it."""

import asyncio
import shutil

import pytest

from qpunet import Client, QpunetError, RefusalError
from qpunet.compute.worker.connection import HostConnector
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.operations.backup import restore_backup
from qpunet.operations.client_file import read_client_file
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, create_sweep
from tests.support.commands import read_json_output, run_qpunet
from tests.support.machines import (
    Machines,
    list_members,
    run_cluster_command,
    start_single_host,
    stop_clusters,  # noqa: F401
)


def check_admission(worker_file):
    connector = HostConnector(read_worker_file(worker_file))
    asyncio.run(asyncio.wait_for(connector.check_admission(), 60))


def list_sweep_ids(client_file):
    with Client(client_file, retry_timeout=2) as client:
        return [sweep["sweep_id"] for sweep in client.list_sweeps()]


def get_status_codes(cluster, tokens):
    return [cluster.open_session(token=token).get("/v1/account").status_code for token in tokens]


def test_token_revoked_after_the_backup_stays_invalid_when_only_the_backup_survives(
    tmp_path, monkeypatch
):
    with RunningCluster(tmp_path / "former", IDLE_SIZE) as cluster:
        users = [cluster.add_user(name, True)[1] for name in ("kept", "revoked", "earlier")]
        tokens = [*(user.settings.token for user in users), cluster.settings.token]
        file_ids = [cluster.client.create_worker_file(tmp_path / name)["id"] for name in "abc"]
        cluster.client.request("DELETE", "/v1/users/earlier")
        cluster.client.revoke_worker_file(file_ids[2])
        run_cluster_command("backup", tmp_path / "former", "--output", tmp_path / "backup")
        cluster.client.request("DELETE", "/v1/users/revoked")
        cluster.client.revoke_worker_file(file_ids[1])
    shutil.rmtree(tmp_path / "former")
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "empty-home"))
    run_cluster_command("restore", tmp_path / "restored", tmp_path / "backup")
    with RunningCluster(tmp_path / "restored", IDLE_SIZE) as cluster:
        assert get_status_codes(cluster, tokens) == [401] * 4
        assert cluster.open_session(token=tokens[1]).post("/v1/users/revoked/enable").is_error
        assert cluster.open_session().delete("/v1/users/admin").status_code == 409
        listing = run_qpunet("user", "list", config=cluster.directory.client_file).stdout
        assert listing.splitlines() == [
            "admin (administrator)",
            "kept (administrator, disabled)",
            "revoked (administrator, disabled)",
        ]
        cluster.client.enable_user("kept")
        cluster.client.enable_user("admin")
        cluster.client.enable_worker_file(file_ids[0])
        with pytest.raises(QpunetError, match="no user has name"):
            cluster.client.enable_user("earlier")
        with pytest.raises(QpunetError, match="is revoked"):
            cluster.client.enable_worker_file(file_ids[2])
    with RunningCluster(tmp_path / "restored", IDLE_SIZE) as cluster:
        assert get_status_codes(cluster, tokens) == [200, 401, 401, 401]
        states = {row["id"]: row["state"] for row in cluster.client.list_worker_files()}
        assert [states[file_id] for file_id in file_ids] == ["valid", "disabled", "revoked"]


def test_trial_restore_affects_neither_its_original_nor_a_later_restore(tmp_path):
    with RunningCluster(tmp_path / "original", IDLE_SIZE) as original:
        tokens = [original.add_user("ada")[1].settings.token]
        run_cluster_command("backup", tmp_path / "original", "--output", tmp_path / "backup")
        for name in ("trial", "later"):
            run_cluster_command("restore", tmp_path / name, tmp_path / "backup")
            with RunningCluster(tmp_path / name, IDLE_SIZE) as cluster:
                assert get_status_codes(cluster, tokens) == [401]
                cluster.client.enable_user("ada")
                assert get_status_codes(cluster, tokens) == [200]
                cluster.client.request("DELETE", "/v1/users/ada")
        assert get_status_codes(original, tokens) == [200]


def test_no_file_reaches_both_the_former_and_the_restored_cluster(tmp_path):
    former, restored = tmp_path / "former", tmp_path / "restored"
    user_file, worker_file, endpoints_file = (tmp_path / name for name in ("u", "w", "e"))
    start_single_host(former)
    run_qpunet("user", "add", "ada", "--output", user_file, config=former / "client.toml")
    run_qpunet("cluster", "worker-file", "--output", worker_file, config=former / "client.toml")
    with Client(user_file) as client:
        sweep_id = client.submit(create_sweep())
    run_cluster_command("backup", former, "--output", tmp_path / "backup")
    run_cluster_command("down", former)
    run_cluster_command("restore", restored, tmp_path / "backup")
    start_single_host(restored)  # At the same address and port.
    with pytest.raises(QpunetError, match="CERTIFICATE_VERIFY_FAILED"):
        list_sweep_ids(user_file)

    administrator_file = restored / "client.toml"
    run_qpunet("cluster", "endpoints-file", "--output", endpoints_file, config=administrator_file)
    assert read_client_file(administrator_file).token not in endpoints_file.read_text()
    saved_text = "\ufeff" + endpoints_file.read_text().replace("\n", "\r\n")
    endpoints_file.write_bytes(saved_text.encode())
    run_qpunet("cluster", "update-file", endpoints_file, config=user_file)
    run_qpunet("cluster", "update-file", endpoints_file, worker_file)
    assert user_file.stat().st_mode & 0o077 == 0
    with pytest.raises(QpunetError, match="qpunet user enable ada"):
        list_sweep_ids(user_file)
    with pytest.raises(RefusalError, match="is disabled"):
        check_admission(worker_file)
    assert read_json_output("user", "enable", "ada", config=administrator_file) == {
        "names": ["ada"]
    }
    run_qpunet("cluster", "enable-worker-file", worker_file, config=administrator_file)
    assert list_sweep_ids(user_file) == [sweep_id]
    check_admission(worker_file)

    run_cluster_command("down", restored)
    run_cluster_command("up", former, "--cores=0")
    with pytest.raises(QpunetError, match="CERTIFICATE_VERIFY_FAILED"):
        list_sweep_ids(user_file)


def test_former_hosts_take_no_part_in_a_restore_at_their_addresses(tmp_path):
    former, restored = Machines(tmp_path / "former").start_cluster(3), Machines(tmp_path / "new")
    with Client(former.client_file) as client:
        sweep_ids = {client.submit(create_sweep())}
    run_cluster_command("backup", former[1], "--output", tmp_path / "backup")
    former.stop_hosts(0)
    run_cluster_command("restore", restored[0], tmp_path / "backup")
    assert "waits for h1, h2" in restored.declare_hosts(3)  # The former majority runs there.
    assert "at least 2 are required" in run_cluster_command("recover", restored[0], expected_code=1)
    former.stop_hosts(1)
    restored.join_host(1)
    run_cluster_command("recover", restored[0])
    with Client(restored.client_file) as client:
        sweep_ids.add(client.submit(create_sweep(seed=1)))
        assert client.get_cluster_status()["hosts"][2]["state"] == "unreachable"
    former.stop_hosts(2)
    restored.join_host(2)
    assert list_members(restored.client_file) == ["h0", "h1", "h2"]
    assert set(list_sweep_ids(restored.client_file)) == sweep_ids


def test_restores_of_surviving_disks_keep_sweeps_users_and_revocations(tmp_path, monkeypatch):
    """Each source has a damaged identity, and the user has no home directory."""
    source, sweep_ids = tmp_path / "former", set()
    with RunningCluster(source, IDLE_SIZE) as cluster:
        tokens = [cluster.add_user(name, True)[1].settings.token for name in ("admin-2", "bob")]
        tokens.append(cluster.settings.token)
        cluster.client.request("DELETE", "/v1/users/bob")
    for seed, name in enumerate(("host.json", "ca.pem")):
        (source / "identity" / "host-0" / name).write_bytes(b"\xff")
        ledger, source = source / "host-0" / "ledger", tmp_path / f"restored-{seed}"
        with monkeypatch.context() as environment:
            for variable in ("HOME", "XDG_STATE_HOME"):
                environment.delenv(variable, raising=False)
            environment.setattr("pwd.getpwuid", {}.__getitem__)
            asyncio.run(restore_backup(ledger, source))
        with RunningCluster(source, IDLE_SIZE) as cluster:
            assert get_status_codes(cluster, tokens) == [401] * len(tokens)
            cluster.client.enable_user("admin-2")
            with pytest.raises(QpunetError, match="no user has name"):
                cluster.client.enable_user("bob")
            assert get_status_codes(cluster, tokens) == [200] + [401] * (len(tokens) - 1)
            tokens.append(cluster.settings.token)
            sweep_ids.add(cluster.client.submit(create_sweep(seed=seed)))
            assert set(list_sweep_ids(cluster.directory.client_file)) == sweep_ids


@pytest.mark.parametrize(
    ("text", "cause"),
    [("endpoints = []", "endpoints"), ("{", "no endpoints file"), ("version = 2", "version")],
)
def test_invalid_endpoints_file_leaves_the_client_file(tmp_path, text, cause):
    client_file, content = tmp_path / "client.toml", 'endpoints = ["http://a:1"]\ntoken = "t"\n'
    client_file.write_text(content)
    (tmp_path / "cluster.toml").write_text(text)
    arguments = "cluster", "update-file", tmp_path / "cluster.toml", client_file
    assert cause in run_qpunet(*arguments, expected_code=2).stderr
    assert client_file.read_text() == content


def test_worker_file_does_not_take_an_endpoint_without_tls(tmp_path):
    content = 'id = "a"\nendpoints = ["http://127.0.0.1:1"]\nworker_token = "t"\n'
    (tmp_path / "worker.toml").write_text(content)
    (tmp_path / "cluster.toml").write_text('endpoints = ["http://host.invalid:1"]')
    arguments = "cluster", "update-file", tmp_path / "cluster.toml", tmp_path / "worker.toml"
    assert "is not https://" in run_qpunet(*arguments, expected_code=2).stderr
    assert (tmp_path / "worker.toml").read_text() == content


def test_restore_refuses_a_source_that_could_change(tmp_path):
    ledger = tmp_path / "former" / "host-0" / "ledger"
    with RunningCluster(tmp_path / "former", IDLE_SIZE):
        assert "is running" in run_cluster_command(
            "restore", tmp_path / "new", ledger, expected_code=2
        )
    assert "inside" in run_cluster_command("restore", ledger / "new", ledger, expected_code=2)


def test_directory_that_version_0_4_has_retired_does_not_start(tmp_path):
    with RunningCluster(tmp_path, IDLE_SIZE):
        (tmp_path / "replaced-by").write_text("10.0.0.1")
    assert "has replaced the one in" in run_cluster_command("up", tmp_path, expected_code=2)
