import os
from types import SimpleNamespace

import numpy as np
import pytest

from qpunet.simulation.compiler.cache import StageCache


@pytest.mark.parametrize("size", [0, 20, 500])
def test_truncated_entry_is_built_again(tmp_path, size):
    def get_values(first):
        cache = StageCache(tmp_path, "circuit")
        return cache.get_arrays(("key",), lambda: {"values": first + np.arange(1000)})["values"]

    assert get_values(1)[0] == get_values(2)[0] == 1
    (entry,) = tmp_path.iterdir()
    os.truncate(entry, size)
    assert get_values(3)[0] == get_values(4)[0] == 3


def get_first_value(directory, first, key="key", count=3):
    cache = StageCache(directory, "circuit")
    return cache.get_arrays((key,), lambda: {"values": first + np.arange(count)})["values"][0]


def test_entry_with_any_flipped_bit_is_built_again(tmp_path):
    get_first_value(tmp_path, 1)
    (entry,) = tmp_path.iterdir()
    original = entry.read_bytes()
    for bit in range(8 * len(original)):
        entry.write_bytes((int.from_bytes(original) ^ 1 << bit).to_bytes(len(original)))
        assert get_first_value(tmp_path, 2) == 2
    entry.write_bytes(original)
    assert get_first_value(tmp_path, 2) == 1


def test_entry_of_another_key_is_built_again(tmp_path):
    get_first_value(tmp_path, 1, "first")
    (first,) = tmp_path.iterdir()
    get_first_value(tmp_path, 2, "second")
    (second,) = set(tmp_path.iterdir()) - {first}
    first.replace(second)
    assert get_first_value(tmp_path, 3, "second") == 3


def test_directory_that_cannot_be_created_is_no_failure(tmp_path):
    (tmp_path / "file").touch()
    assert get_first_value(tmp_path / "file" / "cache", 1) == 1


def test_eviction_deletes_only_entries(tmp_path, monkeypatch):
    monkeypatch.setattr("qpunet.simulation.compiler.cache.MAX_ENTRY_COUNT", 2)
    own_paths = {tmp_path / name for name in ("notes.txt", "a" * 64, "b" * 32 + ".lock")}
    for path in own_paths:
        path.touch()
    for key in range(5):
        get_first_value(tmp_path, 1, key, 1 << 18)
    assert own_paths <= set(tmp_path.iterdir())
    assert len(set(tmp_path.iterdir()) - own_paths) == 2


def test_entries_leave_most_of_a_small_disk_free(tmp_path, monkeypatch):
    disk_bytes = 40 << 20

    def get_usage(directory):
        used_bytes = sum(path.stat().st_size for path in directory.iterdir())
        return SimpleNamespace(free=disk_bytes - used_bytes)

    monkeypatch.setattr("shutil.disk_usage", get_usage)
    for key in range(100):
        get_first_value(tmp_path, 1, key, 1 << 16)
        assert 0.8 * disk_bytes < get_usage(tmp_path).free < disk_bytes
