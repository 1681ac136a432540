"""Requests that need entanglement swapping or purification, in every lane.

The rules and their terms are in "Swapping and purification" of docs/physical-model.md. A hop's
pair does not depend on other hops once it has started, so it is simulated to its end at once. Only
swaps and expiries of segments are processed in the order of time.

Shots take different branches, so each step has a `mask` of the lanes that it applies to, and a loop
runs until its mask is empty. Other lanes compute values that are never stored. No lane reads
another's draws, so shots are independent.
"""

import math
from typing import NamedTuple

import numpy as np

from qpunet.simulation.engine.attempt_log import LOG, record_attempts
from qpunet.simulation.engine.heralding import count_attempts
from qpunet.simulation.engine.link_totals import mask_lanes
from qpunet.simulation.engine.pair_states import (
    PairErrors,
    age_pair,
    combine_errors,
    complete_pair,
    purify_pairs,
)
from qpunet.simulation.engine.streams import (
    compute_decay,
    compute_hazards,
    draw_bits,
    to_coarse_exponential,
    to_uniform,
)
from qpunet.simulation.engine.timeline_format import (
    ATTEMPTS,
    EBITS,
    EXPIRED,
    HOP_DEPHASING,
    LANE_COUNT,
    PARAMETERS,
    SLOT_TIME,
    Timeline,
    get_time_type,
)
from qpunet.simulation.kernels.hints import keep_code_compact
from qpunet.simulation.kernels.intrinsics import to_pointer
from qpunet.simulation.kernels.jit import inline_int64_kernel, inline_kernel, int64_kernel
from qpunet.simulation.kernels.simd import (
    Vector,
    allocate_aligned,
    broadcast,
    convert,
    floor,
    get_lane_indices,
    load,
    max_lanes,
    pack_mask,
    reinterpret,
    select,
    store,
    sum_lanes,
)
from qpunet.support.arrays import Array, Row

# A slot's float32 rows: a hop's counters, its latest purified pair, and the total time for which
# the pairs that were swapped into its segment were stored. In the slot of a purification level,
# that last row is instead the hop's count of attempts when the pair was stored.
# `_EXCESS_HAZARD` sums those times, each multiplied by its segment's `excess_rate`.
_X, _Z, _Y, _AGE, _EXCESS_HAZARD, _SLOT_SIZE = range(SLOT_TIME, SLOT_TIME + 6)
# Its integer rows. Hop h's pair is a segment of the hops from h to below `_STOP`, made at `_TIME`
# (-1 if the slot is empty). The hop itself attempts until `_BUSY_UNTIL`, and has made the draws
# that the next two rows count. It has joined the queue `_START_COUNT` times.
# If hops share its analyzer, `_TURN` is the latest of them.
# Only slot 0 has a `_DUE_TIME` and a `_DEADLINE`, which are the route's.
_TIME, _STOP, _BUSY_UNTIL, _PAIR_DRAWS, _ROUND_DRAWS, _START_COUNT, _TURN = range(7)
_DUE_TIME, _DEADLINE, _INTEGER_COUNT = range(7, 10)

_STATE = np.dtype(
    [
        *PARAMETERS.descr,
        ("key", "u8"),
        ("draw_count", "i8"),
        ("max_draw_count", "i8"),
        ("outcome_row_count", "i8"),
        ("lifetime", "i8"),
        ("is_queued", "i8"),
        ("late_mask", "u8"),
        ("hop_start", "i8"),
        ("preparation_time", "i8"),
        ("delivered_draw_count", "i8"),
        ("log_address", "i8"),
        ("hop_dephasing_address", "i8"),
    ]
)
# Addresses in `Route.pair_counts`.
_SUCCESS_COUNT, _FAILURE_HAZARD = LANE_COUNT, 2 * LANE_COUNT
_MAX_OUTCOME_ROW_COUNT, _NESTED_RETRY_COUNT = 128, 6
_MAX_START_COUNT = 16
"""Reliable queued hops can alternate for ever, so their route starts again after this many pairs of
each. That wastes at most one of them. See journal/short-cutoffs.md."""


