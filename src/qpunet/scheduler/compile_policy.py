"""Chooses what a host compiles next, and thereby which machines run a configuration.

Compilations run ahead, so that a machine's cores never wait for one. A choice inspects only each
user's foreground and one further sweep, so its cost does not depend on the backlog.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import NamedTuple

from qpunet.scheduler.batch_policy import LEASE_SECONDS
from qpunet.scheduler.hosts import HostTable
from qpunet.scheduler.user_queue import MAX_PRIORITY_SWEEPS, SweepQueue, UserQueue
from qpunet.scheduler.work import Work
from qpunet.scheduler.work_queue import WorkQueue

_MAX_WORKS_PER_CORE = 2
"""Bounds compiling ahead for configurations whose compilations take longer than their batches."""

_MIN_COPY_RATIO = 8
"""A further machine joins a running configuration rather than starting the next one, if its part
of the batches takes this many times longer than a compilation. Configurations thus end in turn."""


class _MachineLoad(NamedTuple):
    """The work that a machine can run now or compiles.

    Attributes:
        queued_seconds: how long that work keeps the machine's cores busy.
        virtual_time: of the user who gets the machine's next batch; inf if it has none.
        work_counts: the number of configurations, by sweep and by user.
    """

    name: str
    core_count: int
    queued_seconds: float
    virtual_time: float
    work_counts: Counter[SweepQueue | UserQueue]


class CompilePolicy:
    """Reads `queue` and `hosts`, and changes neither."""

    def __init__(self, queue: WorkQueue, hosts: HostTable) -> None:
        self._queue = queue
        self._hosts = hosts

    @property
    def _cores_per_user(self) -> float:
        return self._hosts.core_count / len(self._queue.users)

    def choose_priority_work(self) -> Work | None:
        """Start a priority sweep whatever its user's share: its cost is unknown until then."""
        for user in self._queue.users.values():
            user.update_indices()
        sweeps = (
            sweep
            for user in self._queue.users.values()
            for sweep in user.priority_sweeps
            if not sweep.active and user.compile_count < self._cores_per_user + MAX_PRIORITY_SWEEPS
        )
        sweep = min(sweeps, key=lambda s: self._queue.get_virtual_time(s.user), default=None)
        return sweep.next_work if sweep else None

    def choose_work(self, machine_name: str, checks_shares: bool) -> Work | None:
        """Return work if the machine runs short, or, with `checks_shares`, if a user does."""
        machine = self._measure_load(machine_name)
        for user in sorted(self._queue.users.values(), key=self._queue.get_virtual_time):
            if work := next(filter(None, self._propose_works(user, machine, checks_shares)), None):
                return work
        return None

    def _propose_works(
        self, user: UserQueue, machine: _MachineLoad, checks_shares: bool
    ) -> Iterator[Work | None]:
        """Yield in order of preference. A copy is duplicate work, so an idle machine avoids it."""
        foreground = user.list_foreground()
        short_sweeps = []
        for sweep in foreground:
            lookahead_s = _get_lookahead(sweep.compile_seconds, sweep.longest_compile_seconds)
            is_short = machine.queued_seconds < lookahead_s or (
                checks_shares
                and (sweep.has_plan or not sweep.active)
                and self._lacks_work(
                    user, sweep.active.values(), len(foreground), lookahead_s, machine
                )
            )
            if is_short and machine.work_counts[sweep] <= self._get_max_work_count(sweep, machine):
                short_sweeps.append(sweep)
                yield sweep.next_work
        lookahead_s = _get_lookahead(user.compile_seconds)
        is_measured = checks_shares and user.compile_seconds is not None
        background = None
        if machine.work_counts[user] <= _MAX_WORKS_PER_CORE * machine.core_count:
            background = user.find_background_sweep()
        if background and (
            machine.queued_seconds < lookahead_s
            or (is_measured and self._lacks_work(user, user.active_works, 1, lookahead_s, machine))
        ):
            yield background.next_work
        for sweep in short_sweeps:
            yield self._choose_copy(sweep.active.values(), machine.name)
        if is_measured and self._lacks_machines(user, lookahead_s, machine):
            for sweep in foreground:
                yield from filter(_is_worth_copying, sweep.active.values())
            for sweep in filter(None, [*foreground, background]):
                yield sweep.next_work
            yield self._choose_copy(user.active_works, machine.name)

    def _measure_load(self, machine: str) -> _MachineLoad:
        runnable = self._hosts.list_runnable(machine)
        works = runnable | {
            work: 0
            for host in self._hosts.by_machine[machine]
            for lease, (work, _) in host.leases.items()
            if lease.kind == "compile"
        }
        seconds = sum(work.estimate_pending_seconds() / len(work.machines) for work in works)
        core_count = self._hosts.count_cores([machine])
        virtual_times = (self._queue.get_virtual_time(work.sweep.user) for work in runnable)
        return _MachineLoad(
            machine,
            core_count,
            seconds / core_count,
            min(virtual_times, default=math.inf),
            Counter(owner for work in works for owner in (work.sweep, work.sweep.user)),
        )

    def _get_max_work_count(self, sweep: SweepQueue, machine: _MachineLoad) -> float:
        """A machine stays near its proportion of a sweep, so that the others need no copies."""
        works_per_core = (len(sweep.waiting) + len(sweep.active)) / self._hosts.core_count
        return min(works_per_core, _MAX_WORKS_PER_CORE) * machine.core_count

    def _lacks_work(
        self,
        user: UserQueue,
        works: Iterable[Work],
        share_count: int,
        lookahead_s: float,
        machine: _MachineLoad,
    ) -> bool:
        """Whether `works` end within `lookahead_s` on 1 / `share_count` of a due user's cores."""
        share_seconds = self._cores_per_user * lookahead_s
        if self._queue.get_virtual_time(user) - machine.virtual_time >= share_seconds:
            return False
        sums = accumulate(work.estimate_pending_seconds() for work in works)
        return not any(seconds * share_count >= share_seconds for seconds in sums)

    def _lacks_machines(self, user: UserQueue, lookahead_s: float, machine: _MachineLoad) -> bool:
        """Whether `user` falls behind on the machines that hold the user's programs."""
        lag = machine.virtual_time - self._queue.get_virtual_time(user)
        # The credit bounds every lag, so a higher threshold would never be reached.
        max_lag = self._queue.get_max_credit(self._hosts.core_count) / 2
        return (
            user not in machine.work_counts
            and lag >= min(min(self._cores_per_user, machine.core_count) * lookahead_s, max_lag)
            and user.compile_count * machine.core_count < self._cores_per_user
        )

    def _choose_copy(self, works: Iterable[Work], machine: str) -> Work | None:
        """Return the one of `works` that would finish last, so the copy takes over the most."""
        candidate, longest_s = None, LEASE_SECONDS
        for work in works:
            machines = work.machines
            if machine not in machines and work.count_pending_batches() > len(machines):
                remaining_s = work.estimate_pending_seconds() / self._hosts.count_cores(machines)
                if remaining_s > longest_s:
                    candidate, longest_s = work, remaining_s
        return candidate


def _is_worth_copying(work: Work) -> bool:
    machine_count = len(work.machines) + 1
    min_seconds = _MIN_COPY_RATIO * (work.sweep.compile_seconds or 0.0) * machine_count
    has_batches = work.count_pending_batches() >= machine_count
    return has_batches and work.estimate_pending_seconds() > min_seconds


def _get_lookahead(recent_seconds: float | None, longest_seconds: float = 0.0) -> float:
    """Return for how many seconds prepared batches must last to cover another compilation.

    After many cheap compilations, the next ones may all wait for one long search that they share.
    """
    recent_seconds = recent_seconds or 0.0
    return 1 + recent_seconds + max(recent_seconds, longest_seconds)
