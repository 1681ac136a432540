"""Stops the hosts of a cluster that a restore has replaced while keeping its client files valid.

They cannot call the restored cluster, which has another authority. But client files still list
them, so a majority of them could accept sweeps and show counts of a separate history.
"""

import asyncio
import ssl
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from types import NoneType

from msgspec.structs import replace

from qpunet.deployment.bootstrap import list_token_revocations
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.token_revocations import read_stored_revocations, store_fetched_revocations
from qpunet.errors import QpunetError, UnavailableError
from qpunet.network.identity import HostIdentity, JoinFile, update_join_file
from qpunet.network.members import Member
from qpunet.network.methods import Method
from qpunet.network.rpc import RpcEndpoint
from qpunet.replication.host import LedgerHost
from qpunet.replication.protocol.messages import LIST_MEMBERS

RETIRE = Method("retire", str, NoneType)
"""The request is the address of a restored host."""

LIST_REVOKED_TOKENS = Method("list_revoked_tokens", NoneType, frozenset[str])

_CALL_INTERVAL_S = 0.5
CALL_TIMEOUT_S = 2.0


class _PredecessorEndpoint(RpcEndpoint):
    """Trusts only the replaced clusters' authorities, and presents the chain that leads to them."""

    def __init__(self, identity: HostIdentity) -> None:
        super().__init__(identity)
        authorities = "".join(cluster.ca_certificate for cluster in identity.predecessors)
        context = self._client_context = ssl.create_default_context(cadata=authorities)
        context.load_cert_chain(identity.chain_path, identity.credentials.key_path)


def require_not_retired(data_directory: Path) -> None:
    """Raise if a restored cluster has retired the hosts of `data_directory`."""
    DataDirectory(data_directory).require_not_retired()


def _add_former_members(identity: HostIdentity, members: Iterable[Member]) -> set[Member]:
    """Store `members` among the join file's replaced hosts, and return all of those.

    A retired host never answers again, so a restart, a join or a restore could not ask it.
    """
    former_members = {Member(member.name, member.address, member.port) for member in members}

    def add_members(join_file: JoinFile) -> JoinFile:
        stored = {member for cluster in join_file.predecessors for member in cluster.members}
        former_members.update(stored)
        added = tuple(former_members - stored)
        latest = [replace(p, members=p.members + added) for p in join_file.predecessors[:1]]
        return replace(join_file, predecessors=(*latest, *join_file.predecessors[1:]))

    with suppress(QpunetError, OSError):  # The operator may have removed the file.
        update_join_file(identity.data_directory, add_members)
    return former_members


async def retire_predecessors(host: LedgerHost, identity: HostIdentity) -> None:
    """Call each replaced host until it has answered once, and repeat its revocations.

    A machine that starts its former directory takes the address of a current member, and may take
    the restored cluster's majority with it. So every host calls, and at members' addresses too:
    a current host fails the TLS handshake. Each replaced host also names its cluster's members,
    which may have joined after the backup.
    """

    async def repeat_revocations(tokens: frozenset[str]) -> None:
        while True:
            with suppress(UnavailableError):
                await host.synchronize()
                for entry in list_token_revocations(host.state, tokens):
                    await host.append(entry)
                return
            await asyncio.sleep(_CALL_INTERVAL_S)

    def start_calls(members: Iterable[Member]) -> None:
        for member in set(members) - called_members:
            called_members.add(member)
            if (member.address, member.port) != (identity.address, identity.port):
                tasks.create_task(retire_member(member))

    async def retire_member(member: Member) -> None:
        while True:
            with suppress(UnavailableError):
                peers = await rpc.call(member, LIST_MEMBERS, None, CALL_TIMEOUT_S)
                start_calls(await asyncio.to_thread(_add_former_members, identity, peers.values()))
                tokens = await rpc.call(member, LIST_REVOKED_TOKENS, None, CALL_TIMEOUT_S)
                tasks.create_task(repeat_revocations(tokens))
                await asyncio.to_thread(store_fetched_revocations, identity, tokens)
                return await rpc.call(member, RETIRE, identity.address, CALL_TIMEOUT_S)
            await asyncio.sleep(_CALL_INTERVAL_S)

    called_members: set[Member] = set()
    if identity.predecessors:
        rpc = _PredecessorEndpoint(identity)
        try:
            async with asyncio.TaskGroup() as tasks:
                start_calls(m for cluster in identity.predecessors for m in cluster.members)
                start_calls(await asyncio.to_thread(_add_former_members, identity, ()))
                await repeat_revocations(await asyncio.to_thread(read_stored_revocations, identity))
        finally:
            await rpc.close()
