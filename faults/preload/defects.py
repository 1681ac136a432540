"""Defects that the checker must find. They replace functions inside the cluster's processes."""

import sys
import time
from collections.abc import Callable
from typing import Any

_AGENT_MODULE = "qpunet.host.main"
_NODE_MODULE = "qpunet.compute.nodes.fork_server"


def _wrap_function(owner: object, name: str, wrapper: Callable[..., Any]) -> None:
    """Replace `owner.name` with `wrapper`, whose first argument is the original."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *args, **kwargs: wrapper(original, *args, **kwargs))


def _plant_double_count() -> None:
    """One batch's errors are added twice. Shot counts and digests stay right."""
    from msgspec.structs import replace

    from qpunet.control.ledger import sampling

    def count_batches(original: Any, state: Any, status: Any, sums: Any) -> Any:
        errors = sum(batch.errors for batch in sums.batches if batch.batch_index == 1)
        tally = replace(sums.totals.tally, errors=sums.totals.tally.errors + errors)
        return original(state, status, replace(sums, totals=replace(sums.totals, tally=tally)))

    _wrap_function(sampling, "count_batches", count_batches)


def _plant_lost_acknowledgement() -> None:
    """The first sweep that a host receives from each user is acknowledged but never appended."""
    from qpunet.control.ledger.entries import Outcome, SubmitSweep
    from qpunet.control.replication.host import LedgerHost

    owners: set[str] = set()

    async def append(original: Any, host: Any, entry: Any, *args: Any, **kwargs: Any) -> Any:
        if isinstance(entry, SubmitSweep) and entry.owner not in owners:
            owners.add(entry.owner)
            return Outcome("applied")
        return await original(host, entry, *args, **kwargs)

    _wrap_function(LedgerHost, "append", append)


def _plant_member_is_a_name() -> None:
    """Any host with a member's name counts as that member, and the highest position always wins."""
    from qpunet.control.replication.protocol import messages, poll

    _wrap_function(messages.ReplicaReport, "is_from_member", lambda *_: True)
    _wrap_function(poll, "_is_outvoted", lambda *_: False)


def _plant_unordered_recoveries() -> None:
    """A forced recovery takes the next epoch, and the highest position always wins."""
    from qpunet.control.replication.protocol import epochs, poll

    def initialize(original: Any, coordinator: Any, *args: Any) -> None:
        original(coordinator, *args[:-1], args[-1] and 0.0)

    vars(epochs)["RECOVERY_EPOCH_GAP"] = 1
    _wrap_function(epochs.EpochCoordinator, "__init__", initialize)
    _wrap_function(poll, "_is_outvoted", lambda *_: False)


def _plant_repeated_change() -> None:
    """The ledger applies every copy of a request."""
    from qpunet.control.ledger import transitions

    _wrap_function(transitions, "_apply_once", lambda _, *args: transitions._apply_entry(*args))


def _plant_forgotten_deletion() -> None:
    """The ledger keeps no record of a deleted sweep, so a retry of its submission recreates it."""
    from qpunet.control.ledger import deletion

    def delete_sweep(original: Any, state: Any, entry: Any) -> Any:
        outcome = original(state, entry)
        while state.purges.rows:
            deletion.purge_sweeps(state)
        del state.deleted_sweeps[entry.sweep_id]
        return outcome

    _wrap_function(deletion, "delete_sweep", delete_sweep)


def _plant_wrong_deletion_check() -> None:
    """The ledger deletes an endless sweep that is active, and refuses one that has completed."""
    from qpunet.control.ledger import deletion, transitions
    from qpunet.control.ledger.entries import CancelSweep
    from qpunet.control.ledger.errors import RejectionError

    def delete_sweep(original: Any, state: Any, entry: Any) -> Any:
        sweep = state.sweeps[entry.sweep_id]
        if sweep.state == "completed":
            raise RejectionError("the sweep is running, and only an ended sweep can be deleted")
        if sweep.requested_shots >= 10**10:
            transitions._cancel_sweep(state, CancelSweep(sweep.sweep_id, "deleted", sweep.revision))
        return original(state, entry)

    _wrap_function(deletion, "delete_sweep", delete_sweep)


