"""One lease on its host: from the leader's assignment to an order, and from results to entries."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from qpunet.control.ledger.entries import (
    CommitBatches,
    CommitEstimateRun,
    CommitPlan,
    ResultEntry,
    ReuseBatches,
    ReuseConfiguration,
    SupersedePlan,
)
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.model import Position
from qpunet.control.ledger.reuse import can_complete, renew_reuse_key
from qpunet.control.ledger.sampling import require_valid_batches
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.control.scheduler.committer import estimate_result_bytes, merge_entries
from qpunet.control.scheduler.fingerprints import (
    compute_plan_fingerprint,
    compute_result_fingerprint,
    has_portable_model,
)
from qpunet.control.scheduler.lease_builder import build_programs, build_source
from qpunet.control.scheduler.protocol import (
    PLAN_INDEX,
    SHOTS_PER_RUN,
    Assignment,
    AuditFinished,
    Event,
    Fingerprint,
    LeaseUsage,
    PlanStarted,
    Release,
    ResultCounts,
    ResultsHeld,
    ShotCost,
)
from qpunet.control.scheduler.result_checks import (
    check_batch,
    check_plan,
    check_run,
    check_worker_plan,
    get_frame_bytes,
)
from qpunet.control.scheduler.reuse_keys import add_reuse_keys, format_runs_key
from qpunet.control.scheduler.searches import MAX_SEARCH_RESULT_BYTES
from qpunet.control.scheduler.session_services import SessionServices
from qpunet.control.scheduler.traits import find_plan_source, get_decoder_name, is_plan_shareable
from qpunet.spec.batch_sums import BatchSums, PackedResult
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import RunResult
from qpunet.spec.optional_decoders import PLUGIN_PREFIX
from qpunet.spec.plans import ConfigurationKey, Plan
from qpunet.spec.states import SupersessionCause
from qpunet.support.errors import UnavailableError
from qpunet.support.leases import reports
from qpunet.support.leases.orders import (
    CancelLease,
    Order,
    PlanLease,
    PrepareLease,
    Programs,
    RunLease,
    Source,
    UploadModel,
)
from qpunet.support.network.compression import compress_blob

_logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")

_MAX_REASON_LENGTH = 4000
_MAX_INLINE_PLAN_BYTES = 256 << 10
"""Of JSON, which takes about 5 ms to inspect. Decompression is 100 times faster."""
_UPLOAD_TIMEOUT_S = 120.0


def _copy_alternatives(plan: Plan, source: Plan) -> Plan:
    """Only a search lists the alternatives, and `plan` was rebuilt from `source` without one."""
    decode = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
    summary = decode(plan.summary_json)
    summary["alternatives"] = decode(source.summary_json).get("alternatives", msgspec.Raw(b"[]"))
    return replace(plan, summary_json=msgspec.json.encode(summary).decode())


class LeaseSession(Protocol):
    """What a lease uses of its `Session`."""

    session_id: int
    info: reports.ExecutorInfo
    is_worker: bool
    identity: str
    credential: WorkerCredential | None
    reported_at: float
    leases: dict[int, SessionLease]

    def queue_order(self, order: Order) -> None: ...

    def queue_event(self, event: Event) -> None: ...

    def queue_prepared(self, key: ConfigurationKey) -> bool: ...

    def release_unused_programs(self, audit: Assignment) -> None: ...


@dataclass(slots=True)
class _Member:
    """A configuration of a lease.

    Attributes:
        indices: those that lack a result so far.
        entries: the results to hold, summed as they arrive.
        fingerprints, counts: by index, what an audit compares, and what selects it.
        reported_at: the monotonic time of the last of them.
    """

    source: Source
    programs: Programs | None = None
    indices: set[int] = field(default_factory=set)
    discard_count: int = 0
    entries: list[ResultEntry] = field(default_factory=list)
    fingerprints: dict[int, Fingerprint] = field(default_factory=dict)
    counts: dict[int, ResultCounts] = field(default_factory=dict)
    reported_at: float = 0.0
    shot_count: int = 0
    link_ns: int = 0
    other_ns: int = 0
    is_shared: bool | None = None
    decoder: str = field(init=False)

    def __post_init__(self) -> None:
        self.decoder = get_decoder_name(self.source.configuration_json)

    @property
    def has_plugin(self) -> bool:
        return self.decoder.startswith(PLUGIN_PREFIX)


def _get_counts(result: PackedResult | RunResult) -> ResultCounts:
    if isinstance(result, RunResult):
        return ResultCounts(rate=result.rate)
    totals = result.totals
    return ResultCounts(totals.shot_count, totals.tally.errors, totals.tally.discards)


class SessionLease:
    """It ends for the leader once the executor has ended it, and its results are committed.

    Batches and runs that need an audit move to `HeldResults` instead, and such a plan waits here.
    """

    def __init__(
        self, services: SessionServices, session: LeaseSession, assignment: Assignment
    ) -> None:
        self.assignment = assignment
        self.session = session
        self._services = services
        self._members: dict[ConfigurationKey, _Member] = {}
        """Those that still use cores."""
        self._unaudited_members: dict[ConfigurationKey, _Member] = {}
        """Those with results for `HeldResults` that are not there yet."""
        self._needs_audit = session.is_worker or services.audits_host
        self._credential_hash = session.credential.token_hash if session.credential else None
        self._progress: dict[ConfigurationKey, reports.Progress] = {}
        self._costs: list[ShotCost] = []
        self._is_starting, self._is_running = True, False
        self._started_at, self._run_count = time.monotonic(), 0
        self.usage_sent_at = session.reported_at
        self._pending_count = 0
        """The tasks and commits that must end before the lease does."""
        self._plan_source: Plan | None = None
        self._model: asyncio.Future[bytes] | None = None
        self._search_key = assignment.search_key

    def start(self, position: Position) -> None:
        """Order the work, once the replica has what the leader knew at `position`."""
        assignment = self.assignment
        is_known = all(
            self._services.has_programs(key, assignment.phase) for key in assignment.keys
        )
        is_batch = assignment.kind == "run" and assignment.phase == "sample"
        if is_batch and is_known and not assignment.is_audit:
            self._order_programs()
        else:
            self._start_task(self._start_at(position))

    def cancel_member(self, key: ConfigurationKey) -> None:
        """Stop the work for `key`, if there is any."""
        self._unaudited_members.pop(key, None)
        if self._members.pop(key, None):
            self.session.queue_order(CancelLease(self.assignment.lease_id, key))

    def abandon(self) -> None:
        """Cancel a lease that its session no longer lists. Only its batches and runs are kept."""
        self.session.queue_order(CancelLease(self.assignment.lease_id))
        self._hold_results()
        if self._model and not self._model.done():
            self._model.set_result(b"")
        if self.assignment.kind == "plan":
            hold_id = self.assignment.lease_id, self.assignment.keys[0]
            self._services.held_results.discard_hold(hold_id)

    def queue_usage(self) -> None:
        """Queue the event that brings the leader up to date."""
        self.usage_sent_at = self.session.reported_at
        costs, self._costs, cpu_seconds, decoded_shots = tuple(self._costs), [], 0.0, []
        for key, progress in self._progress.items():
            cpu_seconds += progress.cpu_seconds
            if progress.decoded_shots and key in self._members:
                decoded_shots.append((key, progress.decoded_shots))
        count = len(self.assignment.keys if self._is_starting else self._members)
        self.session.queue_event(
            LeaseUsage(self.assignment.lease_id, cpu_seconds, count, costs, tuple(decoded_shots))
        )

    def record_progress(self, report: reports.Progress, due_time: float) -> None:
        """Keep `report`, and tell the leader if it last heard of this lease before `due_time`."""
        if self._is_running and report.key in self.assignment.keys:
            self._progress[report.key] = report
            if self.usage_sent_at < due_time:
                self._services.changed_leases.add(self)

    def handle_report(self, report: reports.Report) -> None:
        """Apply any other report of the executor on this lease."""
        key = getattr(report, "key", self.assignment.keys[0])
        if not self._is_running or key not in self.assignment.keys:
            return
        if isinstance(report, reports.LeaseEnded):
            self._handle_end()
        elif member := self._members.get(key):
            try:
                self._handle_result(
                    member, report.pack() if isinstance(report, reports.BatchFinished) else report
                )
            except RejectionError as error:
                self.cancel_member(key)
                self._report_failure(key, f"the host rejected a result: {error}")

    async def read_file(self, digest: str) -> bytes | None:
        """Return the compressed file `digest`, or None if no member names it."""
        host = self._services.host
        for key, member in self._members.items():
            source, programs = member.source, member.programs
            decoder_digest = programs and programs.plan.model_blob_digest
            if digest in (source.circuit_digest, source.plan_file_digest, decoder_digest):
                return await host.get_blob(digest, is_compressed=True)
            is_plan = programs and digest == programs.serialized_plan_digest
            if is_plan and (plan := host.state.get_plan(key)):  # An audit may outlast its sweep.
                return await asyncio.to_thread(compress_blob, plan.serialized_plan)
        return None

    def store_file(self, content: bytes) -> None:
        """Take the answer to an `UploadModel`."""
        if self._model is None or self._model.done():
            raise UnavailableError(f"lease {self.assignment.lease_id} accepts no file")
        self._model.set_result(content)

    async def _fetch_model(self, key: ConfigurationKey, digest: str) -> bytes:
        lease_id = self.assignment.lease_id
        if lease_id in self.session.leases:
            self._model = asyncio.Future()
            self.session.queue_order(UploadModel(lease_id, key, digest))
            with contextlib.suppress(TimeoutError):
                if model := await asyncio.wait_for(self._model, _UPLOAD_TIMEOUT_S):
                    return model
        raise UnavailableError(f"{self.session.info.name} did not send the decoder model {digest}")

    def _start_task(self, work: Coroutine[Any, Any, object]) -> None:
        def handle_end(task: asyncio.Task[object]) -> None:
            self._is_starting = False
            if not task.cancelled() and (error := task.exception()):
                self._report_failure(self.assignment.keys[0], str(error), is_transient=True)
            self._end_pending()

        self._pending_count += 1
        self._services.tasks.start(work).add_done_callback(handle_end)

    def _end_pending(self) -> None:
        self._pending_count -= 1
        if not self._pending_count and self.assignment.lease_id in self.session.leases:
            del self.session.leases[self.assignment.lease_id]
            if self in self._services.changed_leases:
                self._services.changed_leases.remove(self)
                self.queue_usage()
            self.session.queue_event(reports.LeaseEnded(self.assignment.lease_id))

    async def _start_at(self, position: Position) -> None:
        host, assignment = self._services.host, self.assignment
        if host.state.position < position:
            await self._services.wait_for_position(position)
        is_standby_host = not (self.session.is_worker or self.session.info.is_computing)
        if assignment.is_audit and is_standby_host and not host.get_status().has_space:
            raise UnavailableError(f"host {host.name} has too little disk space for an audit")
        if assignment.kind == "reuse":
            entry = ReuseBatches(assignment.keys[0], assignment.indices)
            await self._services.committer.append_entry(entry)
        elif assignment.kind == "plan":
            await self._reuse_plan(assignment.keys[0])
            self._order_plan(assignment.keys[0])
        else:
            self._order_programs()

    async def _reuse_plan(self, key: ConfigurationKey) -> None:
        """Commit an identical configuration's plan, if that needs no decoder model or has one."""
        state, append_entry = self._services.host.state, self._services.committer.append_entry
        status = state.active_statuses.get(key)
        source_key = find_plan_source(state, key, self._get_decoder_version(key))
        if status and status.state == "queued" and source_key:
            plan = self._load_plan_source(source_key)
            if plan is None or self.assignment.is_audit:
                return
            if can_complete(state, status, plan):
                await append_entry(ReuseConfiguration(key, source_key))
            elif plan.is_model_portable or plan.decoder_digest in state.blob_references.rows:
                await self._services.host.append(CommitPlan(key, renew_reuse_key(state, plan)))

    def _load_plan_source(self, key: ConfigurationKey) -> Plan | None:
        """Use and return the plan of `key`, if it is shareable."""
        state = self._services.host.state
        if (status := state.get_status(key)) and is_plan_shareable(status):
            self._plan_source = state.get_plan(key)
        return self._plan_source

    def _get_decoder_version(self, key: ConfigurationKey) -> str | None:
        name = get_decoder_name(self._services.host.state.get_spec(key).configuration_json)
        return self.session.info.decoder_versions.get(name)

    def _send_order(self, order: PlanLease | PrepareLease | RunLease) -> None:
        self._is_starting = False
        if self.assignment.lease_id in self.session.leases:
            self._is_running = True
            self._pending_count += 1
            self.session.queue_order(order)

    def _order_plan(self, key: ConfigurationKey) -> None:
        state, assignment = self._services.host.state, self.assignment
        if not self._services.track_key(self.session.session_id, key, "sample") or state.get_plan(
            key
        ):
            return
        if self._plan_source is None and assignment.plan_source:
            self._load_plan_source(assignment.plan_source)
        member = self._members[key] = _Member(build_source(state, key))
        search_result = self._services.search_results.get(assignment.search_key or "")
        if self._needs_audit and not assignment.is_audit:
            self.session.queue_event(PlanStarted(assignment.lease_id))
        self._send_order(
            PlanLease(
                assignment.lease_id,
                state.sweeps[key.sweep_id].owner,
                assignment.priority_seconds,
                member.source,
                assignment.is_urgent,
                assignment.thread_count,
                search_result,
                self._plan_source.serialized_plan if self._plan_source else None,
                assignment.is_audit,
            )
        )

    def _order_programs(self) -> None:
        services, assignment, members = self._services, self.assignment, []
        state, phase, indices = services.host.state, assignment.phase, assignment.indices
        for key in assignment.keys:
            # The ledger may have discarded the plan since the grant.
            if services.track_key(self.session.session_id, key, phase) and state.get_batch_format(
                key
            ):
                programs = services.get_programs(key, is_fresh=not indices)
                if phase == "sample" or self._check_estimate(programs):
                    discard_count = services.get_discard_count(key)
                    self._members[key] = _Member(
                        programs.source, programs, set(indices), discard_count
                    )
                    members.append(programs)
            elif assignment.is_audit and (status := state.get_status(key)) and status.batch_size:
                members.append(programs := build_programs(state, key))  # Its phase has ended.
                self._members[key] = _Member(
                    programs.source, programs, set(indices), status.discard_count
                )
        if not members:
            return
        key = members[0].source.key
        # Nodes share their time by this name, so a first batch passes its own user's others.
        user = state.sweeps[key.sweep_id].owner + ("/urgent" if assignment.is_urgent else "")
        header = assignment.lease_id, user, assignment.priority_seconds
        if indices:
            status = state.get_status(key) if phase == "sample" else None
            shot_count = status.get_shot_count(indices[0]) if status else 0
            self._send_order(
                RunLease(*header, tuple(members), phase, indices, shot_count, assignment.is_audit)
            )
        else:
            self._send_order(PrepareLease(*header, members[0], phase, assignment.is_urgent))

    def _check_estimate(self, programs: Programs) -> bool:
        """Return whether this version can continue the estimate. If not, it is superseded."""
        key, plan = programs.source.key, programs.plan
        runs_key = self._services.host.state.active_estimates[key].runs_key
        if plan.engine_version != ENGINE_VERSION:
            cause = SupersessionCause.ENGINE_CHANGED
        elif runs_key not in ("", format_runs_key(key, plan)):
            cause = SupersessionCause.ESTIMATOR_CHANGED
        else:
            return True
        entry = SupersedePlan(key, cause, self._services.get_discard_count(key))
        self._start_task(self._services.host.append(entry))
        return False

    def _handle_result(self, member: _Member, report: reports.Report) -> None:
        key, is_plan = member.source.key, self.assignment.kind == "plan"
        if isinstance(report, reports.BatchPacked | reports.RunFinished):
            self._add_result(member, report)
            if member.indices:
                return
        elif isinstance(report, reports.SearchFinished):
            if self._search_key and len(report.content) <= MAX_SEARCH_RESULT_BYTES:
                if self._needs_audit:  # The leader shares it once an audit has the same.
                    self.session.queue_event(report)
                else:
                    self._services.share_search_result(self._search_key, report.content)
            self._search_key = None
            return
        elif isinstance(report, reports.PlanFound) and is_plan:
            check_plan(report.plan, member.source.configuration_json)
            self._start_task(self._handle_plan(member.source, report.plan))
        elif isinstance(report, reports.MemberFailed):
            self._queue_failure(replace(report, reason=report.reason[:_MAX_REASON_LENGTH]))
        del self._members[key]
        if (count := len(self._members)) & (count - 1) == 0:  # Each halving frees enough to report.
            self._services.report_lease(self)

    def _add_result(
        self, member: _Member, report: reports.BatchPacked | reports.RunFinished
    ) -> None:
        if member.programs is None or report.index not in member.indices:
            raise RejectionError(f"index {report.index} is not leased")
        key, plan = report.key, member.programs.plan
        member.indices.remove(report.index)
        entry: ResultEntry
        if isinstance(report, reports.BatchPacked) != (self.assignment.phase == "sample"):
            raise RejectionError(f"{type(report).__name__} does not belong to this lease")
        if isinstance(report, reports.RunFinished):
            check_run(report.result)
            entry = CommitEstimateRun(key, format_runs_key(key, plan), report.index, report.result)
            self._run_count += 1
        else:
            entry = self._build_batch_entry(member, plan, report)
            self._measure_batch(member, entry)
        is_random = member.decoder in self.session.info.nondeterministic_decoders
        is_held = self.session.is_worker or (self._needs_audit and not is_random)
        entry = replace(
            entry,
            discard_count=member.discard_count,
            credential_hash=self._credential_hash,
            # Only an audit shows that a plug-in is not random without declaring it.
            is_reproducible=is_held or not member.has_plugin,
        )
        if not (is_held or self.assignment.is_audit):
            self._pending_count += 1
            self._services.committer.add_result(entry, self._handle_commit)
            return
        fingerprint = compute_result_fingerprint(report.result, member.has_plugin)
        member.fingerprints[report.index] = fingerprint
        member.reported_at = self.session.reported_at
        if not self.assignment.is_audit:
            state, entries = self._services.host.state, member.entries
            if entries and (merged := merge_entries(state, entries[-1], entry)):
                entries[-1] = merged
            else:
                entries.append(entry)
            member.counts[report.index] = _get_counts(report.result)
            self._unaudited_members[key] = member
        elif not member.indices:
            lease_id, count = self.assignment.lease_id, member.discard_count
            self.session.queue_event(AuditFinished(lease_id, key, count, member.fingerprints))

    def _build_batch_entry(
        self, member: _Member, plan: Plan, report: reports.BatchPacked
    ) -> CommitBatches:
        """An audit's batch is only compared, so it needs no check."""
        services, key = self._services, report.key
        entry = CommitBatches(
            key, plan.program_digest, BatchSums.from_packed(report.index, report.result)
        )
        if self.assignment.is_audit:
            return entry
        check_batch(plan, report.result, services.get_list_lengths(key))
        require_valid_batches(services.host.state, entry)
        if member.is_shared is None:  # A shared batch between two others would split their sums.
            size = estimate_result_bytes(entry) * len(self.assignment.indices)
            member.is_shared = services.committer.take_shared_bytes(size)
        return replace(entry, is_shared=member.is_shared)

    def _hold_results(self) -> None:
        """All members go at once, so that their windows are equal and can share an audit."""
        members, self._unaudited_members = self._unaudited_members, {}
        for key, member in members.items():
            event = self._describe_hold(key, member.fingerprints, member.discard_count)
            event = replace(event, reported_at=member.reported_at, counts=member.counts)
            self._services.held_results.add_hold(event, member.entries)

    def _describe_hold(
        self, key: ConfigurationKey, fingerprints: dict[int, Fingerprint], discard_count: int = 0
    ) -> ResultsHeld:
        session, assignment = self.session, self.assignment
        return ResultsHeld(
            (assignment.lease_id, key),
            session.identity,
            assignment.phase,
            discard_count,
            fingerprints,
            bool(session.credential and session.credential.audits_all),
            elapsed_s=time.monotonic() - self._started_at,
        )

    def _handle_commit(self, key: ConfigurationKey, rejection: str | None) -> None:
        if rejection:
            self._report_failure(key, f"the ledger rejected a result: {rejection}")
        self._end_pending()

    def _measure_batch(self, member: _Member, entry: CommitBatches) -> None:
        get_cost = entry.sums.totals.costs.get
        member.shot_count += entry.sums.totals.shot_count
        member.link_ns += get_cost("link_cpu_ns", 0) * len(self.assignment.keys)
        member.other_ns += get_cost("qpu_cpu_ns", 0) + get_cost("decoder_cpu_ns", 0)
        if not member.indices:
            scale, total_ns = 1e-9 / member.shot_count, member.link_ns + member.other_ns
            size = estimate_result_bytes(entry)
            self._costs.append(ShotCost(entry.key, scale * total_ns, scale * member.link_ns, size))

    async def _inspect_plan(self, inspect: Callable[[Plan], _Result], plan: Plan) -> _Result:
        """Only a large plan gets a thread. Threads that hold the GIL delay every system call."""
        if len(plan.summary_json) + get_frame_bytes(plan) / 100 > _MAX_INLINE_PLAN_BYTES:
            return await asyncio.to_thread(inspect, plan)
        return await self._services.slices.run(partial(inspect, plan))

    async def _handle_plan(self, source: Source, plan: Plan) -> None:
        """An audit's plan is only compared, so it needs no further check."""
        if self.session.is_worker and not self.assignment.is_audit:
            await self._inspect_plan(check_worker_plan, plan)
        if self._plan_source:
            plan = _copy_alternatives(plan, self._plan_source)
        if not (self._needs_audit or self.assignment.is_audit):
            await self._commit_plan(source, plan, is_self_audited=False)
            return
        fingerprints = {PLAN_INDEX: await self._inspect_plan(compute_plan_fingerprint, plan)}
        if self.assignment.is_audit:
            lease_id = self.assignment.lease_id
            self.session.queue_event(AuditFinished(lease_id, source.key, 0, fingerprints))
        elif release := await self._wait_for_audit(source.key, fingerprints):
            await self._commit_plan(source, plan, release.is_self_audited)

    async def _wait_for_audit(
        self, key: ConfigurationKey, fingerprints: dict[int, Fingerprint]
    ) -> Release | None:
        """Return None if the plan is discarded."""
        is_current = self.assignment.lease_id in self.session.leases
        if not (is_current and self._services.track_key(self.session.session_id, key, "sample")):
            return None
        decision = asyncio.Future[Release | None]()
        event = self._describe_hold(key, fingerprints)
        self._services.held_results.add_hold(event, [], decision.set_result)
        return await asyncio.shield(decision)

    async def _commit_plan(self, source: Source, plan: Plan, is_self_audited: bool) -> None:
        version = self._get_decoder_version(source.key)
        plan = replace(plan, input_digest=None, reuse_key=None, decoder_version=version)
        plan = replace(plan, is_model_portable=has_portable_model(plan))
        plan = add_reuse_keys(plan, source.configuration_json)
        plan = renew_reuse_key(self._services.host.state, plan)
        entry = CommitPlan(source.key, plan, is_self_audited, self._credential_hash)
        fetch_model = partial(self._fetch_model, source.key, plan.decoder_digest or "")
        outcome = await self._services.committer.commit_plan(
            entry, fetch_model, self.assignment.is_urgent
        )
        if outcome.reason and source.key in self._services.host.state.active_statuses:
            self._report_failure(source.key, f"the ledger rejected a result: {outcome.reason}")

    def _handle_end(self) -> None:
        key = self.assignment.keys[0]
        if self.assignment.kind == "prepare" and self.session.queue_prepared(key):
            self._members.clear()
        for other in self._members:
            self._report_failure(other, "the lease ended without a result", is_transient=True)
        self._is_running, self._members = False, {}
        if self.assignment.is_audit and self.assignment.indices:
            self.session.release_unused_programs(self.assignment)
        self._hold_results()
        if self._run_count and key in self._progress:
            seconds = self._progress[key].cpu_seconds / self._run_count / SHOTS_PER_RUN
            self._costs.append(ShotCost(key, seconds, 0.0))
        self._services.report_lease(self)
        self._end_pending()

    def _report_failure(
        self, key: ConfigurationKey, reason: str, is_transient: bool = False
    ) -> None:
        lease_id = self.assignment.lease_id
        self._queue_failure(
            reports.MemberFailed(lease_id, key, "transient" if is_transient else "failed", reason)
        )

    def _queue_failure(self, failure: reports.MemberFailed) -> None:
        fields = {"executor": self.session.info.name, "configuration": failure.key}
        _logger.warning("a lease is %s: %s", failure.cause, failure.reason, extra=fields)
        self.session.queue_event(failure)
