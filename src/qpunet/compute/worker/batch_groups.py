"""Starts the batches of a lease's members together, so that they share a timeline."""

import asyncio
import time

from qpunet.compute.gangs.batch import BatchRun
from qpunet.compute.gangs.batch_program import BatchProgram
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.spec.batches import BatchResult
from qpunet.support.leases.orders import RunLease

_PREPARATION_TIMEOUT_S = 30.0
"""The longest wait of a first batch for the programs of other members, which occupy the cores."""

_MIN_BARRIER_TIMEOUT_S = 0.25


class BatchBarrier:
    """Starts one batch for `member_count` members once all wait for it, or one's timeout expires.

    Members that arrive later start together in the same way. Only those that have started
    together share the next barrier, so a slow member delays the others at most once.
    """

    def __init__(self, nodes: NodePool, lease: RunLease, member_count: int) -> None:
        self._nodes = nodes
        self._lease = lease
        self._member_count = member_count
        self._waiting: dict[BatchSequence, tuple[BatchProgram, asyncio.Future[None]]] = {}
        self._batch_index = 0

    def add_waiter(
        self, member: "BatchSequence", program: BatchProgram, batch_index: int
    ) -> asyncio.Future[None]:
        """Return a future that is done once `member.batch` is set."""
        started = asyncio.get_running_loop().create_future()
        self._waiting[member], self._batch_index = (program, started), batch_index
        self._start_if_complete()
        return started

    def remove_member(self, member: "BatchSequence") -> None:
        """Stop waiting for `member`."""
        self._waiting.pop(member, None)
        self._member_count -= 1
        self._start_if_complete()

    def detach_member(self, member: "BatchSequence") -> "BatchBarrier":
        """Stop waiting for `member`, and return a barrier for it alone."""
        self.remove_member(member)
        return BatchBarrier(self._nodes, self._lease, 1)

    def start_batches(self) -> None:
        """Start the batch for the members that wait now."""
        waiting, self._waiting = self._waiting, {}
        self._member_count -= len(waiting)
        batches = [(program, self._lease.shot_count) for program, _ in waiting.values()]
        runs = self._nodes.start_batches(
            self._batch_index,
            batches,
            user=self._lease.user,
            priority_seconds=self._lease.priority_seconds / len(self._lease.indices),
        )
        next_barrier = BatchBarrier(self._nodes, self._lease, len(waiting))
        for (member, (_, started)), run in zip(waiting.items(), runs, strict=True):
            member.batch, member.barrier = run, next_barrier
            started.set_result(None)

    def _start_if_complete(self) -> None:
        if 0 < len(self._waiting) == self._member_count:
            self.start_batches()


class BatchSequence:
    """One member's batches. `batch` is the running one, and `barrier` starts the next."""

    def __init__(self, barrier: BatchBarrier) -> None:
        self.barrier = barrier
        self.batch: BatchRun | None = None
        self._finished_cpu_ns = 0
        self._timeout_s = _PREPARATION_TIMEOUT_S

    @property
    def cpu_seconds(self) -> float:
        """The CPU time of all batches so far."""
        return (self._finished_cpu_ns + (self.batch.cpu_ns if self.batch else 0)) / 1e9

    async def run_batch(self, program: BatchProgram, batch_index: int) -> BatchResult:
        """Wait for the other members at most as long as the last batch took, and run the next."""
        started = self.barrier.add_waiter(self, program, batch_index)
        if not started.done():
            await asyncio.wait([started], timeout=self._timeout_s)
        if not started.done():
            self.barrier.start_batches()
        assert self.batch is not None
        started_at = time.monotonic()
        result = await self.batch.task
        self._timeout_s = max(time.monotonic() - started_at, _MIN_BARRIER_TIMEOUT_S)
        self._finished_cpu_ns += self.batch.cpu_ns
        self.batch = None
        return result

    def leave_group(self) -> None:
        """Before the first batch, let the other members start without this one."""
        self.barrier = self.barrier.detach_member(self)

    def close(self) -> None:
        """Cancel the running batch, and let the other members continue alone."""
        if self.batch:
            self.batch.task.cancel()
        self.barrier.remove_member(self)
