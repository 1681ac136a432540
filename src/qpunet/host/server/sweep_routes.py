"""Routes that submit, rerun, read, estimate and cancel sweeps."""

import asyncio
import contextlib
import math
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from datetime import UTC
from typing import Annotated, cast, get_args

import msgspec
from fastapi import APIRouter, Depends, HTTPException, Path, Query, Request, Response, status
from msgspec.structs import replace
from pydantic import Field, StrictInt

from qpunet.control.ledger.entries import CancelSweep, RequestEstimates, SetPriority, SubmitSweep
from qpunet.control.ledger.errors import RejectionError
from qpunet.control.ledger.estimates import can_estimate
from qpunet.control.ledger.model import (
    ConfigurationKey,
    ConfigurationState,
    ConfigurationStatus,
    StoredSweep,
    User,
)
from qpunet.control.ledger.state import LedgerState, format_row_key
from qpunet.control.ledger.submissions import check_queue_limit
from qpunet.control.ledger.sweep_catalog import SweepFilter
from qpunet.control.ledger.upgrades import describe_other_engine, has_other_engine
from qpunet.control.replication.host import LedgerHost
from qpunet.host import replay
from qpunet.host.agent import Agent
from qpunet.host.server import models
from qpunet.host.server.admission import suspend_request
from qpunet.host.server.bodies import (
    JsonResponse,
    OpenFileResponse,
    describe_body,
    encode_document,
    read_body,
    stream_json,
)
from qpunet.host.server.changes import (
    ChangesDependency,
    IdempotencyHeader,
    require_valid_caller,
)
from qpunet.host.server.context import AgentDependency, CurrentUser, ViewsDependency, require_user
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.outdated_sweeps import is_outdated
from qpunet.host.server.request_tasks import MAX_INLINE_BYTES, RequestTasks
from qpunet.host.server.snapshots import has_plan_changed, read_row, require_same_replica
from qpunet.host.server.stored_entries import is_stored, rebuild_entry
from qpunet.host.server.submissions import parse_submission
from qpunet.host.subprocess_tasks import ParsedSubmission, ParseTask
from qpunet.operations.client_file import CREATED_HEADER, OUTDATED_HEADER
from qpunet.spec.aliases import SampleKind
from qpunet.spec.configuration import EstimateOptions
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.estimates import needs_estimate
from qpunet.spec.states import ACTIVE_STATES
from qpunet.spec.submission import MAX_SUBMISSION_BYTES, Submission, Tag
from qpunet.spec.units import parse_past_time
from qpunet.spec.validation import format_value, match_choice, parse_json
from qpunet.support.errors import InvalidInputError, SweepDeletedError

MAX_QUEUED_PER_USER = 50_000
_BYTES_PER_OBJECT = 100
"""Defaults make a JSON object of a body about this long, however few keys it has."""

_MAX_CONCURRENT_BODY_BYTES = 64 << 10
"""Larger submissions take turns, because every host applies them on its event loop."""

_ESTIMATES_PER_ENTRY = 500
"""Applying more at once would delay heartbeats."""

_MAX_ESTIMATE_REQUEST_BYTES = 64 << 10
"""Enough for every index of the largest sweep."""

_MAX_OPTIONS_BYTES = 4 << 10
_MAX_WAIT_S = 60
_APPEND_BYTES_PER_SECOND = 2 << 20
"""The slowest replication of a submission for which the host waits beyond `_APPEND_TIMEOUT_S`."""

_APPEND_TIMEOUT_S, _TIMEOUT_PER_CONFIGURATION_S = 10, 0.005
"""A large sweep waits for the turns of smaller ones on the leader."""

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


async def get_sweep(agent: AgentDependency, sweep_id: str) -> StoredSweep:
    if (sweep := agent.host.state.get_sweep(sweep_id)) is None:
        agent.host.state.sweeps.require_not_deleted(sweep_id)
        raise HTTPException(status.HTTP_404_NOT_FOUND, f"no sweep has ID {format_value(sweep_id)}")
    return sweep


async def _read_sweep(
    request: Request, agent: AgentDependency, sweep_id: str
) -> AsyncIterator[StoredSweep]:
    """A deletion during the request may have removed some of the rows that it has read."""
    try:
        yield await get_sweep(agent, sweep_id)
    except Exception:
        agent.host.state.sweeps.require_not_deleted(sweep_id)
        raise
    if request.method == "GET":
        agent.host.state.sweeps.require_not_deleted(sweep_id)


SweepDependency = Annotated[StoredSweep, Depends(_read_sweep, scope="function")]


