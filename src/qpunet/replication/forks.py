"""Stops a host that runs as a fork (see `generations`) once any member reaches it."""

import asyncio
import logging
from typing import TYPE_CHECKING

from qpunet.errors import QpunetError
from qpunet.ledger.errors import UnavailableError
from qpunet.network.identity import HostIdentity
from qpunet.replication.generations import (
    EPOCHS_PER_GENERATION,
    get_generation,
    is_obsolete_sole_voter,
)
from qpunet.replication.messages import list_voters
from qpunet.replication.replica_copy import save_replica

if TYPE_CHECKING:
    from qpunet.replication.participant import Participant

_logger = logging.getLogger(__name__)


class ForkGuard:
    """Precedes every request, since a member may still take this host for the cluster's leader."""

    def __init__(self, participant: "Participant", identity: HostIdentity) -> None:
        self._participant = participant
        self._identity = identity
        self._fenced_incarnation: str | None = None

    def get_epoch(self) -> int:
        """Return the epoch to send with a request."""
        return self._participant.promised_epoch

    async def observe_epoch(self, epoch: int) -> None:
        """If a caller's `epoch` shows that this host may be a fork, return once it is fenced."""
        participant, replica = self._participant, self._participant.replica
        head_epoch = replica.head.position.epoch
        if (
            epoch > head_epoch
            and participant.incarnation != self._fenced_incarnation
            and is_obsolete_sole_voter(replica.members, head_epoch, epoch)
            and list_voters(replica.members)[0].name == self._identity.name
        ):
            await asyncio.shield(participant.tasks.start_once("fork", lambda: self._fence(epoch)))

    async def _fence(self, epoch: int) -> None:
        """End the fork's term for good, save its ledger, and drop the admission that it granted."""
        replica = self._participant.replica
        first_epoch = get_generation(epoch) * EPOCHS_PER_GENERATION
        if replica.promised_epoch < first_epoch:
            await replica.promise_epoch(first_epoch)
        target = self._identity.get_split_brain_directory(replica.head.position)
        if not target.exists():
            try:
                await save_replica(replica, self._participant.blobs, target)
            except QpunetError as error:
                raise UnavailableError(f"cannot save this host's fork: {error}") from error
            _logger.error(
                "this host's disk was from before other voters joined; whatever it acknowledged "
                "since then is not in the cluster's ledger, and is saved in the backup %s",
                target,
            )
        await self._participant.open()
        self._fenced_incarnation = self._participant.incarnation
