"""Divides a large batch among machines, and reserves its memory on each of them."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import NamedTuple

from qpunet.compute.gangs.batch_program import BatchFailedError, BatchProgram
from qpunet.compute.gangs.node_directory import NodeDirectory
from qpunet.compute.gangs.node_handle import NodeHandle
from qpunet.compute.nodes.messages import RESERVATION_TIMEOUT_S, Reserve
from qpunet.support.errors import UnavailableError

_MACHINE_TIMEOUT_S = 30.0
"""How long batches are retried for more hosts to join. A host that is down has no timeout."""

_REPLY_TIMEOUT_S = 2.0
_MAX_RETRY_DELAY_S = 0.2


class MemoryDemand(NamedTuple):
    """What a batch holds on its coordinator's machine, and on each of `remote_count` others."""

    local_bytes: int
    remote_bytes: int
    remote_count: int


def divide_memory(
    program: BatchProgram, shot_count: int, limit_bytes: int, *, can_span: bool
) -> MemoryDemand:
    """Use as few machines as `limit_bytes` allows. The decoders' records all stay on this one.

    Raises:
        BatchFailedError: the batch does not fit on any number of machines.
    """
    total_bytes = program.estimate_memory_bytes(shot_count)
    if total_bytes <= limit_bytes:
        return MemoryDemand(total_bytes, 0, 0)
    record_bytes = program.count_record_bytes(shot_count)
    qpu_bytes = math.ceil((total_bytes - record_bytes) / program.qpu_count)
    max_qpu_count = (limit_bytes - record_bytes) // max(qpu_bytes, 1)
    if not can_span or max_qpu_count < 1:
        raise BatchFailedError(
            f"a batch of {shot_count} shots needs about {total_bytes >> 20} MiB, over the "
            f"memory limit of {limit_bytes >> 20} MiB; lower batch_size"
        )
    machine_count = math.ceil(program.qpu_count / max_qpu_count)
    share_bytes = qpu_bytes * math.ceil(program.qpu_count / machine_count)
    return MemoryDemand(share_bytes + record_bytes, share_bytes, machine_count - 1)


def spread_gang(machine_nodes: Sequence[Sequence[NodeHandle]], max_size: int) -> list[NodeHandle]:
    """Return equally many nodes of each machine, which is none if a machine has none."""
    node_count = min(max(max_size // len(machine_nodes), 1), *map(len, machine_nodes))
    return [node for nodes in machine_nodes for node in nodes[:node_count]]


@contextlib.asynccontextmanager
async def reserve_memory(
    directory: NodeDirectory, token: int, demand: MemoryDemand
) -> AsyncIterator[list[str]]:
    """Wait until `demand` is reserved everywhere at once, and yield the machines, this one first.

    A coordinator that is refused anywhere releases everything, so none waits while it holds memory.

    Raises:
        BatchFailedError: the cluster has too few machines with enough memory.
        UnavailableError: too few of them are in service now.
    """
    while True:
        # The random delay also lets other coordinators in between this one's batches.
        await asyncio.sleep(random.uniform(0, _MAX_RETRY_DELAY_S))
        remote_machines = await _choose_remote_machines(directory, demand)
        sizes = {directory.machine: demand.local_bytes}
        sizes |= dict.fromkeys(remote_machines, demand.remote_bytes)
        renewal = None
        try:
            if await _request_reservations(directory, token, sizes):
                renewal = asyncio.create_task(_renew_reservations(directory, token, sizes))
                yield list(sizes)
                return
        finally:
            if renewal is not None:
                renewal.cancel()
            for machine in sizes:
                if node := _choose_node(directory, machine):
                    node.send(Reserve(token, 0))


async def _choose_remote_machines(directory: NodeDirectory, demand: MemoryDemand) -> list[str]:
    if not demand.remote_count:
        return []
    nodes = await directory.list_remote_qpu_nodes()
    machines = directory.list_remote_machines(demand.remote_bytes)
    live_machines = machines.intersection(node.address.machine for node in nodes)
    reason = (
        f"a batch is over the memory limit of one machine and needs {demand.remote_count} "
        f"more with {demand.remote_bytes >> 20} MiB each"
    )
    if len(machines) + directory.count_unknown_hosts() >= demand.remote_count:
        directory.shortage_times.pop(demand, None)
    elif (now := time.monotonic()) > directory.shortage_times.setdefault(
        demand, now
    ) + _MACHINE_TIMEOUT_S:
        raise BatchFailedError(
            f"{reason}, but {len(machines)} answered within {_MACHINE_TIMEOUT_S:.0f} s; "
            "lower batch_size"
        )
    if len(live_machines) < demand.remote_count:  # Waiting would keep the lease's cores idle.
        raise UnavailableError(f"{reason}, but {len(live_machines)} are up and not drained")
    return sorted(random.sample(list(live_machines), demand.remote_count))


def _choose_node(directory: NodeDirectory, machine: str) -> NodeHandle | None:
    """Choose at random, so that a paused node delays only some requests."""
    nodes = directory.list_machine_qpu_nodes(machine)
    return random.choice(nodes) if nodes else None


async def _request_reservations(
    directory: NodeDirectory, token: int, sizes: Mapping[str, int]
) -> bool:
    """Return whether every machine has granted its size. They are asked in one global order."""
    for machine, size_bytes in sorted(sizes.items()):
        if (node := _choose_node(directory, machine)) is None:
            return False
        try:
            async with asyncio.timeout(_REPLY_TIMEOUT_S):
                if not await node.request_reservation(Reserve(token, size_bytes)):
                    return False
        except TimeoutError:
            return False
    return True


async def _renew_reservations(
    directory: NodeDirectory, token: int, sizes: Mapping[str, int]
) -> None:
    while True:
        await asyncio.sleep(RESERVATION_TIMEOUT_S / 5)
        for machine, size_bytes in sizes.items():
            if node := _choose_node(directory, machine):
                node.send(Reserve(token, size_bytes))