async def _get_configuration(
    agent: AgentDependency, sweep: SweepDependency, index: Annotated[int, Path(ge=0)]
) -> ConfigurationStatus:
    if (found := agent.host.state.get_status(ConfigurationKey(sweep.sweep_id, index))) is None:
        raise HTTPException(
            status.HTTP_404_NOT_FOUND,
            f"index is {index}, but sweep {sweep.sweep_id} has indices 0 to "
            f"{sweep.configuration_count - 1}",
        )
    return found


_Configuration = Annotated[ConfigurationStatus, Depends(_get_configuration)]


def require_owner(user: User, sweep: StoredSweep, action: str) -> None:
    if sweep.owner != user.name and not user.is_administrator:
        raise HTTPException(
            status.HTTP_403_FORBIDDEN,
            f"only {sweep.owner} or an administrator can {action} sweep {sweep.sweep_id}",
        )


@contextlib.asynccontextmanager
async def _hold_submission_slot(request: Request, user: User) -> AsyncIterator[None]:
    """A user has one of the host's slots at most."""
    state = request.app.state
    async with state.submission_locks.setdefault(user.name, asyncio.Lock()), state.submission_slots:
        yield


@contextlib.asynccontextmanager
async def read_submission(request: Request, user: User) -> AsyncIterator[ParsedSubmission]:
    """Yield the request's body. A large one holds a slot during the block."""
    task = ParseTask(await read_body(request, MAX_SUBMISSION_BYTES), user.name)
    size_bytes = max(len(task.body), _BYTES_PER_OBJECT * task.body.count(b"{", 0, MAX_INLINE_BYTES))
    is_large = size_bytes > _MAX_CONCURRENT_BODY_BYTES
    async with _hold_submission_slot(request, user) if is_large else contextlib.nullcontext():
        tasks: RequestTasks = request.app.state.tasks
        parsed = await tasks.run_task(parse_submission, task, ParsedSubmission, size_bytes)
        del task
        yield parsed


async def _append_sweep(
    request: Request,
    agent: Agent,
    user: User,
    response: Response,
    entry: SubmitSweep,
    header_key: str,
    blobs: Sequence[memoryview] = (),
) -> models.SubmitReply:
    entry = replace(
        entry,
        idempotency_key=entry.idempotency_key or header_key or secrets.token_hex(16),
        max_queued_count=MAX_QUEUED_PER_USER,
        caller_token_hash=user.token_hash,
    )
    state = agent.host.state
    state.sweeps.require_not_deleted(entry.sweep_id)
    if await is_stored(request.app.state.tasks, state, entry):
        if await is_outdated(state, state.sweeps[entry.sweep_id]):
            response.headers[OUTDATED_HEADER] = "1"
        return models.SubmitReply(sweep_id=entry.sweep_id)
    if state.get_sweep(entry.sweep_id) is None:
        try:
            check_queue_limit(state, entry)  # Before every host stores the sweep's files.
        except RejectionError as error:
            raise HTTPException(status.HTTP_409_CONFLICT, str(error)) from None
    timeout = _APPEND_TIMEOUT_S + sum(map(len, blobs)) / _APPEND_BYTES_PER_SECOND
    timeout += _TIMEOUT_PER_CONFIGURATION_S * len(entry.configurations)
    buffers = cast(Sequence[bytes], blobs)  # The ledger only hashes and compresses them.
    outcome = require_valid_caller(await agent.host.append(entry, buffers, timeout=timeout))
    if outcome.status == "rejected":
        agent.host.state.sweeps.require_not_deleted(entry.sweep_id)
        raise HTTPException(status.HTTP_409_CONFLICT, outcome.reason)
    response.headers[CREATED_HEADER] = "1"
    return models.SubmitReply(sweep_id=entry.sweep_id)


@router.post("", status_code=status.HTTP_201_CREATED, openapi_extra=describe_body(Submission))
async def submit_sweep(
    request: Request,
    response: Response,
    agent: AgentDependency,
    user: CurrentUser,
    header_key: IdempotencyHeader = "",
) -> models.SubmitReply:
    """Add a sweep, and reply once it is durable. A repeated `idempotency_key` adds nothing."""
    async with read_submission(request, user) as parsed:
        return await _append_sweep(
            request, agent, user, response, parsed.entry, header_key, parsed.blobs
        )


