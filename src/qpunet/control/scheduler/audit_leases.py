"""Starts and revokes the leases that repeat windows."""

from itertools import islice

from qpunet.control.scheduler.auditors import Auditors, can_audit
from qpunet.control.scheduler.grants import Granter
from qpunet.control.scheduler.machines import Executor, Task
from qpunet.control.scheduler.slow_audits import find_slow_audit, list_faster_auditors
from qpunet.control.scheduler.stragglers import STALL_TIMEOUT_S
from qpunet.control.scheduler.window_pairs import pair_window
from qpunet.control.scheduler.windows import Window, WindowTable

_MAX_MEMBER_COUNT = 16
_MAX_WAKE_COUNT = 32
_REVIEW_INTERVAL_S, _SLOW_PERIOD_S = 1.0, 60.0


class AuditLeases:
    """A window that finds no room waits for the end of an audit on its preferred auditor."""

    def __init__(self, windows: WindowTable, auditors: Auditors, granter: Granter) -> None:
        self._windows = windows
        self._auditors = auditors
        self._granter = granter
        self._waiting: dict[Executor, dict[Window, None]] = {}

    def offer_window(self, window: Window, candidates: list[Executor], now: float) -> bool:
        """Lease the next round of `window` to one of `candidates`, or return False."""
        workers = [executor for executor in candidates if executor.machine.is_worker]
        if executor := self._auditors.choose_auditor(window, candidates, now):
            windows = [window]
            # A host that only checks on the workers needs no whole family for that.
            if executor.machine.is_worker or window.is_from_host or not workers:
                windows += self._list_siblings(window, executor, now)
            self._add_leases(executor, windows)
            if self._auditors.needs_second_auditor(window, executor) and (
                worker := self._auditors.choose_auditor(window, workers, now)
            ):
                self._add_leases(worker, [window])
            return True
        executor = (workers or candidates)[0]
        if any(lease.assignment.is_audit for lease in executor.leases.values()):
            self._waiting.setdefault(executor, {})[window] = None
        return False

    def repeat_slow_audit(self, window: Window, now: float) -> None:
        """Give the running audit of `window` to a second auditor, if that would be much faster.

        A host that does not compute is the last resort, once the auditor has long been slow.
        """
        if now < window.next_review_time or (lease := find_slow_audit(window, now)) is None:
            return
        window.next_review_time = now + _REVIEW_INTERVAL_S
        candidates = self._auditors.list_deciding_auditors(window, now)
        is_slow = now < lease.executor.slow_until or now > lease.started_at + STALL_TIMEOUT_S
        candidates = [x for x in candidates if x.accepts_runs] or (candidates if is_slow else [])
        candidates = list_faster_auditors(window, lease, candidates, now)
        if executor := self._auditors.choose_auditor(window, candidates, now):
            lease.executor.slow_until = now + _SLOW_PERIOD_S
            indices = window.list_unsampled_indices()
            siblings = (
                other
                for other in lease.windows.values()
                if other.list_unsampled_indices() == indices
                and find_slow_audit(other, now)
                and executor.identity not in other.votes
                and can_audit(executor, other.work, now)
            )
            self._add_leases(executor, list(dict.fromkeys([window, *siblings])))

    def revoke_audits(self, window: Window) -> None:
        """Take `window` out of its audits, and end those that have no other."""
        window.partial_votes.clear()
        while window.audit_leases:
            lease, _ = window.audit_leases.popitem()
            del lease.windows[window.work.key]
            if not lease.windows:
                self._granter.revoke_lease(lease)
                self.wake_windows(lease.executor)

    def wake_windows(self, executor: Executor) -> None:
        """Record that an audit has ended on `executor`."""
        for window in islice(self._waiting.pop(executor, ()), _MAX_WAKE_COUNT):
            if window in self._windows.closed:
                self._windows.changed[window] = None

    def _list_siblings(self, lead: Window, executor: Executor, now: float) -> list[Window]:
        """Return the worker's other windows that need the same batches of the same timeline.

        An auditor that has the programs of `lead` compiles no sibling, since another one has it.
        """
        work, indices = lead.work, lead.list_unsampled_indices()
        if lead.plan_lease or lead.votes or work.audit_restriction or not work.timeline:
            return []
        needs_programs = executor.has_programs(work)
        siblings = {
            other: window
            for window in self._windows.closed_by_worker[lead.worker_id]
            if window.rounds
            and (other := window.work) is not work
            and (other.timeline, other.sweep) == (work.timeline, work.sweep)
            and (window.list_unsampled_indices(), window.capability) == (indices, lead.capability)
            and other.get_shot_count(indices[0]) == work.get_shot_count(indices[0])
            and other.is_long == work.is_long
            and not (window.votes or window.audit_leases or other.audit_restriction)
            and can_audit(executor, other, now)
            and (executor.has_programs(other) or not needs_programs)
        }
        return list(siblings.values())[: _MAX_MEMBER_COUNT - 1]

    def _add_leases(self, executor: Executor, windows: list[Window]) -> None:
        """A random batch has a lease of its own, which runs beside that of the shared timeline."""
        for window in windows:
            if dependent := pair_window(window, executor):
                self._windows.changed[dependent] = None
        self._add_lease(executor, windows, indices := windows[0].list_unsampled_indices())
        for window in windows:
            window.partial_votes.pop(executor, None)
            if other_indices := tuple(x for x in window.rounds[0] if x not in indices):
                self._add_lease(executor, [window], other_indices)

    def _add_lease(
        self, executor: Executor, windows: list[Window], indices: tuple[int, ...]
    ) -> None:
        lead, works = windows[0], tuple(window.work for window in windows)
        task = Task("run", works, indices, True)
        if lead.plan_lease:
            task = Task("plan", works, (), True, lead.plan_lease.assignment)
        lease = self._granter.add_lease(executor, task, lead.is_urgent)
        self._auditors.record_lease(lease, lead)
        lease.windows = {window.work.key: window for window in windows}
        for window in windows:
            window.audit_leases[lease] = None
