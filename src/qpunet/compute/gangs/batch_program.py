"""What a gang runs, and how that can fail."""

from dataclasses import dataclass, field
from pathlib import Path

from qpunet.support.errors import QpunetError, UnavailableError


class BatchFailedError(QpunetError):
    """A batch keeps failing on this machine, and the message is the reason.

    Attributes:
        required_memory_bytes: a lower bound, if memory was the cause.
    """

    def __init__(self, message: str, required_memory_bytes: int = 0) -> None:
        super().__init__(message)
        self.required_memory_bytes = required_memory_bytes


class ProgramUnavailableError(UnavailableError):
    """The program directory is missing or damaged. The configuration is not at fault."""


@dataclass(frozen=True)
class BatchProgram:
    """A compiled configuration on this machine's disk.

    Attributes:
        key: identifies the content of `directory`. Nodes cache loaded programs by it.
        directory: holds `link.bin`, `qpu-<i>.bin`, `readout.bin` and `decoder.bin`.
        qpu_peers: for each QPU, the QPUs that it exchanges corrections with.
        qpu_shot_bytes: the memory per shot of all QPUs' link events, frames and ports.
        link_shot_bytes: the part of that for the link events.
        timeline_digest: programs with one non-empty value can share their link nodes' timeline.
        decoder_shot_s: the predicted CPU time for decoding a shot, or None if it is unknown.
    """

    key: str
    directory: Path
    stream_key: int
    batch_size: int
    qpu_record_counts: tuple[int, ...] = field(compare=False)
    qpu_peers: tuple[tuple[int, ...], ...] = field(compare=False)
    qpu_shot_bytes: float
    link_shot_bytes: float
    timeline_digest: str = ""
    decoder_shot_s: float | None = None

    @property
    def qpu_count(self) -> int:
        return len(self.qpu_record_counts)

    def count_record_bytes(self, shot_count: int) -> int:
        return sum(self.qpu_record_counts) * shot_count // 8

    def estimate_memory_bytes(self, shot_count: int) -> int:
        """Return what a batch holds on its QPU nodes, plus its records on the decoder nodes."""
        return int(self.qpu_shot_bytes * shot_count) + self.count_record_bytes(shot_count)
