"""Requests that need entanglement swapping or purification, simulated one shot at a time.

A pair is Bell-diagonal. Its Pauli error is tracked as the eigenvalues of its channel, conditional
on every purification outcome so far, and is drawn once on delivery. That gives the same joint
distribution of times and errors as drawing it at the start.

Each hop purifies by recurrence (DEJMPS): a pair of level k + 1 consumes two of level k, and a
failed round loses both. An intermediate QPU swaps as soon as it holds both of its pairs. Swaps
overlap in time, so the route pays one swap's duration, after the last. The cutoff applies to each
stored pair from the moment that it was heralded, purified or swapped.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.simd import broadcast_short, get_lane
from qpunet.engine.streams import compute_decay, derive_key, to_exponential, to_uniform
from qpunet.engine.timeline_format import ATTEMPTS, EBITS, EXPIRED, MAX_TICKS
from qpunet.jit import inline_kernel, int64_kernel

Eigenvalues = tuple[float, float, float]
"""The factors by which a pair's error shrinks its correlations XX, ZZ and YY."""

STORED_PAIR = np.dtype([("time", "i8"), ("x", "f8"), ("z", "f8"), ("y", "f8"), ("stop_hop", "i8")])
"""A pair and when it was made. `time` is -1 for an empty slot. A swapped pair spans the hops
below `stop_hop`."""

SHOT_STATE = np.dtype(
    [("key", "u8"), ("draw_count", "i8"), ("max_draw_count", "i8"), ("weight", "i8")]
)
"""One request's stream in one shot. `weight` is 1 if the shot counts in the totals, else 0."""


class Route(NamedTuple):
    """One request's hops with their totals, and scratch space.

    Attributes:
        levels: `STORED_PAIR`, one per purification level.
        hop_pairs: `STORED_PAIR`, at least one per hop.
        state: one `SHOT_STATE` row.
    """

    parameters: Array
    hops: Array
    hop_totals: Array
    levels: Array
    hop_pairs: Array
    state: Array


@inline_kernel
def compute_pauli_probabilities(pair: Eigenvalues) -> Eigenvalues:
    """Return the probabilities of X, Z and Y errors."""
    x, z, y = pair
    return (1 + x - z - y) / 4, (1 - x + z - y) / 4, (1 - x - z + y) / 4


@int64_kernel
def draw_sample(route: Route) -> tuple[float, float]:
    """Return the stream's next exponential sample and uniform sample."""
    state = route.state[0]
    bits = broadcast_short(derive_key(state.key, state.draw_count))
    state.draw_count += 1
    return float(get_lane(to_exponential(bits >> 32), 0)), float(get_lane(to_uniform(bits), 0))


@inline_kernel
def is_abandoned(route: Route, time: int) -> bool:
    """Return whether the request has used up its draws or the clock's range."""
    state = route.state[0]
    return bool(state.draw_count > state.max_draw_count or time > MAX_TICKS)


@inline_kernel
def _count(route: Route, hop: int, column: int, amount: int) -> None:
    route.hop_totals[hop, column] += amount * route.state[0].weight


@int64_kernel
def _age_pair(route: Route, pair: Eigenvalues, age: int) -> Eigenvalues:
    parameters = route.parameters[0]
    dephasing = 1 - compute_decay(2.0 * age * parameters.dephasing_rates[1])
    relaxation = 1 - compute_decay(2.0 * age * parameters.relaxation_rates[1])
    return pair[0] * dephasing, pair[1] * relaxation, pair[2] * dephasing


@inline_kernel
def _read_pair(route: Route, stored: Row, time: int) -> Eigenvalues:
    return _age_pair(route, (stored.x, stored.z, stored.y), time - stored.time)


@inline_kernel
def _write_pair(stored: Row, time: int, pair: Eigenvalues) -> None:
    stored.time, stored.x, stored.z, stored.y = time, pair[0], pair[1], pair[2]


@int64_kernel
def _herald_pair(route: Route, hop: int, start: int) -> int:
    attempts = int(draw_sample(route)[0] * route.hops[hop].attempt_scale) + 1
    _count(route, hop, ATTEMPTS, attempts)
    return start + int(attempts * route.hops[hop].attempt_ticks + 0.5)


@int64_kernel
def _purify(first: Eigenvalues, second: Eigenvalues, error: float) -> tuple[float, Eigenvalues]:
    """Return the success probability and the resulting pair of one DEJMPS round.

    Local rotations exchange Y and Z errors, a CX at each end adds the first pair's X error to the
    second, and the round succeeds if measurements of the second pair agree. Each CX depolarizes
    and each measurement flips with probability `error`.
    """
    gates = (1 - 16 * error / 15) * (1 - 16 * error / 15)
    readout = (1 - 2 * error) * (1 - 2 * error)
    success = (1 + gates * readout * first[2] * second[2]) / 2
    scale = gates / (2 * success)
    return success, (
        scale * (first[0] * second[0] + readout * first[1] * second[1]),
        scale * (first[2] + readout * second[2]),
        scale * (first[1] * second[0] + readout * first[0] * second[1]),
    )


