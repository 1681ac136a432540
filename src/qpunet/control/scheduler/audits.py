"""Has windows audited, and releases or discards each one by its auditors' votes.

Of a plan, an audit repeats the whole compilation at the same time, and a search once for all
configurations that share it. It compares the programs, random streams, decoder model and summary,
`alternatives` included. A model that Stim builds goes to the hosts once its plan has passed. Of a
window, it repeats the latest full batch and a short last batch, or the latest run. One of a
worker's windows at a time also has one chosen at random: always above 32 batches, and in proportion
below. That batch has a lease of its own on the same auditor, whose vote needs both. It also repeats
each batch whose errors or discards are outliers in its configuration, and a new largest run.
An auditor's agreeing repetition also stands for the latest batch of its own closed window of that
configuration: see `window_pairs`.

A window closes at 64 batches, or 5 minutes after its first result, whoever led then. It also closes
when its configuration has no batch left to start, or an equal one has none and needs these. So does
one that has not grown for 30 s, if its sweep is postponed or its worker has closed the programs.
Four kinds close earlier:

- one of a worker that is not verified yet and has many batches ahead, so that its last audits need
  no second one;
- the first results of each sweep, and those of each worker after a change of its host or of the
  leader;
- while open windows hold over 70 s of the cluster's work, those of at least 16 batches that are
  furthest from both their start and their end, together with their families;
- a sweep's oldest window of at least 8 batches, if none of that sweep has closed for 1 s. The
  audits of such windows take at most a fifth of a core, which the sweeps share.

A worker with 256 held batches of a configuration gets no more of them. Losing a host loses its
windows, whose batches run again.

A worker is *verified* once a chain of agreeing results connects it to a host. That holds for one
kind of result and one optional decoder, until any worker is found wrong. While a host can run the
work, results count only if the worker or its auditor is verified, or the auditor is a host. The
auditor is the first of these that can run the work and has room:

1. A host, if neither the worker nor any of the workers in step 2 is verified.
2. A worker with another hostname that has the programs or works on the family: an idle one, one
   whose own window the audit confirms too, or the least busy. Or else one of its 8 successors in a
   fixed order of all workers. Within a sweep that is the same one, so it compiles each
   configuration once. An unverified worker's first plan goes to a successor, and its search does so
   even while a host repeats it. Two unverified workers keep their agreement until one is verified.
3. A computing host. One with `--cores 0`, or a drained one, only if step 2 has no verified worker.
4. Another worker with the same hostname, and last the worker itself. The configuration's `reason`
   then says so, for good.

Workers may all get the same fault later. So a host that has room also takes each sweep's first
batch and run, and one audit a minute of a sweep that has work left.

A machine has room for one audit for each compile slot, and each program that an audit must build
takes a slot. A first result or a much smaller sweep does not wait for other users' audits, and
batches that need no compilation do not wait for plans. A busy machine spends at most a fifth of its
time on the windows of lost workers whose programs it lacks, unless they end a configuration.

Once an audit has taken 2 s longer than the worker's lease, a second machine runs it too, if that
should need under half of the remaining time. Unless the first auditor still ends first, it is then
the last choice for 60 s. If no other machine can, a host that does not compute is that second
machine: after 30 s, or at once during those 60 s.

An auditor is passed over if it lacks the decoder or the memory, fails, or has had transient
failures for 15 s. So is one that *blocks*:

- after 2 minutes, or if that is longer, 10 times the sum of its CPU time and the worker's core time
  for a lease;
- after decoding no shot for 8 minutes, or if that is longer, 100 times that core time.

It may be only slow, so it keeps running, and step 4 waits 10 times as long. A window that no
connected machine can audit is discarded, 10 minutes later if a blocked audit of it still runs.

If an audit differs, a further machine repeats it, a host if one can. A result is confirmed once two
agree on it, and one of them must be a host if any host took part. Two workers of one hostname
outvote no other machine.

- Two others agree against a worker or its auditor: That worker is *excluded*: its windows are
  discarded, and it prints the reason and exits with code 3. So is a host that two machines outvote,
  of which one is a host or a verified worker. It stops computing and auditing until it restarts.
- One host differs, and no second machine agrees with it: The window is discarded, and the worker
  gets no more of that configuration. All of its batches and runs are repeated from then on, and so
  are its committed ones. With an optional decoder, that covers only new results of that decoder,
  until the leader changes.
- Only a plug-in's counts differ: The same. No worker is excluded, since the plug-in may be random
  without declaring it.
- Two workers differ, and no third machine can run the work: The configuration waits 10 minutes for
  one, and `reason` says so. Then the window is discarded, and its worker gets no more of that
  configuration.
- Only predictions, `alternatives` or a decoder model from Stim differ: No worker is excluded, since
  their last bits may depend on the processor. A host plans instead. If no host can, another worker
  decides, and without one the plan counts.
- A released batch differs from a committed one: It is audited itself. If it is right, the committed
  one is disputed.

While another machine is connected, a host's own results have windows too, except for the batches
and runs of a nondeterministic plug-in. Their auditor is a worker with another hostname or a host of
another data directory, and any two machines decide. A window that no such machine can repeat is
released. So is one on which only unverified workers or a single one differ, with a `reason`.
"""

