"""Decides when the work of a running lease is leased a second time. The first result counts."""

from itertools import islice
from operator import attrgetter

from qpunet.scheduler.machines import ActiveLease, Machine, MachineTable
from qpunet.scheduler.work import Work

_STALL_TIMEOUT_S = 30.0
"""A lease that uses no CPU time for this long is repeated, even if no machine is idle."""

_OVERRUN_FACTOR, _MIN_OVERRUN_SECONDS = 4, 30.0
"""A lease has overrun after this multiple of its expected CPU time, plus these seconds."""

_BUSY_OVERRUN_FACTOR = 16
"""Without an idle machine, a repetition delays other work, so the limit is this much higher."""

_MIN_AGE_S = 2.0
_MIN_SPEEDUP = 1.5
_MIN_GAIN_S = 1.0
_BATCH_CORE_COUNT = 2
"""A cautious count of the cores that one batch uses on an idle machine."""


def get_first_index(lease: ActiveLease) -> int:
    """Return the value that stands for `lease` in `Restriction.repetition_counts`."""
    return min(lease.assignment.indices, default=-1)


def has_stalled(lease: ActiveLease, now: float) -> bool:
    """Return whether `lease` has used no CPU time for `_STALL_TIMEOUT_S`."""
    return now > lease.progressed_at + _STALL_TIMEOUT_S


def find_fastest_idle_holder(work: Work, machines: MachineTable) -> Machine | None:
    """Return the machine with the programs of `work` that should repeat its batches, if any."""
    holders = (machine for machine in work.machines if machine in machines.idle)
    return min(holders, key=attrgetter("cost_factor"), default=None)


def is_straggler(lease: ActiveLease, machines: MachineTable, now: float) -> bool:
    """Return whether `lease` has stalled or overrun, or an idle machine would finish it sooner."""
    age_s = now - lease.started_at
    if age_s < _MIN_AGE_S or not lease.is_claiming or len(machines.by_name) == 1:
        return False
    if lease.assignment.kind == "reuse":
        return False
    if has_stalled(lease, now):
        return True
    is_candidate = machines.idle or lease.cpu_seconds > _MIN_OVERRUN_SECONDS
    if not (is_candidate and (works := [work for work in lease.works if not work.has_ended])):
        return False
    if lease.is_compilation and len(works[0].machines) > 1:
        return False
    restriction = works[0].restriction
    repetition_count = restriction.repetition_counts[get_first_index(lease)] if restriction else 0
    has_spare = any(machine.can_run(works[0], now) for machine in islice(machines.idle, 1))
    if _has_overrun(lease, _OVERRUN_FACTOR**repetition_count, has_spare):
        return True
    is_last = lease.is_compilation or not any(work.count_pending_batches() for work in works)
    if repetition_count or not (has_spare and is_last):
        return False
    return _is_spare_faster(lease, works, machines, age_s)


def _has_overrun(lease: ActiveLease, limit_factor: int, has_spare: bool) -> bool:
    """An endless loop reports CPU time as long work does, so each repetition raises the limit."""
    seconds = lease.expected_seconds
    if not lease.is_compilation and all(work.is_measured for work in lease.works):
        batch_seconds = sum(work.batch_seconds for work in lease.works)
        seconds = max(seconds, batch_seconds * len(lease.assignment.indices))
    elif not (lease.is_compilation or has_spare):
        return False
    limit_factor *= 1 if has_spare else _BUSY_OVERRUN_FACTOR
    return lease.cpu_seconds > limit_factor * (_OVERRUN_FACTOR * seconds + _MIN_OVERRUN_SECONDS)


def _is_spare_faster(
    lease: ActiveLease, works: list[Work], machines: MachineTable, age_s: float
) -> bool:
    holder = find_fastest_idle_holder(works[0], machines)
    spare = holder or next(iter(machines.idle))
    cost_factor = lease.executor.machine.cost_factor
    seconds = max(lease.expected_seconds * cost_factor, lease.cpu_seconds)
    remaining_s = max(age_s * (seconds / max(lease.cpu_seconds, 1e-3) - 1), age_s / 2)
    seconds *= spare.cost_factor / cost_factor
    if not lease.is_compilation:
        if lease.assignment.phase == "sample":
            seconds /= min(spare.core_count, _BATCH_CORE_COUNT * len(works))
        if holder is None:
            seconds += len(works) * lease.sweep.estimate_compile_seconds()
            seconds /= min(len(works), len(machines.idle))
    return remaining_s > _MIN_SPEEDUP * seconds + _MIN_GAIN_S
