import os
import signal
import subprocess
import sys
import time

import pytest

from qpunet.compute.nodes.messages import RESERVATION_TIMEOUT_S
from qpunet.compute.nodes.reservations import ReservationTable
from qpunet.compute.nodes.sockets import SocketDirectory


@pytest.fixture
def tables(tmp_path):
    """Two nodes' views of one machine's 100 bytes."""
    directory = SocketDirectory(str(tmp_path))
    yield ReservationTable(directory, 100), ReservationTable(directory, 100)
    directory.close()


def test_reservations_add_up_to_the_limit_across_nodes(tables):
    first, second = tables
    assert first.reserve(1, 60)
    assert not second.reserve(2, 41)
    assert second.reserve(2, 40)
    assert second.reserve(1, 60)  # A renewal counts once.
    assert second.reserve(1, 0)
    assert first.reserve(3, 60)
    assert not first.reserve(4, 1)


@pytest.mark.parametrize(
    ("age_s", "is_granted"), [(0, False), (RESERVATION_TIMEOUT_S + 1, True), (-1000, True)]
)
def test_a_reservation_expires(tables, tmp_path, age_s, is_granted):
    assert tables[0].reserve(1, 100)
    (path,) = (tmp_path / "reservations").iterdir()
    path.rename(path.with_name(f"1_100_{time.monotonic_ns() - int(age_s * 1e9)}"))
    assert tables[0].reserve(2, 100) == is_granted


def test_a_paused_node_blocks_no_reservation(tables, tmp_path):
    script = """
import sys
from qpunet.compute.nodes.reservations import ReservationTable, SocketDirectory
table = ReservationTable(SocketDirectory(sys.argv[1]), 100)
print(flush=True)
while True:
    table.reserve(1, 40)
"""
    with subprocess.Popen([sys.executable, "-c", script, tmp_path], stdout=subprocess.PIPE) as node:
        try:
            node.stdout.readline()
            for _ in range(30):
                time.sleep(0.002)
                node.send_signal(signal.SIGSTOP)
                os.waitpid(node.pid, os.WUNTRACED)
                assert tables[0].reserve(2, 60)
                node.send_signal(signal.SIGCONT)
        finally:
            node.kill()
