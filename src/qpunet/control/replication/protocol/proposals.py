"""The entries that wait at the leader for their record."""

from collections import deque
from dataclasses import dataclass, field

from qpunet.control.ledger.entries import Entry
from qpunet.control.replication.protocol.messages import AppendResponse
from qpunet.control.replication.protocol.procedures import ProcedureRunner, Signal
from qpunet.support.errors import UnavailableError

_GROUP_BYTES = 2 << 20
_MAX_QUEUE_TIME_S = 5.0


@dataclass(slots=True)
class Proposal:
    """An entry, decoded from `entry_json`. `response` stays None if the leadership ends first."""

    entry: Entry
    entry_json: bytes
    time: float
    is_done: bool = False
    response: AppendResponse | None = None
    finished: Signal = field(default_factory=Signal)

    def set_response(self, response: AppendResponse | None) -> None:
        """End the wait for this proposal."""
        self.is_done, self.response = True, response
        self.finished.notify()

    @property
    def is_urgent(self) -> bool:
        """Whether the entry starts a record without waiting for others."""
        return not self.entry.is_bulk


class ProposalQueue:
    """Groups proposals into records, in order. Only urgent ones start a record early."""

    def __init__(self, runner: ProcedureRunner) -> None:
        self._runner = runner
        self.proposals: deque[Proposal] = deque()
        self._urgent_count = 0
        self._changed = Signal()

    def add_entry(self, entry: Entry, entry_json: bytes) -> Proposal:
        """Queue `entry`, or raise `UnavailableError` if the queue has stalled."""
        now = self._runner.now
        if self.proposals and now - self.proposals[0].time > _MAX_QUEUE_TIME_S:
            # Callers retry, so the queue would otherwise grow for as long as the disks stall.
            raise UnavailableError("the hosts' disks are full or too slow")
        proposal = Proposal(entry, entry_json, now)
        self.proposals.append(proposal)
        self._urgent_count += proposal.is_urgent
        if self._urgent_count or len(self.proposals) == 1:
            self._changed.notify()
        return proposal

    async def wait_for_group(self, batch_deadline: float) -> None:
        """Wait for an urgent entry, or for any entry and the monotonic time `batch_deadline`."""
        await self._runner.wait_until(self._changed, lambda: self.proposals)
        if (timeout := batch_deadline - self._runner.now) > 0:
            await self._runner.wait_until(self._changed, lambda: self._urgent_count, timeout)

    def take_group(self) -> list[Proposal]:
        """Remove and return the oldest proposals, up to about `_GROUP_BYTES`."""
        group = []
        size = 0
        while self.proposals and size < _GROUP_BYTES:
            group.append(proposal := self.proposals.popleft())
            size += len(proposal.entry_json) + proposal.entry.copied_bytes
            self._urgent_count -= proposal.is_urgent
        return group
