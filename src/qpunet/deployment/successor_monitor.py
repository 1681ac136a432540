"""A replaced host's side of `retirement`: it learns of the restored cluster, and stops for good.

A restored host cannot call a host that joined after the backup. But that host calls the addresses
that it knows. If the client port at one of them presents another authority that its own has signed,
a restored cluster serves its client files: only `restore --keep-authority` signs an authority.
"""

import asyncio
import logging
import os
import signal
import ssl
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from typing import Any

from qpunet.deployment.agent import Agent
from qpunet.deployment.machine import DataDirectory
from qpunet.deployment.retirement import CALL_TIMEOUT_S, LIST_REVOKED_TOKENS, RETIRE
from qpunet.deployment.token_revocations import list_final_revocations, read_stored_revocations
from qpunet.durable_files import write_durably
from qpunet.errors import UnavailableError
from qpunet.network.members import Member
from qpunet.replication.join_file import read_join_request
from qpunet.replication.protocol.messages import HEARTBEAT_INTERVAL_S

_REMOVED_HOST_INTERVAL_S = 2.0
_STOP_DELAY_S = 3.0
"""Restored hosts that know this one fetch its revocations and members meanwhile."""

_FETCH_TIMEOUT_S = 10.0
"""A busy restored host may call later, and one that does not know this host never does."""

_logger = logging.getLogger(__name__)


class SuccessorMonitor:
    """Stops all hosts of `directory` once a restored cluster replaces them. Their data stays."""

    def __init__(self, agent: Agent, directory: DataDirectory) -> None:
        self._host = agent.host
        self._identity = agent.identity
        self._uses_tls = agent.settings.uses_tls
        self._directory = directory
        self._tls_context = ssl.create_default_context(cafile=agent.identity.credentials.ca_path)
        self._stored_revocations = read_stored_revocations(agent.identity)
        self._successor_address = ""
        self._retired = asyncio.Event()
        self._revocations_fetched = asyncio.Event()
        self._host.register(RETIRE, self._retire_directory)
        self._host.register(LIST_REVOKED_TOKENS, self._serve_revoked_tokens)

    async def serve_until_retired(
        self, serve_clients: Callable[[], Coroutine[Any, Any, None]]
    ) -> None:
        """Run `serve_clients` until the retirement. Then retire the other members, and stop.

        It never starts if a restored host already answers at a known address.
        """
        loops = [serve_clients]
        if self._uses_tls:
            loops += [self._probe_members, self._probe_removed_hosts]
            members = self._host.state.members.values()
            peers = [member for member in members if member.name != self._identity.name]
            await self._probe_hosts(peers + await self._list_removed_hosts())
        async with asyncio.TaskGroup() as group:
            tasks = [] if self._retired.is_set() else [group.create_task(run()) for run in loops]
            await self._retired.wait()
            for task in tasks:
                task.cancel()
        calls = map(self._retire_member, self._host.state.members)
        await asyncio.gather(*calls, self._wait_for_restored_hosts())
        if watchdog_pid := self._directory.get_watchdog_pid():
            os.kill(watchdog_pid, signal.SIGTERM)

    async def _wait_for_restored_hosts(self) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._revocations_fetched.wait(), _FETCH_TIMEOUT_S)
        await asyncio.sleep(_STOP_DELAY_S)

    async def _serve_revoked_tokens(self, _: None) -> frozenset[str]:
        """Without a quorum, a restarted host's state is only its checkpoint."""
        tokens = list_final_revocations(self._host.state, self._host.pending_records)
        self._revocations_fetched.set()
        return tokens | self._stored_revocations

    async def _retire_directory(self, address: str) -> None:
        """The host stops even if the marker cannot be written. Its caller then keeps calling."""
        if not self._retired.is_set():
            _logger.error("stopping: the restored cluster at %s has replaced this one", address)
            self._successor_address = address
            self._retired.set()
        if not self._directory.retirement_marker.exists():
            write_durably(self._directory.retirement_marker, address.encode())

    async def _retire_member(self, name: str) -> None:
        with suppress(UnavailableError):
            await self._host.call(name, RETIRE, self._successor_address, CALL_TIMEOUT_S)

    async def _probe_members(self) -> None:
        while True:
            await self._probe_hosts(self._host.untrusted_peers)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _probe_removed_hosts(self) -> None:
        """Client files may still list a removed host, whose address no member calls."""
        while True:
            await asyncio.sleep(_REMOVED_HOST_INTERVAL_S)
            await self._probe_hosts(await self._list_removed_hosts())

    async def _list_removed_hosts(self) -> list[Member]:
        seeds, _ = await asyncio.to_thread(read_join_request, self._identity)
        current = {(member.address, member.port) for member in self._host.state.members.values()}
        return [seed for seed in seeds if (seed.address, seed.port) not in current]

    async def _probe_hosts(self, peers: Iterable[Member]) -> None:
        await asyncio.gather(*map(self._probe_client_port, peers))

    async def _probe_client_port(self, peer: Member) -> None:
        """Retire the directory if a restored host serves clients at the address of `peer`."""
        with suppress(OSError):
            async with asyncio.timeout(CALL_TIMEOUT_S):
                _, writer = await asyncio.open_connection(
                    peer.address,
                    peer.port - 1,
                    ssl=self._tls_context,
                    local_addr=(self._identity.address, 0),
                )
            certificate = writer.get_extra_info("peercert")
            writer.transport.abort()
            own_authority = self._tls_context.get_ca_certs()[0]["subject"]
            if certificate and certificate["issuer"] != own_authority:
                await self._retire_directory(peer.address)
