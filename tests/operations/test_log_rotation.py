"""Rotating a log never takes the space that the ledger needs."""

import shutil
from types import SimpleNamespace

import pytest

from qpunet.operations import watchdog
from tests.support.file_limits import limit_file_size


@pytest.mark.parametrize(
    ("free_mib", "max_file_bytes", "has_copy"),
    [(1000, 1 << 30, True), (20, 1 << 30, False), (1000, 100, False)],
)
def test_log_is_truncated_and_copied_only_if_the_copy_fits(
    tmp_path, monkeypatch, free_mib, max_file_bytes, has_copy
):
    (path := tmp_path / "host-0.log").write_bytes(content := b"line\n" * 1000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_mib << 20))
    with limit_file_size(max_file_bytes):
        watchdog._rotate_log(path)
    expected = {"host-0.log": b""} | ({"host-0.log.1": content} if has_copy else {})
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == expected
