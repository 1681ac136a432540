"""One user's unfinished sweeps. Every operation takes at most logarithmic time in their number.

Only the few *foreground* sweeps share the user's CPU time: the oldest, the smallest, the newest,
and a few new ones that await a first result. The others use the cores that those leave idle.
"""

from __future__ import annotations

from collections import OrderedDict
from dataclasses import dataclass, field
from operator import attrgetter

from sortedcontainers import SortedKeyList

from qpunet.scheduler.fair_share import FairShare
from qpunet.scheduler.work import Work

MAX_PRIORITY_SWEEPS = 8
"""How many of a user's new sweeps get a first result ahead of the fair-share order."""

_UNMEASURED_SHOT_SECONDS = 1e-3
"""Pessimistic, so that a started sweep counts as smaller than an equal one that has not started."""


@dataclass(eq=False, slots=True)
class SweepQueue:
    """A sweep's unfinished configurations.

    Attributes:
        sequence_number: higher for a later request.
        waiting: by index, those that no machine holds or compiles, in the order of their turns.
        active: by index, the others.
        shot_count: the sum over both.
        size_seconds: the estimated CPU time of `shot_count`, as of `UserQueue.update_indices`.
        cpu_seconds: the total that hosts have reported.
        compile_seconds, shot_seconds: smoothed costs of recent leases, None before the first.
    """

    sweep_id: str
    user: UserQueue
    sequence_number: int
    waiting: OrderedDict[int, Work] = field(default_factory=OrderedDict)
    active: dict[int, Work] = field(default_factory=dict)
    shot_count: int = 0
    size_seconds: float = 0.0
    has_plan: bool = False
    has_result: bool = False
    batch_lease_count: int = 0
    cpu_seconds: float = 0.0
    compile_seconds: float | None = None
    longest_compile_seconds: float = 0.0
    shot_seconds: float | None = None
    predicted_shot_seconds: float = 0.0

    @property
    def next_work(self) -> Work | None:
        """The first of `waiting`."""
        return next(iter(self.waiting.values()), None)

    def estimate_shot_seconds(self) -> float:
        """Return the CPU time of a shot of a configuration without a plan; 0 if it is unknown."""
        if self.has_plan or self in self.user.priority_sweeps:
            return self.shot_seconds or self.predicted_shot_seconds
        return self.user.shot_seconds

    def add_work(self, work: Work) -> None:
        """Queue `work`. An estimate goes first, since its configuration is nearly finished."""
        self.waiting[work.key.configuration_index] = work
        self.waiting.move_to_end(work.key.configuration_index, last=work.kind == "sample")
        self.shot_count += work.shot_count

    def remove_work(self, work: Work) -> None:
        """Undo `add_work`."""
        self.waiting.pop(work.key.configuration_index, None)
        self.active.pop(work.key.configuration_index, None)
        self.user.active_works.pop(work, None)
        self.shot_count -= work.shot_count

    def update_work(self, work: Work) -> None:
        """Move `work` between `waiting` and `active`, after a change of its machines."""
        index, is_active = work.key.configuration_index, bool(work.holders or work.compilers)
        if is_active and self.waiting.get(index) is work:
            self.active[index] = self.waiting.pop(index)
            self.user.active_works[work] = None
        elif not is_active and self.active.get(index) is work:
            self.waiting[index] = self.active.pop(index)
            self.waiting.move_to_end(index, last=False)
            del self.user.active_works[work]
        self.user.invalidate_sweep(self)


_get_age_key = attrgetter("sequence_number", "sweep_id")
_get_size_key = attrgetter("size_seconds", "sequence_number", "sweep_id")