class Route(NamedTuple):
    """One request's hops, and scratch space.

    Attributes:
        state: one `_STATE` row, with the timeline's parameters and the request's random stream.
        slots: float32, one slot per hop, followed by one per purification level.
        integers: the integer rows of the same slots, in the time type.
        first_draws: float32, rows of `LANE_COUNT` exponential samples for each lane's first
            elementary pairs. If there are several, the last ones are for `_draw_outcome`.
        pair_counts: int32, by lane: its elementary pairs so far, if `first_draws` has several rows.
            Two more rows hold the state of `_draw_outcome`.
    """

    state: Array
    slots: Array
    integers: Array
    first_draws: Array
    pair_counts: Array
    hops: Array


def count_outcome_rows(timeline: Timeline) -> int:
    """Return how many rows of a request's `first_draws` decide its purification rounds."""
    round_count = int(timeline.hops["purification_rounds"].max(initial=0))
    hop_count = int((timeline.requests["hop_stop"] - timeline.requests["hop_start"]).max(initial=0))
    # A failure above the first level also repeats the successful rounds below it.
    retry_count = _NESTED_RETRY_COUNT if round_count > 1 else 1
    return min(((1 << round_count) - 1) * (hop_count + retry_count), _MAX_OUTCOME_ROW_COUNT)


def create_route(timeline: Timeline, max_draw_count: int, log: Array) -> Route:
    """Return a route without hops. A request stops if one delivery exceeds `max_draw_count`."""
    slot_count = len(timeline.finish_times) + int(
        timeline.hops["purification_rounds"].max(initial=0)
    )
    slots = allocate_aligned(slot_count * _SLOT_SIZE * LANE_COUNT, np.float32)
    slots[:] = 0
    integers = allocate_aligned(slot_count * _INTEGER_COUNT * LANE_COUNT, get_time_type(timeline))
    row_count = count_outcome_rows(timeline)
    addresses = (
        log.ctypes.data,
        timeline.hop_dephasing.ctypes.data * any(timeline.hop_dephasing.shape),
    )
    values = (*timeline.parameters.item(), 0, 0, max_draw_count, row_count, *[0] * 6, *addresses)
    state = np.array([values], _STATE)
    counts = allocate_aligned(_FAILURE_HAZARD + LANE_COUNT, np.int32)
    return Route(state, slots, integers, slots[:0], counts, timeline.hops[:0])


@inline_kernel
def is_abandoned(route: Route, time: Vector) -> Vector:
    """Return the lanes in which the request has used up its draws or the clock's range."""
    state = route.state[0]
    is_exhausted = state.draw_count - state.delivered_draw_count > state.max_draw_count
    return time > (-1 if is_exhausted else state.max_ticks)


@inline_int64_kernel
def _load_field(route: Route, slot: int, field: int) -> Vector:
    return load(route.slots, (slot * _SLOT_SIZE + field) * LANE_COUNT)


@inline_int64_kernel
def _load_integer(route: Route, slot: int, field: int) -> Vector:
    return load(route.integers, (slot * _INTEGER_COUNT + field) * LANE_COUNT)


@inline_kernel
def _drop_late_lanes(route: Route, mask: Vector, time: Vector) -> Vector:
    """Return `mask` without the lanes in which the request has given up before `time`."""
    return mask & (time <= _load_integer(route, 0, _DEADLINE)) if route.hops[0].deadline else mask


@inline_int64_kernel
def _store_field(route: Route, slot: int, field: int, mask: Vector, value: Vector) -> None:
    merged = select(mask, value, _load_field(route, slot, field))
    store(route.slots, (slot * _SLOT_SIZE + field) * LANE_COUNT, merged)


@inline_int64_kernel
def _store_integer(route: Route, slot: int, field: int, mask: Vector, value: Vector) -> None:
    merged = select(mask, value, _load_integer(route, slot, field))
    store(route.integers, (slot * _INTEGER_COUNT + field) * LANE_COUNT, merged)


