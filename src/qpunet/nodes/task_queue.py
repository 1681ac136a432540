"""The order in which a node runs its tasks, and when it leaves its core to other processes."""

from qpunet.nodes.core_arbiter import CoreArbiter
from qpunet.nodes.task import Task


class FairQueue:
    """Runnable tasks. Users get equal CPU time, and so does each `queue_key` of one user.

    Tasks with priority precede all others. Within a queue key the oldest batch runs first. A new
    task starts level with the least served of its competitors, so idle time earns no credit.
    """

    def __init__(self) -> None:
        self._tasks: dict[Task, None] = {}

    def __bool__(self) -> bool:
        return bool(self._tasks)

    def __contains__(self, task: Task) -> bool:
        return task in self._tasks

    def add(self, task: Task) -> None:
        if task in self._tasks:
            return
        task.user_cpu_ns = task.program_cpu_ns = 0
        if self._tasks:
            same_user, same_program = self._find_related(task)
            task.user_cpu_ns = min(other.user_cpu_ns for other in same_user or self._tasks)
            task.program_cpu_ns = min(
                (other.program_cpu_ns for other in same_program or same_user), default=0
            )
        self._tasks[task] = None

    def discard(self, task: Task) -> None:
        self._tasks.pop(task, None)

    def get_next(self) -> Task:
        return min(self._tasks, key=_get_sort_key)

    def charge(self, task: Task, cpu_ns: int) -> None:
        """Count `cpu_ns` against the user and the configuration of `task`."""
        if len(self._tasks) > 1:
            same_user, same_program = self._find_related(task)
            for other in same_user:
                other.user_cpu_ns += cpu_ns
            for other in same_program:
                other.program_cpu_ns += cpu_ns

    def _find_related(self, task: Task) -> tuple[list[Task], list[Task]]:
        user, key = task.header.user, task.header.queue_key
        same_user = [other for other in self._tasks if other.header.user == user]
        return same_user, [other for other in same_user if other.header.queue_key == key]


def _get_sort_key(task: Task) -> tuple[bool, int, int, int]:
    return not task.has_priority, task.user_cpu_ns, task.program_cpu_ns, task.header.start_ns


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

    def discard(self, task: Task) -> None:
        if task in self:
            super().discard(task)
            if not self:
                self._arbiter.release(self._slot)

    def acquire_task(self) -> Task | None:
        """Return the task whose step may run now, or None.

        QPU tasks never wait for a turn: their steps are short, and a whole gang waits for each.
        """
        task = self.get_next()
        self.is_deferred = False
        if task.has_priority:
            self._arbiter.claim_priority(self._slot)
        elif task.role == "qpu":
            self._arbiter.release(self._slot)
        else:
            self.is_deferred = not self._arbiter.request_turn(self._slot)
        return None if self.is_deferred else task
