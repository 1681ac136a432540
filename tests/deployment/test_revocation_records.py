"""Restores on a machine whose revocation records are incomplete or come from a trial restore."""

import shutil
from contextlib import suppress

import pytest

from qpunet.deployment.replaced_authorities import record_revocations
from qpunet.ledger.model import hash_token
from tests.deployment.test_outdated_restore_inputs import list_user_names, write_source_file
from tests.deployment.test_restore_sequences import Operator


@pytest.fixture
def operator(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    operator = Operator(tmp_path, 0)
    write_source_file(operator.backups[0], operator.directories[0])
    return operator


@pytest.mark.xfail(reason="no record of the revocation remains", strict=True)
def test_user_stays_revoked_with_an_unwritable_state_directory(operator, tmp_path, monkeypatch):
    [backup], [host], [name] = operator.backups, operator.remote_hosts, operator.revoked_names
    certificate = host.credentials.ca_path.read_text()
    (tmp_path / "unwritable").touch()  # Unlike permissions, a file also stops root's writes.
    with monkeypatch.context() as environment, suppress(OSError):  # An agent only logs the error.
        environment.setenv("XDG_STATE_HOME", str(tmp_path / "unwritable"))
        record_revocations(certificate, frozenset({hash_token(name)}))
    shutil.rmtree(operator.directories.pop())
    restored_host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(restored_host) == {"admin"}


@pytest.mark.xfail(reason="a trial restore cannot be told from a real one", strict=True)
def test_backup_taken_before_a_revocation_in_a_trial_restore_keeps_the_user(operator):
    [backup], [name] = operator.backups, operator.revoked_names
    trial = operator.create_member(operator.restore_backup(backup, None))
    record_revocations(trial.credentials.ca_path.read_text(), frozenset({hash_token(name)}))
    shutil.rmtree(trial.data_directory)  # The original cluster outlives the trial.
    restored_host = operator.create_member(operator.restore_backup(backup, None))
    assert list_user_names(restored_host) == {"admin", name}
