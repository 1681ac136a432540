"""How many batches a machine asks for before it has measured a program."""

from pathlib import Path

from qpunet.compute.gangs.batch_costs import BatchCostModel
from qpunet.compute.gangs.batch_program import BatchProgram

CORE_COUNT, QPU_COUNT, TILE_COUNT = 32, 52, 4


def count_batches(decoder_shot_s, group_size):
    record_counts, peers = (2000,) * QPU_COUNT, ((),) * QPU_COUNT
    program = BatchProgram(
        "key", Path(), 0, TILE_COUNT * 4096, record_counts, peers, 0, 0, "", decoder_shot_s
    )
    return BatchCostModel(program, group_size).count_filling_batches(CORE_COUNT, QPU_COUNT)


def test_groups_of_a_predicted_program_fill_half_of_the_cores_with_their_links_alone():
    for group_size in (1, 2, 10):
        assert count_batches(1e-4, group_size) / group_size * TILE_COUNT >= CORE_COUNT / 2


def test_program_with_an_unknown_decoder_starts_few_batches():
    assert count_batches(None, 10) <= 8


def test_slow_decoder_needs_fewer_batches_than_a_fast_one():
    assert count_batches(0.05, 10) < count_batches(1e-4, 10) / 4
