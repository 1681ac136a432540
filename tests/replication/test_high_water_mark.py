import os
import shutil
from contextlib import closing

import pytest

from qpunet.control.ledger.model import Position
from qpunet.control.replication.high_water_mark import HighWaterMark, get_mark_path
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.operations.hosts import create_local_hosts
from tests.support.file_limits import limit_file_size

PROGRESS = DiskProgress(Position(3, 40), 3)


@pytest.fixture
def identities(tmp_path):
    """Two hosts, of which the first has a mark."""
    identities = create_local_hosts(tmp_path, 2)
    with closing(HighWaterMark(identities[0])) as mark:
        mark.record_progress(PROGRESS)
        mark.record_membership(7)
    return identities


def read_mark(identity):
    with closing(HighWaterMark(identity)) as mark:
        return mark.progress, mark.membership_index


def test_mark_outlives_its_process_and_belongs_to_one_host_of_one_cluster(identities, tmp_path):
    [namesake] = create_local_hosts(tmp_path / "other", 1)
    marks = [read_mark(identity) for identity in (*identities, namesake)]
    assert marks == [(PROGRESS, 7), (None, 0), (None, 0)]


def test_mark_that_cannot_be_written_is_deleted(identities):
    with closing(HighWaterMark(identities[0])) as mark, limit_file_size(0):
        mark.record_progress(DiskProgress(Position(3, 41), 3))
    assert read_mark(identities[0]) == (None, 0)


def test_old_mark_is_deleted_only_after_its_host(identities):
    path = get_mark_path(identities[0])
    os.utime(path, (0, 0))
    read_mark(identities[1])
    assert path.exists()
    shutil.rmtree(identities[0].identity_directory)
    read_mark(identities[1])
    assert not path.exists()
