"""The leader's view of one unfinished configuration."""

from __future__ import annotations

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal, TypeVar

from qpunet.ledger.model import ConfigurationKey, Phase
from qpunet.scheduler.leases import Lease

if TYPE_CHECKING:
    from qpunet.scheduler.user_queue import SweepQueue

_Key = TypeVar("_Key")


@dataclass(eq=False, slots=True)
class ReuseGroup:
    """Configurations whose batches are identical. A batch is leased for only one at a time.

    Attributes:
        lease_counts: by batch index, the leases of all `works`.
        committed_count: the most batches that any of `works` has committed.
    """

    works: list[Work]
    reuse_key: str | None = None
    lease_counts: dict[int, int] = field(default_factory=dict)
    committed_count: int = 0


@dataclass(eq=False, slots=True)
class Work:
    """The remaining batches of a configuration, or the remaining runs of its estimate.

    A run is scheduled as a batch of `SHOTS_PER_RUN` shots.

    Attributes:
        batch_size: 0 until the plan is committed.
        batch_limit: batches from this index on are not leased.
        compile_user_count: the number of users when its last compilation began.
        holders: by machine, the number of hosts that have the programs.
        compilers: by machine, the number of compile leases.
    """

    key: ConfigurationKey
    sweep: SweepQueue
    shot_count: int
    kind: Phase = "sample"
    batch_size: int = 0
    batch_limit: int = 0
    predicted_shot_seconds: float = 0.0
    measured_shot_seconds: float | None = None
    compile_user_count: float = math.inf
    holders: dict[str, int] = field(default_factory=dict)
    compilers: dict[str, int] = field(default_factory=dict)
    group: ReuseGroup = field(init=False)
    _prefix_length: int = 0
    _later_batches: frozenset[int] = frozenset()
    _cursor: int = 0
    """Every lower batch index is committed or leased."""

    def __post_init__(self) -> None:
        self.group = ReuseGroup([self])

    @property
    def machines(self) -> set[str]:
        """The machines that hold or compile the programs."""
        return self.holders.keys() | self.compilers.keys()

    @property
    def batch_seconds(self) -> float:
        """The estimated CPU time of a batch; 0 if nothing is known."""
        shot_seconds = self.measured_shot_seconds or self.predicted_shot_seconds
        return shot_seconds * min(self.batch_size, self.shot_count)

    def count_pending_batches(self) -> int:
        """Return about how many batches still have to run. Whether it is 0 is exact."""
        self._cursor = max(self._cursor, self._prefix_length)
        while self._is_taken(self._cursor):
            self._cursor += 1
        if self._cursor >= self.batch_limit:
            return 0
        return max(1, self.batch_limit - self.group.committed_count - len(self.group.lease_counts))

    def _is_taken(self, batch: int) -> bool:
        return batch in self._later_batches or batch in self.group.lease_counts

    def estimate_pending_seconds(self) -> float:
        """Return the CPU time of the batches that can be leased, now or once there is a plan."""
        if not self.batch_size:
            return self.shot_count * self.sweep.estimate_shot_seconds()
        return self.count_pending_batches() * self.batch_seconds / max(len(self.group.works), 1)

    def get_pending_batches(self, max_count: int) -> tuple[int, ...]:
        """Return the lowest batch indices that are neither committed nor leased."""
        self.count_pending_batches()
        indices = range(self._cursor, min(self._cursor + max_count, self.batch_limit))
        return tuple(batch for batch in indices if not self._is_taken(batch))

    def set_plan(self, batch_size: int, predicted_shot_seconds: float) -> None:
        """Record the committed plan. The prediction serves until a batch is measured."""
        self.batch_size, self.predicted_shot_seconds = batch_size, predicted_shot_seconds
        self.sweep.has_plan = True
        if self.kind == "sample":
            self.sweep.predicted_shot_seconds = predicted_shot_seconds
            self.sweep.user.shot_seconds = self.sweep.estimate_shot_seconds()

    def set_committed(self, prefix_length: int, later_batches: Iterable[int]) -> None:
        """Record that the batches below `prefix_length`, and `later_batches`, are in the ledger."""
        self._prefix_length, self._later_batches = prefix_length, frozenset(later_batches)
        committed_count = prefix_length + len(self._later_batches)
        self.group.committed_count = max(self.group.committed_count, committed_count)

    def update_leases(self, lease: Lease, machine: str, change: Literal[1, -1]) -> None:
        """Add or remove a lease of `machine`. Its uncommitted batches become pending again."""
        if lease.kind == "compile":
            self.sweep.user.compile_count += change
            self.update_machines(self.compilers, machine, change)
            return
        self.sweep.batch_lease_count += change
        for batch in lease.indices:
            _add_count(self.group.lease_counts, batch, change)
        if change < 0:
            for work in self.group.works:
                work._cursor = min(work._cursor, lease.indices[0])

    def update_machines(self, counts: dict[str, int], machine: str, change: int) -> None:
        """Add `change` to `counts`, which is `holders` or `compilers`."""
        _add_count(counts, machine, change)
        self.sweep.update_work(self)


def _add_count(counts: dict[_Key, int], key: _Key, change: int) -> None:
    counts[key] = counts.get(key, 0) + change
    if not counts[key]:
        del counts[key]
