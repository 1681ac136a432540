"""What outlives a host's process."""

from dataclasses import dataclass, field

from faults.simulation.disk import Disk
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.support.network.members import Member


@dataclass
class Machine:
    """One host's identity and files.

    Attributes:
        has_power: without it, a connection times out instead of being refused.
        has_lost_data: the disk was wiped or rolled back, and the host is not yet admitted again.
        disk_images: earlier copies of `disk`, for rollbacks.
        membership_index: with `known_members`, the file beside the identity that a wipe spares.
        progress: the high-water mark, which a power loss erases.
    """

    member: Member
    disk: Disk = field(default_factory=Disk)
    has_power: bool = True
    has_lost_data: bool = False
    is_rolled_back: bool = False
    disk_images: list[Disk] = field(default_factory=list)
    membership_index: int = 0
    known_members: dict[str, Member] = field(default_factory=dict)
    progress: DiskProgress | None = None
