"""The leader's view of one unfinished configuration."""

from __future__ import annotations

import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from operator import attrgetter
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

from qpunet.spec.plans import ConfigurationKey, Phase

if TYPE_CHECKING:
    from qpunet.control.scheduler.failures import Restriction
    from qpunet.control.scheduler.machines import Executor, Machine
    from qpunet.control.scheduler.user_queue import SweepQueue
    from qpunet.control.scheduler.windows import Window

_Key = TypeVar("_Key")

LONG_BATCH_SECONDS = 20.0
"""Batches with more CPU time never make shorter ones wait, on a machine or in a lease."""

PREDICTED_LINK_FRACTION = 0.3

UNMEASURED_SHOT_SECONDS = 1e-3
"""Pessimistic, so that a started sweep counts as smaller than an equal one that has not started."""

_EMPTY: Any = MappingProxyType({})


def _get_empty_table() -> Any:
    """Return a shared, read-only table, as most works only wait. An insertion must replace it."""
    return _EMPTY


def add_count(counts: dict[_Key, int], key: _Key, change: int) -> bool:
    """Add `change` to a count, drop it at 0, and return whether it has appeared or disappeared."""
    count = counts[key] = counts.get(key, 0) + change
    if not count:
        del counts[key]
    return count in (0, change)


class WorkTraits(NamedTuple):
    """What is known of a configuration before it has a plan. A key of None is shared with none.

    Attributes:
        family_key: equal for configurations that may have the same timeline.
        search_key, plan_key: equal for configurations with the same search, or the same plan.
        decoder: the name of its decoder, if that needs an optional package.
    """

    family_key: str | None = None
    search_key: str | None = None
    plan_key: str | None = None
    decoder: str | None = None


@dataclass(eq=False, slots=True)
class Family:
    """Some configurations of a sweep with one `family_key`. A machine compiles them together.

    Attributes:
        machines: by machine, the number of `works` that it holds or compiles.
        core_count: the sum over `machines`.
        pending_seconds: as of the last `SweepQueue.list_joinable`.
        member_count: the most works that it has had at once.
        shot_count: of all works that it has had.
        shot_seconds: the mean of its measured works on one timeline; 0 before the first.
        leased_at: when it last got a task in its user's turn.
        pending_fraction: the part of `shot_count` that had no lease then.
    """

    sweep: SweepQueue
    works: list[Work] = field(default_factory=list)
    machines: dict[Machine, int] = field(default_factory=_get_empty_table)
    core_count: int = 0
    pending_seconds: float = 0.0
    member_count: int = 1
    shot_count: int = 0
    shot_seconds: float = 0.0
    pending_fraction: float = 1.0
    leased_at: float = -math.inf

    def add_work(self, work: Work) -> None:
        """Append `work`. An estimate has no known size, so it adds nothing to `shot_count`."""
        self.works.append(work)
        self.member_count = max(self.member_count, len(self.works))
        self.shot_count += work.shot_count if work.phase == "sample" else 0

    def update_shot_seconds(self) -> None:
        """Recompute `shot_seconds`, after one of `works` has been measured.

        Shots beyond a `batch_limit` count as free, since `max_errors` usually ends the work sooner.
        A work at its end is left out if possible, since a short last batch costs more for a shot.
        """
        costs, shared_fraction = [], 1 - 1 / self.member_count
        for work in filter(attrgetter("is_measured"), self.works):
            fraction = min(work.batch_limit * work.batch_size / work.shot_count, 1)
            if fraction < 1 or not self.shot_seconds or work.find_pending_batch() is not None:
                seconds = work.batch_seconds - shared_fraction * work.link_seconds
                costs.append(fraction * seconds / work.get_shot_count(0))
        if costs:
            self.shot_seconds = max(sum(costs) / len(costs), 1e-12)
            self.sweep.family_shot_seconds = self.shot_seconds

    def estimate_total_seconds(self) -> float:
        """Return the CPU time of `shot_count`, on one timeline; 0 if it is unknown."""
        sweep = self.sweep
        if shot_seconds := self.shot_seconds or sweep.family_shot_seconds:
            return self.shot_count * shot_seconds
        shared_fraction = PREDICTED_LINK_FRACTION * (1 - 1 / self.member_count)
        return self.shot_count * sweep.estimate_shot_seconds() * (1 - shared_fraction)

    def has_pending_work(self) -> bool:
        """Return whether any batch can be leased, now or once there is a plan."""
        for work in self.works:  # Faster than `any` with a generator.
            if not work.batch_size or work.find_pending_batch() is not None:
                return True
        return False

    def record_task(self, now: float) -> None:
        """Update `pending_fraction` and `leased_at`."""
        pending_count = 0
        for work in self.works:
            size = work.batch_size
            pending_count += work.count_pending_batches() * size if size else work.shot_count
        self.pending_fraction, self.leased_at = (
            min(pending_count / max(self.shot_count, 1), 1.0),
            now,
        )

    def estimate_pending_seconds(self) -> float:
        """Return the CPU time of what can be leased, if each timeline is computed once."""
        seconds = 0.0
        link_seconds: dict[str, list[float]] = {}
        for work in self.works:
            pending_count = work.count_pending_batches()
            seconds += work.estimate_pending_seconds(pending_count)
            if work.timeline:
                batch_count = pending_count / len(work.group.works)
                link_seconds.setdefault(work.timeline, []).append(batch_count * work.link_seconds)
            elif not (work.batch_size or self.sweep.estimate_shot_seconds()):
                seconds += work.shot_count * UNMEASURED_SHOT_SECONDS
        return seconds - sum(sum(x) - max(x) for x in link_seconds.values())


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

    def remove_work(self, work: Work) -> None:
        """Remove `work`. Its batches may no longer be reusable, so they count for no other."""
        self.works.remove(work)
        if work.committed_count >= self.committed_count:
            self.committed_count = max((x.committed_count for x in self.works), default=0)