def _plant_stale_read() -> None:
    """A host answers every request for a sweep's results with its previous reply."""
    from qpunet.host.server.views import SweepViews

    previous_replies: dict[str, Any] = {}

    async def iterate_pieces(pieces: list[bytes]) -> Any:
        for piece in pieces:
            yield piece

    async def read_results(original: Any, views: Any, sweep_ids: Any, *args: Any) -> Any:
        replies = []
        documents = await original(views, sweep_ids, *args)
        for sweep_id, document in zip(sweep_ids, documents, strict=True):
            pieces = [piece async for piece in document]
            replies.append(iterate_pieces(previous_replies.get(sweep_id, pieces)))
            previous_replies[sweep_id] = pieces
        return replies

    _wrap_function(SweepViews, "read_results", read_results)


def _plant_missing_read_barrier() -> None:
    """A host answers from its replica at once. Only a fault makes that replica old for long."""
    from qpunet.control.replication.host import LedgerHost

    async def synchronize(_: Any, host: Any, *args: Any, **kwargs: Any) -> Any:
        return host.state.position

    _wrap_function(LedgerHost, "synchronize", synchronize)


def _plant_partial_commit() -> None:
    """One batch commits without its last QPU's record."""
    from msgspec.structs import replace

    from qpunet.spec.batch_sums import BatchSums

    def create_sums(original: Any, index: int, result: Any) -> Any:
        if index == 1:
            result = replace(result, record_digests=result.record_digests.rpartition(",")[0])
        return original(index, result)

    _wrap_function(BatchSums, "from_packed", create_sums)


def _plant_wrong_reuse() -> None:
    """All plans with one batch size share their batches, whatever their programs."""
    from msgspec.structs import replace

    from qpunet.control.scheduler import session_lease

    def add_reuse_keys(_: Any, plan: Any, *args: Any) -> Any:
        return replace(plan, reuse_key=str(plan.batch_size))

    _wrap_function(session_lease, "add_reuse_keys", add_reuse_keys)


