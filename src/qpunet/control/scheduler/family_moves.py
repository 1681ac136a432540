"""Finds the started families that should get a machine before a sweep opens or advances another."""

from collections.abc import Iterator
from itertools import islice
from operator import attrgetter

from qpunet.control.scheduler.machines import Machine
from qpunet.control.scheduler.serial_families import is_too_long
from qpunet.control.scheduler.user_queue import SweepQueue
from qpunet.control.scheduler.work import Family

_INSPECTED_FAMILY_COUNT = 8
"""Of a sweep's active families, the oldest first."""


def list_stalled_families(machine: Machine, sweep: SweepQueue, now: float) -> Iterator[Family]:
    """Yield the families that other users have kept waiting for longer than a rebuild takes.

    `machine` can run each of them, and none is about to start on one of its present machines.
    """
    user = sweep.user
    count = 0 if sweep in user.priority_sweeps else _INSPECTED_FAMILY_COUNT
    for family in islice(sweep.active, count):
        holders = family.machines
        if machine in holders:
            continue
        if (
            now > family.leased_at + max(holders.values()) * sweep.estimate_compile_seconds()
            and not any(family in x.reservations and x.serial_family is not family for x in holders)
            and not any(
                lease.sweep.user is user and lease.is_claiming
                for holder in holders
                for lease in holder.list_leases()
            )
            and any(x.count_pending_batches() and machine.can_run(x, now) for x in family.works)
        ):
            yield family


def find_merge_target(machine: Machine, family: Family, copy_ratio: float) -> Family | None:
    """Return the most advanced family of the same sweep, if `machine` should run that instead.

    That applies to long families on shared machines, or a user with a part of many machines would
    advance another family on each. The copy must compute for `copy_ratio` times its compilations.
    """
    sweep = family.sweep
    if not (machine.serves_others(sweep.user) and is_too_long(machine, family)):
        return None
    if any(lease.is_claiming and lease.works[0].family is family for lease in machine.compilations):
        return None
    target = min(
        (*islice(sweep.active, _INSPECTED_FAMILY_COUNT), family),
        key=attrgetter("pending_fraction"),
    )
    if target is family or not is_too_long(machine, target):
        return None
    if machine in target.machines:
        return target
    fraction = machine.core_count / (target.core_count + machine.core_count)
    copy_seconds = len(target.works) * sweep.estimate_compile_seconds()
    is_cheap = fraction * target.estimate_pending_seconds() > copy_ratio * copy_seconds
    return target if is_cheap else None
