"""The leader's view of unfinished work: users, their sweeps, and the sweeps' configurations."""

from qpunet.ledger.model import ConfigurationKey, Phase
from qpunet.scheduler.cpu_costs import update_cost_estimate
from qpunet.scheduler.fair_share import FairShare
from qpunet.scheduler.leases import Usage
from qpunet.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.scheduler.work import ReuseGroup, Work

PRIORITY_SECONDS = 2.0
"""A sweep keeps its priority until it has a result and has used this much CPU time."""

MIN_CREDIT_SECONDS = 30.0
"""The CPU time by which a user may fall behind in any case. It covers the wait for a long batch."""

_MAX_CREDIT_WALL_SECONDS = 10.0
"""For how long all users who have fallen behind may exclude one who has used idle cores."""


class WorkQueue:
    """All unfinished configurations, with the CPU time that their users and sweeps have had."""

    def __init__(self) -> None:
        self.users: dict[str, UserQueue] = {}
        self.sweeps: dict[str, SweepQueue] = {}
        self.works: dict[ConfigurationKey, Work] = {}
        self._shares = FairShare()
        self._reuse_groups: dict[str, ReuseGroup] = {}

    def add_sweep(
        self, sweep_id: str, user_name: str, sequence_number: int, has_priority: bool = True
    ) -> None:
        """Add an empty sweep. The caller must add a configuration to it."""
        if user_name not in self.users:
            self.users[user_name] = UserQueue(user_name)
            self._shares.add_member(user_name)
        user = self.users[user_name]
        self.sweeps[sweep_id] = sweep = SweepQueue(sweep_id, user, sequence_number)
        user.add_sweep(sweep, has_priority)

    def add_work(self, key: ConfigurationKey, shot_count: int, kind: Phase = "sample") -> Work:
        """Add a configuration to its sweep. It replaces any work with the same `key`."""
        sweep = self.sweeps[key.sweep_id]
        if previous := self.works.get(key):
            self._detach_work(previous)
        self.works[key] = work = Work(key, sweep, shot_count, kind)
        sweep.add_work(work)
        sweep.user.invalidate_sweep(sweep)
        return work

    def remove_work(self, key: ConfigurationKey) -> None:
        """Remove a configuration that has ended, and its sweep and user if they have no other."""
        self._detach_work(work := self.works.pop(key))
        sweep, user = work.sweep, work.sweep.user
        user.invalidate_sweep(sweep)
        if not sweep.waiting and not sweep.active:
            user.remove_sweep(self.sweeps.pop(key.sweep_id))
        if not user.sweep_count:
            del self.users[user.name]
            self._shares.remove_member(user.name)

    def _detach_work(self, work: Work) -> None:
        work.sweep.remove_work(work)
        work.batch_limit = work.shot_count = 0
        work.group.works.remove(work)
        if work.group.reuse_key and not work.group.works:
            del self._reuse_groups[work.group.reuse_key]

    def join_reuse_group(self, work: Work, reuse_key: str) -> None:
        """Let `work`, which has no batch lease yet, share batches with all of `reuse_key`."""
        work.group.works.clear()
        work.group = self._reuse_groups.setdefault(reuse_key, ReuseGroup([], reuse_key))
        work.group.works.append(work)

    def get_virtual_time(self, user: UserQueue) -> float:
        """Return a sort key in CPU seconds: the user with the lowest is served first."""
        return self._shares.get_virtual_time(user.name)

    def get_max_credit(self, core_count: int) -> float:
        """Return the CPU time by which a user may fall behind on `core_count` cores."""
        credit = _MAX_CREDIT_WALL_SECONDS * core_count / max(len(self.users) - 1, 1)
        return max(credit, MIN_CREDIT_SECONDS)

    def charge(self, sweep: SweepQueue, cpu_seconds: float) -> None:
        """Charge `sweep` and its user, as far as they still have work."""
        if self.users.get(sweep.user.name) is sweep.user:
            self._shares.charge(sweep.user.name, cpu_seconds)
        sweep.user.charge(sweep, cpu_seconds)

    def limit_credit(self, sweep: SweepQueue, core_count: int) -> None:
        """Apply `FairShare.limit_credit` to the users, and to the sweeps of the user of `sweep`."""
        max_credit = self.get_max_credit(core_count)
        self._shares.limit_credit(sweep.user.name, max_credit)
        sweep.user.limit_credit(sweep, max_credit)

    def record_usage(self, usage: Usage) -> None:
        """Charge `usage`, and refine the estimates of its configuration and sweep.

        A compilation that began among fewer users is charged in proportion. Otherwise filling an
        idle cluster with compilations would exclude a user for minutes once others arrive.
        """
        work = self.works.get(usage.key)
        if usage.user in self.users:
            weight = 1.0
            if work and usage.kind == "compile":
                weight = min(work.compile_user_count / len(self.users), 1.0)
            self._shares.charge(usage.user, weight * usage.cpu_seconds)
        if (sweep := self.sweeps.get(usage.key.sweep_id)) is None:
            return
        user = sweep.user
        user.charge(sweep, usage.cpu_seconds)
        sweep.cpu_seconds += usage.cpu_seconds
        if usage.compile_seconds:
            sweep.compile_seconds = update_cost_estimate(
                sweep.compile_seconds, usage.compile_seconds
            )
            sweep.longest_compile_seconds = max(
                sweep.longest_compile_seconds, usage.compile_seconds
            )
            user.compile_seconds = update_cost_estimate(user.compile_seconds, usage.compile_seconds)
        if usage.shot_count:
            sweep.has_result = True
            seconds = usage.cpu_seconds / usage.shot_count
            if work and work.kind == usage.kind:
                work.measured_shot_seconds = update_cost_estimate(
                    work.measured_shot_seconds, seconds
                )
            if usage.kind == "sample":
                if sweep.shot_seconds is None:
                    user.invalidate_sweep(sweep)
                sweep.shot_seconds = user.shot_seconds = update_cost_estimate(
                    sweep.shot_seconds, seconds
                )
        if sweep.has_result and sweep.cpu_seconds >= PRIORITY_SECONDS:
            user.end_priority(sweep)
