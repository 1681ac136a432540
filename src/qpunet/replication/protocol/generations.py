"""Numbers the epochs so that a cluster's exceed those of a host from when it was the only voter.

A sole voter is its own majority. If its whole data directory is rolled back to that time, it
cannot know of later members, and starts epochs of its own: a *split brain*. So epochs are grouped
into *generations*, even ones for a sole voter and odd ones for several voters. The cluster moves to
the next generation when it gets its second voter, and the split brain stays behind. To every host
and client it is then the leader of an obsolete epoch, which they refuse already.
"""

import random
from collections.abc import Mapping

from qpunet.network.members import Member
from qpunet.replication.protocol.messages import list_voters

EPOCHS_PER_GENERATION = 10**9
_MAX_SOLE_VOTER_STEP = 1000
"""A sole voter skips a random number of epochs, so that a split brain rarely repeats one."""


def get_generation(epoch: int) -> int:
    """Return the generation to which `epoch` belongs."""
    return epoch // EPOCHS_PER_GENERATION


def matches_generation(members: Mapping[str, Member], epoch: int) -> bool:
    """Return whether the generation of `epoch` has the parity for the voter count of `members`."""
    return get_generation(epoch) % 2 == (len(list_voters(members)) > 1)


def choose_next_epoch(members: Mapping[str, Member], epoch: int, generator: random.Random) -> int:
    """Return an epoch above `epoch` in which `members` may lead."""
    step = 1 if len(list_voters(members)) > 1 else generator.randint(1, _MAX_SOLE_VOTER_STEP)
    if matches_generation(members, epoch + step):
        return epoch + step
    return (get_generation(epoch + step) + 1) * EPOCHS_PER_GENERATION + step


def is_obsolete_sole_voter(members: Mapping[str, Member], head_epoch: int, epoch: int) -> bool:
    """Return whether `epoch` proves that voters joined after a ledger that had only one.

    The ledger has `members`, and its last record is of `head_epoch`.
    """
    return (
        len(list_voters(members)) == 1
        and get_generation(epoch) > get_generation(head_epoch)
        and not matches_generation(members, epoch)
    )
