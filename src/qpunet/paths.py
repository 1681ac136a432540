"""Per-user directories."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

from qpunet.errors import QpunetError

PLAN_CACHE_VARIABLE = "QPUNET_PLAN_CACHE"


def get_home_cache_directory() -> Path:
    """Return the user's own cache directory, which may be missing or read-only."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "qpunet"


def get_state_directory() -> Path:
    """Return the directory for the user's records that belong to no single data directory."""
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state") / "qpunet"


def _get_temporary_cache_directory() -> Path:
    return Path(tempfile.gettempdir(), f"qpunet-cache-{os.getuid()}")


def _is_private(path: Path) -> bool:
    status = path.lstat()  # The cache holds code, and anyone can create a temporary path.
    return status.st_uid == os.getuid() and not stat.S_IMODE(status.st_mode) & 0o077


def get_cache_directory() -> Path:
    """Create and return a writable directory for compiled kernels and downloaded programs.

    It is in the temporary directory if the home is read-only, as on many compute nodes.
    """
    directory = get_home_cache_directory()
    with contextlib.suppress(OSError):
        directory.mkdir(parents=True, exist_ok=True)
        if os.access(directory, os.W_OK):
            return directory
    substitute = _get_temporary_cache_directory()
    substitute.mkdir(0o700, exist_ok=True)
    if not _is_private(substitute):
        raise QpunetError(
            f"{directory} cannot be written, and {substitute} is not private to this user; "
            "set XDG_CACHE_HOME to a writable directory"
        )
    return substitute


def get_plan_cache_directory() -> Path:
    """Return where `plan`, `export` and the local cluster of `run` share the planner's work."""
    return Path(os.environ.get(PLAN_CACHE_VARIABLE) or get_cache_directory() / "plans").absolute()
