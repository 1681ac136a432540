"""The parent of a machine's agents. It restarts dead and hung ones, and ends every descendant.

Usage: `python -m qpunet.operations.watchdog DATA_DIRECTORY [DESCRIPTOR...]`, where the descriptors
are its port reservations. It stops on SIGTERM or SIGINT, when its `pid_file` is deleted, or when
the directory has a `users_file` that nobody locks. SIGHUP starts and stops hosts to match the
settings. If it is killed, the kernel kills the agents, and their children in turn.
It exits with 2 if the cluster refuses its host, so that a service manager does not restart it.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from qpunet.control.replication.etcd.binary import ETCD_VARIABLE
from qpunet.operations.exit_causes import JOIN_REFUSED_EXIT_CODE, describe_failure
from qpunet.operations.heartbeat import HANG_TIMEOUT_S, HEARTBEAT_VARIABLE, HangDetector
from qpunet.operations.machine import DataDirectory
from qpunet.operations.temporary_keys import delete_temporary_keys
from qpunet.spec.plugin_copies import freeze_decoders
from qpunet.support.durable_files import write_durably
from qpunet.support.file_locks import FileLock
from qpunet.support.logs import configure_logging
from qpunet.support.paths import DATA_DIRECTORY_VARIABLE
from qpunet.support.processes.interpreter import exit_without_teardown
from qpunet.support.processes.linux import SINGLE_THREAD_ENVIRONMENT, adopt_orphans
from qpunet.support.processes.supervisor import ChildReaper, build_module_command, supervise_process

_logger = logging.getLogger("qpunet.operations.watchdog")

_RESTART_DELAY_S = 2.0
_STOP_TIMEOUT_S = 3.0
_CHECK_INTERVAL_S = 0.2
_HANG_CHECK_INTERVAL_S = 1.0
_HANG_MEMORY_S = 3600.0
_MAX_LOG_BYTES = 64 << 20
_MIN_FREE_BYTES = 256 << 20
"""The default of `StorageSettings.min_free_bytes`, below which sweeps are refused."""
_LOG_TAIL_BYTES = 64 << 10
_FAILURE_RETENTION_S = 60.0
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_SIGNALS = {signal.SIGHUP, *_STOP_SIGNALS}


class Watchdog:
    """Keeps one agent running for each host in the settings of `directory`."""

    def __init__(self, directory: DataDirectory) -> None:
        self.exit_code = 0
        self._stop_event = asyncio.Event()
        self._directory = directory
        self._pid_file_inode = directory.pid_file.stat().st_ino
        self._reaper = ChildReaper()
        self._task_group = asyncio.TaskGroup()
        self._supervisors: dict[str, asyncio.Task[None]] = {}
        self._agent_pids: dict[str, int] = {}
        self._log_offsets: dict[str, int] = {}
        """The size of each host's log when its agent started."""
        self._failure_times: dict[str, float] = {}
        self._hang_times: dict[str, list[float]] = {}
        self._environment = os.environ | SINGLE_THREAD_ENVIRONMENT
        self._environment[DATA_DIRECTORY_VARIABLE] = str(directory.path)

    async def run(self) -> None:
        """Supervise until a stop signal arrives, or until the last user has gone."""
        loop, stop_event = asyncio.get_running_loop(), self._stop_event
        for signal_number in _STOP_SIGNALS:
            loop.add_signal_handler(signal_number, stop_event.set)
        loop.add_signal_handler(signal.SIGHUP, self._read_hosts)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
        self._retain_etcd()
        async with self._task_group:
            self._read_hosts()
            while not stop_event.is_set() and self._is_in_use():
                self._expire_failures()
                self._rotate_logs()
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(stop_event.wait(), _CHECK_INTERVAL_S)
            signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
            loop.remove_signal_handler(signal.SIGHUP)
            for supervisor in self._supervisors.values():
                supervisor.cancel()

    async def stop(self) -> None:
        """Ask the agents to exit, then kill whatever is left."""
        await self._reaper.stop_children(signal.SIGTERM, _STOP_TIMEOUT_S)
        while children := psutil.Process().children():
            for child in children:
                child.kill()
            psutil.wait_procs(children)

    def owns_directory(self) -> bool:
        """Return whether commands can find this watchdog."""
        try:
            return self._directory.pid_file.stat().st_ino == self._pid_file_inode
        except (FileNotFoundError, NotADirectoryError):
            return False

    def _is_in_use(self) -> bool:
        """If not, keep the exclusive lock, so that a new user waits until this process exits."""
        if not self.owns_directory():
            return False
        try:
            FileLock(self._directory.users_file, is_blocking=False)
        except (FileNotFoundError, BlockingIOError):
            return True
        return False

    def _retain_etcd(self) -> None:
        """Keep the etcd program open, so that agents can still run it if its file is deleted."""
        if settings := self._directory.read_settings():
            descriptor = os.open(settings.etcd_path, os.O_PATH)
            self._environment[ETCD_VARIABLE] = f"/proc/{os.getpid()}/fd/{descriptor}"

    def _read_hosts(self) -> None:
        settings = self._directory.read_settings()
        host_names = set(settings.ports if settings else ())
        # A host that waits for its restart gets a new supervisor, and so starts at once.
        for name in self._supervisors.keys() - (host_names & self._agent_pids.keys()):
            self._supervisors.pop(name).cancel()
            with contextlib.suppress(KeyError, ProcessLookupError):
                os.kill(self._agent_pids.pop(name), signal.SIGKILL)
        for name in host_names - self._supervisors.keys():
            run_agent = functools.partial(self._run_agent, name)
            self._supervisors[name] = self._task_group.create_task(
                supervise_process(run_agent, delay_s=_RESTART_DELAY_S)
            )

    async def _run_agent(self, name: str) -> None:
        # Each recent hang doubles the timeout, so that a long but finite step ends eventually.
        now = time.monotonic()
        hang_times = [t for t in self._hang_times.get(name, ()) if now - t < _HANG_MEMORY_S]
        self._hang_times[name] = hang_times
        with contextlib.ExitStack() as cleanup:
            try:
                detector = HangDetector(HANG_TIMEOUT_S * 2 ** len(hang_times))
                cleanup.callback(detector.close)
                pid = self._agent_pids[name] = self._start_agent(name, detector.write_descriptor)
            except OSError as error:
                _logger.error("cannot start an agent", extra={"host": name, "error": str(error)})
                return
            child_exit = self._reaper.watch_child(pid)
            while not (await asyncio.wait([child_exit], timeout=_HANG_CHECK_INTERVAL_S))[0]:
                if detector.is_hung(pid):
                    _logger.error("killing an agent that hangs", extra={"host": name})
                    hang_times.append(time.monotonic())
                    os.kill(pid, signal.SIGKILL)
                    break
            exit_code = (await child_exit).exit_code
        del self._agent_pids[name]
        _logger.warning("an agent exited", extra={"host": name, "exit_code": exit_code})
        with contextlib.suppress(OSError):
            self._record_failure(name, exit_code)
        if exit_code == JOIN_REFUSED_EXIT_CODE:
            self.exit_code = 2
            self._stop_event.set()

    def _record_failure(self, name: str, exit_code: int) -> None:
        with self._directory.get_log_file(name).open("rb") as log:
            log.seek(max(self._log_offsets[name], log.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
            if log.tell() > self._log_offsets[name]:
                log.readline()
            cause = describe_failure(exit_code, log.read().decode(errors="replace"))
        if cause:
            _logger.error("an agent failed", extra={"host": name, "cause": cause})
            self._failure_times[name] = time.monotonic()
            if exit_code == JOIN_REFUSED_EXIT_CODE:
                self._directory.get_refusal_file(name).touch()
            write_durably(self._directory.get_error_file(name), cause.encode())

    def _expire_failures(self) -> None:
        for name, failure_time in list(self._failure_times.items()):
            if time.monotonic() > failure_time + _FAILURE_RETENTION_S:
                del self._failure_times[name]
                with contextlib.suppress(OSError):
                    self._directory.get_error_file(name).unlink()

    def _start_agent(self, name: str, heartbeat_descriptor: int) -> int:
        """Linux shares the CPU between sessions first, so the agent and its fork servers each get
        their own. Among its nodes, an agent waits for a core three times as long as it runs.
        """
        command = build_module_command("qpunet.host.main", self._directory.path, name, os.getpid())
        with contextlib.ExitStack() as cleanup:
            log, log_file = None, self._directory.get_log_file(name)
            self._log_offsets[name] = 0
            with contextlib.suppress(OSError):  # Without its log, it writes to this process's.
                log_file.parent.mkdir(exist_ok=True)
                log = cleanup.enter_context(log_file.open("ab"))
                self._log_offsets[name] = log.tell()
            agent = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment | {HEARTBEAT_VARIABLE: str(heartbeat_descriptor)},
                pass_fds=[heartbeat_descriptor],
                start_new_session=True,
            )
        agent.returncode = 0  # Otherwise `subprocess` would compete with the reaper for the exit.
        return agent.pid

    def _rotate_logs(self) -> None:
        """Copy and truncate, because several processes append to each file."""
        for path in map(self._directory.get_log_file, self._agent_pids):
            with contextlib.suppress(OSError):
                if path.stat().st_size > _MAX_LOG_BYTES:
                    _rotate_log(path)


def _rotate_log(path: Path) -> None:
    """Truncate `path`. Keep a copy only if the disk has space for it beside the ledger."""
    copy = path.with_suffix(".log.1")
    try:
        copy.unlink(missing_ok=True)
        if shutil.disk_usage(path).free > _MIN_FREE_BYTES + path.stat().st_size:
            shutil.copyfile(path, copy)
    except OSError:
        copy.unlink(missing_ok=True)
    finally:
        os.truncate(path, 0)


async def _run_watchdog(directory: DataDirectory) -> int:
    watchdog = Watchdog(directory)
    try:
        await watchdog.run()
    finally:
        await watchdog.stop()
        if watchdog.owns_directory():  # Otherwise the path may be another cluster's by now.
            delete_temporary_keys(directory)
            directory.delete_cache()
            if not directory.cache_directory.exists():
                directory.cache_marker.unlink(missing_ok=True)
    return watchdog.exit_code


def main() -> None:
    """Run the watchdog with the command line's arguments."""
    directory = DataDirectory(Path(sys.argv[1]))
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    os.umask(0o077)
    reservations = sorted(map(int, sys.argv[2:]))
    configure_logging()
    adopt_orphans()
    with directory.lock_pid_file() as lock:
        # Only now release the launcher's lock. An inherited pipe would keep its reader waiting.
        kept_descriptors = sorted([2, lock.descriptor, *reservations, 1 << 20])
        for kept, next_kept in itertools.pairwise(kept_descriptors):
            os.closerange(kept + 1, next_kept)
        with freeze_decoders(directory.path):
            exit_code = asyncio.run(_run_watchdog(directory))
        for descriptor in reservations:  # The next launcher may start as soon as the lock is free.
            os.close(descriptor)
    exit_without_teardown(exit_code)


if __name__ == "__main__":
    main()
