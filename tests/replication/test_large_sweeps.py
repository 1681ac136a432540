"""Submissions and cancellations of thousands of configurations, which arrive together."""

from itertools import pairwise
from unittest.mock import patch

import msgspec
import pytest

from faults.simulation.disk import Batch, State
from faults.simulation.scripts import _Stage
from qpunet.control.ledger.entries import CancelSweep
from qpunet.control.ledger.entry_parts import split_entry
from tests.support.ledger_entries import create_plan, create_sweep, get_key
from tests.support.ledger_state import ledger  # noqa: F401

# ruff: noqa: F811


def test_only_an_entry_that_would_add_or_cancel_a_sweep_counts_its_size(ledger):
    sweep = create_sweep("large", configuration_count=2000)
    size = len(sweep_json := msgspec.json.encode(sweep))
    entries = sweep, split_entry(sweep, sweep_json)[-1], CancelSweep(sweep.sweep_id)

    def list_sizes():
        return [ledger.state.estimate_sweep_bytes(entry, size) for entry in entries]

    assert list_sizes() == [size, size, 0]
    ledger.apply(sweep)
    assert list_sizes() == [0, 0, 2000 << 10]
    ledger.apply(create_plan(get_key(sweep)))
    assert list_sizes() == [0, 0, 2008 << 10]
    ledger.apply(entries[-1])
    assert list_sizes() == [0, 0, 0]


def test_large_entries_take_turns_with_the_smallest_first():
    stage, times = _Stage(3), {}
    sizes = [8 << 20, 8 << 20, 8 << 20, 4 << 20, 100]

    async def append_batch(index):
        batch, leader = Batch(index, set(), False), stage[0]._state_machine.election.leader
        await leader.propose_entry(batch, msgspec.json.encode(batch))
        times[index] = stage.world.now

    with patch.object(State, "estimate_sweep_bytes", lambda _, entry, __: sizes[entry.batch_index]):
        for index in range(len(sizes)):
            stage[0].state.procedures.start(append_batch(index))
        stage.wait_until(lambda: len(times) == len(sizes))
    assert times[4] < times[0] + 0.4 and times[3] < min(times[1], times[2])
    assert all(y - x > 0.4 for x, y in pairwise(sorted(times[index] for index in range(4))))


def test_a_sweeps_specs_are_buffered_until_a_checkpoint(ledger):
    ledger.apply(create_sweep("large", configuration_count=2000))
    assert ledger.state.count_buffered_specs() == 2000
    ledger.reload()
    assert ledger.state.count_buffered_specs() == 0


@pytest.mark.parametrize("checkpoint_s", [4, 1000], ids=["slow_checkpoint", "full_disk"])
def test_a_large_entry_waits_for_the_checkpoint_of_earlier_ones(checkpoint_s):
    stage, times = _Stage(3), []
    sizes = [8 << 20, 8 << 20, 100]

    async def append_batches():
        for index in (0, 2, 1):
            batch, leader = Batch(index, set(), False), stage[0]._state_machine.election.leader
            await leader.propose_entry(batch, msgspec.json.encode(batch))
            times.append(stage.world.now)

    def count_specs(_):
        return 20_000 if times and stage.world.now < times[0] + checkpoint_s else 0

    with (
        patch.object(State, "estimate_sweep_bytes", lambda _, entry, __: sizes[entry.batch_index]),
        patch.object(State, "count_buffered_specs", count_specs),
    ):
        stage[0].state.procedures.start(append_batches())
        stage.wait_until(lambda: len(times) == len(sizes))
    assert times[1] < times[0] + 0.4
    assert 4 < times[2] - times[0] < min(checkpoint_s + 0.5, 10)
