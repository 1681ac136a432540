import os

import numpy as np
import pytest

from qpunet.compiler.cache import StageCache


@pytest.mark.parametrize("size", [0, 20, 500])
def test_truncated_entry_is_built_again(tmp_path, size):
    def get_values(first):
        cache = StageCache(tmp_path, "circuit")
        return cache.get_arrays(("key",), lambda: {"values": first + np.arange(1000)})["values"]

    assert get_values(1)[0] == get_values(2)[0] == 1
    (entry,) = tmp_path.iterdir()
    os.truncate(entry, size)
    assert get_values(3)[0] == get_values(4)[0] == 3
