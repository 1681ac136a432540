"""Per-user directories."""

import os
from pathlib import Path


def get_cache_directory() -> Path:
    """Return the directory for compiled kernels and downloaded programs."""
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "qpunet"
