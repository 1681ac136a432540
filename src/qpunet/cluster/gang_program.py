"""What a gang runs, and how that can fail."""

from dataclasses import dataclass, field
from pathlib import Path

from qpunet.errors import QpunetError


class BatchFailedError(QpunetError):
    """A batch cannot succeed on any gang. The message is the configuration's failure reason."""


class ProgramUnavailableError(QpunetError):
    """The program directory is missing or unreadable. The configuration is not at fault."""


@dataclass(frozen=True)
class BatchProgram:
    """A compiled configuration on this machine's disk.

    Attributes:
        key: identifies the content of `directory`. Nodes cache loaded programs by it.
        directory: holds `link.bin`, `qpu-<i>.bin`, `readout.bin` and `decoder.bin`.
        qpu_peers: for each QPU, the QPUs that it exchanges corrections with.
    """

    key: str
    directory: Path
    stream_key: int
    batch_size: int
    qpu_record_counts: tuple[int, ...] = field(compare=False)
    qpu_peers: tuple[tuple[int, ...], ...] = field(compare=False)

    @property
    def qpu_count(self) -> int:
        return len(self.qpu_record_counts)
