"""Routes that describe the cluster: status, health and metrics."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict

import msgspec
import prometheus_client
from fastapi import APIRouter, Request, Response, status

from qpunet.control.replication.protocol.messages import LIST_CONTACTS, Contact
from qpunet.control.replication.protocol.readiness import ReadinessIssue, is_serving
from qpunet.control.scheduler.status import SchedulerStatus
from qpunet.host.agent import Agent, AgentStatus
from qpunet.host.process_history import MAX_EVENT_COUNT
from qpunet.host.server import models
from qpunet.host.server.bodies import JsonResponse
from qpunet.host.server.context import AgentDependency, ViewsDependency, require_status_access
from qpunet.host.worker_endpoint import WorkerStatus
from qpunet.operations.machine import DataDirectory
from qpunet.support.errors import UnavailableError

_SHARES_TIMEOUT_S = 1.0
"""A busy leader takes longer than reads of results wait for it."""

_REMOVAL_ADVICE_DELAY_S = 30.0

router = APIRouter(tags=["cluster"])


def _describe_failure(agent: Agent, name: str) -> str | None:
    """Return why the agent of a host of this machine has just failed, if it has."""
    cause = DataDirectory(agent.identity.data_directory).read_failure(name)
    return cause and f"it restarts after a failure: {cause}"


def _describe_issue(agent: Agent, name: str, issue: ReadinessIssue | None) -> str | None:
    return (_describe_failure(agent, name) or issue.reason) if issue else None


async def _summarize_silent_hosts(
    agent: Agent, names: set[str], started_at: float
) -> dict[str, models.HostSummary]:
    """One missed call proves little, so ask the leader, whose heartbeats reach every host."""
    contacts: dict[str, Contact] = {}
    if names:
        with contextlib.suppress(UnavailableError):
            contacts = await agent.host.call_leader(LIST_CONTACTS, None, _SHARES_TIMEOUT_S)
    summaries = {}
    for name in names:
        contact, failure = contacts.get(name, Contact(0.0, None)), _describe_failure(agent, name)
        state, reason = "unreachable", failure or "it does not answer"
        if contact.admission and contact.silence_s < time.monotonic() - started_at:
            state = "running" if contact.admission == "admitted" else "starting"
            reason = "it answers the leader, but its list of processes did not arrive in time"
        elif failure or contact.silence_s > _REMOVAL_ADVICE_DELAY_S:
            reason += f"; if it is lost for good, run `qpunet cluster leave --host {name}`"
        summaries[name] = models.HostSummary(
            host=name, state=state, is_leader=name == agent.host.leader_name, reason=reason
        )
    return summaries


def _summarize_host(agent: Agent, name: str, found: AgentStatus) -> models.HostSummary:
    is_leader = name == agent.host.leader_name
    member = agent.host.state.members.get(name)
    if not is_serving(found.issue) or member is None or not member.is_voter:
        state = "starting"
    elif member.is_draining:
        state = "draining"
    else:
        state = "degraded" if found.issue else "running"
    return models.HostSummary(
        host=name,
        state=state,
        is_leader=is_leader,
        reason=_describe_issue(agent, name, found.issue),
        endpoint=found.endpoint,
        machine=found.machine,
        worker_count=len(found.workers),
    )


def _group_workers(workers: list[WorkerStatus]) -> list[models.WorkerGroup]:
    groups = defaultdict(list)
    for worker in workers:
        groups[worker.cores, worker.memory_limit_bytes.bit_length(), *worker.decoders].append(
            worker
        )
    return [
        models.WorkerGroup(
            worker_count=len(group),
            busy_count=sum(worker.lease_count > 0 for worker in group),
            cores=group[0].cores,
            memory_limit_bytes=min(worker.memory_limit_bytes for worker in group),
            decoders=group[0].decoders,
        )
        for group in sorted(groups.values(), key=len, reverse=True)
    ]


def _list_worker_files(agent: Agent, workers: list[WorkerStatus]) -> list[models.WorkerFileUse]:
    files = agent.host.state.worker_credentials.rows.values()
    counts = Counter(worker.worker_file for worker in workers)
    return [
        models.WorkerFileUse(id=file.id, expires_at=file.expires_at, worker_count=counts[file.id])
        for file in sorted(files, key=lambda file: file.expires_at)
        if file.get_state(time.time()) == "valid"
    ]


def _list_user_shares(agent: Agent, scheduler: SchedulerStatus) -> list[models.UserShare]:
    queued_counts, storage = (
        agent.host.state.sweeps.queued_counts,
        agent.host.measure_user_storage(),
    )
    return [
        models.UserShare(
            user=name,
            cpu_seconds=scheduler.cpu_seconds.get(name, 0.0),
            recent_cpu_seconds=scheduler.recent_cpu_seconds.get(name, 0.0),
            running_batches=scheduler.leased_batch_counts.get(name, 0),
            queued_configurations=queued_counts[name],
            stored_sweep_count=storage[name].sweep_count,
            stored_bytes=storage[name].size_bytes,
        )
        for name in sorted(storage.keys() | scheduler.cpu_seconds.keys())
    ]


@router.get("/v1/cluster", dependencies=[require_status_access])
async def get_cluster_status(
    agent: AgentDependency, views: ViewsDependency, detail: bool = True
) -> models.ClusterStatus:
    """Return the hosts, their processes, the workers and the users' shares.

    The `status.token` of this host's data directory gets them even without a quorum.
    Without `detail`, `workers` is empty and only `worker_groups` describes them.
    """
    started_at = time.monotonic()
    host_statuses, scheduler_status = await asyncio.gather(
        agent.gather_statuses(), views.fetch_scheduler_status(_SHARES_TIMEOUT_S)
    )
    statuses = {found.host: found for found in host_statuses}
    names = sorted(statuses.keys() | agent.host.state.members.keys(), key=lambda n: (len(n), n))
    processes = [p for name in names if name in statuses for p in statuses[name].processes]
    workers = [worker for found in host_statuses for worker in found.workers]
    events = sorted((e for found in host_statuses for e in found.events), key=lambda e: e.time)
    silent = await _summarize_silent_hosts(agent, names - statuses.keys(), started_at)
    issue = statuses[agent.host.name].issue
    return models.ClusterStatus(
        is_ready=is_serving(issue),
        reason=issue.reason if issue and not is_serving(issue) else None,
        hosts=[silent.get(name) or _summarize_host(agent, name, statuses[name]) for name in names],
        processes=msgspec.to_builtins(processes),
        workers=workers if detail else [],
        worker_groups=_group_workers(workers),
        worker_files=_list_worker_files(agent, workers),
        users=_list_user_shares(agent, scheduler_status),
        events=msgspec.to_builtins(events[::-1][:MAX_EVENT_COUNT]),
    )


@router.get(
    "/health", response_model=models.HealthReply, responses={503: {"model": models.HealthReply}}
)
async def get_health(agent: AgentDependency) -> Response:
    """Reply 200 if this host can serve and run sweeps, else 503. It needs no token."""
    issue = agent.get_readiness_issue()
    health = models.HealthReply(
        is_ready=issue is None,
        cause=issue.cause if issue else None,
        reason=_describe_issue(agent, agent.host.name, issue),
        host=agent.host.name,
        machine=agent.settings.machine_id,
    )
    code = status.HTTP_200_OK if health.is_ready else status.HTTP_503_SERVICE_UNAVAILABLE
    return JsonResponse(health.model_dump(), code)


@router.get("/metrics", response_class=Response, responses={200: {"content": {"text/plain": {}}}})
async def get_metrics(request: Request, views: ViewsDependency) -> Response:
    """Return this host's Prometheus metrics. They name no user or sweep, and need no token."""
    metrics = request.app.state.metrics
    scheduler_status = await views.fetch_scheduler_status(_SHARES_TIMEOUT_S)
    metrics.queued_cpu_seconds = scheduler_status.queued_cpu_seconds
    content = prometheus_client.generate_latest(metrics.registry)
    return Response(content, media_type=prometheus_client.CONTENT_TYPE_LATEST)
