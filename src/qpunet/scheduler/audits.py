"""Leases the audits of windows, and releases or discards each window by its auditors' votes."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import islice

import xxhash
from msgspec.structs import replace

from qpunet.leases.reports import MemberFailed
from qpunet.scheduler.auditors import Auditors, can_audit, get_hostname, has_timed_out
from qpunet.scheduler.failures import Restriction
from qpunet.scheduler.fingerprints import REFUSAL
from qpunet.scheduler.grants import Granter
from qpunet.scheduler.machines import ActiveLease, Executor, Machine, MachineTable, Task
from qpunet.scheduler.protocol import (
    AuditFinished,
    Capability,
    Fingerprint,
    HoldId,
    Release,
    ResultsHeld,
)
from qpunet.scheduler.trust import Trust
from qpunet.scheduler.windows import Vote, Window, WindowTable
from qpunet.scheduler.work import Work
from qpunet.spec.plans import ConfigurationKey

_MAX_OFFER_COUNT = 128
"""Bounds the time of one round of offers."""

_REVIEW_COUNT, _REVIEW_INTERVAL_S = 32, 0.05
"""This many unchanged windows are visited in turn at this interval, for timeouts and retries."""

_MAX_MEMBER_COUNT = 16
_MAX_VOTE_COUNT = 3
"""A window on which this many auditors give no decision is discarded."""

_MAX_WAIT_S = 600.0
"""For a machine that can decide a disagreement, or repeat committed results."""

_WAIT_REASON = "waiting for a machine that can repeat a worker's result"
_BLOCKED_REASON = f"{_WAIT_REASON}: an audit is blocked, so start a worker with another hostname"
_DISAGREEMENT_REASON = (
    f"{_WAIT_REASON}: two workers differ on it, so start one with a third hostname"
)

RejectResult = Callable[[Machine, Work, str, bool], None]
"""Gets a worker whose result was not confirmed, the reason, and whether that was a plan."""


def _list_exact_digests(fingerprints: tuple[Fingerprint, ...]) -> list[str]:
    return [fingerprint.exact_digest for fingerprint in fingerprints]


def _spans_machines(worker_ids: list[str]) -> bool:
    return len(set(map(get_hostname, worker_ids))) > 1


def _count_independent_votes(window: Window) -> int:
    """Without a host's vote, the workers of one hostname count once for each of their results."""
    if any(vote.is_from_host for vote in window.votes.values()):
        return len(window.votes)
    results = {(get_hostname(x), vote.fingerprints) for x, vote in window.votes.items()}
    return len(results - {(get_hostname(window.worker_id), window.get_claim())})


def _describe_results(window: Window) -> str:
    kind = "run" if window.work.phase == "estimate" else "batch"
    subject = "plan" if window.plan_lease else f"{kind} {' or '.join(map(str, window.rounds[0]))}"
    return f"{subject} of configuration {'/'.join(map(str, window.work.key))}"