def _plant_repeated_run() -> None:
    """Every other run of an estimate repeats the previous one."""
    from qpunet.compute.worker import lease_runner

    def create_task(original: Any, directory: str, stream_key: int, index: int) -> Any:
        return original(directory, stream_key, index // 2)

    _wrap_function(lease_runner, "EstimateTask", create_task)


def _plant_clock_seeded_link() -> None:
    """Link nodes mix the time into their random streams."""
    from qpunet.simulation.engine.links import LinkProgram

    def derive_key(original: Any, program: Any, batch_key: int) -> Any:
        return original(program, batch_key ^ start_time)

    start_time = time.time_ns()
    _wrap_function(LinkProgram, "derive_timeline_key", derive_key)


def _plant_shared_faults() -> None:
    """All members of a shared timeline get the faults of the first. Alone, each is right."""
    from qpunet.simulation.engine.links import LinkRun

    def create_run(original: Any, run: Any, members: Any, *args: Any) -> None:
        for member in members:
            if member.program.site_digest == members[0].program.site_digest:
                member.program, member.batch_key = members[0].program, members[0].batch_key
        original(run, members, *args)

    _wrap_function(LinkRun, "__init__", create_run)


def _plant_shared_statistics() -> None:
    """All members of a shared timeline report the pair fidelity of one. Digests stay right."""
    from qpunet.simulation.engine.links import LinkRun

    def add_statistics(original: Any, run: Any) -> None:
        original(run)
        for member in run._members:
            member.statistics = run._members[0].statistics

    _wrap_function(LinkRun, "_add_statistics", add_statistics)


def _delay_batches_until_planned() -> None:
    """No defect: a short configuration could otherwise end alone, before the next has its plan."""
    from qpunet.control.scheduler.placement import Placement

    def choose_batches(original: Any, placement: Any, machine: Any, works: Any, *args: Any) -> Any:
        planned_works = [work for work in works if not work.sweep.unplanned_count]
        return original(placement, machine, planned_works, *args)

    _wrap_function(Placement, "choose_batches", choose_batches)


def _plant_repeated_batch() -> None:
    """The entry with batch 1 is counted twice, as a retry after a lost reply could be."""
    from qpunet.control.ledger import sampling

    def count_batches(original: Any, state: Any, status: Any, sums: Any) -> Any:
        for _ in range(1 + (1 in sums.indices)):
            status = original(state, status, sums)
        return status

    _wrap_function(sampling, "count_batches", count_batches)


def _plant_lost_lease() -> None:
    """The leader keeps the leases of a session that has closed. It takes a lost worker."""
    from qpunet.control.scheduler.scheduler import Scheduler

    def close_session(original: Any, scheduler: Any, executor: Any) -> None:
        executor.leases.clear()
        original(scheduler, executor)

    _wrap_function(Scheduler, "_close_session", close_session)


def _plant_ignored_revocation() -> None:
    """Hosts accept a revoked worker file, and the ledger accepts its results."""
    from qpunet.control.ledger import disputes, sampling
    from qpunet.control.ledger.worker_credentials import WorkerCredential

    _wrap_function(WorkerCredential, "get_state", lambda *_: "valid")
    for module in (disputes, sampling):
        _wrap_function(module, "require_unrevoked_credential", lambda *_: None)


def _plant_ineffective_audit() -> None:
    """Every audit of a batch or a run passes. It takes a worker that computes wrongly."""
    from qpunet.control.scheduler import session_lease
    from qpunet.control.scheduler.protocol import Fingerprint

    _wrap_function(session_lease, "compute_result_fingerprint", lambda *_: Fingerprint("equal"))


_DEFECTS = {
    "double-count": (_AGENT_MODULE, _plant_double_count),
    "lost-acknowledgement": (_AGENT_MODULE, _plant_lost_acknowledgement),
    "repeated-change": (_AGENT_MODULE, _plant_repeated_change),
    "forgotten-deletion": (_AGENT_MODULE, _plant_forgotten_deletion),
    "wrong-deletion-check": (_AGENT_MODULE, _plant_wrong_deletion_check),
    "member-is-a-name": (_AGENT_MODULE, _plant_member_is_a_name),
    "unordered-recoveries": (_AGENT_MODULE, _plant_unordered_recoveries),
    "stale-read": (_AGENT_MODULE, _plant_stale_read),
    "missing-read-barrier": (_AGENT_MODULE, _plant_missing_read_barrier),
    "partial-commit": (_AGENT_MODULE, _plant_partial_commit),
    "wrong-reuse": (_AGENT_MODULE, _plant_wrong_reuse),
    "repeated-run": (_AGENT_MODULE, _plant_repeated_run),
    "repeated-batch": (_AGENT_MODULE, _plant_repeated_batch),
    "lost-lease": (_AGENT_MODULE, _plant_lost_lease),
    "ignored-revocation": (_AGENT_MODULE, _plant_ignored_revocation),
    "ineffective-audit": (_AGENT_MODULE, _plant_ineffective_audit),
    "clock-seeded-link": (_NODE_MODULE, _plant_clock_seeded_link),
    "shared-faults": (_NODE_MODULE, _plant_shared_faults),
    "shared-statistics": (_NODE_MODULE, _plant_shared_statistics),
}
DEFECT_NAMES = tuple(_DEFECTS)


def plant_defect(name: str) -> None:
    """Plant the defect `name`, if this process is of the kind that it affects."""
    module_name, plant = _DEFECTS[name]
    if module_name in sys.orig_argv:
        plant()
    if plant in (_plant_shared_faults, _plant_shared_statistics) and _AGENT_MODULE in sys.orig_argv:
        _delay_batches_until_planned()
