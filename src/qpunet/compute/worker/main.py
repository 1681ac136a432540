"""The worker process: an executor whose sessions are connections to a cluster's hosts."""

import asyncio
import contextlib
import logging
import math
import os
import secrets
import signal
import socket
import threading
import time
from pathlib import Path
from typing import NoReturn

import uvloop

from qpunet.compute.gangs.node_options import NodeCounts, NodeOptions
from qpunet.compute.gangs.node_pool import NodePool
from qpunet.compute.worker.connection import HostConnector
from qpunet.compute.worker.executor import Executor
from qpunet.compute.worker.known_batch import run_known_batch
from qpunet.compute.worker.protocol import OpenSession
from qpunet.compute.worker.runtime import ComputeRuntime
from qpunet.compute.worker.work_directory import (
    WorkDirectory,
    create_work_directory,
    has_been_emptied,
)
from qpunet.compute.worker.worker_file import read_worker_file
from qpunet.spec.plugin_copies import freeze_decoders
from qpunet.support.errors import QpunetError, UnavailableError
from qpunet.support.logs import configure_logging
from qpunet.support.network.concurrency import run_first
from qpunet.support.paths import PLAN_CACHE_VARIABLE

_logger = logging.getLogger(__name__)

_MIN_SESSION_INTERVAL_S = 1.0
_SOCKET_CHECK_INTERVAL_S = 0.25
_STOP_TIMEOUT_S = 3.5
"""After this long the process exits without cleaning up, and the kernel kills its descendants."""


def run_worker(
    worker_file: Path,
    *,
    core_count: int | None,
    cache_directory: Path | None,
    memory_limit_bytes: int | None,
    idle_timeout_s: float = math.inf,
) -> None:
    """Compute until SIGTERM or SIGINT, or until no lease has run for `idle_timeout_s`.

    Raises:
        RefusalError: the cluster does not accept this worker, or no longer does.
    """
    settings = read_worker_file(worker_file)
    configure_logging()
    name = f"{socket.gethostname()}:{os.getpid()}"
    worker_id = f"{name}:{secrets.token_hex(4)}"  # A container's process ID never changes.
    os.umask(0o077)
    os.environ.pop(PLAN_CACHE_VARIABLE, None)  # An auditor must not read this worker's searches.
    counts = NodeCounts.from_core_count(core_count)
    while True:
        # `cache_directory` may be emptied, or be on a file system without Unix sockets.
        with (
            create_work_directory(None) as socket_directory,
            create_work_directory(cache_directory) as cache,
            freeze_decoders(socket_directory.path),
        ):
            sockets = socket_directory.path
            options = NodeOptions(name, str(sockets), counts, memory_limit_bytes=memory_limit_bytes)
            try:
                runtime = ComputeRuntime(
                    options,
                    NodePool(options),
                    cache.path,
                    machine=worker_id,
                    core_count=core_count,
                    start_directory=sockets,
                    is_host=False,
                )
                connector = HostConnector(settings)
                uvloop.run(_serve_until_stopped(runtime, cache, connector, idle_timeout_s))
                return
            except (OSError, QpunetError):
                if not has_been_emptied(sockets):
                    raise
                _logger.warning("restarting the nodes, because %s was emptied", sockets)


async def _watch_directories(socket_directory: Path, cache: WorkDirectory) -> NoReturn:
    """Nodes cannot connect to each other once their sockets are deleted."""
    while not has_been_emptied(socket_directory):
        cache.restore_lock()
        await asyncio.sleep(_SOCKET_CHECK_INTERVAL_S)
    raise FileNotFoundError(socket_directory)


async def _serve_until_stopped(
    runtime: ComputeRuntime, cache: WorkDirectory, connector: HostConnector, idle_timeout_s: float
) -> None:
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    processes = asyncio.create_task(runtime.serve())
    processes.add_done_callback(lambda _: stop_event.set())
    try:
        await run_first(
            stop_event.wait(),
            _serve_until_idle(runtime, connector, idle_timeout_s),
            _watch_directories(runtime.start_directory, cache),
        )
        if not processes.done():
            _logger.info("stopping")
            timer = threading.Timer(_STOP_TIMEOUT_S, os._exit, [0])
            timer.daemon = True
            timer.start()
    finally:
        processes.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            try:
                await processes
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None


async def _serve_until_idle(
    runtime: ComputeRuntime, connector: HostConnector, idle_timeout_s: float
) -> None:
    info = runtime.executor.info
    _logger.info(
        "loading kernels; the first start on a processor type compiles them",
        extra={"cores": info.core_count, "memory_limit_mib": info.memory_bytes >> 20},
    )
    known_batch_digest = await run_first(run_known_batch(runtime), _raise_if_refused(connector))
    await run_first(
        _serve_sessions(runtime.executor, connector, known_batch_digest),
        _wait_until_idle(runtime.executor, idle_timeout_s),
    )


async def _raise_if_refused(connector: HostConnector) -> str:
    """Report an expired file or another version before kernels are compiled. It never returns."""
    await connector.check_admission()
    return await asyncio.Future[str]()


async def _serve_sessions(
    executor: Executor, connector: HostConnector, known_batch_digest: str
) -> NoReturn:
    while True:
        channel = await connector.open_session(OpenSession(executor.info, known_batch_digest))
        earliest_retry_time = time.monotonic() + _MIN_SESSION_INTERVAL_S
        try:
            await executor.serve_session(channel)
        except UnavailableError as error:
            _logger.warning("lost the host: %s", error)
        await asyncio.sleep(earliest_retry_time - time.monotonic())


async def _wait_until_idle(executor: Executor, timeout_s: float) -> None:
    """Time without a host counts as idle."""
    remaining_s = timeout_s
    while remaining_s > 0:
        await asyncio.sleep(remaining_s)
        remaining_s = timeout_s - executor.get_idle_seconds()
    _logger.info("no lease for %g s", timeout_s)
