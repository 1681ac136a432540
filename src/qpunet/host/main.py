"""The agent process. Usage: `python -m qpunet.host.main DATA_DIRECTORY HOST PARENT_PID`."""

import asyncio
import contextlib
import importlib
import logging
import signal
import sys
from pathlib import Path

import uvloop

from qpunet.host.garbage_collection import collect_garbage
from qpunet.operations.exit_causes import JOIN_REFUSED_EXIT_CODE, JoinRefusedError
from qpunet.operations.machine import DataDirectory
from qpunet.support.errors import QpunetError
from qpunet.support.logs import configure_logging
from qpunet.support.processes.interpreter import exit_without_teardown, freeze_imports
from qpunet.support.processes.linux import exit_with_parent, limit_allocator_retention
from qpunet.support.processes.supervisor import start_task_server_early

_SWITCH_INTERVAL_S = 2e-4
"""While a thread computes, the event loop waits this long for the GIL after each system call."""

_logger = logging.getLogger("qpunet.host.main")


def _import_in_background(*module_names: str) -> None:
    with freeze_imports():
        for module_name in module_names:
            importlib.import_module(module_name)


async def _run_agent(directory: DataDirectory, name: str) -> None:
    """Start the fork servers and etcd first, and load the HTTP API while they start."""
    await start_task_server_early("qpunet.host.subprocess_main", directory.cache_directory)
    with freeze_imports():
        from qpunet.host.agent import Agent
        from qpunet.host.join_refusals import monitor_join_refusals

    async def serve_clients() -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(collect_garbage(agent.host))
            if not agent.settings.is_standalone:
                tasks.create_task(monitor_join_refusals(agent))
            await asyncio.to_thread(
                _import_in_background, "aiohttp", "qpunet.host.server.http_server"
            )
            from qpunet.host.server.http_server import serve_http

            tasks.create_task(asyncio.to_thread(_import_in_background, "scipy.special"))
            await serve_http(agent)

    agent = Agent(directory, name)
    task = asyncio.create_task(agent.serve(serve_clients))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task


def main() -> None:
    """Run an agent until SIGTERM. On an error, log its cause for the watchdog and exit."""
    directory, name = DataDirectory(Path(sys.argv[1])), sys.argv[2]
    exit_with_parent(int(sys.argv[3]))
    limit_allocator_retention()
    configure_logging()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    try:
        uvloop.run(_run_agent(directory, name))
    except* Exception as errors:
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        cause = str(error) if isinstance(error, QpunetError) else f"{type(error).__name__}: {error}"
        _logger.exception("agent failed", extra={"cause": cause})
        sys.exit(JOIN_REFUSED_EXIT_CODE if isinstance(error, JoinRefusedError) else 1)


if __name__ == "__main__":
    main()
    exit_without_teardown()
