"""Routes with which administrators manage accounts."""

import secrets

from fastapi import APIRouter, HTTPException, Request, status

from qpunet.control.ledger.entries import UNKNOWN_USER, AddUser, RevokeUser, SetTokensDisabled
from qpunet.control.ledger.model import User, hash_token
from qpunet.host.server import models
from qpunet.host.server.bodies import describe_body, read_body
from qpunet.host.server.changes import ChangesDependency
from qpunet.host.server.context import AgentDependency, require_administrator
from qpunet.spec.validation import format_value, parse_json

_MAX_BODY_BYTES = 4096

router = APIRouter(prefix="/v1/users", tags=["users"], dependencies=[require_administrator])


@router.get("")
async def list_users(agent: AgentDependency) -> models.AccountList:
    """List the users whose token is not revoked."""
    return models.AccountList(
        users=[
            models.ListedAccount(
                name=user.name, is_administrator=user.is_administrator, is_disabled=user.is_disabled
            )
            for user in agent.host.state.list_users()
        ]
    )


@router.post(
    "", status_code=status.HTTP_201_CREATED, openapi_extra=describe_body(models.NewAccount)
)
async def add_user(
    request: Request, agent: AgentDependency, changes: ChangesDependency
) -> models.NewAccount:
    """Add a user and return the token. The cluster stores only its hash."""
    account = parse_json(models.NewAccount, await read_body(request, _MAX_BODY_BYTES))
    token = account.token or secrets.token_urlsafe(32)
    entry = AddUser(account.name, hash_token(token), account.is_administrator)
    outcome = await changes.append(entry, account.model_dump())
    # An earlier copy of a request without `token` has drawn another token.
    stored = agent.host.state.users.get(entry.token_hash)
    if outcome.status == "rejected" or stored != User(
        entry.name, entry.token_hash, entry.is_administrator
    ):
        problem = "has had this token revoked" if stored and stored.is_revoked else "already exists"
        reason = outcome.reason or f"user {account.name!r} {problem}"
        raise HTTPException(status.HTTP_409_CONFLICT, reason)
    return account.model_copy(update={"token": token})


@router.delete("/{name}", status_code=status.HTTP_204_NO_CONTENT)
async def revoke_user(agent: AgentDependency, changes: ChangesDependency, name: str) -> None:
    """Revoke a user's token. The user's sweeps and results stay."""
    hashes = (user.token_hash for user in agent.host.state.list_users() if user.name == name)
    outcome = await changes.append(RevokeUser(name, next(hashes, ""), keeps_administrator=True))
    if outcome.reason == UNKNOWN_USER:
        raise HTTPException(status.HTTP_404_NOT_FOUND, f"no user has name {format_value(name)}")
    if outcome.status == "rejected":
        raise HTTPException(status.HTTP_409_CONFLICT, outcome.reason)


@router.post("/{name}/enable", status_code=status.HTTP_204_NO_CONTENT)
async def enable_user(agent: AgentDependency, changes: ChangesDependency, name: str) -> None:
    """Enable a user's token, which a restore has disabled."""
    hashes = [user.token_hash for user in agent.host.state.list_users() if user.name == name]
    if not hashes:
        raise HTTPException(status.HTTP_404_NOT_FOUND, f"no user has name {format_value(name)}")
    await changes.append(SetTokensDisabled(hashes, is_disabled=False))
