"""What every route depends on: the agent, a current replica and an authenticated user."""

import contextlib
import secrets
import time
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import Depends, Header, HTTPException, Request, status
from fastapi.security import HTTPAuthorizationCredentials, HTTPBearer

from qpunet.control.ledger.entries import UNKNOWN_CALLER
from qpunet.control.ledger.model import Position, User, hash_token
from qpunet.host.agent import Agent
from qpunet.host.server.request_tasks import RequestTasks
from qpunet.host.server.snapshots import require_same_replica
from qpunet.host.server.views import SweepViews
from qpunet.operations.client_file import POSITION_HEADER, REVOKED_HEADER
from qpunet.support.errors import UnavailableError

_STATUS_TIMEOUT_S = 1.0


async def _get_agent(request: Request) -> Agent:
    agent: Agent = request.app.state.agent
    return agent


AgentDependency = Annotated[Agent, Depends(_get_agent)]
_Credentials = Annotated[HTTPAuthorizationCredentials | None, Depends(HTTPBearer(auto_error=False))]
_PositionHeader = Annotated[
    str,
    Header(
        alias=POSITION_HEADER,
        pattern=r"^[0-9]{1,18}\.[0-9]{1,18}$",
        description="The highest position in any earlier reply. The reply is at least as recent.",
    ),
]


def reject_token(message: str, is_revoked: bool = False) -> HTTPException:
    """Return the error that gives status 401 with `message`."""
    headers = {"WWW-Authenticate": "Bearer"} | ({REVOKED_HEADER: "1"} if is_revoked else {})
    return HTTPException(status.HTTP_401_UNAUTHORIZED, message, headers)


async def _get_token(credentials: _Credentials) -> str:
    if credentials is None:
        raise reject_token("the request needs the header `Authorization: Bearer <token>`")
    return credentials.credentials


TokenDependency = Annotated[str, Depends(_get_token)]


def _identify_user(request: Request, agent: Agent, token: str) -> User:
    if (user := agent.host.state.authenticate(token)) is None:
        is_revoked = agent.host.state.users.get(hash_token(token)) is not None
        raise reject_token(UNKNOWN_CALLER, is_revoked)
    if user.is_disabled:
        raise reject_token(
            f"the token of {user.name} is disabled since the cluster was restored; an "
            f"administrator enables it with `qpunet user enable {user.name}`"
        )
    request.state.user_name = user.name
    return user


async def _authenticate_user(
    request: Request,
    agent: AgentDependency,
    token: TokenDependency,
    position: _PositionHeader = "0.0",
) -> AsyncIterator[User]:
    """Catch up with the ledger first, so that neither the token nor the reply is stale.

    A host that repairs its replica starts again from an older state, which no read may return.
    Queued reads share a confirmation. One for each would limit a user to a few a second under load.
    """
    since = request.state.confirmation_count if request.method == "GET" else None
    await agent.host.synchronize(minimum := Position.parse(position), since=since)
    request.state.checked_position = minimum
    request.state.open_request.needs_ledger = request.method != "GET"
    request.state.open_request.start_cpu_s = time.thread_time()
    state = agent.host.state
    try:
        yield _identify_user(request, agent, token)
        if request.method == "GET":  # A long poll may have outlasted the token.
            _identify_user(request, agent, token)
    finally:
        if request.method == "GET":
            require_same_replica(agent.host, state)


async def _authenticate_without_position(
    request: Request, agent: AgentDependency, token: TokenDependency
) -> User:
    await agent.host.synchronize()
    return _identify_user(request, agent, token)


async def _authorize_status(
    request: Request, agent: AgentDependency, token: TokenDependency
) -> None:
    """The data directory's token is not in the ledger, so its check needs no quorum."""
    expected = agent.status_token.encode()
    if expected and secrets.compare_digest(expected, token.encode()):
        with contextlib.suppress(UnavailableError):  # With a quorum, the status is current.
            await agent.host.synchronize(timeout=_STATUS_TIMEOUT_S)
    else:
        await _authenticate_without_position(request, agent, token)


require_user = Depends(_authenticate_user, scope="function")
CurrentUser = Annotated[User, require_user]
require_user_without_position = Depends(_authenticate_without_position)
require_status_access = Depends(_authorize_status)


async def _authenticate_administrator(user: CurrentUser) -> None:
    if not user.is_administrator:
        raise HTTPException(status.HTTP_403_FORBIDDEN, f"{user.name} is not an administrator")


require_administrator = Depends(_authenticate_administrator)


async def _get_views(request: Request) -> SweepViews:
    views: SweepViews = request.app.state.views
    return views


ViewsDependency = Annotated[SweepViews, Depends(_get_views)]


async def _get_tasks(request: Request) -> RequestTasks:
    tasks: RequestTasks = request.app.state.tasks
    return tasks


TasksDependency = Annotated[RequestTasks, Depends(_get_tasks)]
