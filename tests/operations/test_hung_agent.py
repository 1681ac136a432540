"""The watchdog restarts an agent whose event loop stops, but not one that is only slow."""

import asyncio
import contextlib
import os
import subprocess
import sys
import time

import psutil
import pytest

from qpunet.operations import launcher
from qpunet.operations.heartbeat import HEARTBEAT_VARIABLE, HangDetector, send_heartbeats
from tests.operations.test_data_directory import IDLE_SIZE
from tests.support.cluster import RunningCluster, is_alive, wait_until
from tests.support.ledger_cluster import run_async

WATCHDOG_WITH_SHORT_TIMEOUT = (
    "from qpunet.operations import watchdog; watchdog.HANG_TIMEOUT_S = 8; watchdog.main()"
)
SPIN = "while True: pass"


@contextlib.contextmanager
def run_python(code):
    with subprocess.Popen([sys.executable, "-c", code]) as process:
        try:
            yield psutil.Process(process.pid)
        finally:
            process.kill()


def test_paused_agent_is_replaced(tmp_path, monkeypatch):
    def build_command(_, *arguments):
        return [sys.executable, "-c", WATCHDOG_WITH_SHORT_TIMEOUT, *map(str, arguments)]

    monkeypatch.setattr(launcher, "build_module_command", build_command)
    with RunningCluster(tmp_path, IDLE_SIZE) as cluster:
        time.sleep(12)  # A healthy agent outlives the timeout.
        [agent] = cluster.list_processes(role="agent")
        assert "hangs" not in cluster.directory.get_log_file("watchdog").read_text()
        agent.suspend()
        wait_until(lambda: not is_alive(agent))
        cluster.start()
        assert cluster.list_processes(role="agent") != [agent]


@pytest.mark.parametrize("code", [SPIN, "import time; time.sleep(3600)"])
def test_silence_counts_only_after_the_first_heartbeat(code):
    with run_python(code) as process, contextlib.closing(HangDetector(0.2)) as detector:
        for _ in range(20):
            assert not detector.is_hung(process.pid)
            time.sleep(0.05)
        os.write(detector.write_descriptor, b"\0")
        assert not detector.is_hung(process.pid)
        wait_until(lambda: detector.is_hung(process.pid))


def test_waiting_for_a_core_is_no_hang():
    with contextlib.ExitStack() as stack:
        detector = stack.enter_context(contextlib.closing(HangDetector(2)))
        processes = [stack.enter_context(run_python(SPIN)) for _ in range(12)]
        for process in processes:
            process.cpu_affinity([max(os.sched_getaffinity(0))])
        os.write(detector.write_descriptor, b"\0")
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            assert not detector.is_hung(processes[0].pid)
            time.sleep(0.2)


@run_async
async def test_agent_outlives_the_pipe_of_a_stopping_watchdog(monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    monkeypatch.setenv(HEARTBEAT_VARIABLE, str(write_descriptor))
    with open(write_descriptor, "wb"), pytest.raises(TimeoutError):
        await asyncio.wait_for(send_heartbeats(), 0.1)