@inline_int64_kernel
def _broadcast_integer(route: Route, value: int) -> Vector:
    return broadcast(route.integers.dtype.type(value))


@inline_int64_kernel
def _load_pair(route: Route, slot: int) -> PairErrors:
    return _load_field(route, slot, _X), _load_field(route, slot, _Z), _load_field(route, slot, _Y)


@inline_int64_kernel
def _store_pair(route: Route, slot: int, mask: Vector, time: Vector, pair: PairErrors) -> None:
    _store_integer(route, slot, _TIME, mask, time)
    _store_field(route, slot, _X, mask, pair[0])
    _store_field(route, slot, _Z, mask, pair[1])
    _store_field(route, slot, _Y, mask, pair[2])


@inline_int64_kernel
def _add_count(route: Route, hop: int, column: int, mask: Vector, amount: Vector | float) -> None:
    _store_field(route, hop, column, mask, _load_field(route, hop, column) + amount)


@inline_int64_kernel
def _draw_next_bits(route: Route, hop: int, field: int, mask: Vector) -> Vector:
    """Return the hop's next int32 draw of the kind `field`, and count it in the lanes of `mask`.

    Its index in the request's stream does not depend on the draws of other hops or lanes.
    """
    state, counts = route.state[0], _load_integer(route, hop, field)
    state.draw_count += 1
    _store_integer(route, hop, field, mask, counts + 1)
    first_index = np.uint64((2 * hop + field - _PAIR_DRAWS) * LANE_COUNT)
    indices = (convert(counts, np.uint64) << 32) + get_lane_indices(np.uint64) + first_index
    return convert(draw_bits(state.key, indices), np.int32)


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
    """Return when attempts from `start` succeed or pass the deadline, or `start` outside `mask`."""
    link, mask = route.hops[hop], _drop_late_lanes(route, mask, start)
    sample = to_coarse_exponential(_draw_next_bits(route, hop, _PAIR_DRAWS, mask))
    if route.state[0].draw_count == 1:
        sample = load(route.first_draws, 0)
        store(route.pair_counts, 0, 1)
        store(route.pair_counts, _SUCCESS_COUNT, 0)
        store(route.pair_counts, _FAILURE_HAZARD, 0)
    elif len(route.first_draws) > LANE_COUNT:
        counts = load(route.pair_counts, 0)
        row_count = len(route.first_draws) // LANE_COUNT - route.state[0].outcome_row_count
        first_row = row_count - max_lanes(select(mask, row_count - counts, 0))
        for row in range(first_row, min(max_lanes(select(mask, counts, 0)) + 1, row_count)):
            sample = select(counts == row, load(route.first_draws, row * LANE_COUNT), sample)
        store(route.pair_counts, 0, select(mask, counts + 1, counts))
    count = attempts = count_attempts(link, sample)
    if link.deadline and link.attempt_time:
        time_left = _load_integer(route, 0, _DEADLINE) - start
        count = min(
            count, convert(floor(convert(time_left, np.float64) / link.attempt_time), np.float32)
        )
    _add_count(route, hop, ATTEMPTS, mask, count)
    log = to_pointer(route.state[0].log_address, LOG)[0]
    end = start + convert(count, route.integers.dtype) * link.attempt_time
    record_attempts(log, link, end, select(mask, count, 0), route.integers.dtype)
    if link.deadline:
        end = select(attempts > count, _load_integer(route, 0, _DEADLINE) + 1, end)
    return select(mask, end, start)


@inline_int64_kernel
def _get_dephasing(route: Route, hop: int) -> Row:
    state = route.state[0]
    return to_pointer(state.hop_dephasing_address, HOP_DEPHASING)[state.hop_start + hop]


@inline_int64_kernel
def _is_serial(route: Route, hop: int) -> bool:
    """Return whether the hop and the previous one cannot attempt at once."""
    state = route.state[0]
    if state.hop_dephasing_address and _get_dephasing(route, hop).is_serial:
        return True
    return bool(state.has_serial_hops)


