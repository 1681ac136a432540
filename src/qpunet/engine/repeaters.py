"""Requests that need entanglement swapping or purification, in every lane.

Each hop purifies by recurrence (DEJMPS): a pair of level k + 1 consumes two of level k, and a
failed round loses both. An intermediate QPU swaps as soon as it holds both of its pairs. Swaps
overlap in time, so the route pays one swap's duration, after the last. The cutoff applies to each
stored pair from the moment that it was heralded, purified or swapped.

Shots take different branches, so each step has a `mask` of the lanes that it applies to, and a loop
runs until its mask is empty. Other lanes compute values that are never stored. No lane reads
another's draws, so shots are independent.
"""

from typing import NamedTuple

import numpy as np

from qpunet.arrays import Array, Row
from qpunet.engine.heralding import count_attempts, to_ticks
from qpunet.engine.link_totals import mask_lanes
from qpunet.engine.pair_states import Eigenvalues, age_pair, purify_pairs, swap_pairs
from qpunet.engine.streams import draw_words, to_coarse_exponential, to_uniform
from qpunet.engine.timeline_format import (
    ATTEMPTS,
    DECAY_CLASS,
    EBITS,
    EXPIRED,
    LANE_COUNT,
    MAX_TICKS,
    PAIR_CLASS,
    SLOT_TIME,
    Timeline,
)
from qpunet.kernels.hints import keep_code_compact
from qpunet.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel
from qpunet.kernels.simd import (
    Vector,
    allocate_aligned,
    broadcast,
    convert,
    load,
    pack_mask,
    reinterpret,
    select,
    store,
    sum_lanes,
)

# A slot is rows of float32 or int32 lanes: a hop's counters, then a stored pair and when it was
# made (-1 if the slot is empty). Hop h's pair is a segment of the hops from h to below `_STOP`.
_TIME, _X, _Z, _Y, _STOP, _SLOT_SIZE = range(SLOT_TIME, SLOT_TIME + 6)

_STATE = np.dtype(
    [
        *DECAY_CLASS.descr,
        ("min_pair_fidelity", "f4"),
        ("key", "u8"),
        *((name, "i8") for name in ("protocol_time", "draw_count", "max_draw_count")),
    ]
)


class Route(NamedTuple):
    """One request's hops, and scratch space.

    Attributes:
        state: one `_STATE` row, with the decay rates of a pair and the request's random stream.
        slots: one slot per hop, followed by one per purification level.
        first_draws: float32, rows of `LANE_COUNT` exponential samples for each lane's first
            elementary pairs.
        pair_counts: int32, by lane: its elementary pairs so far, if `first_draws` has several rows.
    """

    state: Array
    slots: Array
    first_draws: Array
    pair_counts: Array
    hops: Array


def create_route(timeline: Timeline, max_draw_count: int) -> Route:
    """Return a route without hops. A request stops after `max_draw_count` draws."""
    slot_count = len(timeline.finish_times) + timeline.hops["purification_rounds"].max(initial=0)
    slots = allocate_aligned(slot_count * _SLOT_SIZE * LANE_COUNT, np.float32)
    slots[:] = 0
    parameters, decay = timeline.parameters[0], timeline.decay_classes[PAIR_CLASS].item()
    row = (*decay, parameters["min_pair_fidelity"], 0, parameters["protocol_time"], 0)
    state, counts = (
        np.array([(*row, max_draw_count)], _STATE),
        allocate_aligned(LANE_COUNT, np.int32),
    )
    return Route(state, slots, slots[:0], counts, timeline.hops[:0])


@inline_kernel
def _draw_bits(route: Route) -> Vector:
    state = route.state[0]
    state.draw_count += 1
    return draw_words(state.key, state.draw_count)


@inline_kernel
def is_abandoned(route: Route, time: Vector) -> Vector:
    """Return the lanes in which the request has used up its draws or the clock's range."""
    state = route.state[0]
    return time > (-1 if state.draw_count > state.max_draw_count else MAX_TICKS)


