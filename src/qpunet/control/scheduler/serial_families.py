"""Orders the families that a machine runs one after another, instead of interleaving them.

Interleaving n families delays each of them n times, and finishes none earlier. So this is
start-time fair queuing with a whole family as its unit: a family's remaining work is reserved in
its user's virtual time when it starts, and its own progress then gives no other family precedence.
See journal/serial-families.md.
"""

import enum
from functools import lru_cache
from operator import itemgetter
from typing import Literal, NamedTuple

from qpunet.control.scheduler.machines import Machine, Task
from qpunet.control.scheduler.user_queue import SweepQueue, UserQueue
from qpunet.control.scheduler.work import Family, Work
from qpunet.control.scheduler.work_queue import WorkQueue

MIN_SERIAL_SECONDS = 300.0
"""A family with less CPU time is interleaved, so that it need not wait for a larger one."""

MAX_SERIAL_WALL_SECONDS = 900.0
"""So is one that would take a machine for longer, since others would wait too long for it."""

_MIN_COPIED_SECONDS = 3600.0
"""Up to this CPU time the limit is twice as long, since such a family is too costly to copy."""

_MARGIN_COUNT, _PROGRESS_MARGIN_COUNT = 0.5, 2.0
"""A user displaces a family if behind by this many families: at its start, and more at its end."""


Role = Literal["current", "next", "filler"]
"""Why a family gets a task: it is due, it is compiled in advance, or cores would be idle."""


class Turn(NamedTuple):
    """A serial family of a machine. A user whose reserved time is below `max_time` goes first."""

    family: Family
    max_time: float


def is_ending(family: Family) -> bool:
    """Return whether `family` may end before a machine has compiled another one like it.

    Compilations take about twice their CPU time, since they wait for audits and for batches.
    """
    sweep = family.sweep
    seconds = family.pending_fraction * family.estimate_total_seconds()
    compile_s = sweep.estimate_compile_seconds(has_search=True) + sweep.user.family_compile_seconds
    return sweep.has_result and seconds < 2 * compile_s * family.core_count


def is_serial(machine: Machine, family: Family) -> bool:
    """Return whether `machine` runs `family` to its end before another such family.

    A sweep of one configuration has nothing else to open, so it need not wait for a turn.
    """
    sweep = family.sweep
    if sweep.work_count == 1 and sweep.shot_count == family.shot_count:
        return False
    seconds = family.estimate_total_seconds()
    return seconds > MIN_SERIAL_SECONDS and not (
        sweep.has_result and seconds >= _get_max_seconds(machine.core_count)
    )


def awaits_turn(machine: Machine, work: Work) -> bool:
    """Return whether `machine` could run the lost batches of `work` now, but not its other ones.

    It would then build the programs of a whole family, and finish no configuration with them.
    """
    is_stopped = not work.family.machines and work.lost_limit < work.batch_limit
    return is_stopped and bool(machine.reservations) and is_serial(machine, work.family)


def is_too_long(machine: Machine, family: Family) -> bool:
    """Return whether `family` is not serial because `machine` would need too long for it.

    That needs a measurement, since an interleaved sweep may open a family on every machine.
    """
    max_seconds = _get_max_seconds(machine.core_count)
    return family.sweep.has_result and family.estimate_total_seconds() >= max_seconds


@lru_cache
def _get_max_seconds(core_count: int) -> float:
    """Return the CPU time from which a family is too long for `core_count` cores."""
    seconds = MAX_SERIAL_WALL_SECONDS * core_count
    return max(seconds, min(2 * seconds, _MIN_COPIED_SECONDS))


def get_advance_seconds(user: UserQueue) -> float:
    """Return the part of the virtual time of `user` that does not delay its other sweeps.

    A serial family puts its user ahead, and a small sweep would otherwise wait for a whole round.
    """
    return get_serial_seconds(user) if user.sweep_count > 1 and user.list_foreground()[1:] else 0.0


