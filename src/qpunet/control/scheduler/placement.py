"""Chooses a machine's next task, and thereby which machines run a configuration.

A machine takes a whole family, compiles it, and then runs its batches together. It prefers lost
batches, then what it holds, then a family that no machine has, and last a copy of another machine's
programs. Of its serial families only the first competes for its cores, and the others fill gaps.
A choice inspects only the machine's own families and each user's foreground.
"""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from itertools import islice
from operator import attrgetter

from qpunet.control.scheduler.batch_policy import IsReusable, build_batch_task
from qpunet.control.scheduler.family_moves import find_merge_target, list_stalled_families
from qpunet.control.scheduler.group_size import LifetimeEstimate, needs_another_member
from qpunet.control.scheduler.machines import FULL_LOAD, Machine, Task
from qpunet.control.scheduler.searches import SearchTable
from qpunet.control.scheduler.serial_families import (
    Kinds,
    Role,
    SerialOrder,
    Turn,
    awaits_turn,
    get_advance_seconds,
    get_serial_seconds,
    is_ending,
    is_serial,
    is_too_long,
)
from qpunet.control.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.control.scheduler.work import Family, Work
from qpunet.control.scheduler.work_queue import WorkQueue

MIN_CREDIT_SECONDS = 30.0
"""The CPU time by which a user may fall behind in any case. It covers the wait for a long batch."""

_MAX_CREDIT_WALL_SECONDS = 10.0
"""For how long all users who have fallen behind may exclude one who has used idle cores."""

_MIN_SWITCH_LAG_SECONDS, _SWITCH_LAG_WALL_SECONDS = 60.0, 5.0
"""A machine turns to new programs for a user who lags by this CPU time, and this long a share."""

_SWITCH_COST_FACTOR, _MAX_SWITCH_COST_SECONDS = 5, 100.0
"""The user must also lag by this many times the CPU time of compiling a family, up to a limit."""

_SERIAL_CREDIT_COUNT = 2
"""A user may be a serial family behind the mean, while the one who is served is one ahead."""

_MAX_PROGRAM_COUNT = 120
"""For each executor, which keeps 128 open."""

_MAX_SKIPPED_FAMILY_COUNT = 8
_MIN_COPY_RATIO = 4
"""A busy machine joins a family if each core has this many times a compilation's work left."""

_CHEAP_COPY_RATIO = 40
"""From this ratio on, joining a user's older sweep comes before starting the next one."""

_MIN_SHARING_GAIN = 0.5
"""A machine copies a further member of a timeline if that saves this fraction of its cost.

It is below 1 because the copy also lets the machine take more of a sweep's last batches.
"""

_SEARCH_PERIOD_S = 15.0
"""For this long after a sweep begins a search, idle machines are kept for its later families."""

_FILLING_LOAD = 0.4
"""About the load of batches at which every core has work, without any to spare."""

_SHORT_LIFETIME_S = 300.0
"""A worker with a shorter lifetime keeps its programs, while new ones serve the users who lag."""

_MIN_RESUME_RATIO = 10
"""A worker takes a family for its lost batches if it should outlive this many of its builds."""

_RECONNECTION_S = 1.0
"""For this long, lost batches wait for their worker, which may only have changed hosts."""

_MAX_RESUME_LOAD = 1.7
"""A full machine starts lost work beside its leases, up to this load."""

_LONG_COMPILE_SECONDS = 5.0
"""A compilation is long after this CPU time, and its user is ahead after this much more."""

_JOINABLE_AGE_S, _JOINABLE_AGE_S_PER_MACHINE = 0.5, 0.002
"""Listing a sweep's joinable families visits all its active ones, so the list is kept this long."""

_START_RETRY_S = 0.1
_OVERLOAD_AGE_S = 1.0


def _has_idle_cores(machine: Machine) -> bool:
    """Return whether its batches are too few for the cores that its compilations leave."""
    if any(lease.is_cached for lease in machine.compilations):  # That member is about to join.
        return False
    batch_load = max(machine.load - sum(lease.load for lease in machine.compilations), 0.0)
    thread_count = sum(
        x.running_count * x.slot_fraction * (1 + x.assignment.thread_count) / 2
        for x in machine.compilations
    )
    return batch_load < _FILLING_LOAD * (1 - thread_count / machine.core_count)