async def _read_requested_precisions(state: LedgerState, sweep: StoredSweep) -> dict[int, float]:
    """Return, by index, the precisions of the estimates requested after the submission."""
    precisions = {}
    async for index in iterate_cooperatively(range(sweep.configuration_count)):
        key = ConfigurationKey(sweep.sweep_id, index)
        estimate, spec = state.get_estimate(key), state.specs[format_row_key(key)]
        if estimate and estimate.precision != spec.estimate_precision:
            precisions[index] = estimate.precision
    return precisions


@router.post(
    "/{sweep_id}/rerun",
    status_code=status.HTTP_201_CREATED,
    openapi_extra=describe_body(models.RerunOptions, is_required=False),
)
async def rerun_sweep(
    request: Request,
    response: Response,
    agent: AgentDependency,
    user: CurrentUser,
    sweep_id: str,
    header_key: IdempotencyHeader = "",
) -> models.SubmitReply:
    """Submit the stored configurations, files and estimates as a new sweep of the caller."""
    options = parse_json(models.RerunOptions, await read_body(request, _MAX_OPTIONS_BYTES) or b"{}")
    key = options.idempotency_key or header_key
    read_source = contextlib.asynccontextmanager(_read_sweep)(request, agent, sweep_id)
    try:
        async with read_source as sweep, _hold_submission_slot(request, user):
            entry = await rebuild_entry(request.app.state.tasks, agent.host.state, sweep)
            precisions = await _read_requested_precisions(agent.host.state, sweep)
            agent.host.state.sweeps.require_not_deleted(sweep_id)
            entry = replace(entry, requested_precisions=precisions, source_id=sweep_id)
            entry = replace(entry, owner=user.name, idempotency_key=key)
            return await _append_sweep(request, agent, user, response, entry, header_key)
    except SweepDeletedError:
        rerun = agent.host.state.get_sweep(SubmitSweep(user.name, key, "", []).sweep_id)
        if rerun is None or rerun.source_id != sweep_id:
            raise
        return models.SubmitReply(sweep_id=rerun.sweep_id)  # An earlier attempt has created it.


def _parse_states(spellings: Sequence[str] | None) -> list[str]:
    choices, states = get_args(ConfigurationState), []
    for spelling in spellings or choices:
        try:
            states.append(match_choice(spelling, choices))
        except ValueError as error:
            raise InvalidInputError(f"state = {format_value(spelling)}: {error}") from None
    return states


@router.get("", response_model=models.SweepList)
async def list_sweeps(
    agent: AgentDependency,
    views: ViewsDependency,
    user: str = "",
    limit: Annotated[int, Query(ge=1)] = 1000,
    active: bool = False,
    search: str = "",
    offset: Annotated[int, Query(ge=0)] = 0,
    tag: Annotated[list[Tag] | None, Query(max_length=32)] = None,
    name: str = "",
    state: Annotated[list[str] | None, Query()] = None,
    since: str = "",
) -> Response:
    """List `limit` sweeps that match every filter, newest first, after the first `offset`.

    `active` omits ended sweeps. `name` is a part of the name, and `search` of the name or the ID.
    A sweep must have every `tag`, and any `state`. `since` is a time in ISO 8601 (by default UTC),
    a Unix time, or a duration such as `7d`. Letter case is ignored.
    """
    sweeps = agent.host.state.sweeps
    owners = [owner for owner in sweeps.catalog.owners if owner.casefold() == user.casefold()]
    query = SweepFilter(
        owners=([user] if user in owners else owners) if user else None,
        states=[s for s in _parse_states(state) if s in ACTIVE_STATES or not active],
        tags=tag or (),
        name=name,
        search=search,
        since=parse_past_time("since", since, UTC) if since else -math.inf,
    )
    return await stream_json(
        encode_document({}, "sweeps", views.iterate_summaries(query, offset, limit))
    )


@router.get("/{sweep_id}", response_model=models.SweepResults)
async def get_results(
    views: ViewsDependency, sweep: SweepDependency, detail: bool = True
) -> Response:
    """Return the committed results. Without `detail` they omit the figures per QPU and link."""
    [document] = await views.read_results([sweep.sweep_id], detail)
    return await stream_json(document)


@router.get("/{sweep_id}/progress", response_model=models.SweepProgress)
async def get_progress(
    request: Request,
    agent: AgentDependency,
    views: ViewsDependency,
    sweep: SweepDependency,
    revision: str = "",
    wait: Annotated[float, Query(ge=0, le=_MAX_WAIT_S)] = 0,
) -> Response:
    """Return the progress, after waiting up to `wait` seconds for it to differ from `revision`."""
    if wait and sweep.state == "superseded" and revision == str(sweep.revision):
        # A client that does not know this final state would poll for ever.
        raise HTTPException(
            status.HTTP_409_CONFLICT,
            f"sweep {sweep.sweep_id} has ended as superseded, and continues as sweep "
            f"{' and '.join(sweep.successor_ids)}; upgrade the client",
        )
    if revision:
        async with suspend_request(request):
            await views.wait_for_change(sweep.sweep_id, revision, wait)
        await agent.host.synchronize()
    return JsonResponse(await views.build_progress(sweep.sweep_id))


