"""Stops a host that runs as a split brain (see `generations`) once any member reaches it."""

from qpunet.replication.protocol.generations import (
    EPOCHS_PER_GENERATION,
    get_generation,
    is_obsolete_sole_voter,
)
from qpunet.replication.protocol.host_state import HostState
from qpunet.replication.protocol.instructions import SaveSplitBrain, StorePromise
from qpunet.replication.protocol.log_writer import LogWriter
from qpunet.replication.protocol.messages import list_voters


class SplitBrainGuard:
    """Precedes every request, since a member may still take this host for the cluster's leader."""

    def __init__(self, host: HostState, writer: LogWriter) -> None:
        self._host = host
        self._writer = writer
        self._fenced_incarnation: str | None = None

    def needs_fence(self, caller_epoch: int) -> bool:
        """Return whether `caller_epoch` shows that this host may be a split brain."""
        host = self._host
        head_epoch = host.replica.term.epoch
        return (
            caller_epoch > head_epoch
            and host.incarnation != self._fenced_incarnation
            and is_obsolete_sole_voter(host.replica.members, head_epoch, caller_epoch)
            and list_voters(host.replica.members)[0].name == host.member.name
        )

    async def wait_for_fence(self, caller_epoch: int) -> None:
        """Return once this host has left the generations below that of `caller_epoch`."""
        fence = self._host.procedures.start_once("fence", lambda: self._fence_host(caller_epoch))
        await self._host.runner.wait_for_result(fence)

    async def _fence_host(self, epoch: int) -> None:
        """End the term for good, save the ledger, and drop the admission that the term granted."""
        host = self._host
        first_epoch = get_generation(epoch) * EPOCHS_PER_GENERATION
        if host.replica.promised_epoch < first_epoch:
            await host.runner.execute(StorePromise(first_epoch))
        await host.runner.execute(SaveSplitBrain())
        await self._writer.open_replica()
        self._fenced_incarnation = host.incarnation