@inline_kernel
def _dephase_pair(pair: PairErrors, hazard: Vector) -> PairErrors:
    return combine_errors(pair, (hazard * 0, compute_decay(hazard) * 0.5, hazard * 0))


@inline_kernel
def record_delivery(route: Route, purified: PairErrors, age: Vector) -> None:
    """Log the results of `deliver_pair`, and when each hop made its pair."""
    log, hop_start = to_pointer(route.state[0].log_address, LOG)[0], route.state[0].hop_start
    if log.capacity:
        arrivals = to_pointer(log.arrivals, route.integers.dtype)
        for hop in range(len(route.hops)):
            store(arrivals, (hop_start + hop) * LANE_COUNT, _load_integer(route, hop, _BUSY_UNTIL))
        for row, values in enumerate((purified[0], purified[1], purified[2], age)):
            states = to_pointer(log.pair_states, np.float32)
            store(states, (4 * hop_start + row) * LANE_COUNT, values)


@inline_int64_kernel
def _draw_outcome(route: Route, hop: int, mask: Vector, success: Vector) -> Vector:
    """Return the lanes in which a purification round with the probability `success` succeeds.

    One sample of `first_draws` decides all rounds up to the next success, as it does for attempts:
    they fail while it exceeds the sum of their hazards.
    """
    is_successful = to_uniform(_draw_next_bits(route, hop, _ROUND_DRAWS, mask)) < success
    if len(route.first_draws) > LANE_COUNT:
        counts = load(route.pair_counts, _SUCCESS_COUNT)
        hazard = reinterpret(load(route.pair_counts, _FAILURE_HAZARD), np.float32)
        hazard = select(mask, hazard + compute_hazards(success), hazard)
        for row in range(route.state[0].outcome_row_count):
            sample = load(route.first_draws, len(route.first_draws) - (row + 1) * LANE_COUNT)
            is_current = counts == row
            is_successful = (is_current & (sample < hazard)) | (~is_current & is_successful)
        hazard = select(mask & is_successful, 0.0, hazard)
        store(route.pair_counts, _FAILURE_HAZARD, reinterpret(hazard, np.int32))
        store(route.pair_counts, _SUCCESS_COUNT, select(mask & is_successful, counts + 1, counts))
    return is_successful


@inline_int64_kernel
def _purify_fresh_pair(
    route: Route, hop: int, mask: Vector, time: Vector, pair: PairErrors
) -> tuple[Vector, Vector, PairErrors]:
    """Purify `pair` with the stored pair of each level, and store it where there is none.

    Returns the lanes in which it passed the top level, the time, and the pair in those lanes.
    """
    state, link, mask = route.state[0], route.hops[hop], _drop_late_lanes(route, mask, time)
    for level in range(link.purification_rounds):
        slot = len(route.hops) + level
        stored_time = _load_integer(route, slot, _TIME)
        is_expired = mask & (stored_time >= 0) & (time - stored_time > link.cutoff)
        is_stored = mask & ((stored_time < 0) | is_expired)
        if pack_mask(is_stored):
            _add_count(route, hop, EXPIRED, is_expired, 1.0)
            _store_pair(route, slot, is_stored, time, pair)
            if state.hop_dephasing_address:
                _store_field(route, slot, _AGE, is_stored, _load_field(route, hop, ATTEMPTS))
            mask &= ~is_stored
            if not pack_mask(mask):
                break
        kept = age_pair(_load_pair(route, slot), convert(time - stored_time, np.float32), state)
        if state.hop_dephasing_address:
            attempts = _load_field(route, hop, ATTEMPTS) - _load_field(route, slot, _AGE)
            kept = _dephase_pair(kept, attempts * _get_dephasing(route, hop).hazard)
        success, pair = purify_pairs(kept, pair, link)
        pair = age_pair(pair, float(state.protocol_time), state)
        _add_count(route, hop, EBITS, mask, 2.0 * (level == 0))
        _store_integer(route, slot, _TIME, mask, -1)
        time = select(mask, time + link.purification_time, time)
        mask = _drop_late_lanes(route, mask, time)
        mask &= _draw_outcome(route, hop, mask, success)
    return mask, time, pair


