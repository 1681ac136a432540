"""Restores and joins whose backup or join file predates a join, a revocation or another restore."""

import re
import shutil
from contextlib import closing
from pathlib import Path

import pytest

from qpunet.deployment import launcher
from qpunet.deployment.bootstrap import read_final_state
from qpunet.deployment.replaced_authorities import record_revocations
from qpunet.errors import InvalidInputError, QpunetError
from qpunet.ledger.database import Database
from qpunet.ledger.model import hash_token
from qpunet.ledger.replica import DATABASE_NAME
from qpunet.network.identity import list_identities, write_document
from tests.deployment.test_data_directory import run_cluster_command
from tests.deployment.test_restore_sequences import Operator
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


def write_source_file(backup, data_directory):
    certificate = list_identities(data_directory)[0].credentials.ca_path.read_text()
    source = {"data_directory": str(data_directory), "ca_certificate": certificate}
    write_document(backup / "source.json", source)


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


@pytest.mark.xfail(reason="a backup does not name the predecessors of its cluster")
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
