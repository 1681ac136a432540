"""The route that deletes a sweep."""

from fastapi import APIRouter, Depends, HTTPException, status

from qpunet.control.ledger.entries import DELETED_SWEEP, NOT_OWNER, DeleteSweep
from qpunet.control.ledger.user_storage import estimate_buffered_bytes
from qpunet.host.server import models
from qpunet.host.server.changes import ChangesDependency
from qpunet.host.server.context import AgentDependency, CurrentUser, TokenDependency
from qpunet.host.server.sweep_routes import get_sweep, require_owner

_ID_LENGTH = 16

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"])


async def _release_reserves(agent: AgentDependency, token: TokenDependency, sweep_id: str) -> None:
    """Full disks may prevent a quorum, so this trusts the host's own, possibly old, replica."""
    user, sweep = agent.host.state.authenticate(token), agent.host.state.get_sweep(sweep_id)
    if (
        user
        and sweep
        and not user.is_disabled
        and (user.is_administrator or user.name == sweep.owner)
    ):
        agent.host.release_reserves()


@router.delete("/{sweep_id}", dependencies=[Depends(_release_reserves)])
async def delete_sweep(
    agent: AgentDependency, user: CurrentUser, changes: ChangesDependency, sweep_id: str
) -> models.DeleteReply:
    """Delete an ended sweep for good. Later reads get 410, and every host frees its space."""
    state = agent.host.state
    if len(sweep_id) != _ID_LENGTH or not sweep_id.isalnum():
        await get_sweep(agent, sweep_id)
    freed_bytes = 0
    if sweep := state.get_sweep(sweep_id):
        require_owner(user, sweep, "delete")
        freed_bytes = state.source.sum_sweep_bytes([sweep_id])
        freed_bytes += estimate_buffered_bytes(state, {sweep_id}).total()
    # Even for an unknown sweep, so that a delayed copy of the request cannot delete a later one.
    entry = DeleteSweep(sweep_id, None if user.is_administrator else user.name)
    outcome = await changes.append(entry)
    if outcome.status == "rejected" and outcome.reason != DELETED_SWEEP:
        await get_sweep(agent, sweep_id)
        is_forbidden = outcome.reason == NOT_OWNER
        code = status.HTTP_403_FORBIDDEN if is_forbidden else status.HTTP_409_CONFLICT
        raise HTTPException(code, outcome.reason)
    return models.DeleteReply(sweep_id=sweep_id, freed_bytes=freed_bytes)
