"""Swapped pairs whose hops take longer than `cutoff`, and the draws that they use."""

import math

import numpy as np
import pytest

from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.timeline_format import LANE_COUNT, TRACE_HERALD, TRACE_START
from tests.support.route_draws import RouteDraws
from tests.support.timelines import get_mean_duration, simulate_cut

SHOT_COUNT = 20_000


def simulate_route(attempt_times_ms, protocol_time=0, **link):
    """Make one pair over a line with the given attempt time on each hop."""
    link["override"] = [
        {"qpus": [hop, hop + 1], "attempt_time": attempt_time * 1e-3}
        for hop, attempt_time in enumerate(attempt_times_ms)
    ]
    sections = {"network": {"topology": "line"}, "qpu": {"measurement_time": protocol_time}}
    return simulate_cut("CX 0 1", [0, len(attempt_times_ms)], SHOT_COUNT, link=link, **sections)


@pytest.mark.parametrize("probability", [0.3, 0.9, 0.999])
@pytest.mark.parametrize("attempt_times_ms", [(1, 2), (10, 1), (3, 3)])
def test_each_attempt_of_a_slow_hop_ends_with_one_of_a_fast_hop(attempt_times_ms, probability):
    batch = simulate_route(attempt_times_ms, success_probability=probability, cutoff=1e-5)
    expected = max(attempt_times_ms) * 1e-3 / probability**2
    tolerance = 5.5 * math.sqrt((1 - probability**2) / SHOT_COUNT)
    assert get_mean_duration(batch) == pytest.approx(expected, rel=tolerance)


@pytest.mark.parametrize("cutoff", [1e-6, 2.3e-4, 9e-4])
@pytest.mark.parametrize("round_count", [0, 1])
@pytest.mark.parametrize(
    "attempt_times_ms", [(1, 1, 1), (1, math.pi), (5, 1.3, 2), (0.1, 2, 1 / 3, 7, 1)]
)
def test_reliable_hops_recover_from_a_failure(attempt_times_ms, round_count, cutoff):
    """Under 15% of shots have a failure. Recovery within 3 cycles adds under half a cycle."""
    link = {"success_probability": 0.99, "fidelity": 0.995, "purification_rounds": round_count}
    batch = simulate_route(attempt_times_ms, 7e-4, cutoff=cutoff, **link)
    cycle_s = max(attempt_times_ms) * 1e-3 + round_count * 7e-4
    protocol_s = 2 * 7e-4  # The swap and the remote gate.
    assert get_mean_duration(batch) - protocol_s < cycle_s + 0.5 * (cycle_s + cutoff)


def test_serial_unequal_hops_recover_from_a_failure():
    link = {"success_probability": 0.999, "max_parallel_attempts": 1, "cutoff": 5e-3}
    assert simulate_route((10, 1, 10), **link).get_mean("link_attempt_count") < 8


def test_route_draws_give_the_times_of_purified_hops():
    link = {"success_probability": 0.3, "fidelity": 0.7, "purification_rounds": 1}
    pilot = simulate_route((1, 1), **link).compiled.plan.evaluation.pilot
    sampler = ClockSampler(pilot.timeline, pilot.faults)
    first_draws = np.random.default_rng(0).exponential(size=(1, 1, LANE_COUNT))
    sampler.run(7, first_draws)
    draws, success = RouteDraws(pilot.timeline, 7, first_draws), 0.8**2 + 0.2**2

    def count_attempt_times(lane, hop, round_index=0):
        pair_indices = (2 * round_index, 2 * round_index + 1)
        count = max(draws.get_attempt_count(0, lane, hop, index) for index in pair_indices)
        if draws.get_round_threshold(0, lane, hop, round_index) < success:
            return count
        return count + count_attempt_times(lane, hop, round_index + 1)

    expected = [max(count_attempt_times(lane, hop) for hop in (0, 1)) for lane in range(LANE_COUNT)]
    ticks = sampler.totals.trace[0, TRACE_HERALD] - sampler.totals.trace[0, TRACE_START]
    np.testing.assert_allclose(ticks * pilot.tick_s, np.array(expected) * 1e-3)