@router.post("/{sweep_id}/cancel", response_model=models.SweepSummary)
async def cancel_sweep(
    agent: AgentDependency,
    views: ViewsDependency,
    user: CurrentUser,
    sweep: SweepDependency,
    changes: ChangesDependency,
) -> Response:
    """Cancel the unfinished work of a sweep and its successors. Committed results stay readable."""
    require_owner(user, sweep, "cancel")
    # Even for an ended sweep, so that the ledger recognizes a delayed copy of the request.
    await changes.append(CancelSweep(sweep.sweep_id, f"cancelled by {user.name}", sweep.revision))
    return JsonResponse(views.summarize_sweep(agent.host.state.sweeps[sweep.sweep_id]))


@router.post(
    "/{sweep_id}/prioritize",
    response_model=models.SweepSummary,
    openapi_extra=describe_body(models.PriorityRequest),
)
async def prioritize_sweep(
    request: Request,
    agent: AgentDependency,
    views: ViewsDependency,
    user: CurrentUser,
    sweep: SweepDependency,
    changes: ChangesDependency,
) -> Response:
    """Reorder a sweep and its successors among their owner's. No other user's share changes."""
    options = parse_json(models.PriorityRequest, await read_body(request, _MAX_OPTIONS_BYTES))
    require_owner(user, sweep, "prioritize")
    await changes.append(SetPriority(sweep.sweep_id, options.priority), options.priority)
    await views.refresh_forecasts([sweep.sweep_id])
    return JsonResponse(views.summarize_sweep(agent.host.state.sweeps[sweep.sweep_id]))


class EstimateRequest(EstimateOptions):
    """With `indices`, only those configurations are considered."""

    indices: Annotated[list[StrictInt], Field(fail_fast=True)] | None = None


def _find_latest_status(state: LedgerState, key: ConfigurationKey) -> ConfigurationStatus:
    """Return the status of the last stored successor of `key`, or its own if it has none."""
    found = state.get_existing_status(key)
    successor = found.successor
    return (
        _find_latest_status(state, successor)
        if successor and state.get_status(successor)
        else found
    )


