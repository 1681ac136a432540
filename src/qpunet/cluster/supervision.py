"""Keeps a host's fork server running. The fork server in turn keeps the nodes running."""

import asyncio
import contextlib
import logging
import os
import signal
import sys

import msgspec

from qpunet.cluster.node_options import NodeOptions
from qpunet.nodes.process import NODE_ENVIRONMENT, ForkServerSettings

_RESTART_DELAY_S = 0.5
_STOP_TIMEOUT_S = 5.0
_logger = logging.getLogger(__name__)


class NodeSupervisor:
    """The fork server of one host.

    Attributes:
        exit_codes: one for each time that the fork server ended by itself.
    """

    def __init__(self, options: NodeOptions) -> None:
        self.exit_codes: list[int] = []
        self._settings = ForkServerSettings(
            os.getpid(),
            options.host,
            os.path.abspath(options.socket_directory),
            options.counts.to_dict(),
            options.get_memory_limit(),
            options.listen_host,
            options.tls,
        )

    async def run(self) -> None:
        """Run the fork server until cancelled, and return once it and its nodes have ended."""
        while True:
            server = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "qpunet.nodes.fork_server"),
                msgspec.json.encode(self._settings),
                stdin=asyncio.subprocess.DEVNULL,
                env=os.environ | NODE_ENVIRONMENT,
                start_new_session=True,  # Outside the agent's scheduling group.
            )
            try:
                self.exit_codes.append(await server.wait())
            except asyncio.CancelledError:
                await _stop_server(server)
                raise
            _logger.warning("the fork server ended with exit code %d", self.exit_codes[-1])
            await asyncio.sleep(_RESTART_DELAY_S)


async def _stop_server(server: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        server.terminate()
        server.send_signal(signal.SIGCONT)
        try:
            await asyncio.wait_for(server.wait(), _STOP_TIMEOUT_S)
        except TimeoutError:
            server.kill()
            await server.wait()
