"""Mocks of the file locks of network file systems."""

import errno
import fcntl
import os

_real_flock = fcntl.flock


def mock_nfs(root):
    """Return a `flock` that needs the access modes of flock(2)'s "NFS details" under `root`."""
    refused_modes = {fcntl.LOCK_EX: os.O_RDONLY, fcntl.LOCK_SH: os.O_WRONLY}

    def flock(file, operation):
        mode = fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE
        path = _get_path(file)
        is_refused = refused_modes.get(operation & ~fcntl.LOCK_NB) == mode
        if is_refused and path.startswith(str(root)) and not os.path.isdir(path):
            raise OSError(errno.EBADF, os.strerror(errno.EBADF))
        _real_flock(file, operation)

    return flock


def mock_missing_locks(root, error_number=errno.ENOLCK):
    """Return a `flock` that always fails under `root`."""

    def flock(file, operation):
        if _get_path(file).startswith(str(root)):
            raise OSError(error_number, os.strerror(error_number))
        _real_flock(file, operation)

    return flock


def _get_path(file):
    return os.readlink(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")


def create_mock_environment(directory, statement):
    """Return an environment whose Python processes first run `statement` in this module's scope."""
    directory.mkdir()
    with open(__file__) as source:
        (directory / "sitecustomize.py").write_text(f"{source.read()}\n{statement}\n")
    return os.environ | {"PYTHONPATH": str(directory)}
