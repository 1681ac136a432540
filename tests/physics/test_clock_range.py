"""Short waits keep their closed forms beside waits that are many orders of magnitude longer."""

import functools
import math

import numpy as np
import pytest

from qpunet.simulation.compiler.lowering.link_sites import lower_link_program
from qpunet.simulation.engine.links import LinkProgram
from qpunet.simulation.engine.streams import TILE_SHOTS
from qpunet.simulation.engine.timeline_format import WIDE_INPUT
from qpunet.spec.batches import LinkStatistics, Tally
from qpunet.spec.results import CommittedTotals, build_configuration_result
from qpunet.support.errors import RefusalError
from tests.engine.test_links import MEMORY
from tests.support.distributions import assert_rate
from tests.support.simulation import compile_text
from tests.support.timelines import reschedule, simulate_cut

SHOT_COUNT = 100_000
T2 = 20e-6
FAST_GATES = "RX 4\nREPEAT 10 {\nCX 0 1\nH 0 1\n}\nI[barrier] 0 4\nMX 4\n"
"""Qubit 4 waits for ten pairs in sequence."""
SLOW_GATES = "REPEAT 100 {\nCX 2 3\nH 2 3\n}\n"


def simulate_fast_and_slow_links(text, slow_attempt_time, slow_probability=1e-4):
    slow = {"success_probability": slow_probability, "attempt_time": slow_attempt_time}
    link = {
        "success_probability": 0.5,
        "attempt_time": 1e-6,
        "override": [{"qpus": [2, 3], **slow}],
    }
    network = {"comm_qubits": 1}
    return simulate_cut(
        text, [0, 1, 2, 3, 0], SHOT_COUNT, link=link, network=network, qpu={"t2": T2}
    )


def assert_fast_waits(batch):
    retention = math.exp(-1e-6 / T2)
    expected = (1 - (0.5 * retention / (1 - 0.5 * retention)) ** 10) / 2
    assert_rate(batch.get_samples("measurements")[:, 0], expected)


@pytest.mark.parametrize("slow_attempt_time", [1e-6, 50e-6, 1e-3, 0.1])
def test_slow_link_leaves_the_waits_of_a_fast_link(slow_attempt_time):
    batch = simulate_fast_and_slow_links(FAST_GATES + SLOW_GATES, slow_attempt_time)
    assert_fast_waits(batch)
    totals = CommittedTotals(Tally(SHOT_COUNT), batch.statistics)
    result = build_configuration_result(
        0, batch.compiled.configuration, "completed", plan=batch.compiled.summary, totals=totals
    )
    assert result["mean_duration_s"] == pytest.approx(1e6 * slow_attempt_time, rel=2e-3)
    assert result["qpus"][0]["stall_time_s"] == pytest.approx(20e-6, rel=0.1)
    assert batch.statistics.duration / SHOT_COUNT * 1e9 < 2**63


def test_fast_waits_that_follow_slow_ones_keep_their_length():
    """The gate between the barriers occupies the slot, so that no later pair is prefetched."""
    text = f"{SLOW_GATES}I[barrier] 0 1 2 3\nCX 0 1\nH 0 1\nI[barrier] 0 1 4\n{FAST_GATES}"
    assert_fast_waits(simulate_fast_and_slow_links(text, 1e-3))


def test_clock_that_cannot_span_both_links_is_refused():
    with pytest.raises(RefusalError, match="1e-06 s needs a clock tick"):
        simulate_fast_and_slow_links(FAST_GATES + SLOW_GATES, 100.0, 1e-7)


@pytest.mark.parametrize("topology", ["all_to_all", "line"])
def test_64_bit_clocks_give_the_results_of_32_bit_clocks_in_any_slicing(topology):
    sections = {"network": {"qpu_count": 4, "topology": topology}, "link": {"cutoff": "30 ms"}}
    plan = {"plan": {"partition": "random", "remote_gate": "gate"}}
    evaluation = compile_text(MEMORY, sections, plan).plan.evaluation
    arrays = lower_link_program(reschedule(evaluation, prefetch_depth=None))[0]
    expected = LinkProgram(arrays).simulate(1, 0, TILE_SHOTS + 100)
    wide = LinkProgram(
        arrays | {name: arrays[name].astype(WIDE_INPUT) for name in ("inputs", "finish_times")}
    )
    actual = wide.simulate(1, 0, TILE_SHOTS + 100)
    assert all(map(np.array_equal, actual.events, expected.events))
    slices = [wide.simulate(1, 0, TILE_SHOTS), wide.simulate(1, TILE_SHOTS, 100)]
    merged = functools.reduce(LinkStatistics.merge, [output.statistics for output in slices])
    assert actual.statistics == merged == expected.statistics