import math
from collections.abc import Callable, Iterable
from itertools import islice

import xxhash
from msgspec.structs import replace

from qpunet.control.scheduler.audit_leases import AuditLeases
from qpunet.control.scheduler.auditors import Auditors, has_timed_out
from qpunet.control.scheduler.failures import Restriction
from qpunet.control.scheduler.fingerprints import REFUSAL
from qpunet.control.scheduler.grants import Granter
from qpunet.control.scheduler.machines import ActiveLease, Executor, Machine, MachineTable
from qpunet.control.scheduler.protocol import (
    AuditFinished,
    Capability,
    Fingerprint,
    HoldId,
    Release,
    ResultsHeld,
    format_executor_name,
    is_host_id,
)
from qpunet.control.scheduler.trust import Trust
from qpunet.control.scheduler.votes import (
    Agreement,
    differ_exactly,
    find_agreement,
    is_undecidable,
    spans_machines,
)
from qpunet.control.scheduler.window_pairs import awaits_pair, end_pair
from qpunet.control.scheduler.windows import Vote, Window, WindowTable
from qpunet.control.scheduler.work import Work
from qpunet.spec.plans import ConfigurationKey
from qpunet.support.leases.reports import MemberFailed

_MAX_OFFER_COUNT = 128
"""Bounds the time of one round of offers."""

_REVIEW_COUNT, _REVIEW_INTERVAL_S = 32, 0.05
"""This many unchanged windows are visited in turn at this interval, for timeouts and retries."""

_MIN_BATCHES_AHEAD = 8

_MAX_WAIT_S = 600.0
"""For a machine that can decide a disagreement, or repeat committed results."""

_RECONNECTION_TIMEOUT_S, _MAX_RECONNECTION_S = 5.0, 30.0
"""After an election or the loss of a host, no host's result is released for lack of an auditor.

Repeated losses extend that time for one window up to the maximum.
"""

_HOST_DISAGREEMENT_REASON = "waiting for a third machine: two hosts differ on a result"
_WAIT_REASON = "waiting for a machine that can repeat a worker's result"
_BLOCKED_REASON = f"{_WAIT_REASON}: an audit is blocked, so start a worker with another hostname"
_DISAGREEMENT_REASON = (
    f"{_WAIT_REASON}: two workers differ on it, so start one with a third hostname"
)

RejectResult = Callable[[Machine, Work, str, bool, bool], None]
"""Gets a worker with an unconfirmed result, the reason, and whether that is a plan, and final."""


def _describe_results(window: Window) -> str:
    kind = "run" if window.work.phase == "estimate" else "batch"
    subject = "plan" if window.plan_lease else f"{kind} {' or '.join(map(str, window.rounds[0]))}"
    return f"{subject} of configuration {'/'.join(map(str, window.work.key))}"


def _has_equal_plan(window: Window) -> bool:
    """Return whether an auditor differs at most in its predictions."""
    return not all(
        differ_exactly(x.fingerprints, window.get_claim()) for x in window.votes.values()
    )


def _outranks_votes(window: Window) -> bool:
    """Return whether `window` has a host's held results, on which only workers have voted."""
    has_host_vote = any(vote.is_from_host for vote in window.votes.values())
    return window.is_from_host and window.host is not None and not has_host_vote


def _is_irreproducible(window: Window) -> bool:
    """Return whether three hosts have three results of an optional decoder. No one fault does."""
    if window.plan_lease or not (window.is_from_host and window.host):
        return False
    results = {vote.fingerprints for vote in window.votes.values() if vote.is_from_host}
    return bool(window.work.traits.decoder) and len(results - {window.get_claim()}) > 1


