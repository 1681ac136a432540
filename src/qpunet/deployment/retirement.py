"""Stops the hosts of a cluster that a restore has replaced while keeping its client files valid.

They cannot call the restored cluster, which has another authority. But client files still list
them, so a majority of them could accept sweeps and show counts of a separate history.
"""

import asyncio
import logging
import os
import signal
import ssl
from contextlib import suppress
from pathlib import Path
from types import NoneType

from qpunet.deployment.bootstrap import list_token_revocations
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.replaced_authorities import record_revocations
from qpunet.durable_files import write_durably
from qpunet.errors import UnavailableError
from qpunet.network.identity import HostIdentity
from qpunet.network.members import Member
from qpunet.network.methods import Method
from qpunet.network.rpc import RpcEndpoint
from qpunet.replication.host import LedgerHost
from qpunet.replication.join_file import list_revoked_tokens
from qpunet.replication.protocol.messages import HEARTBEAT_INTERVAL_S

_RETIRE = Method("retire", str, NoneType)
"""The request is the caller's address."""

_LIST_REVOKED_TOKENS = Method("list_revoked_tokens", NoneType, frozenset[str])

_CALL_INTERVAL_S = 0.5
_CALL_TIMEOUT_S = 2.0

_logger = logging.getLogger(__name__)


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


def serve_retirement(host: LedgerHost, directory: DataDirectory) -> None:
    """Let a restored cluster stop all hosts of `directory` for good. Their data stays."""

    async def retire_hosts(address: str) -> None:
        _logger.error("stopping: the restored cluster at %s has replaced this one", address)
        write_durably(directory.retirement_marker, address.encode())
        if watchdog_pid := directory.get_watchdog_pid():
            os.kill(watchdog_pid, signal.SIGTERM)

    async def serve_revoked_tokens(_: None) -> frozenset[str]:
        return list_revoked_tokens(host.state)

    host.register(_RETIRE, retire_hosts)
    host.register(_LIST_REVOKED_TOKENS, serve_revoked_tokens)


async def export_revocations(host: LedgerHost, identity: HostIdentity) -> None:
    """Record each revocation for a restore that cannot find this data directory."""

    def record_for_lineage(tokens: frozenset[str]) -> None:
        for cluster in identity.predecessors:
            record_revocations(cluster.ca_certificate, tokens)
        record_revocations(identity.credentials.ca_path.read_text(errors="replace"), tokens)

    recorded_tokens: frozenset[str] = frozenset()
    while True:
        if (tokens := list_revoked_tokens(host.state)) != recorded_tokens:
            with suppress(OSError, RuntimeError):  # The user may have no home directory.
                await asyncio.to_thread(record_for_lineage, tokens)
                recorded_tokens = tokens
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)


async def retire_predecessors(host: LedgerHost, identity: HostIdentity) -> None:
    """Call each replaced host until it has answered once, and repeat its revocations.

    A machine that starts its former directory takes the address of a current member, and may take
    the restored cluster's majority with it. So every host calls, and at members' addresses too:
    a current host fails the TLS handshake.
    """

    async def repeat_revocations(tokens: frozenset[str]) -> None:
        while True:
            with suppress(UnavailableError):
                await host.synchronize()
                for entry in list_token_revocations(host.state, tokens):
                    await host.append(entry)
                return
            await asyncio.sleep(_CALL_INTERVAL_S)

    async def retire_member(member: Member) -> None:
        while True:
            with suppress(UnavailableError):
                tokens = await rpc.call(member, _LIST_REVOKED_TOKENS, None, _CALL_TIMEOUT_S)
                tasks.create_task(repeat_revocations(tokens))
            with suppress(UnavailableError):
                return await rpc.call(member, _RETIRE, identity.address, _CALL_TIMEOUT_S)
            await asyncio.sleep(_CALL_INTERVAL_S)

    members = {member for cluster in identity.predecessors for member in cluster.members}
    if members := {m for m in members if (m.address, m.port) != (identity.address, identity.port)}:
        rpc = _PredecessorEndpoint(identity)
        try:
            async with asyncio.TaskGroup() as tasks:
                for member in members:
                    tasks.create_task(retire_member(member))
        finally:
            await rpc.close()