class Placement:
    """Proposes tasks for the state at the time `now`.

    Attributes:
        now, core_count, machine_count, has_idle_machines, lifetime: the owner keeps them current.
        refusal_count: the scans of all users that have found no task. The owner resets it.
    """

    def __init__(self, queue: WorkQueue, searches: SearchTable, is_reusable: IsReusable) -> None:
        self.now = 0.0
        self.core_count = self.machine_count = self.refusal_count = 0
        self.has_idle_machines = False
        self.lifetime = LifetimeEstimate()
        self._queue = queue
        self._searches = searches
        self._is_reusable = is_reusable
        self._random = random.Random(0)
        self._serial_order = SerialOrder(queue)
        self._starters: dict[Kinds, list[UserQueue]] = {}
        self._retry_times: dict[Kinds, dict[UserQueue, float]] = defaultdict(dict)
        self._start_keys: dict[Kinds, Callable[[UserQueue], float]] = {
            Kinds.ALL: self._get_start_time,
            Kinds.INTERLEAVED: lambda user: self._get_start_time(user) - get_advance_seconds(user),
            Kinds.SERIAL: self._serial_order.get_start_time,
            Kinds.NEXT: self._serial_order.get_start_time,
        }

    @property
    def cores_per_user(self) -> float:
        return self.core_count / (len(self._queue.users) or 1)

    @property
    def max_credit(self) -> float:
        """The CPU time by which a user may fall behind."""
        credit = _MAX_CREDIT_WALL_SECONDS * self.core_count / max(len(self._queue.users) - 1, 1)
        seconds = max(
            map(attrgetter("family_compile_seconds"), self._queue.users.values()), default=0
        )
        credit = max(credit, MIN_CREDIT_SECONDS + self._get_switch_lag(seconds))
        return credit + _SERIAL_CREDIT_COUNT * self._serial_order.unit_seconds

    def _get_switch_lag(self, compile_seconds: float) -> float:
        if self.machine_count == 1:
            return 0.0
        return max(
            _MIN_SWITCH_LAG_SECONDS,
            _SWITCH_LAG_WALL_SECONDS * self.cores_per_user,
            _SWITCH_COST_FACTOR * min(compile_seconds, _MAX_SWITCH_COST_SECONDS),
        )

    def invalidate_order(self) -> None:
        """Sort the users again before the next choice."""
        self._starters.clear()
        self._serial_order.update_unit()

    def _get_start_time(self, user: UserQueue) -> float:
        """Return the virtual time with which `user` competes for a further machine."""
        has_share = user.core_count >= self.cores_per_user
        lag = self._get_switch_lag(user.family_compile_seconds) if has_share else 0.0
        return self._queue.get_virtual_time(user) + lag

    def choose_task(self, machine: Machine, scans_users: bool = True) -> Task | None:
        """Return the next task of a machine whose load is below 1.

        Args:
            scans_users: whether to inspect every user if the machine's own families and the users
                who are due have no task. Such a scan that fails counts in `refusal_count`.
        """
        if task := self._resume_lost_work(machine):
            return task
        turns, users, kinds = self._list_candidates(machine)
        first_user = turns[0].family.sweep.user if turns else None
        times = {user: self._get_held_time(machine, user) for user in users}
        for user in sorted(users, key=times.__getitem__):
            task = self._start_due_user(machine, times[user], kinds)
            if task is None and user is first_user:
                if task := self._compile_next_family(machine, turns):
                    return self._record_task(machine, task, "next")
                task = self._take_turn(machine, turns[0])
            elif task is None:
                task = self._continue_user(machine, user, kinds)
            if task:
                return self._record_task(machine, task, "current")
        task = self._choose_filler(machine, turns[1:], scans_users)
        return self._record_task(machine, task, "filler") if task else None

    def _get_held_time(self, machine: Machine, user: UserQueue) -> float:
        """Return the virtual time with which `user` competes for the cores of `machine`."""
        is_current = machine.serial_family and machine.serial_family.sweep.user is user
        return self._queue.get_virtual_time(user) - (0 if is_current else get_advance_seconds(user))

    def _list_candidates(self, machine: Machine) -> tuple[list[Turn], list[UserQueue], Kinds]:
        """Return the turns of `machine`, the users who compete for it, and what others may start.

        Those users have the first turn, or an interleaved family.
        """
        serial_families: list[Family] = []
        users: dict[UserQueue, None] = {}
        for user, families in machine.families.items():
            for family in families:
                if is_serial(machine, family):
                    serial_families.append(family)
                else:
                    users[user] = None
        if not serial_families:
            return [], list(users), Kinds.ALL
        turns = self._serial_order.list_turns(machine, serial_families)
        if turns:
            users[turns[0].family.sweep.user] = None
        return turns, list(users), Kinds.INTERLEAVED

    def _choose_filler(self, machine: Machine, turns: list[Turn], scans_users: bool) -> Task | None:
        """Return a task for the cores that the competing families of `machine` leave."""
        for turn in turns:
            if task := self._take_turn(machine, turn):
                return task
        if scans_users and machine.has_free_slot and not self._awaits_searches(machine):
            if task := self._scan_users(machine):
                return task
            self.refusal_count += 1
        if machine.families and _has_idle_cores(machine):
            for user in sorted(machine.families, key=self._queue.get_virtual_time):
                for family in machine.families[user]:
                    if task := self.choose_batches(machine, family.works):
                        return task
        return None

    def _take_turn(self, machine: Machine, turn: Turn) -> Task | None:
        task = self._start_due_user(machine, turn.max_time, Kinds.SERIAL)
        return task or self._continue_user(machine, turn.family.sweep.user, Kinds.ALL)

    def _compile_next_family(self, machine: Machine, turns: list[Turn]) -> Task | None:
        """The last batches of a serial family fill the cores that the next one's plans leave."""
        current = turns[0].family
        if current is not machine.serial_family or self.has_idle_machines:
            return None
        if not (machine.has_free_slot and is_ending(current)):
            return None
        family, max_time = turns[1] if turns[1:] else (None, math.inf)
        if family not in machine.reservations and (
            task := self._start_due_user(machine, max_time, Kinds.NEXT)
        ):
            return task
        if family and self._can_compile(machine, family.sweep.user):
            return self._add_member(machine, family)
        return None

    def _record_task(self, machine: Machine, task: Task, role: Role) -> Task:
        family = task.works[0].family
        family.record_task(self.now)
        if is_serial(machine, family):
            self._serial_order.record_task(machine, task, role)
        else:
            machine.set_reservation(family, 0.0)
        return task

    def _scan_users(self, machine: Machine) -> Task | None:
        def get_scan_time(user: UserQueue) -> float:
            if get_serial_seconds(user):
                return self._serial_order.get_start_time(user)
            return self._get_start_time(user)

        users = sorted(self._queue.users.values(), key=get_scan_time)
        for copy_ratio in (_MIN_COPY_RATIO, 1):
            for user in users:
                if task := self._start_user(machine, user, copy_ratio, Kinds.ALL):
                    return task
        return None

    def _awaits_searches(self, machine: Machine) -> bool:
        """Whether its searches will soon fill its slots. A further family would then only wait."""
        if machine.slot_count and not machine.compilations:
            return False
        return self.machine_count > 1 and machine.slot_count <= sum(
            len(lease.works[0].family.works) - 1
            for lease in machine.compilations
            if lease.has_search and lease.is_claiming and lease.running_count
            if self.now < lease.started_at + _SEARCH_PERIOD_S
        )

    def choose_overload_task(self, machine: Machine) -> Task | None:
        """Return a task for a user whom the old leases of a full machine keep from a share.

        Such a user may fill the machine a second time, since its processes share the cores. That
        needs no lag beside one other user, or for short tasks beside long ones.
        """
        if machine.load < _MAX_RESUME_LOAD and (task := self._resume_lost_work(machine)):
            return task
        get_time = partial(self._get_held_time, machine)
        loads: dict[UserQueue, float] = {}
        old_users, short_load, long_time = set(), 0.0, -math.inf
        for lease in machine.list_leases():
            if not lease.running_count or not lease.sweep.work_count:
                continue
            user = lease.sweep.user
            loads[user] = min(loads.get(user, 0.0) + lease.load, 1.0)
            if self.now > lease.started_at + _OVERLOAD_AGE_S:
                old_users.add(user)
            if lease.is_long:
                long_time = max(long_time, get_time(user))
            else:
                short_load += lease.load
        total_load = sum(loads.values())
        max_time = max(
            (get_time(u) - MIN_CREDIT_SECONDS * (total_load - loads[u]) for u in old_users),
            default=-math.inf,
        )
        turns, users, kinds = self._list_candidates(machine)
        for user in sorted({*users, *self._list_starters(kinds)[-1:]}, key=get_time):
            own_load, time = loads.get(user, 0.0), get_time(user)
            any_time = (
                max_time + MIN_CREDIT_SECONDS * own_load if own_load < FULL_LOAD else -math.inf
            )
            short_time = long_time if short_load < FULL_LOAD else -math.inf
            allows_long = time < any_time - 1e-6
            if not (allows_long or time <= short_time):
                continue
            user_kinds = Kinds.ALL if turns and user is turns[0].family.sweep.user else kinds
            task = self._continue_user(machine, user, user_kinds, allows_long)
            is_due = self._start_keys[kinds](user) <= max(any_time, short_time)
            is_due = is_due and not self._is_short_lived(machine)
            if task is None and is_due and self._can_compile(machine, user):
                task = self._start_user(machine, user, _MIN_COPY_RATIO, kinds)
            if task:
                lost_task = self._resume_lost_work(machine)
                return lost_task or self._record_task(machine, task, "current")
        return None

    def choose_batches(
        self, machine: Machine, works: Iterable[Work], allows_long: bool = True
    ) -> Task | None:
        """Return batches of the first of `works` that `machine` can run, short ones if possible."""
        lead = None
        for work in works:
            if machine.can_sample(work) and work.find_pending_batch() is not None:
                if not work.is_long:
                    lead = work
                    break
                if allows_long:
                    lead = lead or work
        if lead is None or not machine.accepts_leases(lead.sweep.user):
            return None
        return build_batch_task(machine, lead, self.core_count, self._is_reusable)

    def start_family(self, machine: Machine, sweep: SweepQueue) -> Task | None:
        """Return the first compilation of the next family of `sweep` that has no machine."""
        skipped_count = 0
        while family := next(islice(sweep.waiting, skipped_count, None), None):
            if task := self.choose_compilation(machine, family):
                return task
            if all(not w.batch_size and self._searches.defer_work(w) for w in family.works):
                del sweep.waiting[family]
                sweep.user.invalidate_sweep(sweep)
            elif (skipped_count := skipped_count + 1) == _MAX_SKIPPED_FAMILY_COUNT:
                # With a fixed step, machines that take turns could each keep seeing the same part.
                step = self._random.randint(skipped_count - 1, skipped_count)
                for skipped in list(islice(sweep.waiting, step)):
                    sweep.waiting.move_to_end(skipped)
                break
        return None

    def choose_compilation(self, machine: Machine, family: Family) -> Task | None:
        """Return the compilation of a work of `family` that has no machine."""
        for work in family.works:
            if not work.machines and machine.can_run(work, self.now):
                if work.batch_size:
                    return Task("prepare", (work,))
                if not self._searches.defer_work(work):
                    return Task("plan", (work,))
        return None

    def _resume_lost_work(self, machine: Machine) -> Task | None:
        """Lost batches come before any share, since they have had their turn.

        A machine prefers programs that it has open, and then the members of its own families.
        """
        if not (lost_works := self._queue.lost_works):
            return None
        for work in [work for work in machine.held if work in lost_works]:
            if work.has_lost_batch() and (task := self.choose_batches(machine, [work])):
                return task
        max_count = min(_MAX_PROGRAM_COUNT, machine.program_limit)
        if not machine.has_free_slot or sum(machine.program_counts.values()) >= max_count:
            return None
        works = [work for executor in machine.executors for work in executor.prepared]
        works += [w for x in machine.families.values() for family in x for w in family.works]
        for work in list(islice(lost_works, _MAX_SKIPPED_FAMILY_COUNT)):
            lost_works.move_to_end(work)
            works.append(work)
        lifetime_s = self.lifetime.estimate_remaining_seconds(machine, self.now)
        for work in works:
            if self.now < lost_works.get(work, math.inf) + _RECONNECTION_S:
                continue
            compile_seconds = len(work.family.works) * work.sweep.estimate_compile_seconds()
            if not work.has_lost_batch() or awaits_turn(machine, work):
                del lost_works[work]
            elif (
                not work.machines
                and lifetime_s * machine.core_count > _MIN_RESUME_RATIO * compile_seconds
                and machine.can_run(work, self.now)
            ):
                return Task("prepare", (work,))
        return None

    def _can_compile(self, machine: Machine, user: UserQueue, count: int | None = None) -> bool:
        """Whether `machine` has a free slot, and `user` holds less than a share of its programs.

        Args:
            count: how many of the user's programs count, if not all.
        """
        count = machine.program_counts.get(user, 0) if count is None else count
        max_count = min(_MAX_PROGRAM_COUNT * len(machine.executors), machine.program_limit)
        has_space = count * len(machine.families) < max_count
        if not has_space and any(family.sweep.user is user for family in machine.reservations):
            # Other users' serial families wait, so an executor may close their programs.
            total_count = sum(machine.program_counts.values())
            has_space = count < max_count and total_count < machine.program_limit
        return has_space and self._has_slot(machine, user)

    def _has_slot(self, machine: Machine, user: UserQueue) -> bool:
        """Long compilations of users who are ahead do not keep `user` from a share of the slots."""
        if machine.has_free_slot:
            return True
        get_time = self._queue.get_virtual_time
        min_time = get_time(user) + _LONG_COMPILE_SECONDS
        leading_users, slot_counts = set(), defaultdict[UserQueue, float](float)
        for lease in machine.compilations:
            owner = lease.sweep.user
            is_long = lease.running_count and lease.cpu_seconds > _LONG_COMPILE_SECONDS
            if is_long and lease.sweep.work_count and get_time(owner) > min_time:
                leading_users.add(owner)
            else:
                slot_counts[owner] += lease.slot_fraction
        return (
            bool(leading_users)
            and sum(slot_counts.values()) < machine.slot_count
            and slot_counts[user] * len(leading_users) < machine.slot_count
        )

    def _is_short_lived(self, machine: Machine) -> bool:
        lifetime_s = self.lifetime.estimate_remaining_seconds(machine, self.now)
        return lifetime_s < _SHORT_LIFETIME_S and self.lifetime.expects_arrival(self.now)

    def _list_starters(self, kinds: Kinds) -> list[UserQueue]:
        """Return the users who may have such work for a further machine, the most due last."""
        if kinds not in self._starters:
            retry_times, now = self._retry_times[kinds], self.now
            users = (x for x in self._queue.users.values() if retry_times.get(x, now) <= now)
            self._starters[kinds] = sorted(users, key=self._start_keys[kinds], reverse=True)
        return self._starters[kinds]

    def _start_due_user(self, machine: Machine, max_time: float, kinds: Kinds) -> Task | None:
        if self._is_short_lived(machine) or self._awaits_searches(machine):
            return None
        starters = self._list_starters(kinds)
        while starters and self._start_keys[kinds](user := starters[-1]) < max_time:
            if not self._has_slot(machine, user):
                break
            if self._can_compile(machine, user) and (
                task := self._start_user(machine, user, _MIN_COPY_RATIO, kinds)
            ):
                return task
            self._retry_times[kinds][starters.pop()] = self.now + _START_RETRY_S
        return None

    def _start_user(
        self, machine: Machine, user: UserQueue, copy_ratio: float, kinds: Kinds
    ) -> Task | None:
        if not (machine.accepts_leases(user) and machine.has_disk_share(user)):
            return None
        foreground = user.list_foreground()
        sweeps = [
            sweep for sweep in foreground if not kinds.excludes_next(machine, sweep, self.now)
        ]
        if machine.serves_others(user) and copy_ratio == _MIN_COPY_RATIO:
            sweeps = [sweep for sweep in sweeps if not self._is_expanding(machine, sweep)]
        for sweep in sweeps:
            # Until the first plan, nothing says what further compilations will cost.
            is_speculative = not sweep.has_plan and sweep.lease_count >= self.cores_per_user
            if is_speculative and sweep.active and copy_ratio == _MIN_COPY_RATIO:
                continue
            if task := self._add_family(machine, sweep, kinds):
                return task
        for sweep in sweeps:
            if task := self._join_family(machine, sweep, _CHEAP_COPY_RATIO, kinds):
                return task
        # Later sweeps would use up the share of an excluded one.
        allows_background = len(sweeps) == len(foreground)
        while background := allows_background and user.find_background_sweep():
            if task := self._add_family(machine, background, kinds):
                return task
            if background.waiting:  # This machine cannot run it, which must not block the others.
                break
        for sweep in user.sample_waiting_sweeps(machine.name) if background else ():
            if sweep not in sweeps and (task := self._add_family(machine, sweep, kinds)):
                return task
        for sweep in (*sweeps, *user.list_first()) if copy_ratio < _MIN_COPY_RATIO else sweeps:
            if task := self._join_family(machine, sweep, copy_ratio, kinds):
                return task
        return None

    def _is_expanding(self, machine: Machine, sweep: SweepQueue) -> bool:
        """Whether `sweep` has long families, and one here or its user's share in compilations.

        To make up for one lag, its user would otherwise open one in every slot of every machine.
        """
        if not any(is_too_long(machine, x) for x in islice(sweep.waiting or sweep.active, 1)):
            return False
        return sweep.lease_count - sweep.run_count >= self.cores_per_user or any(
            family.sweep is sweep and is_too_long(machine, family) and family.has_pending_work()
            for family in machine.families.get(sweep.user, ())
        )

    def _add_family(self, machine: Machine, sweep: SweepQueue, kinds: Kinds) -> Task | None:
        """Return a task of the next family of `sweep`, preferably of one that has started."""
        for family in list_stalled_families(machine, sweep, self.now):
            if kinds.includes(machine, family):
                for holder in list(family.machines):
                    holder.forget_family(family)
                return self.choose_compilation(machine, family)
        if not sweep.waiting or kinds.excludes_next(machine, sweep, self.now):
            return None
        if machine.serves_others(sweep.user) and not is_serial(machine, next(iter(sweep.waiting))):
            task = self._join_family(machine, sweep, _CHEAP_COPY_RATIO, Kinds.INTERLEAVED)
            # Beside a serial family, a sweep with long ones only copies what it has open.
            is_blocked = machine.reservations and any(map(Family.has_pending_work, sweep.active))
            if task or (is_blocked and is_too_long(machine, next(iter(sweep.waiting)))):
                return task
        return self.start_family(machine, sweep)

    def _continue_user(
        self, machine: Machine, user: UserQueue, kinds: Kinds, allows_long: bool = True
    ) -> Task | None:
        """Return a task of a family that `machine` has, unless another sweep of `user` is due."""
        if not machine.accepts_leases(user):
            return None
        families: Iterable[Family] = machine.families.get(user, ())
        if user.sweep_count > 1:
            families = sorted(families, key=lambda family: user.get_rank(family.sweep))
        can_compile = can_compile_first = self._can_compile(machine, user)
        if user.sweep_count > 1 and not can_compile:  # Later sweeps' programs yield their space.
            count = sum(x.machines[machine] for x in families if not user.get_rank(x.sweep)[0])
            can_compile_first = self._can_compile(machine, user, count)
        has_excluded = False
        for family in families:
            if not kinds.includes(machine, family):
                has_excluded = has_excluded or family.has_pending_work()
                continue
            if has_excluded and user.get_rank(family.sweep)[0]:
                break
            is_first = can_compile_first and not can_compile and not user.get_rank(family.sweep)[0]
            if task := self._continue_family(machine, family, can_compile or is_first, allows_long):
                if can_compile and allows_long and task.indices:
                    task = self._merge_family(machine, family) or task
                if can_compile_first and user.sweep_count > 1 and not self._is_short_lived(machine):
                    return self._start_due_sweep(machine, task, can_compile, kinds)
                return task
        return None

    def _merge_family(self, machine: Machine, family: Family) -> Task | None:
        """Give up `family` for a more advanced one, if `find_merge_target` has one."""
        target = find_merge_target(machine, family, _CHEAP_COPY_RATIO)
        if target is None:
            return None
        is_held = machine in target.machines
        task = (
            self.choose_batches(machine, target.works)
            if is_held
            else self._copy_work(machine, target)
        )
        if task:
            machine.forget_family(family)
        return task

    def _start_due_sweep(
        self, machine: Machine, held_task: Task, allows_background: bool, kinds: Kinds
    ) -> Task | None:
        """Return a task of a sweep that is due before that of `held_task`, or else `held_task`.

        A sweep that is out of turn yields even to a costly copy of an earlier one. It gets no task
        while an earlier one waits for its turn as a serial family.
        """
        held_sweep = held_task.works[0].sweep
        user = held_sweep.user
        is_background, _ = max_rank = user.get_rank(held_sweep)
        sweeps = [
            *user.list_foreground(),
            *user.list_first(_MAX_SKIPPED_FAMILY_COUNT * (is_background and allows_background)),
        ]
        copy_ratio = _MIN_COPY_RATIO if is_background else _CHEAP_COPY_RATIO
        for sweep in dict.fromkeys(sweeps):
            rank = user.get_rank(sweep)
            has_lag = sweep.active and not is_background
            lag = self._get_switch_lag(user.family_compile_seconds) if has_lag else 0.0
            if (rank[0], rank[1] + lag) >= max_rank:
                continue
            task = self._add_family(machine, sweep, kinds)
            if task := task or self._join_family(machine, sweep, copy_ratio, kinds):
                return task
            if is_background and kinds.excludes_next(machine, sweep, self.now):
                return None
        return held_task

    def _continue_family(
        self, machine: Machine, family: Family, can_compile: bool, allows_long: bool
    ) -> Task | None:
        """Batches wait for the family's compilations, or their timelines would be run twice.

        Only a worker's first batch does not, so that the worker soon shows a result.
        """
        if (
            machine.is_worker
            and not machine.has_run
            and (task := self.choose_batches(machine, family.works, allows_long))
        ):
            return task
        if can_compile and (task := self._add_member(machine, family)):
            return None if task.kind == "plan" and self._awaits_machines(machine, family) else task
        if any(
            lease.is_claiming and lease.works[0].family is family and not lease.is_long
            for lease in machine.compilations
            if not lease.is_waiting(self.now)
        ):
            return None
        return self.choose_batches(machine, family.works, allows_long)

    def _add_member(self, machine: Machine, family: Family) -> Task | None:
        """Return the compilation of a further work of `family`, which `machine` has."""
        if family.machines[machine] == len(family.works):
            return None
        lifetime_s = self.lifetime.estimate_remaining_seconds(machine, self.now)
        task = self.choose_compilation(machine, family) or self._copy_member(machine, family)
        return task if task and needs_another_member(machine, family, lifetime_s) else None

    def _awaits_machines(self, machine: Machine, family: Family) -> bool:
        """Whether idle machines are about to join `family`, and share its plans and audits."""
        sweep = family.sweep
        return (
            self.has_idle_machines
            and self._is_searching(sweep)
            and any(x.running_count and x.works[0].family is family for x in machine.compilations)
            and self._needs_machine(family, machine, 1, family.estimate_pending_seconds())
        )

    def _is_searching(self, sweep: SweepQueue) -> bool:
        return sweep.unplanned_count > 0 and self.now < sweep.searched_at + _SEARCH_PERIOD_S

    def _needs_machine(
        self, family: Family, machine: Machine, copy_ratio: float, pending_seconds: float
    ) -> bool:
        """Whether `family` has work for `machine` too. During searches it gets only its share."""
        sweep, core_count, added_count = family.sweep, family.core_count, machine.core_count / 2
        share = len(family.works) / sweep.work_count if self._is_searching(sweep) else math.inf
        min_seconds = copy_ratio * sweep.estimate_compile_seconds() * (core_count + added_count)
        is_below_share = core_count + min(added_count, core_count / 2) < share * self.core_count
        return core_count > 0 and is_below_share and pending_seconds >= min_seconds

    def _copy_member(self, machine: Machine, family: Family) -> Task | None:
        timelines = {work.timeline for work in family.works if machine in work.machines} - {None}
        if not timelines:  # Its own plans have yet to commit.
            return self._copy_work(machine, family)
        min_seconds = _MIN_SHARING_GAIN * family.sweep.estimate_compile_seconds()
        fraction = machine.core_count / family.core_count
        for work in family.works:
            if (
                work.timeline in timelines
                and machine not in work.machines
                and work.count_pending_batches() * work.link_seconds * fraction > min_seconds
                and machine.can_run(work, self.now)
            ):
                return Task("prepare", (work,))
        return None

    def _join_family(
        self, machine: Machine, sweep: SweepQueue, copy_ratio: float, kinds: Kinds
    ) -> Task | None:
        """Return a compilation for the family of `sweep` that would finish last."""
        is_speculative = copy_ratio >= _MIN_COPY_RATIO and not sweep.estimate_shot_seconds()
        if self.machine_count == 1 or is_speculative or kinds is Kinds.NEXT:
            return None
        max_age_s = _JOINABLE_AGE_S + _JOINABLE_AGE_S_PER_MACHINE * self.machine_count
        families = sweep.list_joinable(self.now, max_age_s, self._is_available)
        leases = [x for x in machine.compilations if x.sweep is sweep] if families else []
        if not families or any(lease.is_claiming for lease in leases):
            return None
        # An auditor of plans stays with their family, since it will have those programs.
        audited = [
            family
            for family in dict.fromkeys(lease.works[0].family for lease in leases)
            if self._needs_machine(family, machine, copy_ratio, family.estimate_pending_seconds())
        ]
        candidates = [family for family in audited if family in families] if audited else families
        for family in candidates[:_MAX_SKIPPED_FAMILY_COUNT]:
            if not self._needs_machine(family, machine, copy_ratio, family.pending_seconds):
                continue
            if not kinds.includes(machine, family):
                continue
            families.remove(family)
            if task := self.choose_compilation(machine, family) or self._copy_work(machine, family):
                load = (family.core_count + machine.core_count) / family.pending_seconds
                index = sum(other.core_count < load * other.pending_seconds for other in families)
                families.insert(index, family)
                return task
            if any(map(self._is_available, family.works)):  # Another machine may be able to run it.
                families.append(family)
        return None

    def _is_available(self, work: Work) -> bool:
        """Return whether a further machine could compile `work` now, and have batches of it."""
        if work.batch_size:
            return work.count_pending_batches() > len(work.machines)
        return not (work.machines or self._searches.defer_work(work))

    def _copy_work(self, machine: Machine, family: Family) -> Task | None:
        works = [
            work
            for work in family.works
            if machine not in work.machines
            and work.count_pending_batches() > len(work.machines) > 0
            and machine.can_run(work, self.now)
        ]
        work = max(
            works, key=lambda w: w.estimate_pending_seconds() / len(w.machines), default=None
        )
        return Task("prepare", (work,)) if work else None
