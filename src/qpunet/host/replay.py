"""Rebuilds a committed plan's shots and plan file on a host."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial
from typing import BinaryIO

import msgspec

from qpunet.compute.worker.subprocess_tasks import PlanExport, PlanExportTask, Samples, SampleTask
from qpunet.compute.worker.subprocesses import CpuAccount, UnsupportedTaskError
from qpunet.control.ledger.entries import DisputeBatch
from qpunet.control.ledger.upgrades import describe_other_engine
from qpunet.control.scheduler.lease_builder import build_programs
from qpunet.control.scheduler.protocol import CHARGE_REPLAY, ReplayCharge
from qpunet.host.agent import Agent
from qpunet.simulation.circuit.waits import remove_bell_pair_tags
from qpunet.spec.aliases import SampleKind
from qpunet.spec.engine_version import ENGINE_VERSION
from qpunet.spec.plans import ConfigurationKey, Plan
from qpunet.support.errors import QpunetError, UnavailableError
from qpunet.support.network.compression import compress_blob
from qpunet.support.network.methods import Method

_FIRST_RAW_PAIR_ENGINE = 8
"""Earlier engines ignored the tag `bell_pair`."""

_PEER_TIMEOUT_S = 600.0


class _BatchId(msgspec.Struct, frozen=True):
    key: ConfigurationKey
    batch_index: int


class _ShotDigest(msgspec.Struct, frozen=True):
    digest: str


_REPLAY_DIGEST = Method("replay_digest", _BatchId, _ShotDigest)


def register_replays(agent: Agent) -> None:
    """Let other hosts check a replay that contradicts the ledger."""
    agent.host.register(_REPLAY_DIGEST, partial(_replay_digest, agent))


async def charge_replay(agent: Agent, user_name: str, seconds: float) -> float:
    """Let the leader charge a replay, and return the delay of the user's next one."""
    if not agent.runtime.executor.info.is_computing:
        return 0.0
    return (await agent.host.call_leader(CHARGE_REPLAY, ReplayCharge(user_name, seconds))).delay_s


async def _replay_digest(agent: Agent, batch: _BatchId) -> _ShotDigest:
    await agent.host.synchronize()
    if agent.host.state.get_batch_digest(batch.key, batch.batch_index) is None:
        raise UnavailableError(f"batch {batch.batch_index} has been deleted")
    file, samples = await _compute_samples(agent, batch.key, batch.batch_index, "observables")
    await asyncio.to_thread(file.close)
    return _ShotDigest(samples.shot_digest)


async def _list_peer_digests(agent: Agent, batch: _BatchId) -> list[str]:
    """Return the shot digest of `batch` from each other host that can replay it."""
    peers = agent.host.state.members.keys() - {agent.host.name}
    calls = (agent.host.call(name, _REPLAY_DIGEST, batch, _PEER_TIMEOUT_S) for name in peers)
    replies = await asyncio.gather(*calls, return_exceptions=True)
    return [reply.digest for reply in replies if isinstance(reply, _ShotDigest)]


@contextlib.contextmanager
def _convert_host_errors(agent: Agent) -> Iterator[None]:
    """Make the client fail over if this host cannot run a task and another machine might."""
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"host {agent.host.name} cannot replay: {error}") from error
    except UnsupportedTaskError as error:
        if agent.settings.is_standalone or len(agent.host.state.members) == 1:
            raise
        raise UnavailableError(f"host {agent.host.name} cannot replay: {error}") from error


async def replay_batch(
    agent: Agent, key: ConfigurationKey, batch_index: int, kind: SampleKind
) -> tuple[BinaryIO, int]:
    """Return an unlinked file with a committed batch's shots, and the bits of each shot.

    The caller closes the file. If the shots have another digest, this raises. It first disputes
    the result, unless at least as many hosts reproduce the committed digest.
    """
    digest = agent.host.state.get_batch_digest(key, batch_index)
    file, samples = await _compute_samples(agent, key, batch_index, kind)
    if samples.shot_digest == digest:
        return file, samples.bit_count
    await asyncio.to_thread(file.close)
    digests = [samples.shot_digest, *await _list_peer_digests(agent, _BatchId(key, batch_index))]
    if digests.count(digest or "") >= digests.count(samples.shot_digest):
        raise UnavailableError(
            f"host {agent.host.name} cannot replay: only other hosts reproduce the digest of batch "
            f"{batch_index}; check its hardware and installation"
        )
    await agent.host.append(DisputeBatch(key, batch_index, samples.shot_digest))
    raise QpunetError(
        f"the replay of batch {batch_index} has digest {samples.shot_digest}, but {digest} was "
        f"committed, so the result is now disputed; run `qpunet rerun {key.sweep_id}`"
    )


async def _compute_samples(
    agent: Agent, key: ConfigurationKey, batch_index: int, kind: SampleKind
) -> tuple[BinaryIO, Samples]:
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

    with _convert_host_errors(agent), contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(
            await agent.runtime.programs.open_replay_programs(
                programs, fetch_file, with_reference_sample=kind == "measurements"
            )
        )
        output_directory = cleanup.enter_context(agent.runtime.cache.create_directory())
        cleanup.callback(output_directory.delete)
        path, shot_count = output_directory.path / "samples.b8", status.get_shot_count(batch_index)
        task = SampleTask(
            str(directory.path), plan.stream_key, batch_index, shot_count, kind, str(path)
        )
        replay = agent.subprocesses.run(task, Samples, CpuAccount(is_urgent=False))
        samples = await directory.run_verified(replay)
        return path.open("rb"), samples


async def export_plan(
    agent: Agent, key: ConfigurationKey, plan: Plan, *, resolve_policy: bool
) -> PlanExport:
    """Return the plan file of a committed plan. Only its own engine can resolve its policy."""
    spec = agent.host.state.get_spec(key)
    circuit = await agent.host.get_blob(spec.circuit_digest) if spec.circuit_digest else None
    if circuit and plan.engine_version < _FIRST_RAW_PAIR_ENGINE:
        circuit = (await asyncio.to_thread(remove_bell_pair_tags, circuit.decode())).encode()
    is_earlier = plan.engine_version < ENGINE_VERSION
    task = PlanExportTask(
        spec.configuration_json, circuit, plan.serialized_plan, resolve_policy, is_earlier
    )
    with _convert_host_errors(agent):
        return await agent.subprocesses.run(task, PlanExport, CpuAccount(is_urgent=False))
