"""The route that forecasts a submission without adding it."""

import asyncio

import msgspec
from fastapi import APIRouter, Request, Response

from qpunet.control.forecasts.costs import measure_circuit_size, read_cost_inputs, select_sample
from qpunet.control.forecasts.forecaster import FORECAST_DRY_RUN, DryRun
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.ledger.shared_values import insert_shared_values
from qpunet.host.server import models
from qpunet.host.server.bodies import JsonResponse, describe_body
from qpunet.host.server.context import AgentDependency, CurrentUser, require_user
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.sweep_forecasts import describe_forecast
from qpunet.host.server.sweep_routes import read_submission
from qpunet.spec.configuration import hash_circuit_text
from qpunet.spec.search_keys import compute_search_key
from qpunet.spec.submission import Submission

_LEADER_TIMEOUT_S = 10.0

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


def _measure_circuits(blobs: list[bytes]) -> dict[str | None, float]:
    return {hash_circuit_text(text): measure_circuit_size(text) for text in blobs}


@router.post("/dry-run", response_model=models.DryRunReply, openapi_extra=describe_body(Submission))
async def forecast_submission(
    request: Request, agent: AgentDependency, user: CurrentUser
) -> Response:
    """Return what a sweep would cost, and when it would end if it were submitted now."""
    async with read_submission(request, agent, user) as parsed:
        entry, sizes = parsed.entry, await asyncio.to_thread(_measure_circuits, parsed.blobs)
        specs, shared_values = entry.configurations, entry.shared_values or {}
        search_keys, sample, sample_indices = set(), [], set(select_sample(range(len(specs))))
        async for index, spec in iterate_cooperatively(enumerate(specs)):
            text = insert_shared_values(spec.configuration_json, shared_values.__getitem__)
            search_keys.add(compute_search_key(msgspec.json.decode(text)))
            if index in sample_indices:
                spec = msgspec.structs.replace(spec, configuration_json=text)
                size = sizes.get(spec.circuit_digest, 0.0)
                sample.append(
                    read_cost_inputs(agent.host.state, ConfigurationKey("", index), spec, size)
                )
    shot_count, search_fraction = (
        sum(s.shots for s in specs),
        len(search_keys - {None}) / len(specs),
    )
    dry_run = DryRun(
        user.name, entry.priority or 0, len(specs), shot_count, search_fraction, sample
    )
    cpu_seconds, forecast = await agent.host.call_leader(
        FORECAST_DRY_RUN, dry_run, _LEADER_TIMEOUT_S
    )
    reply = {
        "configuration_count": len(specs),
        "requested_shots": shot_count,
        "cpu_seconds": cpu_seconds,
    }
    return JsonResponse(reply | describe_forecast(forecast))