@router.post(
    "/{sweep_id}/estimate",
    response_model=models.EstimateReply,
    openapi_extra=describe_body(EstimateRequest),
)
async def request_estimates(
    request: Request,
    agent: AgentDependency,
    views: ViewsDependency,
    user: CurrentUser,
    sweep: SweepDependency,
    changes: ChangesDependency,
) -> Response:
    """Add an estimate to each configuration whose final sampled interval exceeds `precision`.

    The estimate of an `[estimate]` table is continued whatever that interval. The successor of a
    superseded configuration gets the estimate in its place.
    """
    body = await read_body(request, _MAX_ESTIMATE_REQUEST_BYTES)
    options = parse_json(EstimateRequest, body or b"{}")
    require_owner(user, sweep, "estimate")
    precision, count = options.precision, sweep.configuration_count
    if invalid := [index for index in options.indices or () if not 0 <= index < count]:
        raise InvalidInputError(f"indices has {invalid[0]}: expected 0 to {count - 1}")
    candidates = range(count) if options.indices is None else sorted(set(options.indices))
    state, indices, other_plan = agent.host.state, [], None
    parts = defaultdict[tuple[str, int], list[int]](list)
    revisions: dict[str, int] = {sweep.sweep_id: sweep.revision}
    async for index in iterate_cooperatively(candidates):
        found = _find_latest_status(state, ConfigurationKey(sweep.sweep_id, index))
        key, tally = found.key, state.get_packed_totals(found.key).tally
        is_wide = needs_estimate(tally.errors, tally.shot_count - tally.discards, precision)
        estimate = state.get_estimate(key)
        is_needed = is_wide or (estimate is not None and not estimate.is_conditional)
        if can_estimate(found) and (found.is_active or is_needed):
            if has_other_engine(state, key, ENGINE_VERSION):
                other_plan = state.get_stored_plan(key)
            else:
                indices.append(index)
                parts[key.sweep_id, index // _ESTIMATES_PER_ENTRY].append(key.configuration_index)
                revisions.setdefault(key.sweep_id, state.sweeps[key.sweep_id].revision)
    if other_plan and not indices:
        reason = describe_other_engine(sweep.sweep_id, other_plan.engine_version, ENGINE_VERSION)
        raise HTTPException(status.HTTP_409_CONFLICT, reason)
    for (sweep_id, part_index), part in parts.items():
        entry = RequestEstimates(sweep_id, part, precision, revisions[sweep_id])
        await changes.append(entry, precision, sweep_id, part_index, *options.indices or ())
    await views.refresh_forecasts([sweep.sweep_id])
    summary = views.summarize_sweep(agent.host.state.sweeps[sweep.sweep_id])
    return JsonResponse(summary | {"estimate_indices": indices})


@router.get("/{sweep_id}/configurations/{index}", response_model=dict[str, object])
async def get_result(views: ViewsDependency, configuration: _Configuration) -> Response:
    """Return one configuration's detailed result."""
    return Response(await views.build_result(configuration.key), media_type="application/json")


@router.get("/{sweep_id}/configurations/{index}/plan-file", response_model=dict[str, object])
async def export_plan(
    request: Request,
    agent: AgentDependency,
    user: CurrentUser,
    configuration: _Configuration,
    resolve_policy: bool = False,
) -> Response:
    """Return the committed plan as a file that `plan.file` can name.

    With `resolve_policy`, it lists the order of all pairs and every timer.
    """
    key = configuration.key
    if (plan := agent.host.state.get_plan(key)) is None:
        raise HTTPException(
            status.HTTP_404_NOT_FOUND, f"configuration {key.configuration_index} has no plan"
        )
    if resolve_policy and plan.engine_version != ENGINE_VERSION:
        raise HTTPException(
            status.HTTP_409_CONFLICT,
            f"resolve_policy needs a plan of engine {ENGINE_VERSION}, but configuration "
            f"{key.configuration_index} ran on engine {plan.engine_version}",
        )
    async with request.app.state.replay_slots.hold_slot(user.name):
        export = await replay.export_plan(agent, key, plan, resolve_policy=resolve_policy)
    return Response(export.content, media_type="application/json")


async def _iterate_batch_pages(
    host: LedgerHost, configuration: ConfigurationStatus
) -> AsyncIterator[bytes]:
    """Yield the encoded batches that `configuration` counts, a page at a time."""
    state, key, is_prefix = host.state, configuration.key, configuration.max_errors is not None
    async for page_index in iterate_cooperatively(configuration.list_digest_pages()):
        require_same_replica(host, state)
        state.sweeps.require_not_deleted(key.sweep_id)
        rows = [
            {"batch": batch, "shot_count": configuration.get_shot_count(batch), "digest": digest}
            for batch, digest in state.digest_pages.list_digests(format_row_key(key), page_index)
            if batch < configuration.prefix_length
            or (not is_prefix and configuration.has_batch(batch))
        ]
        if rows:
            yield msgspec.json.encode(rows)[1:-1]


@router.get("/{sweep_id}/configurations/{index}/batches", response_model=models.BatchList)
async def list_batches(agent: AgentDependency, configuration: _Configuration) -> Response:
    """List the committed batches with their shot digests."""
    pages = _iterate_batch_pages(agent.host, configuration)
    fields = {"batch_size": configuration.batch_size}
    response = await stream_json(encode_document(fields, "batches", pages))
    if has_plan_changed(agent.host.state, configuration):  # It had no batch, so that was all.
        return await list_batches(agent, read_row(agent.host.state, configuration.key).status)
    return response


@router.get(
    "/{sweep_id}/configurations/{index}/batches/{batch}/samples",
    response_class=Response,
    responses={200: {"content": {"application/octet-stream": {}}}},
)
async def get_samples(
    request: Request,
    agent: AgentDependency,
    user: CurrentUser,
    configuration: _Configuration,
    batch: Annotated[int, Path(ge=0)],
    kind: SampleKind,
) -> Response:
    """Replay a committed batch, check its digest, and return its shots in Stim's `b8` format."""
    key = configuration.key
    if agent.host.state.get_batch_digest(key, batch) is None:
        raise HTTPException(
            status.HTTP_404_NOT_FOUND,
            f"batch {batch} of configuration {key.configuration_index} is not committed",
        )
    async with request.app.state.replay_slots.hold_slot(user.name):
        file, bit_count = await replay.replay_batch(agent, key, batch, kind)
    headers = {
        "Qpunet-Bit-Count": str(bit_count),
        "Qpunet-Shot-Count": str(configuration.get_shot_count(batch)),
    }
    return OpenFileResponse(file, headers)