class UserQueue:
    """A user's unfinished sweeps.

    Attributes:
        active_works: an ordered set of the `active` configurations of all sweeps.
        priority_sweeps: new sweeps that await a first result: the smallest, then the newest.
        compile_count: the number of compile leases.
        compile_seconds: the smoothed cost of recent compilations, None before the first.
        shot_seconds: the latest measured or predicted cost of a shot; 0 before the first.
    """

    def __init__(self, name: str) -> None:
        self.name = name
        self.active_works: dict[Work, None] = {}
        self.priority_sweeps: list[SweepQueue] = []
        self.compile_count = 0
        self.compile_seconds: float | None = None
        self.shot_seconds = 0.0
        self._by_age = SortedKeyList(key=_get_age_key)
        self._by_size = SortedKeyList(key=_get_size_key)
        self._waiting_by_size = SortedKeyList(key=_get_size_key)
        self._stale_sweeps: set[SweepQueue] = set()
        self._foreground: dict[SweepQueue, None] = {}
        self._is_foreground_stale = False
        self._shares = FairShare()

    @property
    def sweep_count(self) -> int:
        return len(self._by_age)

    def add_sweep(self, sweep: SweepQueue, has_priority: bool) -> None:
        """Add `sweep`. With `has_priority`, it may displace one of `priority_sweeps`."""
        self._by_age.add(sweep)
        if has_priority:
            self.priority_sweeps.append(sweep)
        self.invalidate_sweep(sweep)

    def remove_sweep(self, sweep: SweepQueue) -> None:
        """Undo `add_sweep`."""
        for index in (self._by_age, self._by_size, self._waiting_by_size):
            index.discard(sweep)
        self._stale_sweeps.discard(sweep)
        self.end_priority(sweep)
        self._is_foreground_stale = True

    def end_priority(self, sweep: SweepQueue) -> None:
        """Remove `sweep` from `priority_sweeps`, if it is there."""
        if sweep in self.priority_sweeps:
            self.priority_sweeps.remove(sweep)
            self._is_foreground_stale = True

    def invalidate_sweep(self, sweep: SweepQueue) -> None:
        """Record that the size or the waiting configurations of `sweep` may have changed."""
        self._stale_sweeps.add(sweep)
        self._is_foreground_stale = True

    def update_indices(self) -> None:
        """Re-sort the invalidated sweeps, and select the foreground."""
        if not self._is_foreground_stale:
            return
        while self._stale_sweeps:
            sweep = self._stale_sweeps.pop()
            self._by_size.discard(sweep)
            self._waiting_by_size.discard(sweep)
            shot_seconds = min(sweep.shot_seconds or 1.0, _UNMEASURED_SHOT_SECONDS)
            sweep.size_seconds = sweep.shot_count * shot_seconds
            if sweep.waiting or sweep.active:
                self._by_size.add(sweep)
            if sweep.waiting:
                self._waiting_by_size.add(sweep)
        self.priority_sweeps.sort(key=lambda sweep: (sweep.shot_count, -sweep.sequence_number))
        half = MAX_PRIORITY_SWEEPS // 2
        others = sorted(self.priority_sweeps[half:], key=_get_age_key, reverse=True)
        self.priority_sweeps[half:] = others[:half]
        extremes = [*self._by_age[:1], *self._by_size[:1], *self._by_age[-1:]]
        foreground = dict.fromkeys([*self.priority_sweeps, *extremes])
        for sweep in foreground.keys() - self._foreground.keys():
            self._shares.add_member(sweep)
        for sweep in self._foreground.keys() - foreground.keys():
            self._shares.remove_member(sweep)
        self._foreground, self._is_foreground_stale = foreground, False

    def list_foreground(self) -> list[SweepQueue]:
        """Return the foreground sweeps, the most due first."""
        self.update_indices()
        return sorted(self._foreground, key=self.get_rank)

    def find_background_sweep(self) -> SweepQueue | None:
        """Return the smallest sweep outside the foreground that has a waiting configuration."""
        self.update_indices()
        sweeps = (sweep for sweep in self._waiting_by_size if sweep not in self._foreground)
        return next(sweeps, None)

    def get_rank(self, sweep: SweepQueue) -> tuple[bool, float]:
        """Return a sort key: of this user's sweeps, the one with the lowest is served first."""
        self.update_indices()
        if sweep in self._foreground:
            return False, self._shares.get_virtual_time(sweep)
        return True, sweep.size_seconds

    def charge(self, sweep: SweepQueue, cpu_seconds: float) -> None:
        """Add `cpu_seconds` to the virtual time of `sweep`, if it is in the foreground."""
        if sweep in self._foreground:
            self._shares.charge(sweep, cpu_seconds)

    def limit_credit(self, sweep: SweepQueue, max_credit: float) -> None:
        """Apply `FairShare.limit_credit`, if `sweep` is in the foreground."""
        if sweep in self._foreground:
            self._shares.limit_credit(sweep, max_credit)
