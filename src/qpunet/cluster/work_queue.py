"""The leader's view of unfinished work: users, their sweeps, and the sweeps' configurations."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from qpunet.cluster.fair_share import FairShare
from qpunet.cluster.leases import Lease, Usage
from qpunet.ledger.model import ConfigurationKey

_Key = TypeVar("_Key")
_SMOOTHING = 0.3
"""The weight of the newest measurement in a cost estimate."""


def _smooth(estimate: float | None, measurement: float) -> float:
    return measurement if estimate is None else estimate + _SMOOTHING * (measurement - estimate)


@dataclass(eq=False)
class UserQueue:
    """A user's unfinished sweeps, which share the user's CPU time equally."""

    name: str
    sweeps: dict[str, "SweepQueue"] = field(default_factory=dict)
    shares: FairShare = field(default_factory=FairShare)


@dataclass(eq=False)
class SweepQueue:
    """A sweep's unfinished configurations.

    Attributes:
        waiting: by index, those that no machine holds or compiles.
        active: by index, the others.
        cpu_seconds: the total of its finished leases.
        compile_seconds, shot_seconds: smoothed costs of recent leases, None before the first.
    """

    sweep_id: str
    user: UserQueue
    waiting: dict[int, "Work"] = field(default_factory=dict)
    active: dict[int, "Work"] = field(default_factory=dict)
    cpu_seconds: float = 0.0
    compile_seconds: float | None = None
    shot_seconds: float | None = None
    predicted_shot_seconds: float = 0.0


@dataclass(eq=False)
class Work:
    """An unfinished configuration.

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
    batch_size: int = 0
    batch_limit: int = 0
    predicted_shot_seconds: float = 0.0
    measured_shot_seconds: float | None = None
    compile_user_count: float = math.inf
    holders: Counter[str] = field(default_factory=Counter)
    compilers: Counter[str] = field(default_factory=Counter)
    leased: Counter[int] = field(default_factory=Counter)
    _prefix_length: int = 0
    _later_batches: frozenset[int] = frozenset()
    _cursor: int = 0
    """Every lower batch index is committed or leased."""

    @property
    def machines(self) -> set[str]:
        """The machines that hold or compile the programs."""
        return self.holders.keys() | self.compilers.keys()

    @property
    def shot_seconds(self) -> float:
        """The estimated CPU time of a shot; 0 if nothing is known."""
        return self.measured_shot_seconds or self.predicted_shot_seconds

    @property
    def batch_seconds(self) -> float:
        """The estimated CPU time of a batch."""
        return self.shot_seconds * min(self.batch_size, self.shot_count)

    def count_pending_batches(self) -> int:
        """Return about how many batches can be leased. Whether it is 0 is exact."""
        self._cursor = max(self._cursor, self._prefix_length)
        while self._is_taken(self._cursor):
            self._cursor += 1
        if self._cursor >= self.batch_limit:
            return 0
        taken_count = self._prefix_length + len(self._later_batches) + len(self.leased)
        return max(1, self.batch_limit - taken_count)

    def _is_taken(self, batch: int) -> bool:
        return batch in self._later_batches or batch in self.leased

    def estimate_pending_seconds(self) -> float:
        """Return the CPU time of the batches that can be leased, now or once there is a plan."""
        if not self.batch_size:
            return self.shot_count * (self.sweep.shot_seconds or self.sweep.predicted_shot_seconds)
        return self.count_pending_batches() * self.batch_seconds

    def get_pending_batches(self, max_count: int) -> tuple[int, ...]:
        """Return the lowest batch indices that are neither committed nor leased."""
        self.count_pending_batches()
        indices = range(self._cursor, min(self._cursor + max_count, self.batch_limit))
        return tuple(batch for batch in indices if not self._is_taken(batch))

    def set_plan(self, batch_size: int, predicted_shot_seconds: float) -> None:
        """Record the committed plan. The prediction serves until a batch is measured."""
        self.batch_size = batch_size
        self.predicted_shot_seconds = self.sweep.predicted_shot_seconds = predicted_shot_seconds

    def set_committed(self, prefix_length: int, later_batches: Iterable[int]) -> None:
        """Record that the batches below `prefix_length`, and `later_batches`, are in the ledger."""
        self._prefix_length, self._later_batches = prefix_length, frozenset(later_batches)

    def add_lease(self, lease: Lease, machine: str) -> None:
        """Record that a host of `machine` holds `lease`."""
        self.leased.update(lease.batches)
        if not lease.batches:
            self.update_machines(self.compilers, machine, 1)

    def remove_lease(self, lease: Lease, machine: str) -> None:
        """Undo `add_lease`. Batches that are not committed become pending again."""
        for batch in lease.batches:
            _add_count(self.leased, batch, -1)
            if batch >= self._prefix_length and batch not in self._later_batches:
                self._cursor = min(self._cursor, batch)
        if not lease.batches:
            self.update_machines(self.compilers, machine, -1)

    def update_machines(self, counts: Counter[str], machine: str, change: int) -> None:
        """Add `change` to `counts`, which is `holders` or `compilers`, and refile this work."""
        _add_count(counts, machine, change)
        sweep, index = self.sweep, self.key.configuration_index
        if index not in sweep.waiting and index not in sweep.active:
            return
        if self.holders or self.compilers:
            sweep.active[index] = sweep.waiting.pop(index, self)
        else:
            sweep.waiting = {index: sweep.active.pop(index), **sweep.waiting}


