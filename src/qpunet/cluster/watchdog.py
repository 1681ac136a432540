"""The parent of a machine's agents. It restarts them, and ends every descendant when it stops.

Usage: `python -m qpunet.cluster.watchdog DATA_DIRECTORY`. It stops on SIGTERM or SIGINT, or when
the directory has a `users_file` that nobody locks. SIGHUP starts and stops hosts to match the
settings. If it is killed, the kernel kills the agents, and their children in turn.
"""

import contextlib
import fcntl
import logging
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

from qpunet.cluster.exit_causes import describe_failure
from qpunet.cluster.machine import DataDirectory
from qpunet.ledger.files import write_durably
from qpunet.logs import configure_logging
from qpunet.processes import SINGLE_THREAD_ENVIRONMENT, adopt_orphans
from qpunet.replication.etcd.binary import ETCD_VARIABLE

_logger = logging.getLogger("qpunet.cluster.watchdog")

_RESTART_DELAY_S = 2.0
_STOP_TIMEOUT_S = 3.0
_CHECK_INTERVAL_S = 0.2
_MAX_LOG_BYTES = 64 << 20
_LOG_TAIL_BYTES = 64 << 10
_FAILURE_RETENTION_S = 60.0
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_SIGNALS = {signal.SIGCHLD, signal.SIGHUP, *_STOP_SIGNALS}


class Watchdog:
    """Keeps one agent running for each host in the settings of `directory`."""

    def __init__(self, directory: DataDirectory) -> None:
        self._directory = directory
        self._agents: dict[str, subprocess.Popen[bytes]] = {}
        self._host_names: set[str] = set()
        self._start_times: dict[str, float] = {}
        """When to start each host whose agent is not running."""
        self._log_offsets: dict[str, int] = {}
        """The size of each host's log when its agent started."""
        self._failure_times: dict[str, float] = {}
        self._environment = os.environ | SINGLE_THREAD_ENVIRONMENT

    def run(self) -> None:
        """Supervise until a stop signal arrives, or until the last user has gone."""
        self._retain_etcd()
        self._read_hosts()
        while self._is_in_use():
            self._reap_children()
            self._expire_failures()
            self._start_due_agents()
            self._rotate_logs()
            received = signal.sigtimedwait(_SIGNALS, _CHECK_INTERVAL_S)
            if received and received.si_signo in _STOP_SIGNALS:
                return
            if received and received.si_signo == signal.SIGHUP:
                self._read_hosts()

    def stop(self) -> None:
        """Ask the agents to exit, then kill whatever is left."""
        for agent in self._agents.values():
            agent.terminate()
            agent.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + _STOP_TIMEOUT_S
        for agent in self._agents.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                agent.wait(deadline - time.monotonic())
        while children := psutil.Process().children():
            for child in children:
                child.kill()
            psutil.wait_procs(children)

    def _is_in_use(self) -> bool:
        """If not, keep the exclusive lock, so that a new user waits until this process exits."""
        try:
            descriptor = os.open(self._directory.users_file, os.O_RDWR)
        except FileNotFoundError:
            return self._directory.path.exists()
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
            return True
        return False

    def _retain_etcd(self) -> None:
        """Keep the etcd program open, so that agents can still run it if its file is deleted."""
        if settings := self._directory.read_settings():
            descriptor = os.open(settings.etcd_path, os.O_PATH)
            self._environment[ETCD_VARIABLE] = f"/proc/{os.getpid()}/fd/{descriptor}"

    def _read_hosts(self) -> None:
        settings = self._directory.read_settings()
        self._host_names = set(settings.ports if settings else ())
        for name in self._host_names - self._agents.keys():
            self._start_times[name] = 0.0
        for name in self._agents.keys() - self._host_names:
            self._agents[name].kill()

    def _reap_children(self) -> None:
        """Collect agents that have exited, and the orphans that this process has adopted."""
        with contextlib.suppress(ChildProcessError):
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                names = {agent.pid: name for name, agent in self._agents.items()}
                if (name := names.get(child.si_pid)) is None:
                    os.waitpid(child.si_pid, 0)
                    continue
                exit_code = self._agents.pop(name).wait()
                _logger.warning("an agent exited", extra={"host": name, "exit_code": exit_code})
                self._start_times[name] = time.monotonic() + _RESTART_DELAY_S
                with contextlib.suppress(OSError):
                    self._record_failure(name, exit_code)

    def _record_failure(self, name: str, exit_code: int) -> None:
        with self._directory.get_log_file(name).open("rb") as log:
            log.seek(max(self._log_offsets[name], log.seek(0, os.SEEK_END) - _LOG_TAIL_BYTES))
            if log.tell() > self._log_offsets[name]:
                log.readline()
            cause = describe_failure(exit_code, log.read().decode(errors="replace"))
        if cause:
            _logger.error("an agent failed", extra={"host": name, "cause": cause})
            self._failure_times[name] = time.monotonic()
            write_durably(self._directory.get_error_file(name), cause.encode())

    def _expire_failures(self) -> None:
        for name, failure_time in list(self._failure_times.items()):
            if time.monotonic() > failure_time + _FAILURE_RETENTION_S:
                del self._failure_times[name]
                with contextlib.suppress(OSError):
                    self._directory.get_error_file(name).unlink()

    def _start_due_agents(self) -> None:
        for name in [n for n, due in self._start_times.items() if due <= time.monotonic()]:
            del self._start_times[name]
            if name not in self._host_names:
                continue
            try:
                self._agents[name] = self._start_agent(name)
            except OSError as error:
                _logger.error("cannot start an agent", extra={"host": name, "error": str(error)})
                self._start_times[name] = time.monotonic() + _RESTART_DELAY_S

    def _start_agent(self, name: str) -> subprocess.Popen[bytes]:
        """Linux shares the CPU between sessions first, so the agent and its fork servers each get
        their own. Among its nodes, an agent waits for a core three times as long as it runs.
        """
        command = [sys.executable, "-P", "-m", "qpunet.server.main"]
        with self._directory.get_log_file(name).open("ab") as log:
            self._log_offsets[name] = log.tell()
            return subprocess.Popen(
                [*command, self._directory.path, name, str(os.getpid())],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                start_new_session=True,
                preexec_fn=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS),
            )

    def _rotate_logs(self) -> None:
        """Copy and truncate, because several processes append to each file."""
        for path in map(self._directory.get_log_file, self._agents):
            with contextlib.suppress(OSError):
                if path.stat().st_size > _MAX_LOG_BYTES:
                    shutil.copyfile(path, path.with_suffix(".log.1"))
                    os.truncate(path, 0)


def main() -> None:
    """Run the watchdog with the command line's arguments."""
    directory = DataDirectory(Path(sys.argv[1]))
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    os.umask(0o077)
    os.closerange(3, 1 << 20)  # An inherited pipe would keep its reader waiting.
    configure_logging()
    adopt_orphans()
    write_durably(directory.pid_file, b"%d\n" % os.getpid())
    with directory.pid_file.open() as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        watchdog = Watchdog(directory)
        shutil.rmtree(directory.cache_directory, ignore_errors=True)
        try:
            watchdog.run()
        finally:
            watchdog.stop()
            shutil.rmtree(directory.cache_directory, ignore_errors=True)


if __name__ == "__main__":
    main()
