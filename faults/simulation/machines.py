"""What outlives a host's process."""

from dataclasses import dataclass, field, replace

from faults.simulation.disk import Disk
from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.support.network.members import Member


@dataclass
class Machine:
    """One host's identity and files.

    Attributes:
        has_power: without it, a connection times out instead of being refused.
        has_lost_data: the disk was wiped or rolled back, and the host is not yet admitted again.
        disk_images: earlier copies of `disk`, for rollbacks.
        membership_position: with `known_members`, the file beside the identity that a wipe spares.
        progress: with `acknowledged_position`, the high-water mark, which a power loss erases.
        serial: of its certificate, if that is registered.
        is_former: it was removed, and another machine has its member's name.
    """

    member: Member
    disk: Disk = field(default_factory=Disk)
    has_power: bool = True
    has_lost_data: bool = False
    is_rolled_back: bool = False
    disk_images: list[Disk] = field(default_factory=list)
    membership_position: Position = field(default_factory=Position)
    known_members: dict[str, Member] = field(default_factory=dict)
    progress: DiskProgress | None = None
    acknowledged_position: Position = field(default_factory=Position)
    serial: str = ""
    is_former: bool = False

    def erase_mark(self) -> None:
        """Forget what a reboot removes."""
        self.progress, self.acknowledged_position = None, Position()

    def create_image(self) -> "Machine":
        """Return a copy of the files, without the memory."""
        image = replace(self, disk=self.disk.create_copy())
        image.erase_mark()
        return image
