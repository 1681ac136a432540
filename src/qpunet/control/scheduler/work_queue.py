"""The leader's view of unfinished work: users, their sweeps, and the sweeps' configurations."""

import math
from collections import OrderedDict, deque
from collections.abc import Iterable
from itertools import islice

from qpunet.control.scheduler.fair_share import FairShare
from qpunet.control.scheduler.protocol import ShotCost
from qpunet.control.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.control.scheduler.work import (
    PREDICTED_LINK_FRACTION,
    Family,
    ReuseGroup,
    Work,
    WorkTraits,
)
from qpunet.spec.plans import ConfigurationKey, Phase
from qpunet.support.leases.cpu_costs import update_cost_estimate

_MAX_MEASUREMENT_COUNT = 256
_BACKLOG_SAMPLE_SIZE = 8


class WorkQueue:
    """All unfinished configurations, with the CPU time that their users and sweeps have had.

    Attributes:
        get_virtual_time: returns a user's sort key in CPU seconds. The lowest is served first.
        lost_works: those that may have a lost batch, with the time of the loss.
        wait_reasons: why some works cannot proceed. The owner keeps them current.
        measurements: for forecasts, the latest compilations, each with whether it searched and its
            CPU time, and the latest measured works that have ended, each with False and 0.
    """

    def __init__(self) -> None:
        self.users: dict[str, UserQueue] = {}
        self.sweeps: dict[str, SweepQueue] = {}
        self.works: dict[ConfigurationKey, Work] = {}
        self.lost_works: OrderedDict[Work, float] = OrderedDict()
        self.wait_reasons: dict[ConfigurationKey, str] = {}
        self.measurements = deque[tuple[Work, bool, float]](maxlen=_MAX_MEASUREMENT_COUNT)
        self._shares = FairShare(self._has_backlog)
        self._all_users: dict[str, UserQueue] = {}
        """Also those without work, whose debts and budgets must outlast their sweeps."""
        self._reuse_groups: dict[str, ReuseGroup] = {}
        self.get_virtual_time = self._shares.get_virtual_time
        self.compute_median_time = self._shares.compute_median_time

    def preview_user(self, name: str) -> tuple[UserQueue, float]:
        """Return the queue and the virtual time that the idle user `name` gets with a sweep."""
        user = self._all_users.get(name) or UserQueue(name)
        return user, self._shares.compute_start_time(user)

    def add_sweep(
        self, sweep_id: str, user_name: str, sequence_number: int, has_priority: bool = True
    ) -> None:
        """Add an empty sweep. The caller must add a configuration to it."""
        user = self._all_users.get(user_name) or UserQueue(user_name)
        self.users[user_name] = self._all_users[user_name] = user
        if not self._has_backlog(user):
            self._shares.activate_member(user)
        self.sweeps[sweep_id] = sweep = SweepQueue(sweep_id, user, sequence_number)
        sweep.audits.is_resumed = not has_priority
        user.add_sweep(sweep, has_priority)

    def _has_backlog(self, user: UserQueue) -> bool:
        """Return whether a sample of the works of `user` has one that a machine could take."""
        return any(
            work.key not in self.wait_reasons
            and (not work.batch_size or work.count_pending_batches())
            for sweep in user.list_first(_BACKLOG_SAMPLE_SIZE)
            for families in (sweep.waiting, sweep.active)
            for family in islice(families, _BACKLOG_SAMPLE_SIZE)
            for work in family.works
        )

    def set_priority(self, sweep_id: str, priority: int) -> None:
        """Move a sweep within its user's order, if it has any work."""
        if (sweep := self.sweeps.get(sweep_id)) and sweep.priority != priority:
            sweep.user.reorder_sweep(sweep, priority)

    def add_work(
        self, key: ConfigurationKey, shot_count: int, phase: Phase, traits: WorkTraits
    ) -> Work:
        """Add a configuration to its sweep. Any previous work of `key` must be removed next."""
        sweep = self.sweeps[key.sweep_id]
        family = sweep.choose_family(traits.family_key)
        self.works[key] = work = Work(key, sweep, family, shot_count, phase, traits)
        family.add_work(work)
        sweep.work_count += 1
        sweep.shot_count += shot_count
        sweep.unplanned_count += 1
        # An estimate goes first, since its configuration is nearly finished.
        sweep.update_family(family, is_next=phase == "estimate")
        return work

    def remove_work(self, work: Work) -> None:
        """Remove `work`, which has no machine, and its sweep and user if they have no other."""
        if self.works[work.key] is work:
            del self.works[work.key]
        sweep, user = work.sweep, work.sweep.user
        work.has_ended, work.batch_limit = True, 0
        self.lost_works.pop(work, None)
        if work.is_measured:
            self.measurements.append((work, False, 0.0))
        work.create_group()
        work.group.remove_work(work)
        if work.group.reuse_key and not work.group.works:
            del self._reuse_groups[work.group.reuse_key]
        sweep.work_count -= 1
        sweep.shot_count -= work.shot_count
        if not work.batch_size:
            sweep.unplanned_count -= 1
        work.family.works.remove(work)
        sweep.update_family(work.family)
        if not sweep.work_count:
            user.remove_sweep(self.sweeps.pop(sweep.sweep_id))
        if not user.sweep_count:
            del self.users[user.name]
            self._shares.deactivate_member(user)

    def move_work(self, work: Work, family: Family | None = None) -> None:
        """Move `work` to `family`, or to one of its own."""
        machines, previous = dict(work.machines), work.family
        for machine, count in machines.items():
            machine.attach_work(work, -count)
        previous.works.remove(work)
        work.family, work.former_family = family or Family(work.sweep), None
        work.family.add_work(work)
        previous.shot_count = max(previous.shot_count - work.shot_count, 0)
        work.sweep.update_family(previous)
        work.sweep.update_family(work.family)
        for machine, count in machines.items():
            machine.attach_work(work, count)

    def set_plan(
        self, work: Work, batch_size: int, shot_seconds: float, reuse_key: str | None
    ) -> None:
        """Record the committed plan. The predicted `shot_seconds` serves until a measurement."""
        sweep = work.sweep
        work.batch_size, sweep.has_plan = batch_size, True
        work.batch_seconds = shot_seconds * work.get_shot_count(0)
        work.link_seconds = PREDICTED_LINK_FRACTION * work.batch_seconds
        sweep.unplanned_count -= 1
        if work.phase == "sample":
            if not sweep.predicted_shot_seconds:
                sweep.invalidate_joinable()
            sweep.predicted_shot_seconds = shot_seconds
            sweep.user.shot_seconds = sweep.estimate_shot_seconds()
        work.create_group()
        if reuse_key:
            work.group = self._reuse_groups.setdefault(reuse_key, ReuseGroup([], reuse_key))
            work.group.works.append(work)

    def record_loss(self, work: Work, indices: Iterable[int], now: float = -math.inf) -> None:
        """Let those of `indices` that are pending again run before other work."""
        if pending_indices := list(filter(work.is_pending, indices)):
            work.lost_limit = max(work.lost_limit, max(pending_indices) + 1)
            self.lost_works[work] = now

    def charge(self, sweep: SweepQueue, cpu_seconds: float) -> None:
        """Charge `sweep` and its user, even if they have no work left."""
        self._shares.charge(sweep.user, cpu_seconds)
        sweep.user.charge(sweep, cpu_seconds)

    def charge_replay(self, user_name: str, seconds: float, core_count: int, now: float) -> float:
        """See `Scheduler.charge_replay`. A replay is free while no other user has a backlog."""
        user = self._all_users.setdefault(user_name, UserQueue(user_name))
        if not any(self._has_backlog(other) for other in self.users.values() if other is not user):
            return 0.0
        share = max(core_count, 1) / (len(self.users) + (user_name not in self.users))
        self._shares.charge(user, seconds)
        user.replay_budget.drain(now, core_count, share)
        user.replay_budget.used_seconds += seconds
        return user.replay_budget.get_overdraft_seconds() / share

    def limit_credit(self, sweep: SweepQueue, max_credit: float) -> None:
        """Apply `FairShare.limit_credit` to the users, and to the sweeps of the user of `sweep`."""
        self._shares.limit_credit(sweep.user, max_credit)
        sweep.user.limit_credit(sweep, max_credit)

    def record_cost(self, work: Work, cost: ShotCost) -> None:
        """Refine the estimates of `work` and its sweep."""
        sweep, shot_count = work.sweep, work.get_shot_count(0)
        previous = work.batch_seconds if work.is_measured else None
        work.batch_seconds = update_cost_estimate(previous, cost.seconds * shot_count)
        previous = work.link_seconds if work.is_measured else None
        work.link_seconds = update_cost_estimate(previous, cost.link_seconds * shot_count)
        work.result_bytes = cost.result_bytes
        work.is_measured = sweep.has_result = True
        if work.phase == "sample":
            if sweep.shot_seconds is None:
                sweep.user.invalidate_sweep(sweep)
            sweep.shot_seconds = update_cost_estimate(sweep.shot_seconds, cost.seconds)
            sweep.user.shot_seconds = sweep.shot_seconds
            work.family.update_shot_seconds()

    def estimate_pending_seconds(self) -> float:
        """Return the CPU time of all that is not leased. This visits every configuration."""
        return sum(map(Work.estimate_pending_seconds, self.works.values()))

    def list_waiting_sweep_ids(self) -> list[str]:
        """Return the sweeps that have started, but now leave their user's share to others."""
        foreground = {sweep for user in self.users.values() for sweep in user.list_foreground()}
        return [
            sweep.sweep_id
            for sweep in self.sweeps.values()
            if sweep.has_plan and not sweep.lease_count and sweep not in foreground
        ]
