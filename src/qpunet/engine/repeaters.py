"""Requests that need entanglement swapping or purification, for `SHORT_LANES` shots at a time.

Each hop purifies by recurrence (DEJMPS): a pair of level k + 1 consumes two of level k, and a
failed round loses both. An intermediate QPU swaps as soon as it holds both of its pairs. Swaps
overlap in time, so the route pays one swap's duration, after the last. The cutoff applies to each
stored pair from the moment that it was heralded, purified or swapped.

Shots take different branches, so each step has a `mask` of the lanes that it applies to, and a loop
runs until its mask is empty. Other lanes compute values that are never stored. Every lane has its
own stream, so no shot depends on its neighbours. Times and hop indices are integers in float64.
"""

from typing import Any, NamedTuple

import numpy as np

from qpunet.arrays import Array
from qpunet.engine.pair_states import (
    Eigenvalues,
    age_pair,
    purify_pairs,
    swap_pairs,
)
from qpunet.engine.simd import (
    SHORT_LANES,
    Vector,
    allocate_aligned,
    broadcast_short,
    convert,
    floor,
    get_short_lane_indices,
    load_short,
    pack_mask,
    select,
    store,
    sum_lanes,
)
from qpunet.engine.streams import draw_bits, draw_vector, to_exponential, to_uniform
from qpunet.engine.timeline_format import ATTEMPTS, EBITS, EXPIRED, HOP_COLUMN_COUNT, MAX_TICKS
from qpunet.jit import inline_int64_kernel, inline_kernel, int64_kernel

# A slot is float64 vectors: a hop's counters, then a stored pair and when it was made (-1 if the
# slot is empty). The pair of hop h's slot is a segment that spans the hops from h to below `_STOP`.
_TIME, _X, _Z, _Y, _STOP, _SLOT_SIZE = range(HOP_COLUMN_COUNT, HOP_COLUMN_COUNT + 6)
# The uint64 vectors of `Route.streams`. `_WEIGHT` is 1 if the shot counts in the totals, else 0.
_KEY, _DRAW_COUNT, _MAX_DRAW_COUNT, _WEIGHT, _STREAMS_SIZE = range(0, 5 * SHORT_LANES, SHORT_LANES)


class Route(NamedTuple):
    """One request's hops, and scratch space.

    Attributes:
        slots: one slot per hop, followed by one per purification level.
    """

    parameters: Array
    hops: Array
    slots: Array
    streams: Array


def allocate_route_arrays(slot_count: int, max_draw_count: int) -> tuple[Array, Array]:
    """Return `Route.slots` and `Route.streams`. A request stops after `max_draw_count` draws."""
    slots = allocate_aligned(slot_count * _SLOT_SIZE * SHORT_LANES, np.float64)
    streams = allocate_aligned(_STREAMS_SIZE, np.uint64)
    slots[:], streams[:] = 0, max_draw_count
    return slots, streams


@inline_kernel
def start_shots(route: Route, key: Any, first_lane: int, is_counted: Vector) -> None:
    """Start the streams of the lanes from `first_lane` on, as children of the request's `key`."""
    zero = broadcast_short(np.uint64(0))
    store(route.streams, _KEY, draw_vector(key, first_lane, get_short_lane_indices(np.uint64)))
    store(route.streams, _DRAW_COUNT, zero)
    store(route.streams, _WEIGHT, select(is_counted, 1, zero))


@inline_kernel
def _draw_bits(route: Route, mask: Vector) -> Vector:
    draw_count = load_short(route.streams, _DRAW_COUNT)
    store(route.streams, _DRAW_COUNT, select(mask, draw_count + 1, draw_count))
    return draw_bits(load_short(route.streams, _KEY), draw_count)


@inline_kernel
def draw_uniform(route: Route, mask: Vector) -> Vector:
    """Return each stream's next float64 sample in (0, 1)."""
    return convert(to_uniform(_draw_bits(route, mask)), np.float64)


