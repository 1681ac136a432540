"""The agent process. Usage: `python -m qpunet.server.main DATA_DIRECTORY HOST PARENT_PID`."""

import asyncio
import contextlib
import gc
import logging
import signal
import socket
import sys
from collections.abc import Iterator
from pathlib import Path

import uvicorn
import uvloop

from qpunet.cluster.agent import Agent
from qpunet.cluster.machine import DataDirectory, get_address_family
from qpunet.ledger.files import write_durably
from qpunet.logs import configure_logging
from qpunet.processes import exit_with_parent
from qpunet.server.app import create_app

_logger = logging.getLogger("qpunet.server.main")

_KEEP_ALIVE_S = 75


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Leave signals to the agent. Clients retry open requests on another host."""
        yield


async def _serve_http(agent: Agent) -> None:
    credentials = agent.identity.credentials if agent.settings.uses_tls else None
    config = uvicorn.Config(
        create_app(agent),
        lifespan="off",
        ws="none",
        log_config=None,
        access_log=False,
        server_header=False,
        proxy_headers=False,
        timeout_keep_alive=_KEEP_ALIVE_S,
        ssl_certfile=credentials.certificate_path if credentials else None,
        ssl_keyfile=credentials.key_path if credentials else None,
    )
    settings, name = agent.settings, agent.host.name
    address = settings.address, settings.ports[name]
    with socket.create_server(address, family=get_address_family(settings.address)) as listener:
        _logger.info("agent started", extra={"endpoint": settings.get_endpoint(name)})
        await _Server(config).serve([listener])


async def _run_agent(directory: DataDirectory, name: str) -> None:
    agent = Agent(directory, name)
    task = asyncio.create_task(agent.serve(lambda: _serve_http(agent)))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


def main() -> None:
    """Run an agent until SIGTERM. On an error, leave its message for the launcher and exit."""
    directory, name = DataDirectory(Path(sys.argv[1])), sys.argv[2]
    exit_with_parent(int(sys.argv[3]))
    configure_logging()
    gc.freeze()
    try:
        uvloop.run(_run_agent(directory, name))
    except* Exception as errors:
        _logger.exception("agent failed")
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        write_durably(directory.get_error_file(name), f"{type(error).__name__}: {error}".encode())
        sys.exit(1)


if __name__ == "__main__":
    main()
