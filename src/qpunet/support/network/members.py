"""The hosts that calls go to."""

import msgspec


class Member(msgspec.Struct, frozen=True):
    """A host of the cluster. Only voters count towards a majority."""

    name: str
    address: str
    port: int
    is_voter: bool = True
    is_draining: bool = False

    def is_same_host(self, other: "Member") -> bool:
        """Return whether calls to `other` go to this name, address and port."""
        return (self.name, self.address, self.port) == (other.name, other.address, other.port)