@inline_kernel
def is_abandoned(route: Route, time: Vector) -> Vector:
    """Return the lanes in which the request has used up its draws or the clock's range."""
    draw_count = load_short(route.streams, _DRAW_COUNT)
    return (draw_count > load_short(route.streams, _MAX_DRAW_COUNT)) | (time > MAX_TICKS)


@inline_int64_kernel
def _load_field(route: Route, slot: int, field: int) -> Vector:
    return load_short(route.slots, (slot * _SLOT_SIZE + field) * SHORT_LANES)


@inline_int64_kernel
def _store_field(route: Route, slot: int, field: int, mask: Vector, value: Vector | float) -> None:
    merged = select(mask, value, _load_field(route, slot, field))
    store(route.slots, (slot * _SLOT_SIZE + field) * SHORT_LANES, merged)


@inline_int64_kernel
def _load_pair(route: Route, slot: int) -> Eigenvalues:
    return _load_field(route, slot, _X), _load_field(route, slot, _Z), _load_field(route, slot, _Y)


@inline_int64_kernel
def _store_pair(route: Route, slot: int, mask: Vector, time: Vector, pair: Eigenvalues) -> None:
    _store_field(route, slot, _TIME, mask, time)
    for index in range(3):
        _store_field(route, slot, _X + index, mask, pair[index])


@inline_kernel
def _select_pair(mask: Vector, first: Eigenvalues, second: Eigenvalues) -> Eigenvalues:
    x, z, y = first
    return select(mask, x, second[0]), select(mask, z, second[1]), select(mask, y, second[2])


@inline_int64_kernel
def _add_count(route: Route, hop: int, column: int, mask: Vector, amount: Vector | float) -> None:
    is_counted = mask & (load_short(route.streams, _WEIGHT) > 0)
    _store_field(route, hop, column, is_counted, _load_field(route, hop, column) + amount)


@inline_kernel
def flush_counts(route: Route, hop_totals: Array) -> None:
    """Move the hops' counters to `hop_totals`."""
    for hop in range(len(route.hops)):
        for column in range(HOP_COLUMN_COUNT):
            counts = _load_field(route, hop, column)
            hop_totals[hop, column] += int(sum_lanes(counts))
            _store_field(route, hop, column, counts > 0, 0.0)


@inline_int64_kernel
def _herald_pair(route: Route, hop: int, mask: Vector, start: Vector) -> Vector:
    """Return when attempts from `start` succeed, or `start` outside `mask`."""
    sample = to_exponential(_draw_bits(route, mask) >> 32)
    attempts = convert(floor(sample * route.hops[hop].attempt_scale), np.float64) + 1
    _add_count(route, hop, ATTEMPTS, mask, attempts)
    return select(mask, start + floor(attempts * route.hops[hop].attempt_ticks + 0.5), start)


@inline_int64_kernel
def _purify_fresh_pair(
    route: Route, hop: int, mask: Vector, time: Vector, pair: Eigenvalues
) -> tuple[Vector, Vector, Eigenvalues]:
    """Purify `pair` with the stored pair of each level, and store it where there is none.

    Returns the lanes in which it passed the top level, the time, and the pair in those lanes.
    """
    parameters = route.parameters[0]
    for level in range(parameters.purification_rounds):
        slot = len(route.hops) + level
        stored_time = _load_field(route, slot, _TIME)
        is_expired = mask & (stored_time >= 0) & (time - stored_time > route.hops[hop].cutoff)
        _add_count(route, hop, EXPIRED, is_expired, 1.0)
        is_stored = mask & ((stored_time < 0) | is_expired)
        _store_pair(route, slot, is_stored, time, pair)
        mask &= ~is_stored
        if not pack_mask(mask):
            break
        kept = age_pair(_load_pair(route, slot), time - stored_time, parameters)
        success, pair = purify_pairs(kept, pair, parameters.protocol_error)
        pair = age_pair(pair, float(parameters.swap_time), parameters)
        _add_count(route, hop, EBITS, mask, 2.0 * (level == 0))
        _store_field(route, slot, _TIME, mask, -1.0)
        time = select(mask, time + parameters.swap_time, time)
        mask &= draw_uniform(route, mask) < success
    return mask, time, pair