def _add_count(counts: Counter[_Key], key: _Key, change: int) -> None:
    counts[key] += change
    if not counts[key]:
        del counts[key]


class WorkQueue:
    """All unfinished configurations, with the CPU time that their users and sweeps have had."""

    def __init__(self) -> None:
        self.users: dict[str, UserQueue] = {}
        self.sweeps: dict[str, SweepQueue] = {}
        self.works: dict[ConfigurationKey, Work] = {}
        self.shares = FairShare()

    def add_configuration(self, key: ConfigurationKey, user_name: str, shot_count: int) -> Work:
        """Append a configuration to its sweep."""
        if user_name not in self.users:
            self.users[user_name] = UserQueue(user_name)
            self.shares.add_member(user_name)
        user = self.users[user_name]
        if key.sweep_id not in self.sweeps:
            self.sweeps[key.sweep_id] = user.sweeps[key.sweep_id] = SweepQueue(key.sweep_id, user)
            user.shares.add_member(key.sweep_id)
        sweep = self.sweeps[key.sweep_id]
        work = Work(key, sweep, shot_count)
        self.works[key] = sweep.waiting[key.configuration_index] = work
        return work

    def remove_configuration(self, key: ConfigurationKey) -> None:
        """Remove a configuration that has ended, and its sweep and user if they have no other."""
        work = self.works.pop(key)
        work.batch_limit = work.shot_count = 0
        sweep, user = work.sweep, work.sweep.user
        sweep.waiting.pop(key.configuration_index, None)
        sweep.active.pop(key.configuration_index, None)
        if not sweep.waiting and not sweep.active:
            del self.sweeps[key.sweep_id], user.sweeps[key.sweep_id]
            user.shares.remove_member(key.sweep_id)
        if not user.sweeps:
            del self.users[user.name]
            self.shares.remove_member(user.name)

    def charge(self, sweep: SweepQueue, cpu_seconds: float) -> None:
        """Charge `sweep` and its user, as far as they still have work."""
        if self.users.get(sweep.user.name) is sweep.user:
            self.shares.charge(sweep.user.name, cpu_seconds)
        if sweep.sweep_id in sweep.user.sweeps:
            sweep.user.shares.charge(sweep.sweep_id, cpu_seconds)

    def limit_credit(self, sweep: SweepQueue, max_credit: float) -> None:
        """Apply `FairShare.limit_credit` to the users, and to the sweeps of the user of `sweep`."""
        self.shares.limit_credit(sweep.user.name, max_credit)
        sweep.user.shares.limit_credit(sweep.sweep_id, max_credit)

    def record_usage(self, usage: Usage) -> None:
        """Charge `usage`, and refine the estimates of its configuration and sweep.

        A compilation that began among fewer users is charged in proportion. Otherwise filling an
        idle cluster with compilations would exclude a user for minutes once others arrive.
        """
        if usage.user in self.users:
            weight = 1.0
            if not usage.shot_count and usage.key in self.works:
                weight = min(self.works[usage.key].compile_user_count / len(self.users), 1.0)
            self.shares.charge(usage.user, weight * usage.cpu_seconds)
        if (sweep := self.sweeps.get(usage.key.sweep_id)) is None:
            return
        sweep.user.shares.charge(sweep.sweep_id, usage.cpu_seconds)
        if usage.compile_seconds:
            sweep.cpu_seconds += usage.compile_seconds
            sweep.compile_seconds = _smooth(sweep.compile_seconds, usage.compile_seconds)
        if not usage.shot_count:
            return
        sweep.cpu_seconds += usage.cpu_seconds
        seconds = usage.cpu_seconds / usage.shot_count
        sweep.shot_seconds = _smooth(sweep.shot_seconds, seconds)
        if work := self.works.get(usage.key):
            work.measured_shot_seconds = _smooth(work.measured_shot_seconds, seconds)

    def get_priority(self, sweep: SweepQueue) -> tuple[float, float]:
        """Return a sort key: the sweep with the lowest is served first."""
        user = sweep.user
        return self.shares.get_virtual_time(user.name), user.shares.get_virtual_time(sweep.sweep_id)
