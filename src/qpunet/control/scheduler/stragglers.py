"""Decides when the work of a running lease is leased a second time. The first result counts."""

from qpunet.control.scheduler.machines import ActiveLease, MachineTable

STALL_TIMEOUT_S = 30.0
"""A lease without progress for this long is repeated, even if no machine is idle."""

_MIN_PROGRESS_CORES = 0.01
"""A lower rate of CPU time is no progress. A blocked decoder's timer uses a hundredth of it."""

_RESULT_TIMEOUT_S = 600.0
"""Batches and runs that use CPU time but decode no shot for this long are repeated once."""

_HUNG_STALL_TIMEOUT_S = 3.0
"""The same on a hung machine. It still gets leases, since only they can show its recovery."""

_OVERRUN_FACTOR, _MIN_OVERRUN_SECONDS = 4, 30.0
"""A lease has overrun after this multiple of its expected CPU time, plus these seconds."""

_MIN_AGE_S = 2.0
_MIN_SPEEDUP = 1.5
_MIN_GAIN_S = 1.0
_BATCH_CORE_COUNT = 2
"""A cautious count of the cores that one batch uses on an idle machine."""


def get_first_index(lease: ActiveLease) -> int:
    """Return the value that stands for `lease` in `Restriction.repeated_indices`."""
    return min(lease.assignment.indices, default=-1)


def record_progress(lease: ActiveLease, now: float) -> None:
    """Record whether `lease.cpu_seconds` has grown fast enough since its last progress.

    A plug-in's wait for another program counts as CPU time only once it ends. The timeout of its
    sweep therefore follows such waits. An executor's later batches of the sweep may be queued
    behind those of `lease`, so its progress counts for them too.
    """
    wait_s = now - lease.progressed_at
    if lease.cpu_seconds - lease.progressed_seconds > _MIN_PROGRESS_CORES * wait_s:
        lease.progressed_at, lease.progressed_seconds = now, lease.cpu_seconds
        lease.executor.machine.is_hung, lease.executor.machine.progressed_at = False, now
        if lease.works[0].traits.decoder:
            lease.sweep.plugin_wait_s = max(lease.sweep.plugin_wait_s, wait_s)
        for other in () if lease.is_compilation else reversed(lease.executor.leases.values()):
            if other is lease:
                break
            if other.sweep is lease.sweep and not other.is_compilation:
                other.progressed_at = now


def has_stalled(lease: ActiveLease, now: float) -> bool:
    """Return whether `lease` has made no progress for too long.

    A compilation that has not begun is queued behind its machine's other leases, so their progress
    counts for it, up to `_RESULT_TIMEOUT_S`.
    """
    machine, progressed_at = lease.executor.machine, lease.progressed_at
    if lease.is_compilation and not lease.cpu_seconds:
        progressed_at += min(max(machine.progressed_at - progressed_at, 0.0), _RESULT_TIMEOUT_S)
    timeout_s = _HUNG_STALL_TIMEOUT_S if machine.is_hung else STALL_TIMEOUT_S
    return now > progressed_at + max(timeout_s, 2 * lease.sweep.plugin_wait_s)


def get_undecoded_s(lease: ActiveLease, now: float) -> float:
    """Return for how long `lease` has decoded no shot, and finished no run."""
    return now - max(lease.started_at, lease.decoded_at)


def is_spinning(lease: ActiveLease, now: float) -> bool:
    """Return whether the batches or runs of `lease` have decoded no shot for too long."""
    timeout_s = _RESULT_TIMEOUT_S
    if lease.works[0].is_measured:
        timeout_s += _OVERRUN_FACTOR * lease.expected_seconds
        if lease.assignment.phase == "sample" and _has_overrun(lease):
            timeout_s = STALL_TIMEOUT_S
    return lease.assignment.kind == "run" and get_undecoded_s(lease, now) > timeout_s


def _has_overrun(lease: ActiveLease) -> bool:
    return lease.cpu_seconds > _OVERRUN_FACTOR * lease.expected_seconds + _MIN_OVERRUN_SECONDS


def _is_repeated(lease: ActiveLease) -> bool:
    restrictions = [work.restriction for work in lease.works if not work.has_ended]
    return any(x and get_first_index(lease) in x.repeated_indices for x in restrictions)


def is_straggler(lease: ActiveLease, machines: MachineTable, now: float) -> bool:
    """Return whether `lease` has stalled, or an idle machine would finish its work much sooner.

    A slow processor or an endless loop reports CPU time as a long batch does. The former shows in
    `projected_end`, and an idle machine also repeats a lease that has overrun, once.
    """
    age_s = now - lease.started_at
    if age_s < _MIN_AGE_S or not lease.is_claiming:
        return False
    if len(machines.by_name) == 1:
        return False
    if has_stalled(lease, now):
        return lease.assignment.kind != "reuse"
    if is_spinning(lease, now) and not _is_repeated(lease):
        return True
    works = [work for work in lease.works if not work.has_ended] if machines.idle else []
    if not works or lease.assignment.kind == "reuse" or _is_repeated(lease):
        return False
    has_overrun = _has_overrun(lease)
    for work in works:
        if lease.is_compilation and len(work.machines) > 1:
            return False
        if not (lease.is_compilation or has_overrun) and work.count_pending_batches():
            return False
    holder = next((machine for machine in works[0].machines if machine in machines.idle), None)
    spare = holder or next(iter(machines.idle))
    if not spare.can_run(works[0], now):
        return False
    seconds = max(lease.expected_seconds, lease.cpu_seconds)
    remaining_s = max(age_s * (seconds / max(lease.cpu_seconds, 1e-3) - 1), age_s / 2)
    remaining_s = max(remaining_s, lease.projected_end - now)
    if not lease.is_compilation:
        if lease.assignment.phase == "sample":
            seconds /= min(spare.core_count, _BATCH_CORE_COUNT)
        if holder is None:
            seconds += len(works) * lease.sweep.estimate_compile_seconds()
            seconds /= min(len(works), len(machines.idle))
    return has_overrun or remaining_s > _MIN_SPEEDUP * seconds + _MIN_GAIN_S