@int64_kernel
def _generate_segment(route: Route, hop: int, mask: Vector, time: Vector) -> None:
    """Generate and purify from `time` until the hop's slot holds a pair of the top level."""
    link, first_level = route.hops[hop], len(route.hops)
    level_count = route.parameters[0].purification_rounds
    retention = broadcast_short(1.0 - link.depolarization)
    fresh = (retention, retention, retention)
    _store_field(route, hop, _STOP, mask, hop + 1.0)
    for level in range(level_count):
        _store_field(route, first_level + level, _TIME, mask, -1.0)
    while pack_mask(mask):
        start, time = time, _herald_pair(route, hop, mask, time)
        if level_count and link.parallel_attempts > 1:
            needs_two = mask & (_load_field(route, first_level, _TIME) < 0)
            other_time = _herald_pair(route, hop, needs_two, start)
            _store_pair(route, first_level, needs_two, min(time, other_time), fresh)
            time = max(time, other_time)
        is_finished, time, pair = _purify_fresh_pair(route, hop, mask, time, fresh)
        is_finished |= mask & is_abandoned(route, time)
        _store_pair(route, hop, is_finished, time, pair)
        mask &= ~is_finished


@inline_kernel
def _find_next_events(route: Route) -> tuple[tuple[Vector, Vector, Vector], tuple[Vector, Vector]]:
    """Return the earliest swap as (time, left hop, right hop), and the oldest (time, hop)."""
    previous_time, following = _load_field(route, 0, _TIME), _load_field(route, 0, _STOP)
    previous = left = right = oldest = broadcast_short(0.0)
    swap_time, oldest_time = broadcast_short(2.0**62), previous_time
    for hop in range(1, len(route.hops)):
        starts_segment, time = following == hop, _load_field(route, hop, _TIME)
        is_earlier = starts_segment & (max(previous_time, time) < swap_time)
        swap_time = select(is_earlier, max(previous_time, time), swap_time)
        left, right = select(is_earlier, previous, left), select(is_earlier, hop, right)
        is_older = starts_segment & (time < oldest_time)
        oldest_time, oldest = select(is_older, time, oldest_time), select(is_older, hop, oldest)
        previous = select(starts_segment, hop, previous)
        previous_time = select(starts_segment, time, previous_time)
        following = select(starts_segment, _load_field(route, hop, _STOP), following)
    return (swap_time, left, right), (oldest_time, oldest)


@inline_kernel
def _replace_segment(route: Route, mask: Vector, first_hop: Vector, time: Vector) -> None:
    """Count the expiry of the segment at `first_hop`, and generate its hops again from `time`."""
    stop = broadcast_short(0.0)
    for hop in range(len(route.hops)):
        is_first = mask & (first_hop == hop)
        _add_count(route, hop, EXPIRED, is_first, 1.0)
        stop = select(is_first, _load_field(route, hop, _STOP), stop)
        if pack_mask(stop > hop):
            _generate_segment(route, hop, stop > hop, time)


@inline_kernel
def _take_segment(
    route: Route, mask: Vector, first_hop: Vector, time: Vector
) -> tuple[Eigenvalues, Vector]:
    """Return the pair at `time` and the stop of each lane's segment at `first_hop`."""
    parameters = route.parameters[0]
    stored_time, stop, pair = time, time, _load_pair(route, 0)
    for hop in range(len(route.hops)):
        is_taken = mask & (first_hop == hop)
        if pack_mask(is_taken):
            stored_time = select(is_taken, _load_field(route, hop, _TIME), stored_time)
            stop = select(is_taken, _load_field(route, hop, _STOP), stop)
            pair = _select_pair(is_taken, _load_pair(route, hop), pair)
            if parameters.purification_rounds == 0:
                _add_count(route, hop, EBITS, is_taken & (stop == hop + 1), 1.0)
    return age_pair(pair, time - stored_time, parameters), stop


