"""One user's unfinished sweeps. Every operation takes at most logarithmic time in their number.

Sweeps are in the order of their priorities, and then of their requests. Only the few *foreground*
sweeps share the user's CPU time: the first, the smallest of its priority if that is far smaller,
and a few new ones that await a first result. The others use idle cores, in order.
"""

from __future__ import annotations

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from sortedcontainers import SortedKeyList

from qpunet.control.scheduler.fair_share import FairShare, PriorityBudget
from qpunet.control.scheduler.sweep_audits import SweepAudits
from qpunet.control.scheduler.work import UNMEASURED_SHOT_SECONDS, Family, Work

MAX_PRIORITY_SWEEPS = 8
"""How many of a user's new sweeps get a first result ahead of the fair-share order."""

MAX_SIZE_RATIO = 0.02
"""Below this ratio, a sweep runs beside its user's first, which it thus hardly delays."""

SMALL_SWEEP_RATIO = 2
"""A sweep does not wait for the audits or first compilations of one with this multiple of shots."""

_UNMEASURED_COMPILE_SECONDS = 2.0
MAX_FAMILY_SIZE = 12
"""With this many on one timeline, a further configuration would save under 1% of a shot's time."""

_MAX_LISTED_SWEEP_COUNT = 64
_WAITING_SAMPLE_SIZE = 16


@dataclass(eq=False, slots=True)
class SweepQueue:
    """A sweep's unfinished configurations.

    Attributes:
        sequence_number: higher for a later request.
        priority: the user's choice. It is unrelated to the `priority_sweeps` of first results.
        waiting: the families without a machine, in the order of their turns. One that waits for
            another's search is absent until that ends.
        active: the families with a machine.
        size_key: as of `UserQueue.update_indices`, whether a shot's cost is measured, and the CPU
            time of `shot_count` if it is, or else `shot_count`.
        lease_count: its leases, including those that await their commits, but no stragglers.
        run_count: those whose batches use cores.
        cpu_seconds: the total that hosts have reported.
        search_seconds: the smoothed cost of a compilation with a search, None before the first.
        compile_seconds, shot_seconds: the same for one without a search, and for a shot.
        searched_at: when its last search began.
        plugin_wait_s: the longest time without progress from which an optional decoder returned.
        priority_budget: the one of its user's that pays for its urgent leases.
        family_shot_seconds: the latest `Family.shot_seconds`.
        serial_seconds: the CPU time of its latest serial family. See `serial_families`.
    """

    sweep_id: str
    user: UserQueue
    sequence_number: int
    priority: int = 0
    priority_budget: PriorityBudget = field(default_factory=PriorityBudget)
    audits: SweepAudits = field(default_factory=SweepAudits)
    waiting: OrderedDict[Family, None] = field(default_factory=OrderedDict)
    active: dict[Family, None] = field(default_factory=dict)
    work_count: int = 0
    shot_count: int = 0
    unplanned_count: int = 0
    size_key: tuple[bool, float] = (False, 0.0)
    has_plan: bool = False
    has_result: bool = False
    lease_count: int = 0
    run_count: int = 0
    cpu_seconds: float = 0.0
    search_seconds: float | None = None
    compile_seconds: float | None = None
    shot_seconds: float | None = None
    predicted_shot_seconds: float = 0.0
    searched_at: float = -math.inf
    plugin_wait_s: float = 0.0
    family_shot_seconds: float = 0.0
    serial_seconds: float = 0.0
    _last_families: dict[str, Family] = field(default_factory=dict)
    _joinable: list[Family] = field(default_factory=list)
    _joinable_deadline: float = -math.inf

    def estimate_shot_seconds(self) -> float:
        """Return the CPU time of a shot of a configuration without a plan; 0 if it is unknown."""
        if self.has_plan or self in self.user.priority_sweeps:
            return self.shot_seconds or self.predicted_shot_seconds
        return self.user.shot_seconds

    def estimate_size_seconds(self, first: SweepQueue) -> float:
        """Return the CPU time of `shot_count`, for a comparison with its user's `first` sweep.

        An unmeasured shot counts at least as one of `first`, so that no equal sweep seems smaller.
        """
        first_seconds = first.shot_seconds or first.predicted_shot_seconds
        return self.shot_count * (self.shot_seconds or max(first_seconds, UNMEASURED_SHOT_SECONDS))

    def is_far_smaller(self, first: SweepQueue) -> bool:
        """Return whether it is small enough to run beside its user's `first` sweep."""
        max_seconds = MAX_SIZE_RATIO * first.estimate_size_seconds(first)
        return self.estimate_size_seconds(first) < max_seconds

    def estimate_compile_seconds(self, has_search: bool = False) -> float:
        """Return the CPU time of a compilation. A search is about two thirds of one."""
        if has_search:
            return self.search_seconds or _UNMEASURED_COMPILE_SECONDS
        return self.compile_seconds or self.estimate_compile_seconds(has_search=True) / 3

    def choose_family(self, family_key: str | None) -> Family:
        """Return the family for a new work."""
        if family_key is None:
            return Family(self)
        family = self._last_families.get(family_key)
        if family is None or len(family.works) >= MAX_FAMILY_SIZE:
            family = self._last_families[family_key] = Family(self)
        return family

    def update_family(self, family: Family, is_next: bool = True) -> None:
        """File `family` under `waiting` or `active`, after a change of its works or machines."""
        if family.machines:
            self.active[family] = None
        else:
            self.active.pop(family, None)
        if family.machines or not family.works:
            self.waiting.pop(family, None)
        elif family not in self.waiting:
            self.waiting[family] = None
            self.waiting.move_to_end(family, last=not is_next)
        self.user.invalidate_sweep(self)

    def invalidate_joinable(self) -> None:
        """Make the next `list_joinable` exact."""
        self._joinable_deadline = -math.inf

    def list_joinable(
        self, now: float, max_age_s: float, is_available: Callable[[Work], bool]
    ) -> list[Family]:
        """Return the families that recently had more work on each core than a compilation takes.

        Each had a work that `is_available`. Those with the most work on each core come first.
        """
        if now > self._joinable_deadline:
            self._joinable_deadline = now + max_age_s
            compile_seconds, self._joinable = self.estimate_compile_seconds(), []
            for family in self.active:
                if any(map(is_available, family.works)):
                    family.pending_seconds = family.estimate_pending_seconds()
                    if family.pending_seconds > compile_seconds * family.core_count:
                        self._joinable.append(family)
            self._joinable.sort(key=lambda family: family.core_count / family.pending_seconds)
        return self._joinable


