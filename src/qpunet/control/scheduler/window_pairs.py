"""Lets one audit confirm two windows: its own, and the auditor's window of the same configuration.

The latest batch of a window is repeated to show that its worker was still right after all the
others. An auditor that has closed its own window shows the same of itself, if its repetition agrees
with the other machine. So two workers that end a configuration need one repetition instead of two.
The one with the lower latest index is the auditor.
"""

from collections.abc import Iterator

from qpunet.control.scheduler.machines import Executor
from qpunet.control.scheduler.protocol import is_host_id, is_same_machine
from qpunet.control.scheduler.windows import Window

_PAIR_TIMEOUT_S = 15.0
"""How long one of a configuration's last windows waits for that of another machine."""


def _is_peer(window: Window, identity: str) -> bool:
    """Return whether the worker of `window` and `identity` may each audit the other."""
    is_same_kind = is_host_id(identity) == window.is_from_host
    return is_same_kind and not is_same_machine(identity, window.worker_id)


def _is_unpaired(window: Window) -> bool:
    return window.latest_index is not None and not (
        window.votes or window.audit_leases or window.dependent
    )


def _iterate_peers(window: Window) -> Iterator[tuple[Window, bool]]:
    """Yield the windows that can pair with `window`, each with whether it has the lower index."""
    for other in window.work.windows if _is_unpaired(window) else ():
        if _is_unpaired(other) and _is_peer(window, other.worker_id):
            yield other, (other.latest_index or 0) < (window.latest_index or 0)


def find_dependents(window: Window) -> dict[str, Window]:
    """Return by worker ID the windows that an audit of `window` on that worker would confirm."""
    return {other.worker_id: other for other, is_lower in _iterate_peers(window) if is_lower}


def awaits_pair(window: Window, now: float) -> bool:
    """Return whether the worker of `window` is about to audit another machine's last window.

    The configuration waits for that window in any case.
    """
    work = window.work
    if window.is_urgent or now > window.started_at + _PAIR_TIMEOUT_S or not _is_unpaired(window):
        return False
    is_final = work.phase == "sample" and work.get_shot_count(work.batch_limit) <= 0
    if not is_final or work.find_pending_batch() is not None or find_dependents(window):
        return False
    return any(_iterate_peers(window)) or any(
        lease.is_claiming and lease.running_count and lease.assignment.indices
        for machine in work.machines
        for lease in machine.list_leases()
        if work in lease.works and _is_peer(window, lease.executor.identity)
    )


def pair_window(window: Window, auditor: Executor) -> Window | None:
    """Before `auditor` repeats `window`, take the latest batch out of its own window's audit.

    Return that window, if there is one. `auditor` must still hold the programs, so that the
    repetition shows any damage to them.
    """
    dependent = find_dependents(window).get(auditor.identity)
    if dependent is None or window.work not in auditor.machine.held:
        return None
    index, dependent.latest_index = dependent.latest_index, None
    indices = tuple(x for x in dependent.rounds[0] if x != index)
    dependent.rounds[:1] = [indices] if indices else []
    window.dependent, dependent.deferred_index = dependent, index
    return dependent


def end_pair(window: Window, is_confirmed: bool) -> Window | None:
    """Return the window that has waited for `window`, if any.

    Args:
        is_confirmed: whether the votes on `window` have confirmed its current round. Unless the
            other window's worker has one of those votes, its latest batch is audited after all.
    """
    dependent, window.dependent = window.dependent, None
    if dependent is None or (index := dependent.deferred_index) is None:
        return None
    vote, dependent.deferred_index = window.votes.get(dependent.worker_id), None
    if not (is_confirmed and vote and vote.fingerprints == window.get_claim()):
        dependent.rounds.append((index,))
    return dependent
