"""The operator's requests. They use a host's certificate, so they work without a quorum."""

import asyncio
import secrets
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from pathlib import Path

from qpunet.control.ledger.model import Position
from qpunet.control.replication.protocol import messages
from qpunet.control.replication.protocol.messages import MemberAction, MemberChange, ReplicaReport
from qpunet.operations.hosts import is_host_running
from qpunet.support.errors import InvalidInputError, QpunetError, UnavailableError
from qpunet.support.network.identity import (
    HostIdentity,
    list_identities,
    read_known_membership,
)
from qpunet.support.network.members import Member
from qpunet.support.network.rpc import RpcEndpoint

_POLL_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.5
_REVOCATION_TIMEOUT_S = 10.0
_SEED_TIMEOUT_S = 10.0
REQUEST_TIMEOUT_S = 60.0
_CHANGE_ATTEMPT_COUNT = 4
"""The leader also rejects a change if a running host misses a single round of heartbeats."""


def _create_stopped_error(data_directory: Path) -> QpunetError:
    return QpunetError(f"no host of {data_directory} is running; start it with `qpunet cluster up`")


async def _poll_hosts(
    identities: list[HostIdentity], endpoints: dict[str, RpcEndpoint]
) -> list[ReplicaReport]:
    """Return the reports of the hosts that answer. While none does, wait for any that runs."""
    data_directory, deadline = identities[0].data_directory, time.monotonic() + REQUEST_TIMEOUT_S
    while time.monotonic() < deadline:
        # Each host is called with its own certificate, which it accepts even if that is revoked.
        polls = await asyncio.gather(
            *(
                endpoints[host.name].call_all([host.member], messages.REPORT, None, _POLL_TIMEOUT_S)
                for host in identities
            )
        )
        # The host of a copy of this directory answers too: it has this address and certificate.
        own_polls = [p for host, p in zip(identities, polls, strict=True) if is_host_running(host)]
        if reports := [report for poll in own_polls for report in poll.values()]:
            return reports
        if not own_polls:
            raise _create_stopped_error(data_directory)
        await asyncio.sleep(_POLL_INTERVAL_S)
    raise UnavailableError(
        f"the hosts of {data_directory} run, but none answered within {REQUEST_TIMEOUT_S:g} s"
    )


@asynccontextmanager
async def connect_endpoint(data_directory: Path) -> AsyncIterator[tuple[RpcEndpoint, Member]]:
    """Yield an endpoint, and the running host of `data_directory` that is furthest ahead."""
    identities = list_identities(data_directory)
    if not identities:
        raise InvalidInputError(f"{data_directory} holds no host")
    if not any(map(is_host_running, identities)):  # Its keys may exist only while it runs.
        raise _create_stopped_error(data_directory)
    endpoints = {identity.name: RpcEndpoint(identity) for identity in identities}
    async with AsyncExitStack() as stack:
        for rpc in endpoints.values():
            stack.push_async_callback(rpc.close)
        reports = await _poll_hosts(identities, endpoints)
        connected_reports = [report for report in reports if report.leader_name]
        host = messages.find_highest_report(connected_reports or reports).member
        yield endpoints[host.name], host


async def recover_cluster(data_directory: Path) -> Position:
    """Resume service from a majority of intact hosts. A working cluster is left as it is."""
    async with connect_endpoint(data_directory) as (rpc, host):
        return await rpc.call(host, messages.RECOVER, None, REQUEST_TIMEOUT_S)


async def _is_revoked(identity: HostIdentity, members: Iterable[Member]) -> bool:
    """Return whether a member refuses the certificate of `identity`, which proves its removal."""
    rpc = RpcEndpoint(identity)
    try:
        await rpc.call_all(list(members), messages.REPORT, None, _REVOCATION_TIMEOUT_S)
    finally:
        await rpc.close()
    return rpc.is_refused


async def _request_change(
    rpc: RpcEndpoint, host: Member, action: MemberAction, member: Member
) -> None:
    change = MemberChange(action, member, secrets.token_hex(16))
    for _ in range(_CHANGE_ATTEMPT_COUNT):
        outcome = await rpc.call(host, messages.CHANGE_MEMBER, change, REQUEST_TIMEOUT_S)
        if outcome.status != "rejected":
            return
    raise QpunetError(f"cannot {action} host {member.name}: {outcome.reason}")


async def list_members(data_directory: Path) -> dict[str, Member]:
    """Return the members, as the running host that is furthest ahead knows them."""
    async with connect_endpoint(data_directory) as (rpc, host):
        return await rpc.call(host, messages.LIST_MEMBERS, None, REQUEST_TIMEOUT_S)


async def has_never_joined(identity: HostIdentity) -> bool:
    """Return whether `identity` has stored no membership, and a seed confirms that it has none."""
    if identity.name in read_known_membership(identity).names:
        return False
    rpc = RpcEndpoint(identity)
    try:
        for seed in (seed for seed in identity.seeds if seed.name != identity.name):
            with suppress(UnavailableError):
                await rpc.call(seed, messages.SYNCHRONIZE, None, _SEED_TIMEOUT_S)
                members = await rpc.call(seed, messages.LIST_MEMBERS, None, _SEED_TIMEOUT_S)
                hosts = {Member(m.name, m.address, m.port) for m in members.values()}
                return identity.member not in hosts
    finally:
        await rpc.close()
    return rpc.is_refused


async def change_member(data_directory: Path, action: MemberAction, host_name: str) -> None:
    """Drain, resume or remove the member `host_name`.

    The removal of a host of `data_directory` also succeeds if it has been removed before.
    """
    async with connect_endpoint(data_directory) as (rpc, host):
        members = await rpc.call(host, messages.LIST_MEMBERS, None, REQUEST_TIMEOUT_S)
        identity = {i.name: i for i in list_identities(data_directory)}.get(host_name)
        if action == "remove" and identity:
            if host_name not in members and await _is_revoked(identity, members.values()):
                return
            try:
                await _request_change(rpc, host, action, identity.member)
            except UnavailableError:
                if not await _is_revoked(identity, members.values()):
                    raise
        elif host_name in members:
            await _request_change(rpc, host, action, members[host_name])
        else:
            raise InvalidInputError(
                f"host {host_name!r} is not a member; the members are {', '.join(sorted(members))}"
            )
