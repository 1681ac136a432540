"""A node's part of one attempt, and the order in which a node runs its tasks."""

import itertools
import logging
import time
from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Callable
from typing import Any, ClassVar, NamedTuple, TypeVar

import cachetools

from qpunet.compute.nodes.messages import (
    Label,
    NodeAddress,
    Role,
    TaskFailure,
    TaskHeader,
    TaskResult,
)
from qpunet.compute.nodes.process import measure_data_bytes
from qpunet.compute.nodes.transport import Transport
from qpunet.support.arrays import Array
from qpunet.support.processes.failure_causes import LOCAL_ERRORS

STEP_NS = 50_000_000
"""The target duration of a step. It bounds how long one task delays another."""

_Value = TypeVar("_Value")
_arrival_counter = itertools.count()
_logger = logging.getLogger(__name__)


class Task(ABC):
    """Work that runs in short steps, so that a node can interleave many attempts.

    Attributes:
        results: what the node has yet to report. The last result of a finished task is final.
        costs: resource use since the last report.
        needs_admission: whether the first step has yet to wait in the node's `AdmissionQueue`.
        run_bytes: the memory that it will hold once it is admitted.
        allocated_bytes: the growth of the node's memory during this task's steps.
    """

    role: ClassVar[Role]

    def __init__(self, header: TaskHeader, transport: Transport) -> None:
        self.header = header
        self.results: list[TaskResult] = []
        self.costs = defaultdict[str, int](int)
        self.is_finished = False
        self.has_progressed = True
        self.needs_admission = False
        self.run_bytes = 0
        self.arrival_index = next(_arrival_counter)
        self.user_cpu_ns = 0
        self.program_cpu_ns = 0
        self.allocated_bytes = 0
        self._transport = transport
        self._priority_end_ns = header.priority_ns and time.monotonic_ns() + header.priority_ns

    @property
    def has_priority(self) -> bool:
        """Whether its steps preempt other work."""
        return self._priority_end_ns > 0 and time.monotonic_ns() < self._priority_end_ns

    @abstractmethod
    def is_runnable(self) -> bool:
        """Return whether `run_step` can proceed without further input."""

    @abstractmethod
    def run_step(self) -> None:
        """Do the next piece of work."""

    def may_allocate(self) -> bool:
        """Return whether the next step needs a `MemoryLimit`, which costs four system calls."""
        return True

    def receive(self, label: Label, payload: memoryview) -> None:
        """Take a data frame from another node."""
        raise ValueError(f"a {self.role} task received a frame with label {label}")

    def estimate_remaining_ns(self) -> float:
        """Return the CPU time that the task still needs, if coordinators balance it."""
        return 0

    def list_step_members(self) -> "list[Task]":
        """Return the tasks that `run_step` advances, and that share its cost equally."""
        return [self]

    def close(self) -> None:  # noqa: B027
        """Stop taking part in the steps of other tasks."""

    def fail(self, error: Exception) -> None:
        """End the task with a `TaskFailure`."""
        _logger.warning("batch %d failed", self.header.batch_index, exc_info=error)
        description = f"a {self.role} node raised {type(error).__name__}: {error}"
        if isinstance(error, MemoryError):
            description = f"a {self.role} node exceeded its memory limit"
        self.results.append(TaskFailure(description, isinstance(error, LOCAL_ERRORS)))
        self.is_finished = True
        self.close()

    def take_costs(self) -> dict[str, int]:
        """Return `costs`, and reset them."""
        costs = dict(self.costs)
        self.costs.clear()
        return costs

    def _send(self, node: NodeAddress, label: Label, payload: Array, plane: str) -> None:
        """Queue the uint8 vector `payload`, and count it in the costs of `plane`."""
        data = payload.data
        self._transport.send(node, self.header.attempt_id, label, data)
        self.costs[f"{plane}_bytes"] += len(data)
        self.costs[f"{plane}_messages"] += 1