@inline_int64_kernel
def _load_field(route: Route, slot: int, field: int) -> Vector:
    return load(route.slots, (slot * _SLOT_SIZE + field) * LANE_COUNT)


@inline_int64_kernel
def _load_integer(route: Route, slot: int, field: int) -> Vector:
    return reinterpret(_load_field(route, slot, field), np.int32)


@inline_int64_kernel
def _store_field(route: Route, slot: int, field: int, mask: Vector, value: Vector) -> None:
    merged = select(mask, reinterpret(value, np.float32), _load_field(route, slot, field))
    store(route.slots, (slot * _SLOT_SIZE + field) * LANE_COUNT, merged)


@inline_int64_kernel
def _broadcast_integer(value: int) -> Vector:
    return broadcast(np.int32(value))


@inline_int64_kernel
def _load_pair(route: Route, slot: int) -> Eigenvalues:
    return _load_field(route, slot, _X), _load_field(route, slot, _Z), _load_field(route, slot, _Y)


@inline_int64_kernel
def _store_pair(route: Route, slot: int, mask: Vector, time: Vector, pair: Eigenvalues) -> None:
    _store_field(route, slot, _TIME, mask, time)
    _store_field(route, slot, _X, mask, pair[0])
    _store_field(route, slot, _Z, mask, pair[1])
    _store_field(route, slot, _Y, mask, pair[2])


@inline_kernel
def _age_pair(pair: Eigenvalues, ticks: Vector, state: Row) -> Eigenvalues:
    return age_pair(pair, convert(ticks, np.float32), state)


@inline_kernel
def _select_pair(mask: Vector, first: Eigenvalues, second: Eigenvalues) -> Eigenvalues:
    x, z, y = first
    return select(mask, x, second[0]), select(mask, z, second[1]), select(mask, y, second[2])


@inline_int64_kernel
def _add_count(route: Route, hop: int, column: int, mask: Vector, amount: Vector | float) -> None:
    _store_field(route, hop, column, mask, _load_field(route, hop, column) + amount)


@inline_kernel
def flush_counts(route: Route, shot_count: int, slot_time: int, link_totals: Array) -> None:
    """Add the hops' counters of `shot_count` lanes to `link_totals`, and clear them."""
    for hop in range(len(route.hops)):
        totals = link_totals[route.hops[hop].link]
        totals[SLOT_TIME] += slot_time
        for column in range(SLOT_TIME):
            totals[column] += int(
                sum_lanes(mask_lanes(_load_field(route, hop, column), shot_count))
            )
            store(route.slots, (hop * _SLOT_SIZE + column) * LANE_COUNT, 0.0)


