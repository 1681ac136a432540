import time

import msgspec
import pytest

from qpunet.nodes.messages import RESERVATION_TIMEOUT_S
from qpunet.nodes.reservations import ReservationTable
from qpunet.nodes.sockets import SocketDirectory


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
    content = msgspec.msgpack.encode({1: (100, time.monotonic() - age_s)})
    (tmp_path / "reservations").write_bytes(content)
    assert tables[0].reserve(2, 100) == is_granted


def test_a_truncated_table_counts_as_empty(tables, tmp_path):
    assert tables[0].reserve(1, 100)
    path = tmp_path / "reservations"
    path.write_bytes(path.read_bytes()[:-3])
    assert tables[1].reserve(2, 100)
