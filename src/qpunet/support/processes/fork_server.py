"""A process that has loaded kernels once, and forks children that use them.

A child shares the server's pages, so it costs a few MB and starts in milliseconds.
"""

import asyncio
import contextlib
import gc
import logging
import os
import select
import signal
from collections.abc import Callable, Coroutine

from qpunet.support.processes.linux import exit_with_parent, release_free_memory
from qpunet.support.processes.supervisor import ChildReaper

_HANDLED_SIGNALS = (signal.SIGCHLD, signal.SIGTERM)
_START_POLL_INTERVAL_MS = 100
_logger = logging.getLogger(__name__)


def fork_child(run_child: Callable[[], None]) -> int:
    """Return the PID of a child that calls `run_child`, and that ends with this process."""
    parent_pid = os.getpid()
    read_end, write_end = os.pipe()
    # Until the child has reset its handlers, its signals would reach the parent's event loop.
    signal.pthread_sigmask(signal.SIG_BLOCK, _HANDLED_SIGNALS)
    try:
        if (pid := os.fork()) == 0:
            signal.set_wakeup_fd(-1)
            for signal_number in _HANDLED_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
    except OSError:
        os.close(read_end)
        os.close(write_end)
        raise
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _HANDLED_SIGNALS)
    if pid:
        os.close(write_end)
        _wait_for_child(pid, read_end)
        return pid
    try:
        exit_with_parent(parent_pid)
        os.close(read_end)
        os.close(write_end)
        run_child()
        os._exit(0)
    except BaseException:
        _logger.exception("process %d failed", os.getpid())
    finally:
        os._exit(1)


def _wait_for_child(pid: int, read_end: int) -> None:
    """Return once the child has closed its pipe. If stopped before, it would outlive its parent."""
    poller = select.poll()
    poller.register(read_end)
    while not poller.poll(_START_POLL_INTERVAL_MS):
        os.kill(pid, signal.SIGCONT)
    os.close(read_end)


def run_fork_server(serve: Callable[[ChildReaper], Coroutine[None, None, None]]) -> None:
    """Run `serve` until it returns or SIGTERM arrives, then kill the children that it watches."""

    async def serve_until_stopped() -> None:
        reaper = ChildReaper()
        task = asyncio.create_task(serve(reaper))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task
        await reaper.stop_children(signal.SIGKILL)
        # Slurm and the parent each send SIGTERM. The loop closes its wakeup socket before it
        # removes its handlers, so a second signal in between would print a traceback.
        signal.set_wakeup_fd(-1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The agent handles Ctrl-C.
    gc.collect()
    gc.freeze()  # A collection in a child would otherwise write to, and so copy, every shared page.
    release_free_memory()
    asyncio.run(serve_until_stopped())