class AuditTable:
    """A result is confirmed by an `Agreement`.

    While a host can audit, that must include a host or a verified worker, since others may share
    a fault.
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
        self._leases = AuditLeases(windows, self.auditors, granter)
        self._next_review_time = -math.inf
        self._now = 0.0
        self._reconnection_deadline = math.inf

    def is_host_audited(self, host: str, now: float) -> bool | None:
        """Return `Grant.audits_host` for `host`."""
        executors = (x for x in self._machines.by_host_id.values() if x.host == host)
        if any(map(self.auditors.has_other_machine, executors)):
            return True
        return None if now < self._reconnection_deadline else False

    def add_executor(self, executor: Executor) -> None:
        """Record a new session."""
        if reason := self.auditors.exclusions.get(executor.identity):
            self._granter.grants[executor.host].exclusions[executor.identity] = reason
        elif executor.machine.is_worker:
            self.auditors.add_worker(executor)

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
        executor, window = self._machines.find_executor(event.worker_id), None
        lease = executor.leases.get(event.hold_id[0]) if executor else None
        is_usable = work and work.phase == event.phase and bool(work.batch_size) != event.is_plan
        if work is None or not is_usable or event.worker_id in self.auditors.exclusions:
            self._granter.grants[host].discards.append(event.hold_id)
        elif not event.is_plan and event.discard_count == work.discard_count:
            window = self.windows.add_hold(host, event, work, now)
            if window and executor and self._needs_verification(window):
                self.windows.close_window(window, now)
        elif event.is_plan and lease and lease.works[0] is work:
            window = self.windows.open_plan_window(lease, now)
            window.holds, window.fingerprints = [event], event.fingerprints
        else:
            self._granter.grants[host].discards.append(event.hold_id)
        if window and lease:
            seconds = (now - lease.started_at) * lease.executor.machine.core_count
            window.worker_seconds = max(window.worker_seconds, seconds)
        if window and window.votes:
            self._count_votes(window)

    def _needs_verification(self, window: Window) -> bool:
        """A worker with much work ahead is verified now, or its last audits would run twice."""
        work, worker_id = window.work, window.worker_id
        return (
            not (window.is_from_host or self.trust.has_agreement(worker_id, window.capability))
            and worker_id not in self.windows.closed_by_worker
            and work.count_pending_batches() > _MIN_BATCHES_AHEAD * len(work.machines)
        )

    def end_hold(self, hold_id: HoldId) -> None:
        """Record that a host has committed or dropped `hold_id`."""
        if window := self.windows.find_window(hold_id):
            self._discard_window(window)
        self.windows.remove_hold(hold_id)

    def remove_work(self, work: Work) -> None:
        """Discard the windows of `work`."""
        self.windows.histories.pop(work, None)
        for window in list(work.windows):
            self._discard_window(window)

    def remove_host(self, host: str) -> None:
        """Forget what `host` holds."""
        self._reconnection_deadline = math.inf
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
            self._leases.wake_windows(lease.executor)

    def lease_audits(self, now: float) -> None:
        """Lease the audits of the changed windows, and of a few others in turn."""
        self._now = now
        self._reconnection_deadline = min(
            self._reconnection_deadline, now + _RECONNECTION_TIMEOUT_S
        )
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
            if spans_machines([x for x in digests if digests[x] == digest]):
                return True
        return False

    def record_result(self, lease: ActiveLease, event: AuditFinished) -> None:
        """Count the vote of an auditor, once it has computed the whole round."""
        window = lease.windows.get(event.key)
        if window and (window.plan_lease or event.discard_count == window.work.discard_count):
            results = window.partial_votes.pop(lease.executor, {}) | event.fingerprints
            if results.keys() >= set(window.rounds[0]):
                self._add_vote(window, lease, tuple(results[i] for i in window.rounds[0]))
            else:
                window.partial_votes[lease.executor] = results
                del lease.windows[event.key], window.audit_leases[lease]
                self.windows.changed[window] = None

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
        else:
            auditor = lease.executor.identity, work.traits.decoder
            spans = work.sweep.audits.failure_spans
            spans[auditor] = spans.get(auditor, (now, now))[0], now
        work.audit_restriction.record_failure(lease.executor, failure, now)

    def _lease_audit(self, window: Window, now: float) -> None:
        for lease in window.audit_leases:
            if not lease.has_timed_out and has_timed_out(lease, window, now):
                self.auditors.record_timeout(lease, now)
        self._wait_reasons.pop(window, None)
        if not window.rounds or awaits_pair(window, now):
            return
        if window.work.audit_restriction:
            window.work.audit_restriction.expire_failures(now)
        if window.is_unanimous and (self._count_votes(window) or self._has_anchor_audit(window)):
            return
        if any(not lease.has_timed_out for lease in window.audit_leases):
            self._leases.repeat_slow_audit(window, now)
            return
        if window.votes and not window.fingerprints:  # The worker is still planning.
            return
        candidates = self.auditors.list_candidates(window, now)
        if candidates is None and window.fingerprints:
            window.deadline = min(window.deadline, now + _MAX_WAIT_S)
        if candidates is None and _outranks_votes(window):
            deadline = min(self._reconnection_deadline, window.started_at + _MAX_RECONNECTION_S)
            if window.fingerprints and now >= deadline:
                self._release_window(window, is_contested=bool(window.votes))
        elif candidates is None and now > window.deadline:
            self._reject_window(window)
        elif candidates is None and not window.audit_leases:
            self._settle_without_auditor(window)
        elif not candidates:
            is_blocked = bool(window.work.sweep.audits.blocked_auditors)
            self._wait_reasons[window] = _BLOCKED_REASON if is_blocked else _WAIT_REASON
        elif not self._leases.offer_window(window, candidates, now):
            restriction = window.work.audit_restriction
            if restriction and restriction.is_retrying:
                reason = f"retrying an audit after failures: {restriction.reason}"
                self._wait_reasons[window] = reason

    def _has_anchor_audit(self, window: Window) -> bool:
        """Return whether a running audit will verify the worker, and thereby decide `window`."""
        return any(
            other.capability == window.capability
            and other.votes
            and any(not lease.has_timed_out for lease in other.audit_leases)
            for other in self.windows.closed_by_worker[window.worker_id]
        )

    def _add_vote(
        self, window: Window, lease: ActiveLease, fingerprints: tuple[Fingerprint, ...]
    ) -> None:
        executor, work = lease.executor, window.work
        del lease.windows[work.key], window.audit_leases[lease]
        if any(other.executor is not executor for other in window.audit_leases):
            executor.slow_until = -math.inf  # It has been the faster of two auditors.
        window.deadline, self.windows.changed[window] = math.inf, None
        work.sweep.audits.blocked_auditors.pop((executor.identity, work.traits.decoder), None)
        work.sweep.audits.failure_spans.pop((executor.identity, work.traits.decoder), None)
        if work.audit_restriction:
            work.audit_restriction.record_success(executor)
        if window.plan_lease:
            work.plan_auditor_id = executor.identity
        if executor.identity not in self.auditors.exclusions:
            window.votes[executor.identity] = Vote(fingerprints, not executor.machine.is_worker)
            if window.fingerprints:
                self._count_votes(window)

    def _count_votes(self, window: Window) -> bool:
        """Return whether that ends the round."""
        if (agreement := find_agreement(window)) is None:
            if window.is_from_host and window.plan_lease and _has_equal_plan(window):
                self._end_round(window)
                return True
            if (has_failed := is_undecidable(window)) and _outranks_votes(window):
                self._release_window(window, is_contested=True)
            elif has_failed:
                self._reject_window(window)
            return has_failed
        is_trusted = agreement.has_host or any(
            self.trust.is_verified(x, window.capability) for x in agreement.worker_ids
        )
        if not (is_trusted or agreement.is_local) and self._awaits_host(window):
            if window.is_unanimous:
                self.trust.record_agreement(agreement.worker_ids, window.capability)
            return False
        if not is_trusted and _outranks_votes(window):  # The workers may share a fault.
            self._release_window(window, is_contested=True)
            return True
        if not is_trusted:
            wrong_ids = {x for x in agreement.wrong_ids if not is_host_id(x)}
            agreement = agreement._replace(wrong_ids=wrong_ids)
        self._apply_agreement(window, agreement)
        if is_trusted and not window.is_self_audited:
            self._verify_workers(agreement.worker_ids, window.capability)
        return True

    def _awaits_host(self, window: Window) -> bool:
        return bool(self.auditors.list_hosts(window, self._now)) or any(
            not (lease.executor.machine.is_worker or lease.has_timed_out)
            for lease in window.audit_leases
        )

    def _apply_agreement(self, window: Window, agreement: Agreement) -> None:
        window.is_self_audited |= agreement.is_local
        voters = " and ".join(map(format_executor_name, agreement.voter_ids))
        reason = f"{voters} agree against its {_describe_results(window)}"
        if agreement.result == window.get_claim():
            self._end_round(window)
        elif window.host is None:
            self._end_repetition(window, [agreement.result])
        elif window.worker_id not in agreement.wrong_ids:
            self._reject_window(window)
        for worker_id in sorted(agreement.wrong_ids - self.auditors.exclusions.keys()):
            self._exclude_worker(worker_id, reason)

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
        votes, claim = window.votes.values(), window.get_claim()
        if _is_irreproducible(window):
            self._reject_window(window)
        elif window.is_from_host and window.host:
            self._wait_reasons[window] = _HOST_DISAGREEMENT_REASON
        elif not votes or not is_connected or any(vote.is_from_host for vote in votes):
            self._reject_window(window)
        elif window.plan_lease and not any(differ_exactly(x.fingerprints, claim) for x in votes):
            window.is_self_audited |= not spans_machines([window.worker_id, *window.votes])
            self._end_round(window)  # Only predictions differ, as on two kinds of processor.
        else:
            self._wait_reasons[window] = _DISAGREEMENT_REASON

    def _end_round(self, window: Window) -> None:
        if window.host is None:
            self._end_repetition(window, [window.get_claim()])
            return
        self._leases.revoke_audits(window)
        self._end_pair(window, is_confirmed=True)
        indices, window.votes, window.latest_index = window.rounds.pop(0), {}, None
        if not window.is_self_audited:
            window.audited_indices += indices
        window.started_at = self._now
        self._advance_window(window)

    def _end_pair(self, window: Window, is_confirmed: bool) -> None:
        if (dependent := end_pair(window, is_confirmed)) and dependent in self.windows.closed:
            self._advance_window(dependent)

    def _advance_window(self, window: Window) -> None:
        if window.rounds:
            self.windows.changed[window] = None
        elif window.deferred_index is None:
            self._release_window(window)

    def _release_window(self, window: Window, is_contested: bool = False) -> None:
        assert window.host is not None
        self._leases.revoke_audits(window)
        self._remove_window(window)
        if not window.plan_lease:
            window.work.sweep.audits.has_release = True
            self.windows.record_release(window)
        for event in window.holds:
            audited = tuple(i for i in window.audited_indices if i in event.fingerprints)
            release = Release(event.hold_id, window.is_self_audited, audited, is_contested)
            self._granter.grants[window.host].releases.append(release)

    def _end_repetition(self, window: Window, results: list[tuple[Fingerprint, ...]]) -> None:
        """Decide against the committed results that any of `results` contradicts."""
        if results:
            columns = zip(window.rounds[0], window.get_claim(), *results, strict=True)
            window.wrong_indices = tuple(i for i, *values in columns if len(set(values)) > 1)
        self._leases.revoke_audits(window)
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
        is_contradicted = any(
            not window.plan_lease or differ_exactly(vote.fingerprints, window.get_claim())
            for vote in window.votes.values()
        )
        self._discard_window(window)
        if is_contradicted:
            self._withdraw_trust()
            self.windows.audit_all_results(window.worker_id, work.traits.decoder)
            if not work.traits.decoder:  # That may be random, or faulty on every worker.
                self._suspect_worker(window.worker_id)
        if machine := self.windows.find_machine(window.worker_id):
            kind = "host" if window.is_from_host else "worker"
            reason = f"{kind} {format_executor_name(window.worker_id)}: {reason}"
            is_plan = window.plan_lease is not None
            self._reject_result(machine, work, reason, is_plan, _is_irreproducible(window))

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
        self._leases.revoke_audits(window)
        self._remove_window(window)
        for event in window.holds:
            assert window.host is not None  # A repetition has no host, and no holds.
            self._granter.grants[window.host].discards.append(event.hold_id)
            self.windows.remove_hold(event.hold_id)

    def _remove_window(self, window: Window) -> None:
        self.windows.remove_window(window)
        self._end_pair(window, is_confirmed=False)
        self._wait_reasons.pop(window, None)
