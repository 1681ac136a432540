"""Keeps a host's fork server running. The fork server in turn keeps the nodes running."""

import logging
import os
import weakref

import msgspec

from qpunet.compute.gangs.node_options import NodeOptions
from qpunet.compute.nodes.process import NODE_ENVIRONMENT, ForkServerSettings
from qpunet.support.processes import supervisor
from qpunet.support.processes.linux import create_memory_file

_logger = logging.getLogger(__name__)


class NodeSupervisor:
    """The fork server of one host.

    Attributes:
        exit_codes: one for each time that the fork server ended by itself.
    """

    def __init__(self, options: NodeOptions) -> None:
        self.exit_codes: list[int] = []
        self._arbiter_descriptor = create_memory_file("core-arbiter")
        weakref.finalize(self, os.close, self._arbiter_descriptor)
        self.settings = ForkServerSettings(
            options.host,
            os.path.abspath(options.socket_directory),
            options.counts.to_dict(),
            options.get_memory_limit(),
            options.listen_host,
            options.tls,
        )
        self.arbiter = self.settings.open_arbiter(self._arbiter_descriptor)

    async def run(self) -> None:
        """Run the fork server until cancelled, and return once it and its nodes have ended."""
        await supervisor.supervise_process(
            self._run_server, delay_s=supervisor.FORK_SERVER_RESTART_DELAY_S
        )

    async def _run_server(self) -> None:
        settings = msgspec.json.encode(self.settings).decode()
        command = supervisor.build_fork_server_command("qpunet.compute.nodes.fork_server", settings)
        environment = os.environ | NODE_ENVIRONMENT
        async with supervisor.run_subprocess(
            command, self._arbiter_descriptor, environment
        ) as server:
            self.exit_codes.append(await server.wait())
        _logger.warning("the fork server ended with exit code %d", self.exit_codes[-1])
