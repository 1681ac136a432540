import itertools

import numpy as np
import pytest

from qpunet.compute.nodes.decoder_task import RecordSlice
from qpunet.compute.nodes.messages import ShotRange
from qpunet.simulation.decoding.packed_rows import convert_to_blocks
from qpunet.spec.batches import Tally
from tests.support.decoding import create_tallier, generate_repetition_codes, sample_shots

SLICE = ShotRange(640, 1001)
SELECTED = slice(SLICE.first_shot, SLICE.end_shot)
STEP_SIZES = [[1], [5, 200, 63], [64], [100, 2000]]


def tally_in_steps(tallier, records, step_sizes):
    """Count `SLICE`, which starts and ends inside a block, in two chunks."""
    tallier.chunk_block_count = 2
    blocks, record_slice, total = convert_to_blocks(records, 2048)[1:], RecordSlice(SLICE), Tally()
    for qpu, part in [(2, blocks[:, 1:]), (0, blocks[:, :1]), (1, blocks[:, :0])]:
        record_slice.add_records(qpu, part.flatten().view(np.uint8))
    for step_size in itertools.cycle(step_sizes):
        tally = record_slice.tally_shots(tallier, step_size)
        assert 0 < tally.shot_count <= step_size
        total = total.merge(tally)
        if record_slice.next_shot == SLICE.end_shot:
            break
    assert total.shot_count == SLICE.shot_count
    return total


@pytest.mark.parametrize("step_sizes", STEP_SIZES)
def test_steps_of_any_size_decode_each_shot_once(step_sizes):
    text = generate_repetition_codes([0.3, 0.2])
    shots = sample_shots(text, 2048)
    tally = tally_in_steps(create_tallier(text, "auto", (0,)), shots.records, step_sizes)
    is_discarded = shots.detectors[SELECTED, 0]
    failures = shots.measurements[SELECTED][~is_discarded].reshape(-1, 2, 3).sum(axis=2) > 1
    assert tally.discards == is_discarded.sum()
    assert tally.observable_errors == failures.sum(axis=0).tolist()
    assert sum(tally.qpu_detection_events) == shots.detectors[SELECTED].sum()


@pytest.mark.parametrize("step_sizes", STEP_SIZES)
def test_steps_of_any_size_count_each_outcome_once(step_sizes):
    text = "X_ERROR(0.3) 0\nH 1 2\nM 0 1 2\nDETECTOR rec[-3]"
    shots = sample_shots(text, 2048)
    tally = tally_in_steps(create_tallier(text, "auto", "all"), shots.records, step_sizes)
    outcomes = shots.measurements[SELECTED] @ [1, 2, 4]
    assert tally.outcome_counts == {value: np.sum(outcomes == value) for value in (0, 2, 4, 6)}
