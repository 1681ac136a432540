"""Identifies the code that computes plans and results, so that no upgrade reuses older ones."""

import functools
import hashlib
from importlib import metadata
from pathlib import Path

RESULT_SOURCES = (
    "spec",
    "simulation",
    "compute/nodes",
    "compute/gangs",
    "compute/worker/subprocess_operations.py",
    "support/arrays.py",
    "support/buffers.py",
)
"""The packages and modules that can change a plan or a result."""

WORKER_SOURCES = ("spec", "simulation", "compute", "support")
"""Everything that a worker runs, and that it must therefore share with its hosts."""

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
def hash_source_code(sources: tuple[str, ...] = RESULT_SOURCES) -> str:
    """Return the digest of the packages and modules `sources`."""
    digest, root = hashlib.sha256(), Path(__file__).parent.parent
    for source in map(root.joinpath, sources):
        paths = [*source.rglob("*.py"), *source.rglob("*.ini")] if source.is_dir() else [source]
        for path in sorted(paths):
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
