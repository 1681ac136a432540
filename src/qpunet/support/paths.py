"""Per-user directories. The home directory may be read-only or missing, as on compute nodes."""

import contextlib
import errno
import os
import stat
import tempfile
from pathlib import Path

from qpunet.support.errors import QpunetError

PLAN_CACHE_VARIABLE = "QPUNET_PLAN_CACHE"
DATA_DIRECTORY_VARIABLE = "QPUNET_RUNNING_DATA_DIRECTORY"
"""A watchdog sets it for its processes."""


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Create `path` and its missing parents, except for the data directory of this process.

    Raises:
        FileNotFoundError: `path` is in that directory, which was moved or deleted.
    """
    if path.is_dir():
        return
    if str(path) == os.environ.get(DATA_DIRECTORY_VARIABLE):
        raise FileNotFoundError(errno.ENOENT, "the data directory was moved or deleted", str(path))
    if path.parent != path and not path.parent.exists():
        create_directory(path.parent)
    path.mkdir(mode, exist_ok=True)


def find_user_directory(variable: str, default_name: str) -> Path | None:
    """Return `qpunet/` under `$variable` or `~/default_name`, or None for a user without a home."""
    with contextlib.suppress(RuntimeError):
        return Path(os.environ.get(variable) or Path.home() / default_name, "qpunet")
    return None


def create_writable_directory(path: Path) -> bool:
    """Create `path` if it is missing, and return whether this process can write in it."""
    with contextlib.suppress(OSError):
        path.mkdir(parents=True, exist_ok=True)
    return os.access(path, os.W_OK)


def get_cache_directory() -> Path:
    """Create and return a writable directory for compiled kernels and downloaded programs.

    It is in the temporary directory if the home directory is read-only or missing.
    """
    directory = find_user_directory("XDG_CACHE_HOME", ".cache")
    if directory and create_writable_directory(directory):
        return directory
    substitute = Path(tempfile.gettempdir(), f"qpunet-cache-{os.getuid()}")
    substitute.mkdir(0o700, exist_ok=True)
    status = substitute.lstat()  # The cache holds code, and anyone can create a temporary path.
    if status.st_uid != os.getuid() or stat.S_IMODE(status.st_mode) & 0o077:
        raise QpunetError(
            f"{directory or '~/.cache'} cannot be written, and {substitute} is not private to "
            "this user; set XDG_CACHE_HOME to a writable directory"
        )
    return substitute


def list_cache_directories() -> list[Path]:
    """Return the caches to read: `get_cache_directory`, then the user's own if it is read-only."""
    directories = get_cache_directory(), find_user_directory("XDG_CACHE_HOME", ".cache")
    return list(dict.fromkeys(filter(None, directories)))


def get_state_directory() -> Path:
    """Return the directory for the user's records that belong to no single data directory."""
    return find_user_directory("XDG_STATE_HOME", ".local/state") or get_cache_directory() / "state"


def get_plan_cache_directory() -> Path:
    """Return where `plan`, `export` and the local cluster of `run` share the planner's work."""
    return Path(os.environ.get(PLAN_CACHE_VARIABLE) or get_cache_directory() / "plans").absolute()
