"""Preemption may stop a subprocess as soon as its ID is known."""

import subprocess
import sys

_PROGRAM = """
import mmap, os, signal, time
from qpunet.support.processes import fork_server

is_bound, exit_with_parent = mmap.mmap(-1, 1), fork_server.exit_with_parent

def exit_with_parent_later(parent_pid):
    time.sleep(0.5)
    exit_with_parent(parent_pid)
    is_bound[0] = 1

fork_server.exit_with_parent = exit_with_parent_later
pid = fork_server.fork_child(signal.pause)
print(is_bound[0])
os.kill(pid, signal.SIGKILL)
"""


def test_a_child_ends_with_its_parent_from_the_moment_that_its_id_is_known():
    assert subprocess.check_output([sys.executable, "-c", _PROGRAM], text=True) == "1\n"
