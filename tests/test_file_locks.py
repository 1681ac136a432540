import errno
import os
import re
from pathlib import Path

import pytest

import qpunet
from qpunet.support.file_locks import FileLock, FileLockError
from tests.support.file_systems import mock_missing_locks, mock_nfs


def is_locked(path, *, is_shared=False):
    try:
        FileLock(path, is_shared=is_shared, is_blocking=False).close()
    except BlockingIOError:
        return True
    return False


@pytest.mark.parametrize("name", ["file", "."])
@pytest.mark.parametrize("is_shared", [False, True])
def test_a_lock_excludes_conflicting_locks_on_nfs(tmp_path, monkeypatch, name, is_shared):
    monkeypatch.setattr("fcntl.flock", mock_nfs(tmp_path))
    (tmp_path / "file").write_text("content")
    with FileLock(path := tmp_path / name, is_shared=is_shared):
        assert (is_locked(path), is_locked(path, is_shared=True)) == (True, not is_shared)
    assert not is_locked(path)
    assert (tmp_path / "file").read_text() == "content"


def test_only_the_last_shared_lock_can_be_upgraded(tmp_path, monkeypatch):
    monkeypatch.setattr("fcntl.flock", mock_nfs(tmp_path))
    with FileLock(path := tmp_path / "file", is_shared=True, create_mode=0o600) as last_lock:
        with FileLock(path, is_shared=True, create_mode=0o600) as first_lock:
            assert not first_lock.try_upgrade()
        assert last_lock.try_upgrade()
        assert is_locked(path, is_shared=True)


def test_a_file_that_nfs_renames_instead_of_deleting_is_not_current(tmp_path):
    with FileLock(path := tmp_path / "file", create_mode=0o600) as lock:
        assert lock.has_current_file()
        path.rename(tmp_path / ".nfs0001")
        assert not lock.has_current_file()


@pytest.mark.parametrize("error_number", [errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP])
def test_missing_locks_are_reported_with_the_path(tmp_path, monkeypatch, error_number):
    monkeypatch.setattr("fcntl.flock", mock_missing_locks(tmp_path, error_number))
    message = f"cannot lock {tmp_path}/file: {os.strerror(error_number)}; use a directory on a"
    with pytest.raises(FileLockError, match=re.escape(message)):
        FileLock(tmp_path / "file", create_mode=0o600)


def test_no_other_module_locks_files():
    paths = Path(qpunet.__file__).parent.rglob("*.py")
    names = [path.name for path in paths if re.search(r"\b(flock|lockf)\b", path.read_text())]
    assert names == ["file_locks.py"]
