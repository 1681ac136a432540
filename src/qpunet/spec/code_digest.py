"""Identifies the code that computes plans and results, so that no upgrade reuses older ones."""

import functools
import hashlib
from importlib import metadata
from pathlib import Path

SERVICE_PACKAGES = frozenset({"analysis", "cli", "client", "control", "operations"})
"""The packages that compute no plan or result. All others are hashed, new ones included."""

RESULT_LIBRARIES = (
    "chromobius",
    "ldpc",
    "llvmlite",
    "mtkahypar",
    "numba",
    "numpy",
    "pymatching",
    "relay-bp",
    "scipy",
    "stim",
    "tesseract-decoder",
)
"""The distributions whose version may change a plan, a shot or a decoder's prediction."""


@functools.cache
def hash_source_code() -> str:
    """Return the digest of the modules outside `SERVICE_PACKAGES`."""
    digest, root = hashlib.sha256(), Path(__file__).parent.parent
    for path in sorted(root.rglob("*.py")):
        if path.relative_to(root).parts[0] not in SERVICE_PACKAGES:
            digest.update(path.read_bytes())
    return digest.hexdigest()


@functools.cache
def get_library_versions() -> dict[str, str]:
    """Return the version of each of `RESULT_LIBRARIES` that is installed."""
    found = {name: next(iter(metadata.distributions(name=name)), None) for name in RESULT_LIBRARIES}
    return {name: distribution.version for name, distribution in found.items() if distribution}


@functools.cache
def hash_installation() -> str:
    """Return the digest of `hash_source_code` and `get_library_versions`."""
    return hashlib.sha256(f"{hash_source_code()} {get_library_versions()}".encode()).hexdigest()
