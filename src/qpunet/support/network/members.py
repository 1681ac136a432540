"""The hosts that calls go to."""

import msgspec


class Member(msgspec.Struct, frozen=True):
    """A host of the cluster. Only voters count towards a majority."""

    name: str
    address: str
    port: int
    is_voter: bool = True
    is_draining: bool = False
