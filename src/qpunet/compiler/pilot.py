"""The fixed-seed run of a plan's timeline, which supplies every predicted or mean value."""

from dataclasses import dataclass

import numpy as np

from qpunet.arrays import Array
from qpunet.compiler.link_lowering import TimingProblem, choose_tick, lower_timeline
from qpunet.compiler.schedule_tasks import PICOSECONDS
from qpunet.engine import timeline_format as columns
from qpunet.engine.links import summarize_totals
from qpunet.engine.timeline import create_workspace, simulate_lane_group
from qpunet.engine.timeline_format import LANE_COUNT, MASK_WORDS, MAX_TICKS, Timeline, create_totals
from qpunet.errors import RefusalError
from qpunet.spec.batches import INFIDELITY_SCALE, LinkStatistics

_PILOT_KEY = 0
_MAX_LANE_GROUP_COUNT = 16
_TARGET_REQUEST_COUNT = 4096
"""A circuit with fewer requests runs more lane groups, because they cost little."""
_MAX_RETRY_FACTOR = 200
"""A request that needs this many times its minimum of random draws makes no practical progress."""
_CLOCK_HEADROOM = 8
_TRACE_SIZE = 1 << 18


@dataclass(frozen=True)
class Pilot:
    """Means over the pilot's shots.

    Attributes:
        timeline: the program that ran; see `lower_timeline`.
        group_rows: the waiting-site group behind each idle group of `timeline`.
        tick: picoseconds.
        busy_times: int64 ticks, each QPU's duration if it never had to wait.
        idle_means: shape (idle_group_count, 2): the probabilities of X (equal to Y) and of Z.
        request_channels: shape (request_count, 4): each pair's Pauli channel at consumption.
        trace: the times of some shots; see `Totals`.
    """

    problem: TimingProblem
    timeline: Timeline
    group_rows: Array
    tick: int
    shot_count: int
    busy_times: Array
    statistics: LinkStatistics
    idle_means: Array
    request_channels: Array
    trace: Array

    @property
    def tick_s(self) -> float:
        return self.tick / PICOSECONDS

    @property
    def mean_duration_s(self) -> float:
        return self.statistics.duration * self.tick_s / self.shot_count

    @property
    def ebits_per_shot(self) -> float:
        return sum(self.statistics.link_ebit_count) / self.shot_count

    @property
    def mean_pair_fidelity(self) -> float:
        pair_count = max(self.statistics.delivered_pair_count, 1)
        return 1 - self.statistics.infidelity / INFIDELITY_SCALE / pair_count


def _describe_stalled_request(problem: TimingProblem, request: int) -> str:
    hardware, routes = problem.hardware, problem.routes
    route = routes.qpus[routes.offsets[request] : routes.offsets[request + 1]].tolist()
    best_fidelity = 1 - hardware.pair_infidelity[route[0], route[-1]]
    limits = f"link.cutoff = {hardware.link.cutoff:g} s"
    if hardware.min_pair_fidelity:
        limits += f" and budget.min_pair_fidelity = {hardware.min_pair_fidelity:g}"
    return (
        f"pairs over the route {route} with link.purification_rounds = "
        f"{(hardware.slots_per_hop_end - 1)} are practically never delivered within {limits}: "
        f"one takes about {problem.estimate_pair_times()[request]:.3g} s and has fidelity at most "
        f"{best_fidelity:.4f}; relax the limit or improve the links"
    )


def _run_at_tick(problem: TimingProblem, tick: int) -> Pilot | None:
    """Return None if the clock's range is too small."""
    timeline, group_rows = lower_timeline(problem, tick, problem.groups[:0], np.zeros(0, np.int64))
    min_draw_count = int(problem.routes.hop_counts.max(initial=1))
    min_draw_count <<= problem.hardware.slots_per_hop_end - 1
    workspace = create_workspace(timeline, 0, _MAX_RETRY_FACTOR * min_draw_count)
    traced_lane_count = min(_TRACE_SIZE // max(len(timeline.requests), 1) + 1, LANE_COUNT)
    totals = create_totals(timeline, traced_lane_count)
    masks = np.empty((1, 2 * MASK_WORDS), np.uint64)
    group_count = _TARGET_REQUEST_COUNT // max(len(timeline.requests), 1)
    group_count = min(max(group_count, 1), _MAX_LANE_GROUP_COUNT)
    idle_sums = np.zeros_like(totals.idle_means)
    for group in range(group_count):
        shots = (_PILOT_KEY, group * LANE_COUNT, LANE_COUNT)
        simulate_lane_group(timeline, workspace, shots, masks, totals)
        longest = totals.scalars[columns.MAX_DURATION]
        if min_draw_count > 1 and longest * _CLOCK_HEADROOM > MAX_TICKS:
            return None
        if abandoned := totals.scalars[columns.ABANDONED]:
            raise RefusalError(_describe_stalled_request(problem, abandoned - 1))
        idle_sums += totals.idle_means

    shot_count = group_count * LANE_COUNT
    busy_times = (problem.schedule.busy_times + tick // 2) // tick
    request_means = totals.requests / shot_count
    channels = np.zeros((len(request_means), 4))
    channels[:, 1:] = request_means[:, : columns.AGE] / INFIDELITY_SCALE
    return Pilot(
        problem,
        timeline,
        group_rows,
        tick,
        shot_count,
        busy_times,
        summarize_totals(timeline, totals, busy_times, shot_count),
        idle_sums / group_count,
        channels,
        totals.trace,
    )


def run_pilot(problem: TimingProblem) -> Pilot:
    """Run the timeline with a fixed seed.

    Raises:
        RefusalError: a swapped or purified pair is practically never delivered.
    """
    tick = choose_tick(problem)
    while (pilot := _run_at_tick(problem, tick)) is None:
        tick *= 10
    return pilot
