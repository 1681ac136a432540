"""A plan's policy as plain data, and the engine's times and draws, for an independent simulator.

All times are integer picoseconds. Operations are rows of `evaluation.protocols.circuit.operations`,
and pairs are numbered by the `argument` of their `PAIR` operation.
"""

import dataclasses

import numba
import numpy as np

from qpunet.simulation.compiler.evaluation import evaluate_routing
from qpunet.simulation.compiler.schedule.durations import compute_durations
from qpunet.simulation.compiler.schedule.policy import NO_TIMER
from qpunet.simulation.engine.clock_sampler import ClockSampler
from qpunet.simulation.engine.heralding import count_attempts
from qpunet.simulation.engine.streams import (
    PAIR_STREAMS,
    derive_key,
    draw_words,
    to_coarse_exponential,
)
from qpunet.simulation.engine.timeline_format import LANE_COUNT, TRACE_HERALD
from qpunet.simulation.kernels.simd import get_lane
from tests.support.route_draws import RouteDraws


@dataclasses.dataclass(frozen=True)
class PlainPolicy:
    """The table "Policy" of docs/physical-model.md.

    A timer is (pair, delay), where pair -1 is the start of the shot.

    Attributes:
        comm_counts, attempt_counts: `slot_counts` by QPU, with None for no limit.
        timers: by operation. That of a `PAIR` is its request's.
        prefetch_timers: by pair.
    """

    order: list
    comm_counts: list
    attempt_counts: list
    borrow_depth: int
    notice: int
    prefetch_depth: int
    preparation_limit: int
    timers: dict
    prefetch_timers: dict
    analyzer_counts: list
    analyzer_share: int


def _list_timers(timers):
    return {int(i): timers[i].item() for i in np.flatnonzero(timers["pair"] != NO_TIMER)}


def describe_policy(evaluation):
    policy, graph, timers = evaluation.policy, evaluation.graph, {}
    for task, timer in _list_timers(policy.task_timers).items():
        # The task's preparations come first, so its last row belongs to the operation itself.
        timers[int(np.flatnonzero(graph.operation_tasks == task)[-1])] = timer
    return PlainPolicy(
        policy.order.tolist(),
        *([count or None for count in row] for row in policy.slot_counts.tolist()),
        policy.borrow_depth,
        policy.notice,
        policy.prefetch_depth,
        policy.preparation_limit,
        timers,
        _list_timers(policy.prefetch_timers),
        policy.analyzer_counts.tolist(),
        policy.analyzer_share,
    )


def change_options(evaluation, options):
    """Return the evaluation of the same routing with other `ScheduleOptions`."""
    return evaluate_routing(evaluation.circuit, evaluation.routing, evaluation.hardware, options)


def list_durations(evaluation):
    """Return the picoseconds of each operation, with those of delays."""
    return compute_durations(evaluation.protocols, evaluation.hardware).tolist()


@numba.njit
def _count_repeated_attempts(hops, row, key, request, retry_index, lane):
    words = draw_words(derive_key(derive_key(key, PAIR_STREAMS), -1 - request), retry_index)
    return int(get_lane(count_attempts(hops[row], to_coarse_exponential(words)), lane))


class EngineRun:
    """`LANE_COUNT` shots of the engine. Each lane is one shot.

    Attributes:
        end_times: shape (operation_count, LANE_COUNT): when each operation ends, or -1 for one that
            takes no part in timing. A `PAIR` ends when it is consumed.
        herald_times: shape (pair_count, lanes): each consumed pair's herald in the first lanes.
        late_masks: by pair, the lanes in which it is late.
    """

    def __init__(self, evaluation, seed):
        pilot, graph, self._seed = evaluation.pilot, evaluation.graph, seed
        self._timeline, self._requests = pilot.timeline, np.argsort(evaluation.request_pairs)
        self._is_direct = evaluation.routes.is_direct
        draws = np.random.default_rng(seed).exponential(size=(len(self._requests), 1, LANE_COUNT))
        attempts = pilot.attempt_faults and (pilot.attempt_faults, evaluation.routes.links)
        sampler = ClockSampler(pilot.timeline, pilot.faults, attempts=attempts)
        sampler.run(seed, draws)
        self.attempt_sums = sampler.attempt_sums
        self._draws = RouteDraws(pilot.timeline, seed, draws)
        starts = evaluation.schedule.task_times[graph.operation_tasks]
        self.end_times = sampler.clocks[starts["clock"]].astype(np.int64) * pilot.tick
        self.end_times += (starts["offset"] + graph.operation_offsets)[:, None]
        self.end_times[graph.operation_tasks < 0] = -1
        self.late_masks = sampler.late_masks[self._requests].tolist()
        heralds = sampler.totals.trace[self._requests, TRACE_HERALD]
        self.herald_times = heralds.astype(np.int64) * pilot.tick

    def get_attempt_count(self, pair, lane, hop, index):
        """Return the completed attempts of a hop's elementary pair `index`, with its success.

        See `route_draws` for the numbering. A direct request's pair k + 1 follows an expiry of k.
        """
        request = int(self._requests[pair])
        if self._is_direct[request] and index:
            row = int(self._timeline.requests["hop_start"][request])
            hops = self._timeline.hops
            return _count_repeated_attempts(hops, row, self._seed, request, index - 1, lane)
        return self._draws.get_attempt_count(request, lane, hop, index)

    def get_round_threshold(self, pair, lane, hop, index):
        """Return a uniform sample. The round succeeds if its success probability exceeds it."""
        return self._draws.get_round_threshold(int(self._requests[pair]), lane, hop, index)
