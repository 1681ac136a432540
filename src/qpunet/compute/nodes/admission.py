"""Limits how many large batches a QPU node holds in memory at once.

A node that waits for a peer starts the next batch, so batches whose links finish together would
all be in memory together. While every core has work, that only lets them share their wake-ups, so
all but a few wait with only their link events.
"""

from collections.abc import Callable

from qpunet.compute.nodes.task import Task

POLL_INTERVAL_S = 0.05
_MIN_SLOT_COUNT = 2
_MAX_ADMITTED_BYTES = 64 << 20
"""Further tasks get a slot within this total. See journal/shot-overheads.md."""
_SLOT_TIMEOUT_S = 1.0
"""A task that runs for longer gives up its slot, so a stalled batch cannot block the others."""


def _get_order(task: Task) -> tuple[int, int]:
    """Return a key that is equal on all nodes of the task's attempt."""
    return task.header.start_ns, task.header.attempt_id


class AdmissionQueue:
    """Admits tasks to a few slots, the oldest batch first.

    Nodes see batches in different orders. A batch that is older than all admitted ones therefore
    needs no slot: the oldest one runs on every node, and no cycle of waiting batches can form.

    Args:
        measure_overload: returns the runnable threads per core. Below 1, a further task starts in
            every `POLL_INTERVAL_S`: if QPUs depend on each other in a chain, a batch uses one core.
    """

    def __init__(self, measure_overload: Callable[[], float]) -> None:
        self._measure_overload = measure_overload
        self._next_poll_s = 0.0
        self._waiting: set[Task] = set()
        self._slot_deadlines_s: dict[Task, float] = {}

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def __contains__(self, task: Task) -> bool:
        return task in self._waiting

    def add(self, task: Task) -> None:
        self._waiting.add(task)

    def discard(self, task: Task) -> None:
        """Remove a task that waits or holds a slot."""
        self._waiting.discard(task)
        self._slot_deadlines_s.pop(task, None)

    def admit_tasks(self, now_s: float) -> list[Task]:
        """Remove and return the waiting tasks that may start."""
        holders = [task for task, end_s in self._slot_deadlines_s.items() if end_s > now_s]
        admitted = []
        for task in sorted(self._waiting, key=_get_order):
            total_bytes = sum(holder.run_bytes for holder in (*holders, task))
            is_full = len(holders) >= _MIN_SLOT_COUNT and total_bytes > _MAX_ADMITTED_BYTES
            must_wait = is_full and _get_order(task) > min(map(_get_order, holders))
            if must_wait and not self._poll_idle_core(now_s):
                break
            self._waiting.remove(task)
            self._slot_deadlines_s[task] = now_s + _SLOT_TIMEOUT_S
            holders.append(task)
            admitted.append(task)
        return admitted

    def _poll_idle_core(self, now_s: float) -> bool:
        if now_s < self._next_poll_s:
            return False
        self._next_poll_s = now_s + POLL_INTERVAL_S
        return self._measure_overload() < 1