class Kinds(enum.Enum):
    """The families that a choice may take. `NEXT` is `SERIAL` without copies."""

    SERIAL = enum.auto()
    NEXT = enum.auto()
    INTERLEAVED = enum.auto()
    ALL = enum.auto()

    __hash__ = object.__hash__  # `Enum.__hash__` is Python code, and each choice has many lookups.

    def includes(self, machine: Machine, family: Family) -> bool:
        """Return whether `machine` may take `family`."""
        if self is Kinds.ALL:
            return True
        if self is Kinds.INTERLEAVED:
            return not is_serial(machine, family)
        # Before its first result, a sweep takes only one machine from other serial families.
        is_known = family.sweep.has_result or not family.sweep.active
        return is_known and is_serial(machine, family)

    def excludes_next(self, machine: Machine, sweep: SweepQueue, now: float) -> bool:
        """Return whether `machine` could run the next family of `sweep`, but may not take it."""
        family = next(iter(sweep.waiting), None)
        if family is None or self.includes(machine, family):
            return False
        return machine.can_run(family.works[0], now)


class SerialOrder:
    """Compares users by their virtual times with their reservations.

    Attributes:
        unit_seconds: what each whole family reserves, as of `update_unit`. It is the CPU time of
            the largest, so that users with equally many machines have equal reservations.
    """

    def __init__(self, queue: WorkQueue) -> None:
        self.unit_seconds = 0.0
        self._queue = queue

    def update_unit(self) -> None:
        """Recompute `unit_seconds`. This visits every user."""
        self.unit_seconds = max(map(get_serial_seconds, self._queue.users.values()), default=0.0)

    def get_reserved_time(self, user: UserQueue) -> float:
        """Return the virtual time that `user` will have after its reserved families."""
        return self._queue.get_virtual_time(user) + self.unit_seconds * user.reserved_count

    def get_start_time(self, user: UserQueue) -> float:
        """Return the reserved time with which the next family of `user` competes for a machine.

        As in `list_turns`, the progress of one that has lost its machine does not count.
        """
        family = next(iter(user.serial_sweep.waiting), None) if user.serial_sweep else None
        progress = 1 - family.pending_fraction if family else 0.0
        return self.get_reserved_time(user) - self.unit_seconds * progress

    def list_turns(self, machine: Machine, families: list[Family]) -> list[Turn]:
        """Return those of the serial `families` of `machine` that have pending work, in order.

        Each competes with the reserved time at which it has started, or would start.
        """
        items: list[tuple[float, bool, Family]] = []
        for family in filter(Family.has_pending_work, families):
            progress, is_waiting = 1 - family.pending_fraction, family is not machine.serial_family
            count = machine.reservations.get(family, 0.0) + progress
            count += 0.0 if is_waiting else _MARGIN_COUNT + _PROGRESS_MARGIN_COUNT * progress
            time = self.get_reserved_time(family.sweep.user) - self.unit_seconds * count
            items.append((time, is_waiting, family))
        items.sort(key=itemgetter(0, 1))
        margin_seconds = _MARGIN_COUNT * self.unit_seconds
        return [Turn(x, time - is_waiting * margin_seconds) for time, is_waiting, x in items]

    def record_task(self, machine: Machine, task: Task, role: Role) -> None:
        """Update the reservations of `machine`, which gets `task` of a serial family."""
        family, is_sampling = task.works[0].family, bool(task.indices)
        current, sweep = machine.serial_family, family.sweep
        if current and not _is_running(machine, current):
            machine.set_reservation(current, 0.0)
            current = next((x for x in machine.reservations if _is_running(machine, x)), None)
        is_replaced = current is None or (role == "current" and current.sweep is not sweep)
        machine.serial_family = current = family if is_replaced else current
        # Another family is reserved only while it may soon follow.
        if is_replaced or (family is current and is_sampling and not is_ending(family)):
            for other in list(machine.reservations):
                machine.set_reservation(other, 0.0)
        is_next = role == "next" or machine not in family.machines or family in machine.reservations
        if is_next or family is current:
            machine.set_reservation(family, family.pending_fraction)
        if sweep.has_result:  # A prediction can be far off.
            sweep.user.serial_sweep, sweep.serial_seconds = sweep, family.estimate_total_seconds()
            self.unit_seconds = max(self.unit_seconds, sweep.serial_seconds)


def get_serial_seconds(user: UserQueue) -> float:
    """Return the CPU time of the latest serial family of `user`, or 0 once that sweep has ended."""
    sweep = user.serial_sweep
    return sweep.serial_seconds if sweep and sweep.work_count else 0.0


def _is_running(machine: Machine, family: Family) -> bool:
    return machine in family.machines and is_serial(machine, family) and family.has_pending_work()