@inline_kernel
def _swap_segments(route: Route, mask: Vector, swap: tuple[Vector, Vector, Vector]) -> None:
    time, left, right = swap
    first, _ = _take_segment(route, mask, left, time)
    second, stop = _take_segment(route, mask, right, time)
    pair = swap_pairs(first, second, route.parameters[0].protocol_error)
    for hop in range(len(route.hops) - 1):
        is_left = mask & (left == hop)
        if pack_mask(is_left):
            _store_pair(route, hop, is_left, time, pair)
            _store_field(route, hop, _STOP, is_left, stop)


@inline_kernel
def _generate_route_pair(route: Route, mask: Vector, start: Vector) -> tuple[Vector, Eigenvalues]:
    """Return the time and state of an end-to-end pair whose hops all start at `start`.

    The route is a chain of segments. The next event is the earliest swap of two neighbours, unless
    the oldest segment expires before it.
    """
    hop_count, cutoff = len(route.hops), route.hops[0].cutoff
    for hop in range(hop_count):
        _generate_segment(route, hop, mask, start)
    time = _load_field(route, 0, _TIME)
    while True:
        mask &= (_load_field(route, 0, _STOP) < hop_count) & ~is_abandoned(route, time)
        if not pack_mask(mask):
            break
        swap, (oldest_time, oldest) = _find_next_events(route)
        time = select(mask, swap[0], time)
        is_expired = mask & (oldest_time + cutoff < time)
        if pack_mask(is_expired):
            _replace_segment(route, is_expired, oldest, oldest_time + max(cutoff, 1))
        _swap_segments(route, mask & ~is_expired, swap)
    latency = float(route.parameters[0].swap_time if hop_count > 1 else 0)
    return time + latency, age_pair(_load_pair(route, 0), latency, route.parameters[0])


@inline_kernel
def _is_usable(route: Route, pair: Eigenvalues, age: Vector) -> Vector:
    is_usable, parameters = age <= route.hops[0].cutoff, route.parameters[0]
    if parameters.min_pair_fidelity > 0:
        x, z, y = age_pair(pair, age, parameters)
        is_usable &= (1 + x + z + y) / 4 >= parameters.min_pair_fidelity
    return is_usable


@inline_kernel
def _find_usable_age(route: Route, mask: Vector, pair: Eigenvalues, unusable_age: Vector) -> Vector:
    """Return the highest age at which `pair` is usable, or 0, by bisection."""
    usable_age = broadcast_short(0.0)
    unusable_age = select(mask, unusable_age, 0)
    while pack_mask(unusable_age - usable_age > 1):
        middle = floor((usable_age + unusable_age) / 2)
        is_usable = _is_usable(route, pair, middle)
        usable_age = select(is_usable, middle, usable_age)
        unusable_age = select(is_usable, unusable_age, middle)
    return usable_age


@inline_kernel
def deliver_pair(route: Route, start: Vector, need: Vector) -> tuple[Vector, Vector, Eigenvalues]:
    """Return the heralding time, age and state of the first usable pair at or after `need`."""
    mask, herald, delivered = start >= 0, start, _load_pair(route, 0)
    while pack_mask(mask):
        time, pair = _generate_route_pair(route, mask, start)
        herald, delivered = select(mask, time, herald), _select_pair(mask, pair, delivered)
        age = max(need - time, 0)
        mask &= ~(_is_usable(route, pair, age) | is_abandoned(route, time))
        _add_count(route, 0, EXPIRED, mask, 1.0)
        start = time + max(_find_usable_age(route, mask, pair, age), 1)
    age = max(need - herald, 0)
    return herald, age, age_pair(delivered, age, route.parameters[0])