_NO_GROUP = ReuseGroup([], lease_counts=_EMPTY)
"""Of the works that have had neither a plan nor a lease."""


@dataclass(eq=False, slots=True)
class Work:
    """The remaining batches of a configuration, or the remaining runs of its estimate.

    A run is scheduled as a batch of `SHOTS_PER_RUN` shots.

    Attributes:
        request_index: the ledger index at which its phase was requested.
        batch_size: 0 until the plan is committed.
        batch_limit: batches from this index on are not leased.
        lost_limit: pending batches below this index were lost with a machine or a window.
        batch_seconds: the estimated CPU time of a batch that runs alone.
        link_seconds: the part of `batch_seconds` that a shared timeline saves.
        result_bytes: about the size of a batch's result; 0 before the first.
        discard_count: that of its status, which identifies its plan.
        timeline: equal for works whose batches can run together.
        machines: those that hold or compile its programs, with the number of reasons.
        former_family: the one that it has left for a repetition of its slow compilation.
        restriction: the machines that cannot run it, or None if all can.
        audit_restriction: the same for its audits.
        windows: those of its held results.
        executors: those that have it among their `opened_works`.
        plan_auditor_id: the `Executor.identity` that has repeated its plan, and cached it.
        held_counts: by worker ID, the held batches.
    """

    key: ConfigurationKey
    sweep: SweepQueue
    family: Family
    shot_count: int
    phase: Phase
    traits: WorkTraits
    request_index: int = 0
    has_ended: bool = False
    batch_size: int = 0
    batch_limit: int = 0
    lost_limit: int = 0
    batch_seconds: float = 0.0
    link_seconds: float = 0.0
    result_bytes: int = 0
    discard_count: int = 0
    is_measured: bool = False
    timeline: str | None = None
    machines: dict[Machine, int] = field(default_factory=_get_empty_table)
    former_family: Family | None = None
    restriction: Restriction | None = None
    audit_restriction: Restriction | None = None
    windows: dict[Window, None] = field(default_factory=_get_empty_table)
    executors: dict[Executor, None] = field(default_factory=_get_empty_table)
    plan_auditor_id: str | None = None
    held_counts: dict[str, int] = field(default_factory=_get_empty_table)
    group: ReuseGroup = _NO_GROUP
    committed_count: int = 0
    _prefix_length: int = 0
    _later_batches: frozenset[int] = frozenset()
    _cursor: int = 0
    """Every lower batch index is committed or leased."""

    def create_group(self) -> None:
        """Give it a `group` of its own, unless it has one."""
        if self.group is _NO_GROUP:
            self.group = ReuseGroup([self])

    def add_window(self, window: Window) -> None:
        """Add `window` to `windows`."""
        self.windows = self.windows or {}
        self.windows[window] = None

    @property
    def is_long(self) -> bool:
        return self.batch_seconds > LONG_BATCH_SECONDS

    @property
    def user_decoder(self) -> tuple[str, str | None]:
        return self.sweep.user.name, self.traits.decoder

    def find_pending_batch(self) -> int | None:
        """Return the lowest batch index that is neither committed nor leased, or None."""
        # This runs 30 to 100 times for each grant, so it avoids the call of `max`.
        index = self._cursor if self._cursor > self._prefix_length else self._prefix_length
        while index in self._later_batches or index in self.group.lease_counts:
            index += 1
        self._cursor = index
        return index if index < self.batch_limit else None

    def has_lost_batch(self) -> bool:
        """Return whether the lowest pending batch was lost."""
        return (index := self.find_pending_batch()) is not None and index < self.lost_limit

    def is_pending(self, index: int) -> bool:
        """Return whether the batch `index` can be leased."""
        return (
            self._prefix_length <= index < self.batch_limit
            and index not in self._later_batches
            and index not in self.group.lease_counts
        )

    def count_pending_batches(self) -> int:
        """Return about how many batches still have to run. Whether it is 0 is exact."""
        if self.find_pending_batch() is None:
            return 0
        count = self.batch_limit - self.group.committed_count - len(self.group.lease_counts)
        return count if count > 0 else 1

    def get_shot_count(self, index: int) -> int:
        """Return the number of shots in the batch `index`."""
        if self.phase == "estimate":
            return self.batch_size
        remaining_count = self.shot_count - index * self.batch_size
        return remaining_count if remaining_count < self.batch_size else self.batch_size

    def estimate_pending_seconds(self, pending_count: int | None = None) -> float:
        """Return the CPU time of what can be leased, now or once there is a plan.

        Args:
            pending_count: the result of `count_pending_batches`, if the caller has it.
        """
        if not self.batch_size:
            plan_seconds = 0.0 if self.machines else self.sweep.estimate_compile_seconds()
            return plan_seconds + self.shot_count * self.sweep.estimate_shot_seconds()
        if pending_count is None:
            pending_count = self.count_pending_batches()
        return pending_count * self.batch_seconds / (len(self.group.works) or 1)

    def set_committed(self, prefix_length: int, later_batches: Iterable[int]) -> None:
        """Record that the batches below `prefix_length`, and `later_batches`, are in the ledger."""
        self._prefix_length, self._later_batches = prefix_length, frozenset(later_batches)
        self.committed_count = prefix_length + len(self._later_batches)
        self.group.committed_count = max(self.group.committed_count, self.committed_count)

    def claim_batches(self, indices: tuple[int, ...]) -> None:
        """Record a lease of the batches `indices`."""
        self.create_group()
        counts = self.group.lease_counts
        for index in indices:
            counts[index] = counts.get(index, 0) + 1

    def release_batches(self, indices: tuple[int, ...]) -> list[Work]:
        """Undo `claim_batches`, and return the works for which a batch is pending again."""
        for index in indices:
            add_count(self.group.lease_counts, index, -1)
        for work in self.group.works:  # Also beyond its `batch_limit`, which may still rise.
            if any(i >= work._prefix_length and i not in work._later_batches for i in indices):
                work._cursor = min(work._cursor, indices[0])
        return [work for work in self.group.works if any(map(work.is_pending, indices))]
