"""The route with which `cluster join-file` declares a host."""

from typing import Annotated

from fastapi import APIRouter, HTTPException, Request, status
from pydantic import BaseModel, Field

from qpunet.control.ledger.entries import UNKNOWN_CALLER
from qpunet.control.replication.protocol.messages import MemberChange
from qpunet.host.server.bodies import describe_body, read_body
from qpunet.host.server.context import (
    AgentDependency,
    CurrentUser,
    reject_token,
    require_administrator,
)
from qpunet.operations.join_files import require_distinct_hosts, resolve_host
from qpunet.spec.validation import FrozenModel, parse_json

_MAX_BODY_BYTES = 4096

router = APIRouter(prefix="/v1/hosts", tags=["cluster"], dependencies=[require_administrator])


class DeclaredHost(FrozenModel):
    """A member. `address` is an IP address, and `port` is that of its HTTP API."""

    name: str
    address: Annotated[str, Field(pattern=r"^[0-9.]+$|:")]
    port: int


class NewHost(DeclaredHost):
    """A host, and the hexadecimal serial number of the certificate in its join file."""

    certificate_serial: Annotated[str, Field(pattern=r"^([0-9A-F]{2}){1,20}$")]


class DeclaredHostList(BaseModel):
    """All members, with or without a vote."""

    hosts: list[DeclaredHost]


@router.post("", openapi_extra=describe_body(NewHost))
async def declare_host(
    request: Request, agent: AgentDependency, user: CurrentUser
) -> DeclaredHostList:
    """Add a host without a vote, unless it is a member. Its removal revokes the certificate."""
    host = parse_json(NewHost, await read_body(request, _MAX_BODY_BYTES))
    if agent.host.state.users.get(user.token_hash) != user:
        raise reject_token(UNKNOWN_CALLER)
    if agent.settings.is_standalone:
        reason = "a cluster of one machine grows only by `qpunet cluster up --hosts`"
        raise HTTPException(status.HTTP_409_CONFLICT, reason)
    member = resolve_host(host.address, host.port, host.name).member
    for other in agent.host.state.members.values():
        if other.name != member.name:
            require_distinct_hosts([other, member])
    change = MemberChange("join", member, certificate_serial=host.certificate_serial)
    if (outcome := await agent.host.change_member(change)).status == "rejected":
        raise HTTPException(status.HTTP_409_CONFLICT, outcome.reason)
    return DeclaredHostList(
        hosts=[
            DeclaredHost(name=other.name, address=other.address, port=other.port - 1)
            for other in agent.host.state.members.values()
        ]
    )
