"""A data directory and its copy share one high-water mark."""

import shutil
from contextlib import closing

from qpunet.control.ledger.model import Position
from qpunet.control.replication.high_water_mark import HighWaterMark, get_mark_path
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.operations.hosts import create_local_hosts
from qpunet.support.network.identity import load_identity


def test_interrupted_start_does_not_inherit_the_position_of_a_copy(tmp_path):
    [original] = create_local_hosts(tmp_path / "original", 1)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with closing(HighWaterMark(load_identity(tmp_path / "copy", original.name))) as mark:
        mark.record_progress(DiskProgress(Position(2, 4), 2))
    for _ in range(2):
        with closing(HighWaterMark(original)) as mark:
            assert mark.acknowledged_position == Position()
    get_mark_path(original).unlink()
