"""Chooses a host's next batches, among the configurations whose programs its machine holds."""

from qpunet.scheduler.hosts import Host, HostTable
from qpunet.scheduler.work import Work
from qpunet.scheduler.work_queue import MIN_CREDIT_SECONDS, PRIORITY_SECONDS, WorkQueue

LEASE_SECONDS = 1.0
"""The CPU time to which a lease of short batches is filled."""

MAX_LEASE_BATCH_COUNT = 64
_MAX_PRIORITY_LOAD = 2.0
_MAX_FIRST_BATCH_LOAD = 1.5


def choose_batch_work(queue: WorkQueue, hosts: HostTable, host: Host) -> tuple[Work, int] | None:
    """Return the work for the next lease of `host`, with its target batch count.

    Each user's most due sweep competes with the virtual time of the middle of its batch, so a short
    batch passes the long ones of users who are equally due. The offset stays below the credit, or
    `limit_credit` would starve a user with very long batches.
    """
    if host.batch_load >= _MAX_PRIORITY_LOAD:
        return None
    runnable = hosts.list_runnable(host.machine)
    works = [work for work in runnable if host.batch_load < _get_max_load(work)]
    if not works:
        return None
    works.sort(key=lambda work: (work.sweep.user.get_rank(work.sweep), work.key), reverse=True)
    work = min(
        {work.sweep.user: work for work in works}.values(),
        key=lambda work: (
            queue.get_virtual_time(work.sweep.user)
            + min(work.batch_seconds, MIN_CREDIT_SECONDS) / 2
        ),
    )
    return work, host.report.prepared.get(work.key, runnable[work])


def choose_lease_size(hosts: HostTable, work: Work) -> int:
    """A lease's batches run in sequence, so leases shrink until each core can have several."""
    if work.measured_shot_seconds is None:
        return 1
    by_duration = int(LEASE_SECONDS / max(work.batch_seconds, 1e-6))
    by_remainder = work.count_pending_batches() // (4 * hosts.count_cores(work.holders))
    return max(1, min(by_duration, by_remainder, MAX_LEASE_BATCH_COUNT))


def _get_max_load(work: Work) -> float:
    """A priority sweep without a lease overloads a host for a cheap batch, or for its first one."""
    sweep = work.sweep
    if sweep.batch_lease_count or sweep not in sweep.user.priority_sweeps:
        return 1.0
    is_cheap = max(work.batch_seconds, sweep.cpu_seconds) < PRIORITY_SECONDS
    return _MAX_PRIORITY_LOAD if is_cheap else _MAX_FIRST_BATCH_LOAD
