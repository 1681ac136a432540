"""Appends a request's entries so that they take effect at most once.

A client that fails over leaves a copy of its request on the first host, which may resume later.
"""

import hashlib
from typing import Annotated

import msgspec
from fastapi import Depends, Header, Request
from starlette.requests import ClientDisconnect

from qpunet.control.ledger.entries import (
    DELETED_SWEEP,
    UNKNOWN_CALLER,
    DeleteSweep,
    Outcome,
    RequestEntry,
)
from qpunet.control.ledger.model import User
from qpunet.control.replication.host import LedgerHost
from qpunet.host.server.context import AgentDependency, CurrentUser, reject_token
from qpunet.operations.client_file import IDEMPOTENCY_HEADER
from qpunet.support.errors import SweepDeletedError

IdempotencyHeader = Annotated[
    str,
    Header(
        alias=IDEMPOTENCY_HEADER,
        max_length=200,
        description="Equal requests of one user with the same key take effect at most once.",
    ),
]


def require_valid_caller(outcome: Outcome) -> Outcome:
    """Return `outcome`, or reply 401 if the token was revoked while the request was open."""
    if outcome.reason == UNKNOWN_CALLER:
        raise reject_token(UNKNOWN_CALLER)
    return outcome


class RequestChanges:
    """The ledger, as one request of `user` writes to it."""

    def __init__(self, request: Request, host: LedgerHost, user: User, key: str) -> None:
        self._request = request
        self._host = host
        self._token_hash = user.token_hash
        self._identity = [user.name, request.method, request.scope["path"], key] if key else None

    async def append(self, entry: RequestEntry, *parameters: object) -> Outcome:
        """Return the outcome of `entry`, or the one that an earlier copy of the request got.

        Args:
            parameters: what distinguishes `entry` from others of the same path and key. They must
                not depend on the ledger's state, which differs between the copies.
        """
        if self._identity:
            digest = hashlib.sha256(msgspec.json.encode([self._identity, parameters]))
            entry = msgspec.structs.replace(entry, request_id=digest.hexdigest()[:32])
        elif self._request.state.connection.transport.is_closing():
            raise ClientDisconnect  # Without a key, only this shows that the client has moved on.
        entry = msgspec.structs.replace(entry, caller_token_hash=self._token_hash)
        outcome = require_valid_caller(await self._host.append(entry))
        if outcome.reason == DELETED_SWEEP and not isinstance(entry, DeleteSweep):
            raise SweepDeletedError(DELETED_SWEEP)
        return outcome


async def _create_changes(
    request: Request, agent: AgentDependency, user: CurrentUser, key: IdempotencyHeader = ""
) -> RequestChanges:
    return RequestChanges(request, agent.host, user, key)


ChangesDependency = Annotated[RequestChanges, Depends(_create_changes)]