class FairQueue:
    """Runnable tasks. Users get equal CPU time, and so do the configurations of one user.

    Tasks with priority precede all others. Within a configuration the oldest task runs first. A
    newcomer starts level with the least served of its competitors, so idle time earns no credit.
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
        tasks = self._tasks
        return min(tasks, key=_get_sort_key) if len(tasks) > 1 else next(iter(tasks))

    def charge(self, task: Task, cpu_ns: int) -> None:
        """Count `cpu_ns` against the user and the configuration of `task`."""
        if len(self._tasks) > 1:
            same_user, same_program = self._find_related(task)
            for other in same_user:
                other.user_cpu_ns += cpu_ns
            for other in same_program:
                other.program_cpu_ns += cpu_ns

    def _find_related(self, task: Task) -> tuple[list[Task], list[Task]]:
        user, key = task.header.user, task.header.program_key
        same_user = [other for other in self._tasks if other.header.user == user]
        return same_user, [other for other in same_user if other.header.program_key == key]


def _get_sort_key(task: Task) -> tuple[bool, int, int, int]:
    return not task.has_priority, task.user_cpu_ns, task.program_cpu_ns, task.arrival_index


class StepSizer:
    """Learns how many units of a program's work fit in `STEP_NS`."""

    _MAX_GROWTH = 8

    def __init__(self) -> None:
        self.unit_count = 1

    def record_step(self, unit_count: int, duration_ns: int) -> None:
        self._fit_step(unit_count, duration_ns, STEP_NS)

    def _fit_step(self, unit_count: int, duration_ns: int, target_ns: float) -> None:
        fitting_count = max(1, int(unit_count * target_ns / max(duration_ns, 1)))
        if fitting_count > self.unit_count:
            self.unit_count = min(fitting_count, self.unit_count * self._MAX_GROWTH)
        elif duration_ns > target_ns:
            self.unit_count = fitting_count


class AmortizingStepSizer(StepSizer):
    """Takes longer steps if each has a large fixed cost, as for a decoder that runs a program.

    The fixed cost is where the line through the shortest and the latest step meets zero units.
    Until there is such a line, all of the shortest step is taken to be fixed.

    Args:
        efficient_unit_count: smaller steps are known to cost more per unit. A step may take a few
            times `STEP_NS` to reach this size.
    """

    _MIN_STEP_TO_FIXED_COST = 4
    _MAX_EFFICIENT_STEP_NS = 4 * STEP_NS

    def __init__(self, efficient_unit_count: int = 1) -> None:
        super().__init__()
        self._efficient_unit_count = efficient_unit_count
        self._shortest_step: tuple[int, int] | None = None
        self._fixed_ns: float | None = None

    def record_step(self, unit_count: int, duration_ns: int) -> None:
        step = (duration_ns, unit_count)
        self._shortest_step = min(self._shortest_step or step, step)
        shortest_ns, shortest_count = self._shortest_step
        if unit_count > shortest_count:
            unit_ns = (duration_ns - shortest_ns) / (unit_count - shortest_count)
            self._fixed_ns = shortest_ns - shortest_count * unit_ns
        fixed_ns = shortest_ns if self._fixed_ns is None else self._fixed_ns
        # The extra half unit keeps rounding from ending just below the efficient size.
        efficient_ns = duration_ns * (self._efficient_unit_count + 0.5) / unit_count
        target_ns = max(
            STEP_NS,
            self._MIN_STEP_TO_FIXED_COST * fixed_ns,
            min(efficient_ns, self._MAX_EFFICIENT_STEP_NS),
        )
        self._fit_step(unit_count, duration_ns, target_ns)


class _LoadedProgram(NamedTuple):
    value: Any
    size_bytes: int
    last_use_s: float


class LoadedPrograms:
    """What a node has loaded for its most recent programs, by the key of their content.

    A program's size is the growth of the process while it loads, mapped files included. One that
    exceeds `capacity_bytes` is kept alone.
    """

    _MAX_COUNT = 32
    """Enough for two or three groups of batches with one timeline each."""

    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._entries = cachetools.LRUCache[str, _LoadedProgram](
            capacity_bytes, lambda entry: entry.size_bytes
        )

    def get(self, key: str, load_value: Callable[[], _Value]) -> _Value:
        value: _Value
        if key in self._entries:
            value, size_bytes, _ = self._entries[key]
        else:
            initial_bytes, value = measure_data_bytes(), load_value()
            size_bytes = min(measure_data_bytes() - initial_bytes, self._capacity_bytes)
            size_bytes = max(size_bytes, self._capacity_bytes // self._MAX_COUNT)
        self._entries[key] = _LoadedProgram(value, size_bytes, time.monotonic())
        return value

    def evict(self, unused_since_s: float) -> None:
        # Reading an entry counts as a use, so the kept ones are stored again in order of age.
        entries = sorted(self._entries.items(), key=lambda item: item[1].last_use_s)
        self._entries.clear()
        self._entries.update(item for item in entries if item[1].last_use_s > unused_since_s)