@inline_int64_kernel
def _herald_pair(route: Route, hop: int, mask: Vector, start: Vector) -> Vector:
    """Return when attempts from `start` succeed, or `start` outside `mask`."""
    if route.state[0].draw_count == 0:
        sample, route.state[0].draw_count = load(route.first_draws, 0), 1
        store(route.pair_counts, 0, 1)
    else:
        sample = to_coarse_exponential(_draw_bits(route))
        if len(route.first_draws) > LANE_COUNT:
            counts = load(route.pair_counts, 0)
            for row in range(1, len(route.first_draws) // LANE_COUNT):
                sample = select(counts == row, load(route.first_draws, row * LANE_COUNT), sample)
            store(route.pair_counts, 0, select(mask, counts + 1, counts))
    attempts = count_attempts(route.hops[hop], sample)
    _add_count(route, hop, ATTEMPTS, mask, attempts)
    return select(mask, start + to_ticks(route.hops[hop], attempts), start)


@inline_int64_kernel
def _purify_fresh_pair(
    route: Route, hop: int, mask: Vector, time: Vector, pair: Eigenvalues
) -> tuple[Vector, Vector, Eigenvalues]:
    """Purify `pair` with the stored pair of each level, and store it where there is none.

    Returns the lanes in which it passed the top level, the time, and the pair in those lanes.
    """
    state, link = route.state[0], route.hops[hop]
    for level in range(link.purification_rounds):
        slot = len(route.hops) + level
        stored_time = _load_integer(route, slot, _TIME)
        is_expired = mask & (stored_time >= 0) & (time - stored_time > link.cutoff)
        is_stored = mask & ((stored_time < 0) | is_expired)
        if pack_mask(is_stored):
            _add_count(route, hop, EXPIRED, is_expired, 1.0)
            _store_pair(route, slot, is_stored, time, pair)
            mask &= ~is_stored
            if not pack_mask(mask):
                break
        kept = _age_pair(_load_pair(route, slot), time - stored_time, state)
        success, pair = purify_pairs(kept, pair, link)
        pair = age_pair(pair, float(state.protocol_time), state)
        _add_count(route, hop, EBITS, mask, 2.0 * (level == 0))
        _store_field(route, slot, _TIME, mask, _broadcast_integer(-1))
        time = select(mask, time + state.protocol_time, time)
        mask &= to_uniform(_draw_bits(route)) < success
    return mask, time, pair


@int64_kernel
def _generate_segment(route: Route, hop: int, mask: Vector, time: Vector) -> None:
    """Generate and purify from `time` until the hop's slot holds a pair of the top level."""
    keep_code_compact()
    link, first_level = route.hops[hop], len(route.hops)
    values = link.eigenvalues
    fresh = (broadcast(values[0]), broadcast(values[1]), broadcast(values[2]))
    _store_field(route, hop, _STOP, mask, _broadcast_integer(hop + 1))
    for level in range(link.purification_rounds):
        _store_field(route, first_level + level, _TIME, mask, _broadcast_integer(-1))
    while pack_mask(mask):
        start, time = time, _herald_pair(route, hop, mask, time)
        if link.parallel_attempts > 1:
            needs_two = mask & (_load_integer(route, first_level, _TIME) < 0)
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
    previous_time, following = _load_integer(route, 0, _TIME), _load_integer(route, 0, _STOP)
    previous = left = right = oldest = _broadcast_integer(0)
    swap_time, oldest_time = _broadcast_integer(2 * MAX_TICKS - 1), previous_time
    for hop in range(1, len(route.hops)):
        starts_segment, time = following == hop, _load_integer(route, hop, _TIME)
        is_earlier = starts_segment & (max(previous_time, time) < swap_time)
        swap_time = select(is_earlier, max(previous_time, time), swap_time)
        left, right = select(is_earlier, previous, left), select(is_earlier, hop, right)
        is_older = starts_segment & (time < oldest_time)
        oldest_time, oldest = select(is_older, time, oldest_time), select(is_older, hop, oldest)
        previous = select(starts_segment, hop, previous)
        previous_time = select(starts_segment, time, previous_time)
        following = select(starts_segment, _load_integer(route, hop, _STOP), following)
    return (swap_time, left, right), (oldest_time, oldest)


@inline_kernel
def _replace_segment(route: Route, mask: Vector, first_hop: Vector, time: Vector) -> None:
    """Count the expiry of the segment at `first_hop`, and generate its hops again from `time`."""
    stop = _broadcast_integer(0)
    for hop in range(len(route.hops)):
        is_first = mask & (first_hop == hop)
        _add_count(route, hop, EXPIRED, is_first, 1.0)
        stop = select(is_first, _load_integer(route, hop, _STOP), stop)
        if pack_mask(stop > hop):
            _generate_segment(route, hop, stop > hop, time)


@inline_kernel
def _take_segment(
    route: Route, mask: Vector, first_hop: Vector, time: Vector
) -> tuple[Eigenvalues, Vector, Vector]:
    """Return the pair at `time`, the stop and the first QPU's `protocol_error` of each segment."""
    stored_time, stop, pair, error = time, time, _load_pair(route, 0), broadcast(np.float32(0))
    for hop in range(len(route.hops)):
        is_taken = mask & (first_hop == hop)
        if pack_mask(is_taken):
            stored_time = select(is_taken, _load_integer(route, hop, _TIME), stored_time)
            stop = select(is_taken, _load_integer(route, hop, _STOP), stop)
            pair = _select_pair(is_taken, _load_pair(route, hop), pair)
            error = select(is_taken, route.hops[hop].protocol_errors[0], error)
            if route.hops[hop].purification_rounds == 0:
                _add_count(route, hop, EBITS, is_taken & (stop == hop + 1), 1.0)
    return _age_pair(pair, time - stored_time, route.state[0]), stop, error


@inline_kernel
def _swap_segments(route: Route, mask: Vector, swap: tuple[Vector, Vector, Vector]) -> None:
    time, left, right = swap
    first, _, _ = _take_segment(route, mask, left, time)
    second, stop, error = _take_segment(route, mask, right, time)
    pair = swap_pairs(first, second, error)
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
    hop_count, cutoff, state = len(route.hops), route.hops[0].cutoff, route.state[0]
    for hop in range(hop_count):
        _generate_segment(route, hop, mask, start)
    time = _load_integer(route, 0, _TIME)
    if hop_count == 1:
        return time, _load_pair(route, 0)
    while True:
        mask &= (_load_integer(route, 0, _STOP) < hop_count) & ~is_abandoned(route, time)
        if not pack_mask(mask):
            break
        swap, (oldest_time, oldest) = _find_next_events(route)
        time = select(mask, swap[0], time)
        is_expired = mask & (time - oldest_time > cutoff) & ~is_abandoned(route, time)
        if pack_mask(is_expired):
            _replace_segment(route, is_expired, oldest, oldest_time + max(cutoff, 1))
        if pack_mask(mask & ~is_expired):
            _swap_segments(route, mask & ~is_expired, swap)
    latency = state.protocol_time
    return time + latency, age_pair(_load_pair(route, 0), float(latency), state)


@inline_kernel
def _is_usable(route: Route, pair: Eigenvalues, age: Vector) -> Vector:
    is_usable, state = age <= route.hops[0].cutoff, route.state[0]
    if state.min_pair_fidelity > 0:
        x, z, y = _age_pair(pair, age, state)
        is_usable &= (1 + x + z + y) / 4 >= state.min_pair_fidelity
    return is_usable


@inline_kernel
def _find_usable_age(route: Route, mask: Vector, pair: Eigenvalues, unusable_age: Vector) -> Vector:
    """Return the highest age at which `pair` is usable, or 0, by bisection."""
    if route.state[0].min_pair_fidelity == 0:
        return _broadcast_integer(route.hops[0].cutoff)
    usable_age, unusable_age = _broadcast_integer(0), select(mask, unusable_age, 0)
    while pack_mask(unusable_age - usable_age > 1):
        middle = usable_age + (unusable_age - usable_age >> 1)
        is_usable = _is_usable(route, pair, middle)
        usable_age = select(is_usable, middle, usable_age)
        unusable_age = select(is_usable, unusable_age, middle)
    return usable_age


@inline_kernel
def deliver_pair(route: Route, start: Vector, ready: Vector) -> tuple[Vector, Eigenvalues]:
    """Return the heralding time of the first pair that is usable at or after `ready`.

    The second result is its state at consumption.
    """
    mask, herald, delivered = start >= 0, start, _load_pair(route, 0)
    while True:
        time, pair = _generate_route_pair(route, mask, start)
        herald, delivered = select(mask, time, herald), _select_pair(mask, pair, delivered)
        age = max(ready - time, 0)
        mask &= ~(_is_usable(route, pair, age) | is_abandoned(route, time))
        if not pack_mask(mask):
            break
        _add_count(route, 0, EXPIRED, mask, 1.0)
        start = time + max(_find_usable_age(route, mask, pair, age), 1)
    if pack_mask(herald < ready):
        delivered = _age_pair(delivered, max(ready - herald, 0), route.state[0])
    return herald, delivered
