"""The files that a plan lowers to, and their digests. Agents import this, so it has no kernel."""

from collections.abc import Iterable
from pathlib import Path

import xxhash


def list_program_files(qpu_count: int) -> list[str]:
    """Return the files' names: those that determine the shots, then the readout's."""
    return ["link.bin", *(f"qpu-{qpu}.bin" for qpu in range(qpu_count)), "readout.bin"]


def hash_sampling_files(contents: Iterable[bytes]) -> bytes:
    """Return the digest of the files that determine the shots."""
    return b"".join(map(xxhash.xxh3_128_digest, contents))


def compute_program_digest(sampling_digest: bytes, readout_file: bytes) -> str:
    """Return the digest of every program file."""
    return xxhash.xxh3_128_hexdigest(sampling_digest + readout_file)


def read_program_digest(directory: Path, qpu_count: int) -> str:
    """Return the digest of the program files in `directory`."""
    *sampling_paths, readout_path = (directory / name for name in list_program_files(qpu_count))
    sampling_digest = hash_sampling_files(map(Path.read_bytes, sampling_paths))
    return compute_program_digest(sampling_digest, readout_path.read_bytes())
