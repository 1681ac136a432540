"""Routes with which administrators manage worker files."""

import secrets
import time
from typing import Annotated

from fastapi import APIRouter, HTTPException, Request, status
from pydantic import BaseModel, Field, StrictFloat

from qpunet.compute.worker.worker_file import DEFAULT_LIFETIME, WorkerFile
from qpunet.control.ledger.entries import (
    AddWorkerCredential,
    RenewWorkerCredential,
    RevokeWorkerCredential,
    SetTokensDisabled,
)
from qpunet.control.ledger.model import hash_token
from qpunet.control.ledger.worker_credentials import WorkerCredential
from qpunet.host.agent import Agent
from qpunet.host.server.bodies import describe_body, read_body
from qpunet.host.server.changes import ChangesDependency
from qpunet.host.server.context import AgentDependency, CurrentUser, require_administrator
from qpunet.host.server.models import Token
from qpunet.operations.machine import format_endpoint
from qpunet.spec.aliases import AuditMode
from qpunet.spec.units import parse_duration
from qpunet.spec.validation import FrozenModel, format_value, parse_json

_MAX_BODY_BYTES = 4096

router = APIRouter(
    prefix="/v1/worker-files", tags=["workers"], dependencies=[require_administrator]
)


class RenewalRequest(FrozenModel):
    """`expires` is a duration from now, such as "12h"."""

    expires: StrictFloat | Annotated[str, Field(max_length=64)] = DEFAULT_LIFETIME


class WorkerFileRequest(RenewalRequest):
    """`expires` is a duration, such as "12h". A client that chooses `token` can retry safely.

    With `audit = "all"`, another machine repeats every result of the file's workers.
    """

    token: Token | None = None
    audit: AuditMode = "sample"


class WorkerFileSummary(BaseModel):
    """A worker file. Times are Unix times.

    Its `state` is `valid`, `expired`, `revoked` or, after a restore, `disabled`.
    """

    id: str
    state: str
    audit: AuditMode
    created_by: str
    created_at: float
    expires_at: float


class NewWorkerFile(WorkerFileSummary):
    """`content` is the secret text of the file. The cluster cannot show it again."""

    content: str


class WorkerFileList(BaseModel):
    """Worker files, newest first."""

    worker_files: list[WorkerFileSummary]


def _summarize_credential(credential: WorkerCredential) -> WorkerFileSummary:
    return WorkerFileSummary(
        id=credential.id,
        state=credential.get_state(time.time()),
        audit="all" if credential.audits_all else "sample",
        created_by=credential.created_by,
        created_at=credential.created_at,
        expires_at=credential.expires_at,
    )


async def _list_endpoints(agent: Agent) -> tuple[str, ...]:
    """Include the hosts that are down now. A member's client port precedes its RPC port."""
    if agent.settings.is_standalone:
        return agent.list_local_endpoints()
    stated = {found.host: found.endpoint for found in await agent.gather_statuses()}
    return tuple(
        stated.get(name) or format_endpoint("https", member.address, member.port - 1)
        for name, member in sorted(agent.host.state.members.items())
    )


@router.get("")
async def list_worker_files(agent: AgentDependency) -> WorkerFileList:
    """List the worker files, without their secrets."""
    credentials = agent.host.state.worker_credentials.rows.values()
    newest_first = sorted(credentials, key=lambda credential: -credential.created_at)
    return WorkerFileList(worker_files=list(map(_summarize_credential, newest_first)))


@router.post(
    "", status_code=status.HTTP_201_CREATED, openapi_extra=describe_body(WorkerFileRequest)
)
async def create_worker_file(
    request: Request, agent: AgentDependency, user: CurrentUser, changes: ChangesDependency
) -> NewWorkerFile:
    """Return a file with which any number of workers can compute, and do nothing else."""
    options = parse_json(WorkerFileRequest, await read_body(request, _MAX_BODY_BYTES))
    token, now = options.token or secrets.token_urlsafe(32), time.time()
    expires_at = now + parse_duration("expires", options.expires)
    endpoints = await _list_endpoints(agent)
    audits_all = options.audit == "all"
    entry = AddWorkerCredential(
        WorkerCredential(hash_token(token), user.name, now, expires_at, audits_all=audits_all)
    )
    outcome = await changes.append(entry, options.model_dump())
    credential = agent.host.state.worker_credentials.get(hash_token(token))
    if outcome.status == "rejected" or credential is None:
        reason = outcome.reason or "an earlier copy of the request has created the worker file"
        raise HTTPException(status.HTTP_409_CONFLICT, reason)
    summary = _summarize_credential(credential)
    ca_path = agent.identity.credentials.ca_path
    worker_file = WorkerFile(
        id=summary.id,
        endpoints=endpoints,
        worker_token=token,
        ca_certificate=ca_path.read_text() if agent.settings.uses_tls else None,
    )
    return NewWorkerFile(**summary.model_dump(), content=worker_file.format_toml())


def _get_credential(agent: Agent, worker_file_id: str) -> WorkerCredential:
    for credential in agent.host.state.worker_credentials.rows.values():
        if credential.id == worker_file_id:
            return credential
    detail = f"no worker file has ID {format_value(worker_file_id)}"
    raise HTTPException(status.HTTP_404_NOT_FOUND, detail)


@router.delete("/{worker_file_id}", status_code=status.HTTP_204_NO_CONTENT)
async def revoke_worker_file(
    agent: AgentDependency, changes: ChangesDependency, worker_file_id: str
) -> None:
    """Revoke a worker file. Its workers lose their leases and exit."""
    await changes.append(RevokeWorkerCredential(_get_credential(agent, worker_file_id).token_hash))


@router.post(
    "/{worker_file_id}/renew", openapi_extra=describe_body(RenewalRequest, is_required=False)
)
async def renew_worker_file(
    request: Request, agent: AgentDependency, changes: ChangesDependency, worker_file_id: str
) -> WorkerFileSummary:
    """Set a new expiry, even of an expired file. Running workers need no restart."""
    options = parse_json(RenewalRequest, await read_body(request, _MAX_BODY_BYTES) or b"{}")
    expires_at = time.time() + parse_duration("expires", options.expires)
    entry = RenewWorkerCredential(_get_credential(agent, worker_file_id).token_hash, expires_at)
    if (await changes.append(entry, options.expires)).status == "rejected":
        raise HTTPException(status.HTTP_409_CONFLICT, f"worker file {worker_file_id} is revoked")
    return _summarize_credential(_get_credential(agent, worker_file_id))


@router.post("/{worker_file_id}/enable", status_code=status.HTTP_204_NO_CONTENT)
async def enable_worker_file(
    agent: AgentDependency, changes: ChangesDependency, worker_file_id: str
) -> None:
    """Enable a worker file, which a restore has disabled."""
    credential = _get_credential(agent, worker_file_id)
    if (state := credential.get_state(time.time())) in ("expired", "revoked"):
        raise HTTPException(status.HTTP_409_CONFLICT, f"worker file {credential.id} is {state}")
    await changes.append(SetTokensDisabled([credential.token_hash], is_disabled=False))