class AuditTable:
    """A result is confirmed once two agree on it, of whom one is a host if any host has voted.

    Two workers of one machine may share a fault, so they outvote no other machine. While a host
    can audit, one of the two must be a host or verified.
    """

    def __init__(
        self,
        windows: WindowTable,
        machines: MachineTable,
        granter: Granter,
        reject_result: RejectResult,
    ) -> None:
        self.windows = windows
        self.trust = Trust()
        self.auditors = Auditors(machines, self.trust)
        self._machines = machines
        self._granter = granter
        self._reject_result = reject_result
        self._wait_reasons: dict[Window, str] = {}
        self._waiting: dict[Executor, dict[Window, None]] = {}
        """The windows that wait for the end of an audit on each executor."""
        self._next_review_time = -math.inf
        self._now = 0.0

    def add_executor(self, executor: Executor) -> None:
        """Record a new session."""
        if reason := self.auditors.exclusions.get(executor.identity):
            self._granter.grants[executor.host].exclusions[executor.identity] = reason
        elif executor.machine.is_worker:
            self.auditors.add_worker(executor.identity)

    def restore_trust(self, worker_id: str, capabilities: Iterable[Capability]) -> None:
        """Adopt a former leader's verifications, unless a worker has been wrong since."""
        for capability in () if self.trust.was_withdrawn else capabilities:
            self._verify_workers({worker_id}, capability)

    def describe_waits(self) -> dict[ConfigurationKey, str]:
        """Return the reason of each work with an audit that no connected machine can run."""
        return {
            window.work.key: reason for window, reason in self._wait_reasons.items() if window.host
        }

    def add_hold(self, host: str, event: ResultsHeld, work: Work | None, now: float) -> None:
        """Record results that `host` holds for `work`, or discard them if they are of no use."""
        machine, window = self._machines.by_worker_id.get(event.worker_id), None
        lease = machine.executors[0].leases.get(event.hold_id[0]) if machine else None
        is_usable = work and work.phase == event.phase and bool(work.batch_size) != event.is_plan
        if work is None or not is_usable or event.worker_id in self.auditors.exclusions:
            self._granter.grants[host].discards.append(event.hold_id)
        elif not event.is_plan and event.discard_count == work.discard_count:
            window = self.windows.add_hold(host, event, work, now)
        elif event.is_plan and lease and lease.works[0] is work:
            window = self.windows.open_plan_window(lease, now)
            window.holds, window.fingerprints = [event], event.fingerprints
        else:
            self._granter.grants[host].discards.append(event.hold_id)
        if window and machine and lease:
            seconds = (now - lease.started_at) * machine.core_count
            window.worker_seconds = max(window.worker_seconds, seconds)
        if window and window.votes:
            self._count_votes(window)

    def end_hold(self, hold_id: HoldId) -> None:
        """Record that a host has committed or dropped `hold_id`."""
        if window := self.windows.find_window(hold_id):
            self._discard_window(window)
        self.windows.remove_hold(hold_id)

    def remove_work(self, work: Work) -> None:
        """Discard the windows of `work`."""
        for window in list(work.windows):
            self._discard_window(window)

    def remove_host(self, host: str) -> None:
        """Forget what `host` holds."""
        for window in self.windows.list_windows():
            if window.host == host:
                self._discard_window(window)
        self.windows.remove_host(host)

    def remove_lease(self, lease: ActiveLease) -> None:
        """Record the end of an audit, or of a worker's plan lease, which takes its plan along."""
        for window in list(lease.windows.values()):
            if window.plan_lease is lease:
                self._discard_window(window)
            else:
                del window.audit_leases[lease]
                self.windows.changed[window] = None
        lease.windows.clear()
        if lease.assignment.is_audit:
            self._wake_windows(lease.executor)

    def lease_audits(self, now: float) -> None:
        """Lease the audits of the changed windows, and of a few others in turn."""
        self._now = now
        self.windows.close_due_windows(now)
        closed, changed = self.windows.closed, self.windows.changed
        if now >= self._next_review_time or len(closed) <= _REVIEW_COUNT:
            self._next_review_time = now + _REVIEW_INTERVAL_S
            for window in list(islice(closed, _REVIEW_COUNT)):
                closed.move_to_end(window)
                changed[window] = None
        for _ in range(_MAX_OFFER_COUNT):
            if changed:
                del changed[window := next(iter(changed))]
                self._lease_audit(window, now)

    def confirm_search(self, lease: ActiveLease, content: bytes) -> bool:
        """Return whether workers of two hostnames have now found the search result `content`."""
        for window in lease.windows.values():
            digests, digest = window.search_digests, xxhash.xxh3_128_hexdigest(content)
            digests[lease.executor.identity] = digest
            if _spans_machines([x for x in digests if digests[x] == digest]):
                return True
        return False

    def record_result(self, lease: ActiveLease, event: AuditFinished) -> None:
        """Count the vote of an auditor."""
        window = lease.windows.get(event.key)
        if window and (window.plan_lease or event.discard_count == window.work.discard_count):
            self._add_vote(window, lease, tuple(event.fingerprints[i] for i in window.rounds[0]))

    def record_failure(self, lease: ActiveLease, failure: MemberFailed, now: float) -> None:
        """A refusal contradicts a plan. The worker had no other failure, so that is local."""
        if (window := lease.windows.get(failure.key)) is None:
            return
        if window.plan_lease and failure.cause == "refused":
            self._add_vote(window, lease, (REFUSAL,))
            return
        work = window.work
        work.audit_restriction = work.audit_restriction or Restriction()
        if failure.cause != "transient":
            failure = replace(failure, cause="unsupported")
        work.audit_restriction.record_failure(lease.executor.machine, failure, now)

    def _lease_audit(self, window: Window, now: float) -> None:
        for lease in window.audit_leases:
            if not lease.has_timed_out and has_timed_out(lease, window, now):
                self.auditors.record_timeout(lease, now)
        self._wait_reasons.pop(window, None)
        if window.is_unanimous and (self._count_votes(window) or self._has_anchor_audit(window)):
            return
        if any(not lease.has_timed_out for lease in window.audit_leases):
            return
        if window.votes and not window.fingerprints:  # The worker is still planning.
            return
        candidates = self.auditors.list_candidates(window, now)
        if candidates is None and window.fingerprints:
            window.deadline = min(window.deadline, now + _MAX_WAIT_S)
        if candidates is None and now > window.deadline:
            self._reject_window(window)
        elif candidates is None and not window.audit_leases:
            self._settle_without_auditor(window)
        elif not candidates:
            is_blocked = bool(window.work.sweep.audits.blocked_auditors)
            self._wait_reasons[window] = _BLOCKED_REASON if is_blocked else _WAIT_REASON
        elif executor := self.auditors.choose_auditor(window, candidates, now):
            # A host that only checks on the workers needs no whole family for that.
            can_share = executor.machine.is_worker or not any(
                x.machine.is_worker for x in candidates
            )
            self._add_lease(executor, window, can_share, now)
        elif (restriction := window.work.audit_restriction) and restriction.is_retrying:
            self._wait_reasons[window] = f"retrying an audit after failures: {restriction.reason}"
        else:
            executor = next((x for x in candidates if x.machine.is_worker), candidates[0])
            if any(lease.assignment.is_audit for lease in executor.leases.values()):
                self._waiting.setdefault(executor, {})[window] = None

    def _has_anchor_audit(self, window: Window) -> bool:
        """Return whether a running audit will verify the worker, and thereby decide `window`."""
        return any(
            other.capability == window.capability
            and other.votes
            and any(not lease.has_timed_out for lease in other.audit_leases)
            for other in self.windows.closed_by_worker[window.worker_id]
        )

    def _wake_windows(self, executor: Executor) -> None:
        for window in islice(self._waiting.pop(executor, ()), _REVIEW_COUNT):
            if window in self.windows.closed:
                self.windows.changed[window] = None

    def _add_lease(self, executor: Executor, lead: Window, can_share: bool, now: float) -> None:
        """One lease serves the worker's windows that need the same batches of one timeline."""
        windows, work = {lead.work.key: lead}, lead.work
        if lead.plan_lease:
            task = Task("plan", (work,), (), True, lead.plan_lease.assignment)
        else:
            can_share = can_share and bool(work.timeline) and not lead.votes
            for window in self.windows.closed_by_worker[lead.worker_id] if can_share else ():
                other, index = window.work, lead.rounds[0][0]
                if (
                    (other.timeline, other.sweep) == (work.timeline, work.sweep)
                    and (window.rounds[0], window.capability) == (lead.rounds[0], lead.capability)
                    and other.get_shot_count(index) == work.get_shot_count(index)
                    and other.is_long == work.is_long
                    and not (window.votes or window.audit_leases or other.audit_restriction)
                    and not work.audit_restriction
                    and can_audit(executor, other, now)
                    and len(windows) < _MAX_MEMBER_COUNT
                ):
                    windows.setdefault(other.key, window)
            works = tuple(window.work for window in windows.values())
            task = Task("run", works, lead.rounds[0], True)
        lease = self._granter.add_lease(executor, task, lead.is_urgent)
        lease.windows = windows
        for window in windows.values():
            window.audit_leases[lease] = None

    def _add_vote(
        self, window: Window, lease: ActiveLease, fingerprints: tuple[Fingerprint, ...]
    ) -> None:
        executor, work = lease.executor, window.work
        del lease.windows[work.key], window.audit_leases[lease]
        window.deadline, self.windows.changed[window] = math.inf, None
        work.sweep.audits.blocked_auditors.pop((executor.identity, work.traits.decoder), None)
        if work.audit_restriction:
            work.audit_restriction.record_success(executor.machine)
        if executor.identity not in self.auditors.exclusions:
            window.votes[executor.identity] = Vote(fingerprints, not executor.machine.is_worker)
            if window.fingerprints:
                self._count_votes(window)

    def _count_votes(self, window: Window) -> bool:
        """Return whether that ends the round.

        A worker that has audited itself has two votes, its claim and its repetition.
        """
        claim, votes = window.get_claim(), window.votes
        voter_ids = defaultdict[tuple[Fingerprint, ...], list[str]](list)
        voter_ids[claim].append(window.worker_id)
        for voter_id, vote in votes.items():
            voter_ids[vote.fingerprints].append(voter_id)
        host_results = [vote.fingerprints for vote in votes.values() if vote.is_from_host]
        is_local = not (host_results or _spans_machines([window.worker_id, *votes]))
        for result in host_results or voter_ids:
            agreeing_ids = voter_ids[result]
            if len(agreeing_ids) > 1 and (
                host_results or is_local or _spans_machines(agreeing_ids)
            ):
                is_trusted = bool(host_results) or any(
                    self.trust.is_verified(x, window.capability) for x in agreeing_ids
                )
                if not (is_trusted or is_local) and self._awaits_host(window):
                    if window.is_unanimous:
                        self.trust.record_agreement(agreeing_ids, window.capability)
                    return False
                window.is_self_audited |= is_local
                self._apply_decision(window, result, voter_ids, is_trusted)
                return True
        has_failed = (
            _count_independent_votes(window) >= _MAX_VOTE_COUNT or window.worker_id in votes
        )
        # If only predictions differ, the host's result is best.
        if has_failed or _list_exact_digests(claim) in map(_list_exact_digests, host_results):
            self._reject_window(window)
            return True
        return False

    def _awaits_host(self, window: Window) -> bool:
        """Workers that no host has verified may share a fault, so they decide only without one."""
        return bool(self.auditors.list_hosts(window, self._now)) or any(
            not (lease.executor.machine.is_worker or lease.has_timed_out)
            for lease in window.audit_leases
        )

    def _apply_decision(
        self,
        window: Window,
        confirmed: tuple[Fingerprint, ...],
        voter_ids: dict[tuple[Fingerprint, ...], list[str]],
        is_trusted: bool,
    ) -> None:
        host_ids = {voter_id for voter_id, vote in window.votes.items() if vote.is_from_host}
        agreeing_ids = voter_ids[confirmed]
        reason = f"{' and '.join(agreeing_ids)} agree against its {_describe_results(window)}"
        wrong_ids = {
            voter_id
            for result in voter_ids.keys() - {(REFUSAL,)}
            if _list_exact_digests(result) != _list_exact_digests(confirmed)
            for voter_id in voter_ids[result]
        }
        if confirmed == window.get_claim():
            self._end_round(window)
        elif window.host is None:
            self._end_repetition(window, [confirmed])
        elif window.worker_id not in wrong_ids:
            self._reject_window(window)
        for worker_id in sorted(wrong_ids - host_ids - self.auditors.exclusions.keys()):
            self._exclude_worker(worker_id, reason)
        if is_trusted and not window.is_self_audited:
            self._verify_workers(set(agreeing_ids) - host_ids, window.capability)

    def _verify_workers(self, worker_ids: set[str], capability: Capability) -> None:
        """Their hosts remember that for the next leader."""
        worker_ids = {x for x in worker_ids if x not in self.auditors.exclusions}
        for worker_id in self.trust.verify_workers(worker_ids, capability):
            self.windows.changed |= self.windows.closed_by_worker.get(worker_id, {})
            if machine := self._machines.by_worker_id.get(worker_id):
                executor = machine.executors[0]
                verification = executor.session_id, capability
                self._granter.grants[executor.host].verifications.append(verification)

    def _withdraw_trust(self) -> None:
        self.trust.withdraw()
        for host in self._machines.sessions:
            grant = self._granter.grants[host]
            grant.withdraws_trust, grant.verifications = True, []

    def _settle_without_auditor(self, window: Window) -> None:
        """Only a disagreement between connected workers is worth waiting for another machine."""
        if not window.fingerprints or (window.host is None and not window.votes):
            return
        is_connected = window.worker_id in self._machines.by_worker_id
        votes, digests = window.votes.values(), _list_exact_digests(window.get_claim())
        if not votes or not is_connected or any(vote.is_from_host for vote in votes):
            self._reject_window(window)
        elif window.plan_lease and all(
            _list_exact_digests(x.fingerprints) == digests for x in votes
        ):
            window.is_self_audited |= not _spans_machines([window.worker_id, *window.votes])
            self._end_round(window)  # Only predictions differ, as on two kinds of processor.
        else:
            self._wait_reasons[window] = _DISAGREEMENT_REASON

    def _end_round(self, window: Window) -> None:
        if window.host is None:
            self._end_repetition(window, [window.get_claim()])
            return
        self._revoke_audits(window)
        indices, window.votes = window.rounds.pop(0), {}
        if not window.is_self_audited:
            window.audited_indices += indices
        if window.rounds:
            self.windows.changed[window] = None
        else:
            window.work.sweep.audits.has_release |= not window.plan_lease
            self._remove_window(window)
            for event in window.holds:
                audited = tuple(i for i in window.audited_indices if i in event.fingerprints)
                release = Release(event.hold_id, window.is_self_audited, audited)
                self._granter.grants[window.host].releases.append(release)

    def _end_repetition(self, window: Window, results: list[tuple[Fingerprint, ...]]) -> None:
        """Decide against the committed results that any of `results` contradicts."""
        if results:
            columns = zip(window.rounds[0], window.get_claim(), *results, strict=True)
            window.wrong_indices = tuple(i for i, *values in columns if len(set(values)) > 1)
        self._revoke_audits(window)
        self._remove_window(window)

    def _reject_window(self, window: Window) -> None:
        """Discard `window`, and keep its worker from computing the same again."""
        if window.host is None:
            self._end_repetition(window, [vote.fingerprints for vote in window.votes.values()])
            return
        work, restriction = window.work, window.work.audit_restriction
        reason = f"no audit reproduces its {_describe_results(window)}"
        if not window.votes and restriction:
            reason += f": {restriction.reason}"
        elif work.traits.decoder:
            reason += f'; if decoder "{work.traits.decoder}" is nondeterministic, it must say so'
        digests = _list_exact_digests(window.get_claim())
        is_contradicted = any(
            not window.plan_lease or _list_exact_digests(vote.fingerprints) != digests
            for vote in window.votes.values()
        )
        self._discard_window(window)
        if is_contradicted:
            self._withdraw_trust()
            self.windows.audit_all_results(window.worker_id, work.traits.decoder)
            if not work.traits.decoder:  # That may be random, or faulty on every worker.
                self._suspect_worker(window.worker_id)
        if machine := self._machines.by_worker_id.get(window.worker_id):
            reason = f"worker {window.worker_id}: {reason}"
            self._reject_result(machine, work, reason, window.plan_lease is not None)

    def _exclude_worker(self, worker_id: str, reason: str) -> None:
        self.auditors.exclusions[worker_id] = reason
        self._withdraw_trust()
        for window in self.windows.list_windows():
            if window.worker_id == worker_id and window.host:
                self._discard_window(window)
            else:
                window.votes.pop(worker_id, None)
        for host in self._machines.sessions:
            self._granter.grants[host].exclusions[worker_id] = reason
        self._suspect_worker(worker_id)

    def _suspect_worker(self, worker_id: str) -> None:
        for host in self._machines.sessions:
            self._granter.grants[host].suspect_ids.append(worker_id)

    def _discard_window(self, window: Window) -> None:
        assert window.host is not None
        self._revoke_audits(window)
        self._remove_window(window)
        for event in window.holds:
            self._granter.grants[window.host].discards.append(event.hold_id)
            self.windows.remove_hold(event.hold_id)

    def _remove_window(self, window: Window) -> None:
        self.windows.remove_window(window)
        self._wait_reasons.pop(window, None)

    def _revoke_audits(self, window: Window) -> None:
        while window.audit_leases:
            lease, _ = window.audit_leases.popitem()
            del lease.windows[window.work.key]
            if not lease.windows:
                self._granter.revoke_lease(lease)
                self._wake_windows(lease.executor)
