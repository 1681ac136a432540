import os
import signal
import subprocess
import sys

import psutil

SERVER = """
import signal
from qpunet.support.processes.fork_server import fork_child, run_fork_server
from qpunet.support.processes.supervisor import supervise_process

async def serve(reaper):
    async def run_child():
        pid = fork_child(signal.pause)
        print(pid, flush=True)
        print((await reaper.watch_child(pid)).exit_code, flush=True)

    await supervise_process(run_child)

run_fork_server(serve)
"""


def test_a_terminated_child_is_restarted_and_a_terminated_server_ends_its_child():
    with subprocess.Popen([sys.executable, "-c", SERVER], stdout=subprocess.PIPE) as server:
        try:
            for _ in range(20):  # Some signals arrive before the child has reset its handlers.
                os.kill(int(server.stdout.readline()), signal.SIGTERM)
                assert int(server.stdout.readline()) == -signal.SIGTERM
            last_pid = int(server.stdout.readline())
        finally:
            server.terminate()
    assert server.returncode == 0
    assert not psutil.pid_exists(last_pid)
