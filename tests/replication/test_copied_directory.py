"""A data directory and its copy share one high-water mark."""

import shutil
from contextlib import closing

from qpunet.control.ledger.model import Position
from qpunet.control.replication.high_water_mark import HighWaterMark, get_mark_path
from qpunet.control.replication.protocol.host_state import DiskProgress
from qpunet.control.replication.synced_position import (
    delete_copied_position,
    read_synced_position,
    write_synced_position,
)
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


def test_only_the_position_of_a_copy_is_deleted(tmp_path):
    [host] = create_local_hosts(tmp_path / "original", 1)
    write_synced_position(host, Position(2, 4), is_durable=False)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    (tmp_path / "original").rename(tmp_path / "moved")
    for name, expected in (("moved", Position(2, 4)), ("copy", Position())):
        identity = load_identity(tmp_path / name, host.name)
        assert read_synced_position(identity) == Position(2, 4)
        delete_copied_position(identity)
        assert read_synced_position(identity) == expected
