"""The random draws of swapped and purified requests, for a simulator that is not the engine.

    first_draws = generator.exponential(size=(len(timeline.requests), 1, LANE_COUNT))
    sampler.run(key, first_draws)
    draws = RouteDraws(timeline, key, first_draws)

Each hop of a request numbers its elementary pairs from 0 in the order in which their attempts
start, and its purification rounds, of all levels together, in the order in which they start. The
numbers continue when the hop or the whole route starts again. Hop 0 is at the request's source.
"""

import numba
import numpy as np

from qpunet.simulation.engine.heralding import count_attempts
from qpunet.simulation.engine.streams import (
    PAIR_STREAMS,
    derive_key,
    draw_bits,
    to_coarse_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import LANE_COUNT
from qpunet.simulation.kernels.simd import broadcast, convert, get_lane

_PAIR_DRAW, _ROUND_DRAW = range(2)


@numba.njit
def _draw_samples(key, request, hop, kind, index, lane):
    """Return one draw as an exponential and as a uniform sample."""
    request_key = derive_key(derive_key(key, PAIR_STREAMS), -1 - request)
    position = np.uint64((index << 32) + (2 * hop + kind) * LANE_COUNT + lane)
    bits = convert(broadcast(draw_bits(request_key, position)), np.int32)
    return get_lane(to_coarse_exponential(bits), 0), get_lane(to_uniform(bits), 0)


@numba.njit
def _count_attempts(hops, row, exponential):
    return int(get_lane(count_attempts(hops[row], broadcast(np.float32(exponential))), 0))


class RouteDraws:
    """The draws of `ClockSampler.run(key, first_draws)`, whose `first_draws` has depth 1.

    `request` is a row of `timeline.requests`.
    """

    def __init__(self, timeline, key, first_draws):
        assert first_draws.shape == (len(timeline.requests), 1, LANE_COUNT)
        self._timeline, self._key, self._first_draws = timeline, key, first_draws

    def get_attempt_count(self, request, lane, hop, pair_index):
        """Return the attempts of an elementary pair, including the one that succeeds."""
        if hop == pair_index == 0:
            exponential = float(self._first_draws[request, 0, lane])
        else:
            exponential, _ = _draw_samples(self._key, request, hop, _PAIR_DRAW, pair_index, lane)
        row = int(self._timeline.requests["hop_start"][request]) + hop
        return _count_attempts(self._timeline.hops, row, exponential)

    def get_round_threshold(self, request, lane, hop, round_index):
        """Return a uniform sample. The round succeeds if its success probability exceeds it."""
        return _draw_samples(self._key, request, hop, _ROUND_DRAW, round_index, lane)[1]
