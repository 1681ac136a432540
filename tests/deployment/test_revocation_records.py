"""Restores on a machine whose revocation records are incomplete or come from a trial restore."""

import asyncio
import fcntl
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from qpunet import Client
from qpunet.deployment import launcher
from qpunet.deployment.administration import back_up_cluster
from qpunet.deployment.bootstrap import append_bootstrap_record
from qpunet.deployment.replaced_authorities import read_recorded_revocations, record_revocations
from qpunet.deployment.token_revocations import _FLUSH_TIMEOUT_S
from qpunet.ledger.model import hash_token
from qpunet.ledger.replica import DATABASE_NAME
from tests.deployment.test_data_directory import IDLE_SIZE
from tests.deployment.test_outdated_restore_inputs import list_user_names, write_source_file
from tests.deployment.test_restore_sequences import Operator
from tests.deployment.test_revoked_access import read_join_file
from tests.support.cluster import RunningCluster, wait_until


@pytest.fixture
def operator(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    operator = Operator(tmp_path, 0)
    write_source_file(operator.backups[0], operator.directories[0])
    return operator


LOST_CACHE = pytest.mark.xfail(reason="no record of the revocation remains", strict=True)


@pytest.mark.parametrize(
    "cache_name", ["cache", "unwritable", pytest.param("lost-cache", marks=LOST_CACHE)]
)
def test_user_stays_revoked_with_an_unwritable_state_directory(
    operator, tmp_path, monkeypatch, cache_name
):
    [backup], [host], [name] = operator.backups, operator.remote_hosts, operator.revoked_names
    certificate = host.credentials.ca_path.read_text()
    (tmp_path / "unwritable").touch()  # Unlike permissions, a file also stops root's writes.
    with monkeypatch.context() as environment, suppress(OSError):  # An agent only logs the error.
        environment.setenv("XDG_STATE_HOME", str(tmp_path / "unwritable"))
        environment.setenv("XDG_CACHE_HOME", str(tmp_path / cache_name))
        record_revocations(certificate, frozenset({hash_token(name)}))
    shutil.rmtree(operator.directories.pop())
    restored_host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(restored_host) == {"admin"}


def test_revocation_is_recorded_before_it_is_acknowledged(tmp_path):
    def assert_recorded_after_request(path, expected_count):
        deadline = time.monotonic() + _FLUSH_TIMEOUT_S  # A host waits no longer for a slow disk.
        cluster.client.request("DELETE", path)
        is_late = time.monotonic() >= deadline
        assert len(read_recorded_revocations(certificate)) == expected_count or is_late

    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        certificate = read_join_file(tmp_path)["authority"]["certificate"]
        for index in range(3):
            cluster.add_user("alice")
            assert_recorded_after_request("/v1/users/alice", index + 1)
        for index in range(3):
            cluster.client.create_worker_file(tmp_path / f"worker-{index}.toml")
        for index, row in enumerate(cluster.client.list_worker_files()):
            assert_recorded_after_request(f"/v1/worker-files/{row['id']}", index + 4)


@pytest.mark.parametrize(
    "trial_state_name",
    [
        "trial-state",
        pytest.param(
            "state",
            marks=pytest.mark.xfail(reason="a trial cannot be told from a real one", strict=True),
        ),
    ],
)
def test_backup_taken_before_a_revocation_in_a_trial_restore_keeps_the_user(
    operator, tmp_path, monkeypatch, trial_state_name
):
    [name] = operator.revoked_names
    shutil.rmtree(operator.directories.pop())  # Its ledger has revoked the user too.
    production = operator.create_member(operator.restore_backup(operator.backups[0], None))
    backup = shutil.copytree(production.ledger_directory, tmp_path / "backup")
    write_source_file(backup, production.data_directory, created_at=time.time())
    with monkeypatch.context() as environment:
        environment.setenv("XDG_STATE_HOME", str(tmp_path / trial_state_name))
        trial = operator.create_member(operator.restore_backup(backup, None))
        record_revocations(trial.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    shutil.rmtree(trial.data_directory)
    append_bootstrap_record(production.ledger_directory / DATABASE_NAME, [])  # It runs on.
    restored_host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(restored_host) == {"admin", name}


def test_locked_revocation_record_does_not_block_the_ledger(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    (record_directory := tmp_path / "state/qpunet/replaced").mkdir(parents=True)
    default_thread_count = min(32, os.cpu_count() + 4)
    with (
        RunningCluster(tmp_path / "cluster", IDLE_SIZE) as cluster,
        (record_directory / "revocations.lock").open("w") as lock,
    ):
        paths = [f"/v1/users/{cluster.add_user()[0]}" for _ in range(default_thread_count + 2)]
        session = cluster.open_session()
        fcntl.flock(lock, fcntl.LOCK_EX)
        with ThreadPoolExecutor(4) as pool:
            assert {response.status_code for response in pool.map(session.delete, paths)} == {204}
        assert session.post("/v1/users", json={"name": "last"}).status_code == 201


def test_requested_revocation_is_recorded_even_if_it_is_inherited(tmp_path, monkeypatch):
    """A restore inherits a trial's revocation, and its administrator then requests the same one."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    operator = Operator(tmp_path, 0)  # The fixture's empty cache would make hosts compile kernels.
    [backup], [name] = operator.backups, operator.revoked_names
    shutil.rmtree(operator.directories.pop())
    production, trial = (
        operator.create_member(operator.restore_backup(backup, None)) for _ in range(2)
    )
    record_revocations(trial.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    launcher.start_local_cluster(production.data_directory, IDLE_SIZE)
    try:
        asyncio.run(back_up_cluster(production.data_directory, tmp_path / "later"))
    finally:
        launcher.release_local_cluster(production.data_directory)
    replacement = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(replacement) == {"admin"}
    certificate = replacement.credentials.ca_path.read_text()
    launcher.start_local_cluster(replacement.data_directory, IDLE_SIZE)
    try:
        with Client(replacement.data_directory / "client.toml") as client:
            client.request("DELETE", f"/v1/users/{name}")
        wait_until(lambda: read_recorded_revocations(certificate))
    finally:
        launcher.release_local_cluster(replacement.data_directory)
    shutil.rmtree(replacement.data_directory)
    restored_host = operator.create_member(operator.restore_backup(tmp_path / "later", None))
    assert list_user_names(restored_host) == {"admin"}