@inline_kernel
def _compute_min_duration(link: Row) -> int:
    """Return the ticks that a hop needs for its pair if no attempt or purification round fails."""
    pair_count = 1 << link.purification_rounds
    attempt_count = pair_count // link.parallel_attempts
    return int(attempt_count * link.attempt_time + (pair_count - 1) * link.purification_time)


@inline_kernel
def _compute_lifetime(hops: Array) -> int:
    """Return the cutoff, rounded down to the unit of time in which all pairs of `hops` arrive."""
    unit = 0
    for link in hops:
        if _compute_min_duration(link) == 0:  # With a lifetime of 0, time would not advance.
            return max(int(hops[0].cutoff), 1)
        unit = math.gcd(math.gcd(unit, link.attempt_time), link.purification_time)
        unit = math.gcd(unit, link.reconfiguration_time if link.shared_hop else 0)
    return int(hops[0].cutoff // unit * unit)


@inline_int64_kernel
def _replace_expired_pairs(
    route: Route, hop: int, mask: Vector, time: Vector, other_time: Vector
) -> tuple[Vector, Vector]:
    """Return the earlier and the later time of two parallel pairs, at most the cutoff apart.

    The earlier pair is generated again after the other's last attempt that could have been in time.
    """
    link = route.hops[hop]
    lifetime = link.cutoff - link.cutoff % max(link.attempt_time, 1)
    while True:
        first_time, time = min(time, other_time), max(time, other_time)
        mask &= (time - first_time > lifetime) & ~is_abandoned(route, time)
        mask = _drop_late_lanes(route, mask, first_time + lifetime)
        if not pack_mask(mask):
            return first_time, time
        _add_count(route, hop, EXPIRED, mask, 1.0)
        other_time = _herald_pair(route, hop, mask, select(mask, first_time + lifetime, first_time))


@int64_kernel
def _purify_hop(route: Route, hop: int, mask: Vector, time: Vector) -> None:
    """Generate and purify from `time` until the hop's slot holds a pair of the top level."""
    keep_code_compact()
    link, first_level = route.hops[hop], len(route.hops)
    values = link.errors
    fresh = (broadcast(values[0]), broadcast(values[1]), broadcast(values[2]))
    for level in range(link.purification_rounds):
        _store_integer(route, first_level + level, _TIME, mask, -1)
    while pack_mask(mask):
        start, time = time, _herald_pair(route, hop, mask, time)
        if link.parallel_attempts > 1:
            needs_two = mask & (_load_integer(route, first_level, _TIME) < 0)
            other_time = _herald_pair(route, hop, needs_two, start)
            first_time, time = _replace_expired_pairs(route, hop, needs_two, time, other_time)
            _store_pair(route, first_level, needs_two, first_time, fresh)
            if route.state[0].hop_dephasing_address:
                later_attempts = convert(time - first_time, np.float32) / max(link.attempt_time, 1)
                attempts = _load_field(route, hop, ATTEMPTS) - later_attempts
                _store_field(route, first_level, _AGE, needs_two, attempts)
        is_finished, time, pair = _purify_fresh_pair(route, hop, mask, time, fresh)
        is_finished |= mask & ~_drop_late_lanes(route, ~is_abandoned(route, time), time)
        _store_pair(route, hop, is_finished, time, pair)
        mask &= ~is_finished


@inline_int64_kernel
def _wait_for_turn(route: Route, hop: int, mask: Vector, time: Vector) -> Vector:
    """Return when the analyzer that the hop shares is free from `time`, and configured for it."""
    link = route.hops[hop]
    for other in range(len(route.hops)):
        if route.hops[other].shared_hop == link.shared_hop:
            time = max(time, _load_integer(route, other, _BUSY_UNTIL))
    mask = _drop_late_lanes(route, mask, time)
    is_configured = _load_integer(route, link.shared_hop - 1, _TURN) == hop
    _store_integer(route, link.shared_hop - 1, _TURN, mask, hop)
    return select(mask & ~is_configured, time + link.reconfiguration_time, time)


@inline_int64_kernel
def _generate_segment(route: Route, hop: int, mask: Vector, time: Vector) -> None:
    """Fill the hop's slot with a new pair, for which it asks at `time`."""
    if route.state[0].is_queued:
        for neighbour in range(max(hop - 1, 0), min(hop + 2, len(route.hops))):
            if neighbour == hop or _is_serial(route, max(hop, neighbour)):
                time = max(time, _load_integer(route, neighbour, _BUSY_UNTIL))
        _store_integer(route, hop, _START_COUNT, mask, _load_integer(route, hop, _START_COUNT) + 1)
    if route.hops[hop].shared_hop:
        time = _wait_for_turn(route, hop, mask, time)
    if route.hops[hop].purification_rounds:
        _purify_hop(route, hop, mask, time)
    else:
        _store_integer(route, hop, _TIME, mask, _herald_pair(route, hop, mask, time))
    _store_integer(route, hop, _STOP, mask, hop + 1)
    _store_field(route, hop, _AGE, mask, 0.0)
    if route.state[0].hop_dephasing_address:
        _store_field(route, hop, _EXCESS_HAZARD, mask, 0.0)
    _store_integer(route, hop, _BUSY_UNTIL, mask, _load_integer(route, hop, _TIME))


@inline_kernel
def _advance_due_time(route: Route, first_hop: Vector, stop: Vector, time: Vector) -> Vector:
    """Return when the hops from `first_hop` to below `stop` may start, if they are free at `time`.

    They wait for the expiry of pairs that are due too early for them. Otherwise two reliable hops
    could alternate indefinitely, each making its pair while the other's expires.
    """
    duration, lifetime = _broadcast_integer(route, 0), route.state[0].lifetime
    for hop, link in enumerate(route.hops):
        is_member = (first_hop <= hop) & (stop > hop)
        duration = select(is_member, max(duration, _compute_min_duration(link)), duration)
    due_time = _load_integer(route, 0, _DUE_TIME)
    is_too_late = (time < due_time) & (time - due_time + duration > lifetime)
    time = select(is_too_late, due_time + lifetime, time)
    _store_integer(route, 0, _DUE_TIME, stop > first_hop, max(due_time, time + duration))
    return time


@int64_kernel
def _generate_segments(route: Route, first_hop: Vector, stop: Vector, time: Vector) -> None:
    """Generate from `time` a new pair on each hop from `first_hop` to below `stop`."""
    keep_code_compact()
    state = route.state[0]
    if not state.is_queued:
        time = _advance_due_time(route, first_hop, stop, time)
    for parity in range(2):
        for hop in range(parity, len(route.hops), 2):
            mask = (first_hop <= hop) & (stop > hop)
            if pack_mask(mask):
                # The pair of an earlier start could expire before the due time.
                min_start = max(_load_integer(route, 0, _DUE_TIME) - state.lifetime, 0)
                min_start -= _compute_min_duration(route.hops[hop])
                _generate_segment(route, hop, mask, max(time, min_start))


@inline_kernel
def _find_next_events(route: Route) -> tuple[tuple[Vector, Vector, Vector], tuple[Vector, Vector]]:
    """Return the earliest swap as (time, left hop, right hop), and the oldest (time, hop)."""
    previous_time, following = _load_integer(route, 0, _TIME), _load_integer(route, 0, _STOP)
    previous = left = right = oldest = _broadcast_integer(route, 0)
    swap_time, oldest_time = (
        _broadcast_integer(route, 2 * route.state[0].max_ticks - 1),
        previous_time,
    )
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
    stop = _broadcast_integer(route, 0)
    for hop in range(len(route.hops)):
        is_first = mask & (first_hop == hop)
        _add_count(route, hop, EXPIRED, is_first, 1.0)
        stop = select(is_first, _load_integer(route, hop, _STOP), stop)
    if route.state[0].is_queued:
        idle_time = time
        for hop in range(len(route.hops)):
            mask &= _load_integer(route, hop, _START_COUNT) >= _MAX_START_COUNT
            idle_time = max(idle_time, _load_integer(route, hop, _BUSY_UNTIL))
        for hop in range(len(route.hops)):
            _store_integer(route, hop, _START_COUNT, mask, 0)
        first_hop, stop = select(mask, 0, first_hop), select(mask, len(route.hops), stop)
        time = select(mask, idle_time, time)
    _generate_segments(route, first_hop, stop, time)


@inline_kernel
def _swap_segments(route: Route, mask: Vector, swap: tuple[Vector, Vector, Vector]) -> None:
    """Join the segments of `swap` = (time, left hop, right hop) in the slot of the left one."""
    time, left, right = swap
    stop, age, hazard = right, broadcast(np.float32(0)), broadcast(np.float32(0))
    for hop in range(len(route.hops) - 1, -1, -1):
        is_left, is_right = mask & (left == hop), mask & (right == hop)
        is_taken = is_left | is_right
        if not pack_mask(is_taken):
            continue
        own_stop = _load_integer(route, hop, _STOP)
        if route.hops[hop].purification_rounds == 0:
            _add_count(route, hop, EBITS, is_taken & (own_stop == hop + 1), 1.0)
        stored_ticks = convert(time - _load_integer(route, hop, _TIME), np.float32)
        age = select(is_taken, age + stored_ticks + _load_field(route, hop, _AGE), age)
        stop = select(is_right, own_stop, stop)
        _store_integer(route, hop, _TIME, is_left, time)
        _store_integer(route, hop, _STOP, is_left, stop)
        _store_field(route, hop, _AGE, is_left, age)
        if route.state[0].hop_dephasing_address:
            added = stored_ticks * _get_dephasing(route, hop).excess_rate
            added += _load_field(route, hop, _EXCESS_HAZARD)
            hazard = select(is_taken, hazard + added, hazard)
            _store_field(route, hop, _EXCESS_HAZARD, is_left, hazard)


@inline_kernel
def _generate_route_pair(route: Route, mask: Vector, start: Vector) -> tuple[Vector, Vector]:
    """Return the time and total age of a segment that spans the route, which starts at `start`.

    The route is a chain of segments. The next event is the earliest swap of two neighbours, unless
    the oldest segment expires before it. Any time after the deadline means that there is none.
    """
    hop_count, state = len(route.hops), route.state[0]
    zero, max_age = _broadcast_integer(route, 0), min(state.lifetime, route.hops[0].cutoff)
    for hop in range(hop_count * state.is_queued):
        _store_integer(route, hop, _BUSY_UNTIL, mask, 0)
        _store_integer(route, hop, _START_COUNT, mask, 0)
    _store_integer(route, 0, _DUE_TIME, mask, 0)
    deadline = route.hops[0].deadline
    if deadline:
        _store_integer(route, 0, _DEADLINE, mask, start + deadline)
    _generate_segments(route, zero, select(mask, hop_count, zero), start)
    time = _load_integer(route, 0, _TIME)
    if hop_count == 1:
        return time, _load_field(route, 0, _AGE)
    while True:
        mask &= (_load_integer(route, 0, _STOP) < hop_count) & ~is_abandoned(route, time)
        if not pack_mask(mask):
            break
        swap, (oldest_time, oldest) = _find_next_events(route)
        time = select(mask, swap[0], time)
        is_expired = (time - oldest_time > max_age) & ~is_abandoned(route, time)
        if deadline:
            event_time = select(is_expired, oldest_time + state.lifetime, time)
            is_late = mask & (event_time > _load_integer(route, 0, _DEADLINE))
            _store_integer(route, 0, _TIME, is_late, time)
            mask &= ~is_late
        is_expired &= mask
        if pack_mask(is_expired):
            _replace_segment(route, is_expired, oldest, oldest_time + state.lifetime)
        if pack_mask(mask & ~is_expired):
            _swap_segments(route, mask & ~is_expired, swap)
    return time, _load_field(route, 0, _AGE)


@inline_kernel
def _multiply_purified_hops(route: Route) -> PairErrors:
    zero = broadcast(np.float32(0))
    product = (zero, zero, zero)
    for hop in range(len(route.hops)):
        if route.hops[hop].purification_rounds:
            product = combine_errors(product, _load_pair(route, hop))
    return product


@inline_kernel
def _is_usable(route: Route, purified: PairErrors, age: Vector, wait: Vector) -> Vector:
    """Return whether a route's pair with the total `age` is still usable `wait` ticks later."""
    hop, state = route.hops[0], route.state[0]
    is_usable = wait <= hop.cutoff
    if state.max_infidelity < 1:
        age += convert(wait, np.float32)
        x, z, y = complete_pair(purified, hop.route_errors, age, state)
        if state.hop_dephasing_address:
            rates = _get_dephasing(route, 0)
            hazard = select(age > 0, age * rates.max_rate + rates.max_burst, 0)
            x, z, y = _dephase_pair((x, z, y), hazard + _load_field(route, 0, _EXCESS_HAZARD))
        is_usable &= x + z + y <= state.max_infidelity
    return is_usable


@inline_kernel
def _find_usable_wait(route: Route, purified: PairErrors, age: Vector, unusable: Vector) -> Vector:
    """Return the longest wait below `unusable` after which a pair is usable, or 0, by bisection."""
    if route.state[0].max_infidelity >= 1:
        return _broadcast_integer(route, route.hops[0].cutoff)
    usable = _broadcast_integer(route, 0)
    while pack_mask(unusable - usable > 1):
        middle = usable + (unusable - usable >> 1)
        is_usable = _is_usable(route, purified, age, middle)
        usable, unusable = select(is_usable, middle, usable), select(is_usable, unusable, middle)
    return usable


@inline_kernel
def deliver_pair(route: Route, start: Vector, ready: Vector) -> tuple[Vector, PairErrors, Vector]:
    """Return the heralding time of the first pair that is usable for its first operations.

    The other results are its `purified` and its `age` at consumption, for `complete_pair`.
    """
    mask, state = start >= 0, route.state[0]
    state.late_mask = state.delivered_draw_count = 0
    state.lifetime, state.is_queued = _compute_lifetime(route.hops), 0
    swap_time = state.protocol_time * (len(route.hops) > 1)
    for hop in range(len(route.hops)):
        state.is_queued |= route.hops[hop].shared_hop > 0 or _is_serial(route, hop)
        _store_integer(route, hop, _TURN, mask, hop)
        _store_integer(route, hop, _PAIR_DRAWS, mask, 0)
        _store_integer(route, hop, _ROUND_DRAWS, mask, 0)
    while True:
        # The slots of a lane outside `mask` keep the pair that it has accepted.
        time, age = _generate_route_pair(route, mask, start)
        herald, purified, age = time + swap_time, _multiply_purified_hops(route), age + swap_time
        if route.hops[0].deadline:
            deadline, (x, z, y) = _load_integer(route, 0, _DEADLINE), purified
            is_late = time > deadline
            herald, age = select(is_late, deadline, herald), select(is_late, 0, age)
            purified = select(is_late, 0, x), select(is_late, 0, z), select(is_late, 0, y)
            state.late_mask = pack_mask(is_late)
        wait = max(ready - herald, 0)
        total_wait = wait + state.preparation_time
        mask &= ~_is_usable(route, purified, age, total_wait)
        if not pack_mask(mask) or pack_mask(is_abandoned(route, herald)):
            return herald, purified, age + convert(wait, np.float32)
        _add_count(route, 0, EXPIRED, mask, 1.0)
        usable_wait = _find_usable_wait(route, purified, age, select(mask, total_wait, 0))
        # A pair that expired only because its request was not ready counts as delivered.
        if pack_mask(mask & (wait > 0) & _is_usable(route, purified, age, total_wait - wait)):
            state.delivered_draw_count = state.draw_count
        start = herald + max(usable_wait, 1)
