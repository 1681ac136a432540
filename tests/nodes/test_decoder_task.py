import itertools

import numpy as np
import pytest

from qpunet.nodes.decoder_task import RecordSlice
from qpunet.nodes.messages import ShotRange


def pack_bits(bits):
    padded = np.pad(bits, ((0, 0), (0, -bits.shape[1] % 64)))
    return np.packbits(padded, axis=1, bitorder="little").view(np.uint64)


@pytest.mark.parametrize("step_sizes", [[1], [5, 200, 63], [64], [100, 1000]])
def test_steps_of_any_size_see_each_shot_once(step_sizes):
    bits = np.random.default_rng(0).integers(0, 2, (7, 333), np.uint8)
    record_slice = RecordSlice(ShotRange(128, 333))
    for qpu, rows in [(2, bits[3:]), (0, bits[:3]), (1, bits[:0])]:
        record_slice.add_records(qpu, pack_bits(rows).reshape(-1).view(np.uint8))
    start = 0
    for step_size in itertools.cycle(step_sizes):
        records, shot_count = record_slice.take_records(step_size)
        assert 0 < shot_count <= step_size
        assert np.array_equal(records, pack_bits(bits[:, start : start + shot_count]))
        start += shot_count
        if start == 333:
            break
