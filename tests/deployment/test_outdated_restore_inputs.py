"""Restores and joins whose backup or join file predates a join, a revocation or another restore."""

import asyncio
import fcntl
import re
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest

from qpunet import Client
from qpunet.deployment import launcher, replaced_authorities
from qpunet.deployment.backup import restore_backup
from qpunet.deployment.bootstrap import read_final_state
from qpunet.deployment.replaced_authorities import (
    read_all_recorded_revocations,
    read_recorded_revocations,
    record_revocations,
)
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.ledger.database import Database
from qpunet.ledger.model import hash_token
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.network.identity import list_identities, write_document
from tests.deployment.test_data_directory import ADDRESS, run_cluster_command
from tests.deployment.test_restore_sequences import Operator, assert_mutual_trust
from tests.deployment.test_revoked_access import start_member
from tests.support.cluster import wait_until


@pytest.fixture(autouse=True)
def isolate_machine(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    yield
    for path in tmp_path.glob("*/machine.json"):
        launcher.stop_local_cluster(path.parent)


def list_user_names(host):
    with closing(Database(host.ledger_directory / DATABASE_NAME)) as database:
        return {user.name for user in read_final_state(database).list_users()}


def write_source_file(backup, data_directory, **fields):
    certificate = list_identities(data_directory)[0].credentials.ca_path.read_text()
    source = {"data_directory": str(data_directory), "ca_certificate": certificate}
    write_document(backup / "source.json", source | fields)


def test_restore_retires_a_host_that_joined_after_the_backup(tmp_path, monkeypatch):
    first, second, restored = (tmp_path / name for name in ("first", "second", "restored"))
    start_member(first, 22420)
    run_cluster_command("backup", first, "--output", tmp_path / "backup")
    join_file = shutil.copy(first / "join.json", tmp_path)
    with monkeypatch.context() as environment:
        environment.setenv("XDG_STATE_HOME", str(tmp_path / "other-machine"))
        start_member(second, 22430, join_file)
    launcher.stop_local_cluster(first)
    shutil.rmtree(first)
    run_cluster_command("restore", restored, tmp_path / "backup", "--keep-authority", join_file)
    start_member(restored, 22420)
    wait_until((second / "replaced-by").exists, 20)


@pytest.mark.parametrize("has_source_file", [True, False])
def test_plain_restore_repeats_every_recorded_revocation(tmp_path, has_source_file):
    operator = Operator(tmp_path, 0)
    [backup], [original], [host] = operator.backups, operator.directories, operator.remote_hosts
    [name] = operator.revoked_names
    write_source_file(backup, original)
    shutil.rmtree(original)
    if has_source_file:  # The revocation is recorded under the authority of a first restore.
        host = operator.create_member(operator.restore_backup(backup, None))
        assert list_user_names(host) == {"admin", name}
    else:
        (backup / "source.json").unlink()
    record_revocations(host.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    restored_host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(restored_host) == {"admin"}


def test_backup_taken_after_a_revocation_in_a_trial_restore_keeps_the_user(tmp_path, caplog):
    operator = Operator(tmp_path, 0)
    [backup], [name] = operator.backups, operator.revoked_names
    shutil.rmtree(operator.directories.pop())
    production, trial = (
        operator.create_member(operator.restore_backup(backup, None)) for _ in range(2)
    )
    record_revocations(trial.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    run_cluster_command("up", production.data_directory, "--cores=0")
    run_cluster_command("backup", production.data_directory, "--output", tmp_path / "later")
    launcher.stop_local_cluster(production.data_directory)
    host = operator.create_member(operator.restore_backup(tmp_path / "later", None))
    assert list_user_names(host) == {"admin", name}
    assert f"User {name} stays valid" in caplog.text


def test_backup_from_a_fast_clock_keeps_the_revocations_of_its_first_restore(tmp_path, caplog):
    operator = Operator(tmp_path, 0)
    [backup], [original], [name] = operator.backups, operator.directories, operator.revoked_names
    write_source_file(backup, original, created_at=time.time() + 86400)
    shutil.rmtree(original)
    host = operator.create_member(operator.restore_backup(backup, None))
    record_revocations(host.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(host) == {"admin"}
    assert f"User {name} is revoked" in caplog.text


def test_original_join_file_restores_the_backup_of_a_lost_restore(tmp_path):
    operator = Operator(tmp_path, 0)
    operator.initialize_prepared()
    write_source_file(operator.backups[-1], operator.directories[-1])
    shutil.rmtree(operator.directories.pop())
    arguments = operator.backups[-1], operator.saved_files[0]
    with pytest.raises(InvalidInputError, match="lost or stopped for good") as refusal:
        operator.restore_backup(*arguments)
    Path(re.search("delete (.*) instead", str(refusal.value))[1]).unlink()
    host = operator.create_member(operator.restore_backup(*arguments))
    original_certificate = operator.remote_hosts[0].credentials.ca_path.read_text()
    assert host.predecessors[-1].ca_certificate == original_certificate


def test_new_machine_restores_a_lost_restore_once_it_is_declared_lost(tmp_path, monkeypatch):
    operator = Operator(tmp_path, 0)
    operator.initialize_prepared()
    lost_directory = operator.directories.pop()
    run_cluster_command("up", lost_directory, "--cores=0")
    run_cluster_command("backup", lost_directory, "--output", tmp_path / "backup")
    launcher.stop_local_cluster(lost_directory)
    shutil.rmtree(lost_directory)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "new-machine"))
    arguments = tmp_path / "backup", operator.saved_files[0]
    for _ in range(2):
        with pytest.raises(InvalidInputError, match="lost or stopped for good") as refusal:
            operator.restore_backup(*arguments)
    Path(re.search("delete (.*) instead", str(refusal.value))[1]).unlink()
    [unrelated_file] = Operator(tmp_path / "unrelated", 0).saved_files
    with pytest.raises(InvalidInputError, match="belongs to another cluster") as refusal:
        operator.restore_backup(tmp_path / "backup", unrelated_file)
    assert "delete" not in str(refusal.value)
    host = operator.create_member(operator.restore_backup(*arguments))
    assert_mutual_trust(host, operator.remote_hosts[0])


def test_init_that_started_no_host_blocks_no_restore(tmp_path):
    operator = Operator(tmp_path, 0)
    arguments = operator.backups[0], operator.saved_files[0]
    directory = operator.restore_backup(*arguments)
    options = "--address", ADDRESS, "--etcd", "/bin/false"
    assert "etcd" in run_cluster_command("init", directory, *options, expected_code=2)
    shutil.rmtree(directory)
    operator.initialize_cluster(operator.restore_backup(*arguments))


def test_restore_names_a_lock_that_is_never_released(tmp_path, monkeypatch):
    operator = Operator(tmp_path, 0)
    operator.initialize_prepared()
    monkeypatch.setattr(replaced_authorities, "_LOCK_TIMEOUT_S", 0.1)
    with (tmp_path / "state/qpunet/replaced/lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.raises(QpunetError, match=f"has locked {lock.name}"):
            operator.prepare_restore()
        record_revocations("certificate", frozenset({"hash"}))  # Agents use another lock.
    assert replaced_authorities.read_recorded_revocations("certificate") == {"hash"}
    operator.initialize_prepared()


def test_keep_authority_keeps_the_token_that_a_plain_restore_replaced(tmp_path):
    operator = Operator(tmp_path, 0)
    [backup], [original] = operator.backups, operator.directories
    write_source_file(backup, original)
    operator.delete_directory()
    assert operator.restore_backup(backup, None) == original
    operator.create_member(original)
    host = operator.create_member(operator.restore_backup(backup, operator.saved_files[0]))
    assert {"admin", "admin-2"} <= list_user_names(host)


def test_join_file_of_a_replaced_restore_is_refused_as_replaced(tmp_path):
    operator = Operator(tmp_path, 0)
    operator.initialize_prepared()
    operator.initialize_prepared()
    with pytest.raises(QpunetError, match="run `qpunet cluster join` with its") as refusal:
        operator.create_member(operator.allocate_path(), operator.saved_files[1])
    assert f"at {operator.latest_directory} has replaced" in str(refusal.value)


def test_restore_revokes_a_worker_file_that_another_copy_revoked(tmp_path):
    former, copy, restored = (tmp_path / name for name in ("former", "copy", "restored"))
    start_member(former, 7420)
    with Client(former / "client.toml") as client:
        client.create_worker_file(tmp_path / "worker.toml")
        [row] = client.list_worker_files()
    run_cluster_command("backup", former, "--output", tmp_path / "earlier")
    asyncio.run(restore_backup(tmp_path / "earlier", copy))
    start_member(copy, 7430)
    with Client(copy / "client.toml") as client:
        client.revoke_worker_file(row["id"])
    wait_until(lambda: any(key.startswith(row["id"]) for key in read_all_recorded_revocations()))
    run_cluster_command("backup", former, "--output", tmp_path / "later")
    asyncio.run(restore_backup(tmp_path / "later", restored))
    start_member(restored, 7440)
    with Client(restored / "client.toml") as client:
        states = [file["state"] for file in client.list_worker_files()]
    assert "valid" not in states


@pytest.mark.xfail(reason="the second trial records the revocation again")
def test_second_trial_does_not_renew_the_first_trials_revocation(tmp_path):
    operator = Operator(tmp_path, 0)
    [backup], [name] = operator.backups, operator.revoked_names
    shutil.rmtree(operator.directories.pop())
    production, trial = (
        operator.create_member(operator.restore_backup(backup, None)) for _ in range(2)
    )
    record_revocations(trial.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    run_cluster_command("up", production.data_directory, "--cores=0")
    run_cluster_command("backup", production.data_directory, "--output", tmp_path / "later")
    launcher.stop_local_cluster(production.data_directory)
    second_trial = operator.create_member(operator.restore_backup(backup, None))
    run_cluster_command("up", second_trial.data_directory, "--cores=0")
    wait_until(lambda: read_recorded_revocations(second_trial.credentials.ca_path.read_text()))
    launcher.stop_local_cluster(second_trial.data_directory)
    host = operator.create_member(operator.restore_backup(tmp_path / "later", None))
    assert list_user_names(host) == {"admin", name}
    host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(host) == {"admin"}  # The first trial's record still applies.
