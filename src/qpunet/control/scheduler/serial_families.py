"""Orders the families that a machine runs one after another, instead of interleaving them.

Interleaving n families delays each of them n times, and finishes none earlier. So this is
start-time fair queuing with a whole family as its unit: a family's remaining work is reserved in
its user's virtual time when it starts, and its own progress then gives no other family precedence.
See journal/serial-families.md.
"""

from operator import itemgetter
from typing import Literal, NamedTuple

from qpunet.control.scheduler.machines import Machine
from qpunet.control.scheduler.user_queue import UserQueue
from qpunet.control.scheduler.work import Family
from qpunet.control.scheduler.work_queue import WorkQueue

MIN_SERIAL_SECONDS = 300.0
"""A family with less CPU time is interleaved, so that it need not wait for a larger one."""

MAX_SERIAL_WALL_SECONDS = 900.0
"""So is one that would take a machine for longer, since others would wait too long for it."""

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
    seconds = family.estimate_pending_fraction() * family.estimate_total_seconds()
    compile_s = sweep.estimate_compile_seconds(has_search=True) + sweep.user.family_compile_seconds
    return sweep.has_result and seconds < 2 * compile_s * family.core_count


def is_serial(machine: Machine, family: Family) -> bool:
    """Return whether `machine` runs `family` to its end before another such family."""
    seconds = family.estimate_total_seconds()
    return MIN_SERIAL_SECONDS < seconds < MAX_SERIAL_WALL_SECONDS * machine.core_count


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

    def sort_families(self, machine: Machine, families: list[Family]) -> list[Turn]:
        """Return those of the serial `families` of `machine` that have pending work, in order."""
        items: list[tuple[float, bool, Family]] = []
        for family in families:
            if fraction := family.estimate_pending_fraction():
                progress, is_waiting = 1 - fraction, family is not machine.serial_family
                count = machine.reservations.get(family, 0.0) + progress
                count += 0.0 if is_waiting else _MARGIN_COUNT + _PROGRESS_MARGIN_COUNT * progress
                time = self.get_reserved_time(family.sweep.user) - self.unit_seconds * count
                items.append((time, is_waiting, family))
        items.sort(key=itemgetter(0, 1))
        margin_seconds = _MARGIN_COUNT * self.unit_seconds
        return [Turn(x, time - margin_seconds * is_waiting) for time, is_waiting, x in items]

    def record_task(self, machine: Machine, family: Family, role: Role) -> None:
        """Update the reservations of `machine`, which gets a task of the serial `family`."""
        current, sweep = machine.serial_family, family.sweep
        if current and not _is_running(machine, current):
            machine.set_reservation(current, 0.0)
            current = next((x for x in machine.reservations if _is_running(machine, x)), None)
        if current is None or (role == "current" and current.sweep is not sweep):
            current = family
            for other in list(machine.reservations):
                machine.set_reservation(other, 0.0)
        machine.serial_family = current
        is_next = role == "next" or machine not in family.machines or family in machine.reservations
        if is_next or family is current:
            machine.set_reservation(family, family.estimate_pending_fraction())
        if sweep.has_result:  # A prediction can be far off.
            sweep.user.serial_sweep, sweep.serial_seconds = sweep, family.estimate_total_seconds()
            self.unit_seconds = max(self.unit_seconds, sweep.serial_seconds)


def get_serial_seconds(user: UserQueue) -> float:
    """Return the CPU time of the latest serial family of `user`, or 0 once that sweep has ended."""
    sweep = user.serial_sweep
    return sweep.serial_seconds if sweep and sweep.work_count else 0.0


def _is_running(machine: Machine, family: Family) -> bool:
    return (
        machine in family.machines
        and is_serial(machine, family)
        and family.estimate_pending_fraction() > 0
    )
