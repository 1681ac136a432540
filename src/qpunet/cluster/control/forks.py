"""Stops a host that runs as a fork (see `generations`) once any member reaches it."""

import asyncio
import logging
from collections.abc import Iterable
from types import NoneType
from typing import TYPE_CHECKING

from qpunet.cluster.control import protocol
from qpunet.cluster.control.backup import save_replica
from qpunet.cluster.control.generations import (
    EPOCHS_PER_GENERATION,
    get_generation,
    is_obsolete_sole_voter,
)
from qpunet.cluster.control.identity import HostIdentity
from qpunet.cluster.control.rpc import Method

if TYPE_CHECKING:
    from qpunet.cluster.control.participant import Participant

_FENCE_FORK = Method("ledger.fence_fork", int, NoneType)

_logger = logging.getLogger(__name__)


class ForkGuard:
    """Fences this host's fork, and tells other hosts of theirs."""

    def __init__(self, participant: "Participant", identity: HostIdentity) -> None:
        self._participant = participant
        self._replica = participant.replica
        self._identity = identity
        self._fenced_incarnation: str | None = None
        participant.rpc.register(_FENCE_FORK, self.fence_fork)

    async def notify_forks(self, reports: Iterable[protocol.Report]) -> None:
        """Send this host's epoch to the hosts whose reports show an earlier generation."""
        epoch = self._replica.head.position.epoch
        generation = get_generation(epoch)
        peers = [r.member for r in reports if get_generation(r.promised_epoch) < generation]
        await self._participant.rpc.call_all(peers, _FENCE_FORK, epoch, protocol.POLL_TIMEOUT_S)

    async def fence_fork(self, epoch: int) -> None:
        """If another host's `epoch` shows that this one may be a fork, return once it is fenced."""
        participant, replica = self._participant, self._replica
        if (
            get_generation(epoch) > get_generation(replica.head.position.epoch)
            and participant.incarnation != self._fenced_incarnation
            and is_obsolete_sole_voter(replica.members, replica.head.position.epoch, epoch)
            and self._identity.name in (v.name for v in protocol.list_voters(replica.members))
        ):
            await asyncio.shield(participant.tasks.start_once("fork", lambda: self._fence(epoch)))

    async def _fence(self, epoch: int) -> None:
        """End the fork's term for good, save its ledger, and drop the admission that it granted."""
        first_epoch = get_generation(epoch) * EPOCHS_PER_GENERATION
        if self._replica.promised_epoch < first_epoch:
            await self._replica.promise_epoch(first_epoch)
        target = self._identity.get_fork_directory(self._replica.head.position)
        _logger.error(
            "this host's disk is from before other voters joined; whatever it has acknowledged "
            "since its start is not in the cluster's ledger, and is saved in the backup %s",
            target,
        )
        if not target.exists():
            await save_replica(self._replica, self._participant.blobs, target)
        await self._participant.open()
        self._fenced_incarnation = self._participant.incarnation
