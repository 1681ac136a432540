"""Decides when a node leaves its core to the priority work of other processes."""

from qpunet.compute.nodes.core_arbiter import CoreArbiter
from qpunet.compute.nodes.task import FairQueue, Task


class ArbitratedQueue(FairQueue):
    """The queue of the node in `slot` of `arbiter`.

    Attributes:
        is_deferred: whether the last `acquire_task` left a runnable task waiting for a turn.
    """

    def __init__(self, arbiter: CoreArbiter, slot: int) -> None:
        super().__init__()
        self.is_deferred = False
        self._arbiter = arbiter
        self._slot = slot
        self._has_claim = True  # The process that this one replaces may have left one.

    def discard(self, task: Task) -> None:
        self._tasks.pop(task, None)
        if self._has_claim and not self._tasks:
            self._release_claim()

    def acquire_task(self) -> Task | None:
        """Return the task whose step may run now, or None.

        QPU tasks never wait for a turn: their steps are short, and a whole gang waits for each.
        """
        task = self.get_next()
        self.is_deferred = False
        if task.has_priority:
            self._has_claim = True
            self._arbiter.claim_priority(self._slot)
        elif task.role != "qpu":
            self._has_claim = True
            self.is_deferred = not self._arbiter.request_turn(self._slot)
        elif self._has_claim:
            self._release_claim()
        return None if self.is_deferred else task

    def _release_claim(self) -> None:
        self._has_claim = False
        self._arbiter.release(self._slot)
