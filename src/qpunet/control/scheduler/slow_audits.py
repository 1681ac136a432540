"""Decides when a second auditor repeats a running audit. The first vote that agrees counts."""

import math
from collections.abc import Iterable

from qpunet.control.scheduler.machines import ActiveLease, Executor
from qpunet.control.scheduler.windows import Window

_MIN_DELAY_S = 2.0
"""Covers the start of a lease, and the age of its last report."""

_MIN_SPEEDUP = 2
_BATCH_CORE_COUNT = 2
"""A cautious count of the cores that one batch uses on an idle machine."""


def _estimate_idle_duration_s(window: Window, lease: ActiveLease, executor: Executor) -> float:
    """Return how long `executor` would take for the audit `lease`, without any other lease."""
    core_count, works = executor.machine.core_count, lease.works
    if window.plan_lease:
        return window.plan_lease.cpu_seconds or lease.expected_seconds
    seconds = len(lease.assignment.indices) * sum(work.batch_seconds for work in works)
    if window.work.phase == "sample":
        seconds /= min(core_count, _BATCH_CORE_COUNT * len(works))
    missing_count = sum(not executor.has_programs(work) for work in works)
    build_count = missing_count and max(missing_count / core_count, 1)
    return seconds + build_count * lease.sweep.estimate_compile_seconds()


def _get_max_duration_s(window: Window, lease: ActiveLease, now: float) -> float:
    """Return the longest duration with which a second audit is worth its cost.

    A throttled auditor gets little CPU time, and a slow processor needs more than expected. Any
    auditor may take as long as the worker did, since a decoder may compute in another program.
    """
    age_s = now - lease.started_at
    worker_s = max((event.elapsed_s for event in window.holds), default=math.inf)
    seconds = window.plan_lease.cpu_seconds if window.plan_lease else lease.expected_seconds
    remaining_s = age_s * max(seconds / max(lease.cpu_seconds, 1e-3) - 1, 1 / 2)
    is_overdue = age_s > worker_s + _MIN_DELAY_S
    return min(age_s - _MIN_DELAY_S, remaining_s / _MIN_SPEEDUP) if is_overdue else 0.0


def find_slow_audit(window: Window, now: float) -> ActiveLease | None:
    """Return the audit of `window` that is most overdue, if only one auditor runs it.

    A host that checks on verified workers keeps its audit, since no worker can replace it.
    """
    leases = [lease for lease in window.audit_leases if not lease.has_timed_out]
    if window.is_host_check or len({x.executor for x in leases}) != 1:
        return None
    lease = max(leases, key=lambda x: _get_max_duration_s(window, x, now))
    return lease if _get_max_duration_s(window, lease, now) > 0 else None


def list_faster_auditors(
    window: Window, lease: ActiveLease, executors: Iterable[Executor], now: float
) -> list[Executor]:
    """Return those of `executors` that would end the audit `lease` much sooner, the best first."""
    durations = {}
    for executor in executors:
        leases = (x for x in executor.machine.list_leases() if x.running_count)
        stall_s = max((now - x.progressed_at for x in leases), default=0.0)
        idle_s = _estimate_idle_duration_s(window, lease, executor)
        durations[executor] = stall_s + idle_s * (1 + executor.machine.load)
    max_duration_s = _get_max_duration_s(window, lease, now)
    return sorted(
        (x for x in durations if durations[x] < max_duration_s), key=durations.__getitem__
    )
