"""Rebuilds a committed plan's shots and plan file on a host."""

from __future__ import annotations

import asyncio
import contextlib
import secrets
from collections.abc import Iterator
from typing import TYPE_CHECKING

from qpunet.errors import QpunetError, UnavailableError
from qpunet.ledger.entries import RefuteBatch
from qpunet.ledger.upgrades import describe_other_engine
from qpunet.network.compression import compress_blob
from qpunet.scheduler.lease_builder import build_programs
from qpunet.spec.aliases import SampleKind
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.plans import ConfigurationKey, Plan
from qpunet.worker.subprocess_tasks import PlanExport, PlanExportTask, Samples, SampleTask
from qpunet.worker.subprocesses import CpuAccount, SubprocessUnavailableError, UnsupportedTaskError

if TYPE_CHECKING:
    from qpunet.deployment.agent import Agent

_VERIFICATION_ATTEMPT_COUNT, _VERIFICATION_RETRY_S = 60, 5.0


@contextlib.contextmanager
def _convert_unsupported_errors(agent: Agent) -> Iterator[None]:
    """Make the client fail over if this host cannot run a task and another machine might."""
    try:
        yield
    except UnsupportedTaskError as error:
        if agent.settings.is_standalone or len(agent.host.state.members) == 1:
            raise
        raise UnavailableError(f"host {agent.host.name} cannot replay: {error}") from error


async def replay_batch(
    agent: Agent, key: ConfigurationKey, batch_index: int, kind: SampleKind
) -> Samples:
    """Return the shots of a committed batch. If they have another digest, refute it and raise."""
    digest = agent.host.state.get_batch_digest(key, batch_index)
    samples = await _compute_samples(agent, key, batch_index, kind)
    if samples.shot_digest == digest:
        return samples
    request_id = secrets.token_hex(16)
    await agent.host.append(
        RefuteBatch(key, batch_index, samples.shot_digest, digest, request_id=request_id)
    )
    raise QpunetError(
        f"the replay of batch {batch_index} has digest {samples.shot_digest}, but {digest} was "
        "committed; unless the configuration has failed, its shots are running again"
    )


async def _compute_samples(
    agent: Agent, key: ConfigurationKey, batch_index: int, kind: SampleKind
) -> Samples:
    state = agent.host.state
    plan, status = state.get_plan(key), state.get_status(key)
    assert plan and status
    if plan.engine_version != ENGINE_VERSION:
        raise QpunetError(describe_other_engine(key.sweep_id, plan.engine_version, ENGINE_VERSION))
    programs = build_programs(state, key)

    async def fetch_file(file_digest: str) -> bytes:
        if file_digest == programs.serialized_plan_digest:
            return compress_blob(plan.serialized_plan)
        return await agent.host.get_blob(file_digest, is_compressed=True)

    with _convert_unsupported_errors(agent):
        directory = await agent.runtime.programs.open_replay_programs(
            programs,
            fetch_file,
            with_reference_sample=kind == "measurements",
        )
    with directory, _convert_unsupported_errors(agent):
        shot_count = status.get_shot_count(batch_index)
        task = SampleTask(str(directory.path), plan.stream_key, batch_index, shot_count, kind)
        replay = agent.subprocesses.run(task, Samples, CpuAccount(is_urgent=False))
        return await directory.run_verified(replay)


async def verify_batch(agent: Agent, key: ConfigurationKey, batch_index: int, digest: str) -> bool:
    """Return whether this host reproduces the shot digest `digest` of a batch."""
    for _ in range(_VERIFICATION_ATTEMPT_COUNT):
        try:
            samples = await _compute_samples(agent, key, batch_index, "observables")
        except (UnavailableError, SubprocessUnavailableError):
            await asyncio.sleep(_VERIFICATION_RETRY_S)
        except QpunetError:
            return False
        else:
            return samples.shot_digest == digest
    return False


async def export_plan(
    agent: Agent, key: ConfigurationKey, plan: Plan, *, resolve_policy: bool
) -> PlanExport:
    """Return the plan file of a committed plan. Only its own engine can resolve its policy."""
    spec = agent.host.state.get_spec(key)
    circuit = await agent.host.get_blob(spec.circuit_digest) if spec.circuit_digest else None
    task = PlanExportTask(spec.configuration_json, circuit, plan.serialized_plan, resolve_policy)
    with _convert_unsupported_errors(agent):
        return await agent.subprocesses.run(task, PlanExport, CpuAccount(is_urgent=False))