def get_order_key(sweep: SweepQueue) -> tuple[int, int, str]:
    """Return the sort key of a user's sweeps."""
    return -sweep.priority, sweep.sequence_number, sweep.sweep_id


def _get_size_key(sweep: SweepQueue) -> tuple[int, bool, float, int, str]:
    return -sweep.priority, *sweep.size_key, sweep.sequence_number, sweep.sweep_id


class UserQueue:
    """A user's unfinished sweeps.

    Attributes:
        priority_sweeps: new sweeps that await a first result: the smallest, then the newest.
        replay_budget: replays have no lease, so they too are out of turn.
        core_count: of the machines that hold or compile any of the user's programs.
        reserved_count: the sum of its families' `Machine.reservations`.
        serial_sweep: the one with its latest serial family.
        shot_seconds: the latest measured or predicted cost of a shot; 0 before the first.
        family_compile_seconds: the latest estimate of the compilations of a whole family.
    """

    def __init__(self, name: str) -> None:
        self.name = name
        self.priority_sweeps: list[SweepQueue] = []
        self.replay_budget = PriorityBudget()
        self.core_count = 0
        self.reserved_count = 0.0
        self.serial_sweep: SweepQueue | None = None
        self.shot_seconds = self.family_compile_seconds = 0.0
        self._in_order = SortedKeyList(key=get_order_key)
        self._by_size = SortedKeyList(key=_get_size_key)
        self._waiting_in_order = SortedKeyList(key=get_order_key)
        self._stale_sweeps: set[SweepQueue] = set()
        self._main_sweeps: list[SweepQueue] = []
        self._foreground: dict[SweepQueue, None] = {}
        self._is_foreground_stale = False
        self._shares = FairShare[SweepQueue]()
        self._main_budget, self._small_budget = PriorityBudget(), PriorityBudget()
        self._waiting_offsets: dict[str, int] = {}

    @property
    def sweep_count(self) -> int:
        return len(self._in_order)

    def add_sweep(self, sweep: SweepQueue, has_priority: bool) -> None:
        """Add `sweep`. With `has_priority`, it may displace one of `priority_sweeps`."""
        self._in_order.add(sweep)
        sweep.priority_budget = self._main_budget
        if has_priority:
            self.priority_sweeps.append(sweep)
        self.invalidate_sweep(sweep)

    def remove_sweep(self, sweep: SweepQueue) -> None:
        """Undo `add_sweep`."""
        for index in (self._in_order, self._by_size, self._waiting_in_order):
            index.discard(sweep)
        self._stale_sweeps.discard(sweep)
        sweep._last_families.clear()  # They refer to `sweep`, and cycles are seldom collected.
        self.end_priority(sweep)
        self._is_foreground_stale = True

    def reorder_sweep(self, sweep: SweepQueue, priority: int) -> None:
        """Change `sweep.priority`."""
        for index in (self._in_order, self._by_size, self._waiting_in_order):
            index.discard(sweep)
        sweep.priority = priority
        self._in_order.add(sweep)
        self.invalidate_sweep(sweep)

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
            self._waiting_in_order.discard(sweep)
            sweep.size_key = bool(sweep.shot_seconds), sweep.shot_count * (sweep.shot_seconds or 1)
            if sweep.work_count:
                self._by_size.add(sweep)
            if sweep.waiting:
                self._waiting_in_order.add(sweep)
        self.priority_sweeps.sort(key=lambda sweep: (sweep.shot_count, -sweep.sequence_number))
        half = MAX_PRIORITY_SWEEPS // 2
        others = sorted(
            self.priority_sweeps[half:], key=attrgetter("sequence_number"), reverse=True
        )
        self.priority_sweeps[half:] = others[:half]
        self._main_sweeps = self._select_main_sweeps()
        foreground = dict.fromkeys([*self.priority_sweeps, *self._main_sweeps])
        small_shot_count = MAX_SIZE_RATIO * max((x.shot_count for x in foreground), default=0)
        for sweep in self.priority_sweeps:
            if not (sweep.lease_count or sweep.cpu_seconds):
                is_small = sweep.shot_count < small_shot_count
                sweep.priority_budget = self._small_budget if is_small else self._main_budget
        for sweep in foreground.keys() - self._foreground.keys():
            self._shares.activate_member(sweep)
        for sweep in self._foreground.keys() - foreground.keys():
            self._shares.remove_member(sweep)
        self._foreground, self._is_foreground_stale = foreground, False

    def _select_main_sweeps(self) -> list[SweepQueue]:
        """Return the first sweep, and the smallest of its priority if that is far smaller."""
        if not self._by_size:
            return self._in_order[:1]
        first, priority = self._in_order[0], self._by_size[0].priority
        measured = self._by_size.irange_key(
            (-priority, True, 0, 0, ""), (-priority, True, math.inf, 0, "")
        )
        candidates = self._by_size[0], *islice(measured, 1)
        smallest = min(candidates, key=lambda sweep: sweep.estimate_size_seconds(first))
        return [first, smallest] if smallest.is_far_smaller(first) else [first]

    def list_foreground(self) -> list[SweepQueue]:
        """Return the foreground sweeps, the most due first."""
        self.update_indices()
        return sorted(self._foreground, key=self.get_rank)

    def list_main_sweeps(self) -> list[SweepQueue]:
        """Return the sweeps that would be in the foreground without a priority."""
        self.update_indices()
        return self._main_sweeps

    def list_first(self, count: int = _MAX_LISTED_SWEEP_COUNT) -> list[SweepQueue]:
        """Return a bounded number of sweeps, in order."""
        return list(self._in_order[:count])

    def find_background_sweep(self) -> SweepQueue | None:
        """Return the first sweep outside the foreground that has a waiting configuration."""
        self.update_indices()
        sweeps = (sweep for sweep in self._waiting_in_order if sweep not in self._foreground)
        return next(sweeps, None)

    def sample_waiting_sweeps(self, machine_name: str) -> list[SweepQueue]:
        """Return the next few sweeps with a waiting configuration. Each machine sees them all."""
        self.update_indices()
        offset = self._waiting_offsets.get(machine_name, 0)
        start = offset if offset < len(self._waiting_in_order) else 0
        end = self._waiting_offsets[machine_name] = start + _WAITING_SAMPLE_SIZE
        return list(self._waiting_in_order[start:end])

    def get_rank(self, sweep: SweepQueue) -> tuple[bool, float]:
        """Return a sort key: of this user's sweeps, the one with the lowest is served first."""
        self.update_indices()
        if sweep in self._foreground:
            return False, self._shares.get_virtual_time(sweep)
        return True, self._in_order.bisect_left(sweep)

    def charge(self, sweep: SweepQueue, cpu_seconds: float) -> None:
        """Add `cpu_seconds` to the virtual time of `sweep`, if it is in the foreground."""
        self._shares.charge(sweep, cpu_seconds)

    def limit_credit(self, sweep: SweepQueue, max_credit: float) -> None:
        """Apply `FairShare.limit_credit`, if `sweep` is in the foreground."""
        if sweep in self._foreground:
            self._shares.limit_credit(sweep, max_credit)