@int64_kernel
def _generate_hop_pair(route: Route, hop: int, time: int) -> None:
    """Generate and purify from `time` until `hop_pairs[hop]` holds a pair of the top level."""
    parameters, link, levels = route.parameters[0], route.hops[hop], route.levels
    top_level = parameters.purification_rounds
    retention = 1.0 - link.depolarization
    fresh = (retention, retention, retention)
    for stored in levels:
        stored.time = -1
    while True:
        start, time = time, _herald_pair(route, hop, time)
        if top_level and levels[0].time < 0 and link.parallel_attempts > 1:
            other_time = _herald_pair(route, hop, start)
            _write_pair(levels[0], min(time, other_time), fresh)
            time = max(time, other_time)
        pair, level = fresh, 0
        while 0 <= level < top_level and levels[level].time >= 0:
            if time - levels[level].time > link.cutoff:
                _count(route, hop, EXPIRED, 1)
                break
            kept = _read_pair(route, levels[level], time)
            success, pair = _purify(kept, pair, parameters.protocol_error)
            pair = _age_pair(route, pair, parameters.swap_time)
            _count(route, hop, EBITS, 2 * (level == 0))
            levels[level].time = -1
            time += parameters.swap_time
            level = level + 1 if draw_sample(route)[1] < success else -1
        if level == top_level or is_abandoned(route, time):
            _write_pair(route.hop_pairs[hop], time, pair)
            return
        if level >= 0:
            _write_pair(levels[level], time, pair)


@int64_kernel
def _generate_segments(route: Route, first_hop: int, stop_hop: int, start: int) -> None:
    for hop in range(first_hop, stop_hop):
        _generate_hop_pair(route, hop, start)
        route.hop_pairs[hop].stop_hop = hop + 1


@int64_kernel
def _swap_segments(route: Route, hop: int, time: int) -> None:
    """Join the segment that starts at `hop` with the next one, by a noisy Bell measurement."""
    parameters, left = route.parameters[0], route.hop_pairs[hop]
    right = route.hop_pairs[left.stop_hop]
    if parameters.purification_rounds == 0:
        _count(route, hop, EBITS, left.stop_hop == hop + 1)
        _count(route, left.stop_hop, EBITS, right.stop_hop == left.stop_hop + 1)
    gate, readout = 1 - 16 * parameters.protocol_error / 15, 1 - 2 * parameters.protocol_error
    first, second = _read_pair(route, left, time), _read_pair(route, right, time)
    scale = gate * readout
    x, z, y = first[0] * second[0], first[1] * second[1], first[2] * second[2]
    _write_pair(left, time, (x * scale, z * scale, y * scale * readout))
    left.stop_hop = right.stop_hop


@int64_kernel
def _generate_route_pair(route: Route, start: int) -> tuple[int, Eigenvalues]:
    """Return the time and state of an end-to-end pair whose hops all start at `start`.

    The route is a chain of segments, each a pair from hop h to `hop_pairs[h].stop_hop`. The next
    event is the earliest swap of two neighbours, unless the oldest segment expires before it.
    """
    hop_count, segments, cutoff = len(route.hops), route.hop_pairs, route.hops[0].cutoff
    _generate_segments(route, 0, hop_count, start)
    time = segments[0].time
    while segments[0].stop_hop < hop_count and not is_abandoned(route, time):
        hop = swapped = oldest = 0
        time = 1 << 62
        while segments[hop].stop_hop < hop_count:
            following = segments[hop].stop_hop
            if max(segments[hop].time, segments[following].time) < time:
                swapped, time = hop, max(segments[hop].time, segments[following].time)
            if segments[following].time < segments[oldest].time:
                oldest = following
            hop = following
        if segments[oldest].time + cutoff < time:
            _count(route, oldest, EXPIRED, 1)
            expiry = segments[oldest].time + max(cutoff, 1)
            _generate_segments(route, oldest, segments[oldest].stop_hop, expiry)
        else:
            _swap_segments(route, swapped, time)
    latency = route.parameters[0].swap_time if hop_count > 1 else 0
    return time + latency, _read_pair(route, segments[0], time + latency)


@int64_kernel
def _is_usable(route: Route, pair: Eigenvalues, age: int) -> bool:
    x, z, y = _age_pair(route, pair, age)
    is_young = age <= route.hops[0].cutoff
    return bool(is_young and (1 + x + z + y) / 4 >= route.parameters[0].min_pair_fidelity)


@int64_kernel
def deliver_pair(route: Route, start: int, need: int) -> tuple[int, int, Eigenvalues]:
    """Return the consumption time, age and state of the first usable pair at or after `need`."""
    while True:
        time, pair = _generate_route_pair(route, start)
        age = max(need - time, 0)
        if _is_usable(route, pair, age) or is_abandoned(route, time):
            return time + age, age, _age_pair(route, pair, age)
        usable_age, unusable_age = 0, age
        while unusable_age - usable_age > 1:
            middle = (usable_age + unusable_age) // 2
            if _is_usable(route, pair, middle):
                usable_age = middle
            else:
                unusable_age = middle
        _count(route, 0, EXPIRED, 1)
        start = time + max(usable_age, 1)
