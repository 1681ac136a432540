"""The route that forecasts a submission without adding it."""

import asyncio
import contextlib

from fastapi import APIRouter, Request, Response

from qpunet.compute.worker.subprocesses import CpuAccount
from qpunet.control.forecasts.circuit_profiles import CircuitProfile, build_file_profile
from qpunet.control.forecasts.costs import read_cost_inputs, select_sample
from qpunet.control.forecasts.forecaster import FORECAST_DRY_RUN, DryRun
from qpunet.control.ledger.model import ConfigurationKey
from qpunet.control.scheduler.traits import compute_family_key
from qpunet.control.scheduler.user_queue import MAX_FAMILY_SIZE
from qpunet.host.agent import Agent
from qpunet.host.server import models
from qpunet.host.server.bodies import JsonResponse, describe_body
from qpunet.host.server.context import AgentDependency, CurrentUser, require_user
from qpunet.host.server.cooperation import iterate_cooperatively
from qpunet.host.server.submissions import iterate_specs
from qpunet.host.server.sweep_forecasts import describe_forecast
from qpunet.host.server.sweep_routes import read_submission
from qpunet.host.subprocess_tasks import DecoderChoice, DecoderChoiceTask
from qpunet.spec.search_keys import compute_search_key, decode_settings
from qpunet.spec.submission import Submission
from qpunet.support.errors import QpunetError
from qpunet.support.network.compression import compute_digest

_LEADER_TIMEOUT_S, _ANALYSIS_TIMEOUT_S = 10.0, 5.0
_MAX_ANALYZED_BYTES = 16 << 20
"""The analysis of a longer file would time out."""

router = APIRouter(prefix="/v1/sweeps", tags=["sweeps"], dependencies=[require_user])


def _index_by_digest(blobs: list[memoryview], digests: set[str | None]) -> dict[str, memoryview]:
    return {digest: text for text in blobs if (digest := compute_digest(text)) in digests}


async def _analyze_files(
    request: Request, agent: Agent, texts: dict[str, memoryview]
) -> dict[str | None, CircuitProfile]:
    """Return the profiles of `texts`, with the decoders that `auto` selects.

    That takes an error model, so a host analyzes one file at a time, the smallest first. Those
    that remain after `_ANALYSIS_TIMEOUT_S` get the last one's decoder.
    """
    profiles = {x: build_file_profile(texts[x]) async for x in iterate_cooperatively(texts)}
    decoders: dict[str, str] = {}
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_ANALYSIS_TIMEOUT_S):
            digests = (digest for digest in texts if len(texts[digest]) <= _MAX_ANALYZED_BYTES)
            for digest in sorted(digests, key=lambda digest: profiles[digest].size):
                task, account = DecoderChoiceTask(bytes(texts[digest])), CpuAccount()
                with contextlib.suppress(QpunetError):
                    async with request.app.state.decoder_choice_lock:
                        choice = await agent.subprocesses.run(task, DecoderChoice, account)
                    decoders[digest] = choice.name
    last_decoder = next(reversed(decoders.values()), None)
    return {
        digest: x._replace(auto_decoder=decoders.get(digest, last_decoder or x.auto_decoder))
        for digest, x in profiles.items()
    }


@router.post("/dry-run", response_model=models.DryRunReply, openapi_extra=describe_body(Submission))
async def forecast_submission(
    request: Request, agent: AgentDependency, user: CurrentUser
) -> Response:
    """Return what a sweep would cost, and when it would end if it were submitted now."""
    async with read_submission(request, user) as parsed:
        entry, specs = parsed.entry, parsed.entry.configurations
        search_keys, family_keys, sample = set(), set(), []
        sample_indices = set(select_sample(range(len(specs))))
        digests = {specs[index].circuit_digest for index in sample_indices}
        texts = await asyncio.to_thread(_index_by_digest, parsed.blobs, digests)
        profiles = await _analyze_files(request, agent, texts)
        state = agent.host.state
        async for index, spec in iterate_cooperatively(enumerate(iterate_specs(entry))):
            settings = decode_settings(spec.configuration_json)
            search_keys.add(compute_search_key(settings))
            family_keys.add(compute_family_key(settings, None))
            if index in sample_indices:
                profile = profiles.get(spec.circuit_digest)
                sample.append(read_cost_inputs(state, ConfigurationKey("", index), spec, profile))
    shot_count, search_fraction = (
        sum(s.shots for s in specs),
        len(search_keys - {None}) / len(specs),
    )
    member_count = min(len(specs) / len(family_keys), MAX_FAMILY_SIZE)
    dry_run = DryRun(
        user.name,
        entry.priority or 0,
        len(specs),
        shot_count,
        search_fraction,
        sample,
        member_count,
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
